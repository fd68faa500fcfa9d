package httpd

import (
	"crypto/tls"
	"net"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/admission"
	"strake/test/must"
)

// The front-end can make a twentieth of the handshakes that are asked of it. Each must go to a client that has only just come.
func TestUnderABacklogHandshakesGoToClientsThatAreStillWaiting(t *testing.T) {
	const crowd, cost, arrivalsPerCost = 100, time.Millisecond, 20
	synctest.Test(t, func(t *testing.T) {
		h, processor := &handshakes{crowd: crowd}, make(chan bool, 1)
		var prompt, late, inside atomic.Int64
		config := h.guard(&tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			processor <- true
			time.Sleep(cost)
			<-processor
			return nil, nil
		}})
		for range 1000 * arrivalsPerCost {
			go func(began time.Time) {
				inside.Add(1)
				defer inside.Add(-1)
				if _, err := config.GetConfigForClient(&tls.ClientHelloInfo{Conn: new(outlet)}); err == nil && time.Since(began) < 2*handshakeSlots*cost {
					prompt.Add(1)
				} else if err == nil {
					late.Add(1)
				}
			}(time.Now())
			time.Sleep(cost / arrivalsPerCost)
		}
		if prompt.Load() < 990 || late.Load() > 0 || inside.Load() > 2*int64(crowdedHandshakeWait/cost)*arrivalsPerCost {
			t.Errorf("%d handshakes were prompt and %d late, and %d are waiting", prompt.Load(), late.Load(), inside.Load())
		}
		for inside.Load() > 0 {
			time.Sleep(time.Second)
		}
	})
}

func TestNoHandshakeIsMadeForAClientThatHasHungUp(t *testing.T) {
	const clients = 20
	listener, asked := must.Get(net.Listen("tcp", "127.0.0.1:0")), make(chan string, clients+1)
	hello := func(name string) net.Conn {
		conn := must.Get(net.Dial("tcp", listener.Addr().String()))
		must.Succeed(t, conn.SetReadDeadline(time.Now()))
		_ = tls.Client(conn, &tls.Config{ServerName: name}).Handshake() // It sends its first message, and cannot read the answer.
		return conn
	}
	var gone []net.Conn
	for i := range clients {
		conn := hello("gone" + strconv.Itoa(i))
		must.Succeed(t, conn.(*net.TCPConn).CloseWrite())
		gone = append(gone, conn)
	}
	defer hello("waiting").Close()
	go newServer(&tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		asked <- hello.ServerName
		return nil, admission.ErrOverloaded
	}}).Serve(t.Context(), listener, nil)
	for _, conn := range gone {
		must.Succeed(t, conn.SetReadDeadline(time.Time{}))
		_, _ = conn.Read(make([]byte, 1)) // The server has dealt with it.
		conn.Close()
	}
	if name := <-asked; name != "waiting" || len(asked) > 0 {
		t.Errorf("work was asked for on behalf of %s and %d more", name, len(asked))
	}
}
