package certs

import (
	"crypto/tls"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/test/must"
)

func TestAStormOfHandshakesGetsOnlyItsTurns(t *testing.T) {
	pair := must.Get(NewAuthority("front-end"))
	config := &tls.Config{Certificates: []tls.Certificate{must.Get(tls.X509KeyPair(pair.Cert, pair.Key))}, SessionTicketsDisabled: true}
	clients := 10 * runtime.GOMAXPROCS(0)
	for name, tc := range map[string]struct {
		backlog time.Duration // Of other work, which a handshake lets go first.
		want    int
	}{
		"with processors to spare": {0, clients},
		"without":                  {maxHandshakeWait * 3 / 4, 2 * runtime.GOMAXPROCS(0)},
	} {
		synctest.Test(t, func(t *testing.T) {
			paced := pace(config, func() { time.Sleep(tc.backlog) })
			var group sync.WaitGroup
			var done atomic.Int64
			for range clients {
				near, far := net.Pipe()
				group.Go(func() {
					defer far.Close()
					_ = tls.Client(far, &tls.Config{InsecureSkipVerify: true}).Handshake()
				})
				group.Go(func() {
					defer near.Close()
					if tls.Server(near, paced).Handshake() == nil {
						done.Add(1)
					}
				})
			}
			if group.Wait(); int(done.Load()) != tc.want {
				t.Errorf("%s: %d handshakes were made, want %d", name, done.Load(), tc.want)
			}
		})
	}
}
