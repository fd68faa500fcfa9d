package admission

import (
	"crypto/tls"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/certs"
	"strake/internal/loop"
	"strake/test/must"
)

// clients send requests to a node over a limited number of connections, and at once send again what is refused.
type clients struct {
	*node

	mu               sync.Mutex
	idle             int         // Connections.
	due              []time.Time // Of the requests that wait for one.
	answers, retries int
	longest          time.Duration // From when a request was due until it was served.
}

func (c *clients) want(requests int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for range requests {
		c.due = append(c.due, time.Now())
	}
	for ; c.idle > 0 && len(c.due) > 0; c.idle, c.due = c.idle-1, c.due[1:] {
		c.send(c.due[0])
	}
}

func (c *clients) send(due time.Time) {
	c.Submit(Work{Class: Request, Tenant: "crowd", Cost: int64(testCost), Flow: rand.Uint64()}, waiterFunc(func(err error) {
		if err != nil {
			go c.retry(due)
			return
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		c.idle, c.answers, c.longest = c.idle+1, c.answers+1, max(c.longest, time.Since(due))
	}))
}

func (c *clients) retry(due time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.retries++
	c.send(due)
}

// runAt offers that percentage of what the node can do.
func (c *clients) runAt(percent int, length time.Duration) {
	owed := 0
	c.run(length, func() {
		owed += percent
		c.want(owed / 100)
		owed %= 100
	})
}

func TestClientsThatCatchUpWaitNoLongerThanThatTakes(t *testing.T) {
	const percent = 70
	for _, backlog := range []time.Duration{200 * time.Millisecond, time.Second} {
		for _, connections := range []int{1500, 3000, 100_000} {
			synctest.Test(t, func(t *testing.T) {
				c := &clients{node: newNode(), idle: connections}
				c.want(int(backlog / testCost))
				c.runAt(percent, 15*time.Second)
				if c.retries > 0 || c.longest > backlog+2*round || c.idle < connections-1 {
					t.Errorf("%v of backlog on %d connections: %d were refused, and the longest wait was %v", backlog, connections, c.retries, c.longest)
				}
			})
		}
	}
}

func TestACrowdThatComesStraightBackGetsFewRefusals(t *testing.T) {
	const length = 5 * time.Second
	for _, crowd := range []int{1500, 10_000, 30_000} {
		synctest.Test(t, func(t *testing.T) {
			c := &clients{node: newNode(), idle: crowd}
			c.want(crowd)
			c.runAt(200, length)
			var waited atomic.Int64
			go func() {
				asked := time.Now()
				c.Refuse(loop.Handle{}, "another", testCost)
				waited.Store(int64(time.Since(asked) + 1))
			}()
			if c.runAt(200, 5*round); waited.Load() == 0 {
				t.Errorf("beside %d, another tenant's refusal is still waiting", crowd)
			}
			if tooMany := time.Duration(crowd)*testCost > MaxWait; tooMany != (c.retries > 0) || c.retries > crowd*int(length/MaxWait) || c.answers < int(length/testCost)*95/100 {
				t.Errorf("%d were sent %d refusals and %d answers", crowd, c.retries, c.answers)
			}
			c.due = nil
			if c.runAt(0, MaxWait+time.Duration(crowd)*testCost); c.idle != crowd {
				t.Errorf("%d of %d are still waiting", crowd-c.idle, crowd)
			}
		})
	}
}

func TestAStormOfHandshakesGetsOnlyItsTurns(t *testing.T) {
	const clients = 20
	pair := must.Get(certs.NewAuthority("front-end"))
	config := &tls.Config{Certificates: []tls.Certificate{must.Get(tls.X509KeyPair(pair.Cert, pair.Key))}, SessionTicketsDisabled: true}
	for name, tc := range map[string]struct {
		backlog time.Duration // Of other work, before each time that the processor runs dry.
		want    int64
	}{
		"with processors to spare": {0, clients},
		"without":                  {MaxWait * 3 / 4, int64(quantum / handshakeCost)},
	} {
		synctest.Test(t, func(t *testing.T) {
			n := newNode()
			paced := n.Handshakes(config, Anonymous)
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
			time.Sleep(tc.backlog)
			for range clients {
				n.run(testCost, func() { time.Sleep(tc.backlog) })
			}
			if group.Wait(); done.Load() != tc.want {
				t.Errorf("%s: %d handshakes were made, want %d", name, done.Load(), tc.want)
			}
		})
	}
}
