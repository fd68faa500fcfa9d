package httpd

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/admission"
	"strake/internal/limits"
)

// A pipe holds a body back until it is read, as a full socket does. Unlike a socket's, its times of arrival are exact.
func TestASmallRequestIsForgivenOnlyItsClientsDelays(t *testing.T) {
	for _, delays := range []struct{ server, client time.Duration }{{3 * time.Second, 0}, {0, 20 * time.Second}, {3 * time.Second, 2 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			listener, reading, began := pipeListener{conns: make(chan net.Conn)}, make(chan struct{}), time.Now()
			go newServer(nil).Serve(t.Context(), listener, func(x *Exchange) {
				time.Sleep(delays.server)
				close(reading)
				_, _ = io.Copy(io.Discard, x.Body())
				if deadline, _ := x.TimeLimitFromArrival().Deadline(); deadline.Sub(began) != timeLimit+delays.client {
					t.Errorf("with delays of %v in the server and %v in the client, it may take %v", delays.server, delays.client, deadline.Sub(began))
				}
				_, _ = x.Send(Answer{Status: http.StatusOK})
			})
			near, far := net.Pipe()
			defer time.Sleep(time.Minute) // For the server to let go of the connection.
			defer near.Close()
			listener.conns <- far
			c := &client{T: t, conn: near, in: bufio.NewReader(near)}
			c.send("PUT /acct/c HTTP/1.1\r\nHost: h\r\nContent-Length: 100000\r\n\r\n")
			<-reading
			time.Sleep(delays.client)
			c.send(strings.Repeat("x", 100_000))
			c.receive(http.MethodPut)
		})
	}
}

func TestNoGuardHoldsUpAnAnswerThatIsReady(t *testing.T) {
	c := serve(t, func(x *Exchange) {
		x.Guard(func() error { t.Error("the guard was asked"); return nil })
		x.guards.asked = time.Time{} // They are due.
		_, _ = x.Send(Answer{Status: http.StatusServiceUnavailable})
	})
	c.ask(http.MethodPut, "/acct/c", "", strings.Repeat("x", SmallBodyBytes+1))
}

// blocker keeps the controller from handing out another round.
type blocker struct{ began, end chan struct{} }

func (b blocker) Admitted(error) {
	select {
	case b.began <- struct{}{}:
		<-b.end
	case <-b.end:
	}
}

func TestARequestThatHasHadItsTimeDoesNotQueueToBeAnswered(t *testing.T) {
	c := serve(t, func(x *Exchange) {
		x.Began = x.Began.Add(-timeLimit)
		_, _ = x.Send(Answer{Status: http.StatusForbidden})
	})
	b := blocker{make(chan struct{}), make(chan struct{})}
	defer close(b.end)
	c.server.controller.Submit(admission.Work{Class: admission.Request, Tenant: "other", Cost: 1}, b)
	<-b.began
	c.server.controller.Submit(admission.Work{Class: admission.Request, Tenant: "other", Cost: 1}, b)
	_ = c.conn.SetDeadline(time.Now().Add(limits.AnswerTime))
	c.ask(http.MethodGet, "/acct/c", "", "")
}
