package names

import (
	"context"
	"net"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

const silent, unknown = "silent", "unknown"

type reached struct {
	net.Conn
	addr string
}

func (reached) Close() error { return nil }

// Each step says what DNS answers, after 10 ms, and what a dial then does. Only 192.0.2.1 and .2 take connections, .3 refuses them, and the rest are silent.
func TestADialWaitsForDNSOnlyIfItMust(t *testing.T) {
	type step struct {
		dns, want string
		took      time.Duration
	}
	const ms, timeout = time.Millisecond, 2 * time.Second
	for name, steps := range map[string][]step{
		"DNS falls silent":     {{"192.0.2.1", "192.0.2.1:7", 11 * ms}, {silent, "192.0.2.1:7", ms}},
		"DNS forgets the name": {{"192.0.2.1", "192.0.2.1:7", 11 * ms}, {unknown, "192.0.2.1:7", ms}, {silent, "192.0.2.1:7", ms}},
		"the node moves":       {{"192.0.2.9", "deadline exceeded", timeout}, {"192.0.2.2", "192.0.2.2:7", 11 * ms}, {silent, "192.0.2.2:7", ms}},
		"the process dies":     {{"192.0.2.3", "refused", 11 * ms}, {silent, "refused", ms}},
		"it moves and refuses": {{"192.0.2.3", "refused", 11 * ms}, {"192.0.2.1", "refused", ms}, {silent, "192.0.2.1:7", ms}},
		"the pod is deleted":   {{"192.0.2.9", "deadline exceeded", timeout}, {unknown, "no such host", 10*ms + withdrawnGrace}},
		"it was never known":   {{unknown, "no such host", 10 * ms}, {silent, "no answer from DNS", timeout}},
	} {
		synctest.Test(t, func(t *testing.T) {
			answers := make(chan string, 1)
			resolver := &Resolver{LookUp: func(ctx context.Context, host string) ([]string, error) {
				time.Sleep(10 * ms)
				switch answer := <-answers; answer {
				case silent:
					<-ctx.Done()
					return nil, ctx.Err()
				case unknown:
					return nil, &net.DNSError{Err: "no such host", Name: host, IsNotFound: true}
				default:
					return []string{answer}, nil
				}
			}}
			dial := resolver.Dialling(func(ctx context.Context, _, addr string) (net.Conn, error) {
				time.Sleep(ms)
				switch addr {
				case "192.0.2.1:7", "192.0.2.2:7":
					return reached{addr: addr}, nil
				case "192.0.2.3:7":
					return nil, syscall.ECONNREFUSED
				}
				<-ctx.Done()
				return nil, ctx.Err()
			})
			for i, s := range steps {
				answers <- s.dns
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				began, got := time.Now(), ""
				if conn, err := dial(ctx, "tcp", "node.test:7"); err != nil {
					got = err.Error()
				} else {
					got = conn.(reached).addr
				}
				if took := time.Since(began); !strings.Contains(got, s.want) || took != s.took {
					t.Errorf("%s, step %d: %s after %v; want %s after %v", name, i, got, took, s.want, s.took)
				}
				cancel()
				time.Sleep(2 * lookupTimeout)
			}
		})
	}
}
