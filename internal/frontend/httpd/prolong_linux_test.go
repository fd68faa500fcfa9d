//go:build root

package httpd

import (
	"bufio"
	"net"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"strake/test/must"
)

func TestALongRequestIsProlongedOnlyWhileItsClientIsThere(t *testing.T) {
	for name, tc := range map[string]struct {
		hangsUp bool
		lost    uint32
		agent   string
	}{
		"the client waits on":                   {},
		"it cannot be reached":                  {lost: ack | rst},
		"it has hung up, and its close is lost": {hangsUp: true, lost: fin},
		"it has hung up, and nothing says that": {hangsUp: true, lost: fin | rst},
		"the SDK for C++ cannot be reached":     {lost: ack | rst, agent: "azsdk-cpp-core"},
		"the SDK for C++ has hung up unseen":    {hangsUp: true, lost: fin | rst, agent: "azsdk-cpp-core"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			link := badLink{must.Get(net.Listen("tcp", "127.0.0.1:0")), t, make(chan int, 1)}
			prolonged, resume := make(chan bool), make(chan struct{})
			go newServer(nil).Serve(t.Context(), link, func(x *Exchange) {
				x.Identify("acct")
				caller := x.Client()
				for range 2 {
					before := time.Now().Add(-prolongAfter)
					x.conn.caller.copied = before
					x.Prolong()
					prolonged <- caller.Arrived().After(before)
					<-resume
				}
				echoBody(x)
			})
			defer close(resume)
			conn := must.Get(net.Dial("tcp", link.Addr().String()))
			defer conn.Close()
			server := <-link.server
			defer unix.Close(server)
			c := &client{T: t, conn: conn, in: bufio.NewReader(conn)}
			c.send("PUT /acct/c HTTP/1.1\r\nHost: h\r\nUser-Agent: " + tc.agent + "\r\nContent-Length: 6\r\n\r\nloaded")
			if !<-prolonged {
				t.Fatal("a client that is waiting was taken to have left")
			}
			must.Get(c.in.Peek(len(statusLineStart) / 2))
			link.lose(server, tc.lost)
			if tc.hangsUp {
				conn.Close()
			}
			resume <- struct{}{}
			if got := <-prolonged; got != (tc.lost == 0) {
				t.Fatalf("the request may go on writing: %t", got)
			} else if !got {
				return
			}
			resume <- struct{}{}
			interim, _ := c.receive(http.MethodPut)
			if final, body := c.receive(http.MethodPut); interim.StatusCode != http.StatusContinue || body != "loaded" {
				t.Errorf("the answers were %s, and %s %q", interim.Status, final.Status, body)
			}
		})
	}
}
