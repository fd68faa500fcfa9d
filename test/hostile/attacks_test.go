package hostile_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"strake/internal/rpc"
	"strake/test/margin"
	"strake/test/must"
)

func rpcGreeting(cluster uint64) []byte {
	return append(binary.LittleEndian.AppendUint64([]byte("strake/1"), cluster), make([]byte, 8)...)
}

func rpcHeader(method uint16, bodyBytes int) []byte {
	order := binary.LittleEndian
	return order.AppendUint16(order.AppendUint64(order.AppendUint32(nil, uint32(bodyBytes)), 1), method)
}

func noise(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(n)}).Read(b)
	return b
}

// attack is what each of some connections sends: an opening, and then filler until it has sent enough.
type attack struct {
	name            string
	connections     int
	opening, filler []byte
	fillerBytes     int
}

func (a attack) run(t *testing.T, addr string) (withdraw func()) {
	conns := make([]net.Conn, a.connections)
	var sending sync.WaitGroup
	for i := range conns {
		sending.Go(func() {
			conn, err := net.DialTimeout("tcp", addr, stalledAfter)
			conns[i] = conn
			if err != nil {
				return
			}
			for sent, next := 0, a.opening; err == nil && sent < len(a.opening)+a.fillerBytes; sent, next = sent+len(next), a.filler {
				_ = conn.SetWriteDeadline(time.Now().Add(stalledAfter))
				_, err = conn.Write(next) // Being cut off is a fine outcome.
			}
		})
	}
	sending.Wait()
	return func() {
		for _, conn := range conns {
			if conn != nil {
				conn.Close()
			}
		}
	}
}

// besiege keeps so many connections open, each of which sends opening and then
// nothing. It replaces any that is closed, and returns once all have been tried.
func besiege(t *testing.T, addr string, connections int, opening []byte) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var tried, ended sync.WaitGroup
	for range connections {
		tried.Add(1)
		ended.Go(func() {
			for begun := sync.OnceFunc(tried.Done); ctx.Err() == nil; time.Sleep(redialPause) {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
				begun()
				if err == nil {
					spare := context.AfterFunc(ctx, func() { conn.Close() })
					_, _ = conn.Write(opening)
					_, _ = io.Copy(io.Discard, conn)
					spare()
					conn.Close()
				}
			}
		})
	}
	tried.Wait()
	return func() { cancel(); ended.Wait() }
}

// servedPromptly makes one call after another for some seconds. None may fail or be slow.
func servedPromptly(t *testing.T, what string, call func() error) {
	t.Helper()
	var waits []time.Duration
	for began := time.Now(); time.Since(began) < siegeLength; {
		asked := time.Now()
		must.Succeed(t, call())
		waits = append(waits, time.Since(asked).Round(100*time.Microsecond))
	}
	slices.Sort(waits)
	longest := waits[len(waits)-1]
	t.Logf("%s: %d calls, median %v, longest %v", what, len(waits), waits[len(waits)/2], longest)
	if margin.Note(t, what, longest, maxWait); longest > maxWait {
		t.Errorf("%s: a call took %v", what, longest)
	}
}

func httpAttacks(paths ...string) []attack {
	text := bytes.Repeat([]byte("a"), 64<<10)
	attacks := []attack{
		{"noise", 50, noise(64 << 10), nil, 0},
		{"an endless URL", 4, []byte("GET /"), text, floodBytes / 4},
		{"endless headers", 4, []byte("GET / HTTP/1.1\r\n"), bytes.Repeat([]byte("A: b\r\n"), 10_000), floodBytes / 4},
		{"headers that never end", crowd, append([]byte("GET / HTTP/1.1\r\nA: "), text[:15<<10]...), nil, 0},
		{"large headers that never end", crowd / 3, []byte("GET / HTTP/1.1\r\nA: "), text, 15 * len(text)},
		{"answers never read", 20, nil, bytes.Repeat([]byte("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"), 1000), 4 << 20},
	}
	for _, target := range paths {
		head := target + " HTTP/1.1\r\nHost: localhost\r\n"
		attacks = append(attacks,
			attack{"a huge body for " + target, 2, []byte(head + "Content-Length: 1000000000000\r\n\r\n"), text, floodBytes / 2},
			attack{"a huge chunk for " + target, 2, []byte(head + "Transfer-Encoding: chunked\r\n\r\nfffffffff\r\n"), text, floodBytes / 2},
			attack{"bodies that never end for " + target, crowd / 3, append([]byte(head+"Content-Length: 4000000\r\n\r\n"), text...), nil, 0})
	}
	return attacks
}

// rpcAttacks come from a stranger who knows the protocol, and repeats whatever the node says of its cluster.
func rpcAttacks(t *testing.T, addr string) []attack {
	const health = 0x0601
	conn, err := net.Dial("tcp", addr)
	must.Succeed(t, err)
	defer conn.Close()
	greeting := rpcGreeting(0)
	_, _ = conn.Write(greeting)
	if _, err := io.ReadFull(conn, greeting); err != nil {
		t.Fatal(err)
	}
	opening := func(bodyBytes int) []byte { return append(bytes.Clone(greeting), rpcHeader(health, bodyBytes)...) }
	return []attack{
		{"noise", 50, noise(64 << 10), nil, 0},
		{"noise after a greeting", 50, append(bytes.Clone(greeting), noise(64<<10)...), nil, 0},
		{"silence", crowd, nil, nil, 0},
		{"no cluster at all", 32, append(rpcGreeting(0), rpcHeader(health, rpc.MaxBodyBytes)...), make([]byte, 1<<20), rpc.MaxBodyBytes - 1<<20},
		{"silence after a greeting", crowd, greeting, nil, 0},
		{"a frame over the limit", 4, opening(1<<32 - 1), make([]byte, 64<<10), floodBytes / 4},
		{"frames that are only announced", crowd, opening(rpc.MaxBodyBytes), nil, 0},
		{"frames that never end", 32, opening(rpc.MaxBodyBytes), make([]byte, 1<<20), rpc.MaxBodyBytes - 1<<20},
		{"answers never read", 16, greeting, bytes.Repeat(rpcHeader(0xffff, 0), 4096), 16 << 20},
	}
}
