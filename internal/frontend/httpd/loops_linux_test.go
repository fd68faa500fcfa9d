package httpd

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"strake/test/must"
)

// tellPlace answers, once it has read the body, with whether it is on a loop.
func tellPlace(x *Exchange) {
	_, _ = io.Copy(io.Discard, x.Body())
	_, _ = x.Send(Answer{Status: http.StatusOK, Body: fmt.Append(nil, x.Client().LoopHandle().OnLoop())})
}

func TestALoopTakesSmallBodiesAndAGoroutineLargeOnes(t *testing.T) {
	c := serve(t, tellPlace)
	for _, length := range []int{0, maxLoopBodyBytes + 1, 1, 1 << 20, maxLoopBodyBytes} {
		if _, got := c.ask("PUT", "/acct/x", "", strings.Repeat("a", length)); got != fmt.Sprint(length <= maxLoopBodyBytes) {
			t.Errorf("with %d bytes, on a loop: %s", length, got)
		}
	}
}

func TestARequestThatComesInPiecesStaysOnTheLoops(t *testing.T) {
	c := serve(t, tellPlace)
	c.send("PUT /acct/x HTTP/1.1\r\nHost: h\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n")
	if response, _ := c.receive("PUT"); response.StatusCode != http.StatusContinue {
		t.Fatal(response.Status)
	}
	c.send("ab")
	if _, got := c.receive("PUT"); got != "true" {
		t.Errorf("on a loop: %s", got)
	}
}

func TestAClientThatDoesNotReadIsWaitedForOffTheLoops(t *testing.T) {
	const requests = 400 // Their answers are more than the kernel holds.
	body, left := make([]byte, maxLoopAnswerBytes/2), make(chan bool, requests)
	c := serve(t, func(x *Exchange) {
		_, _ = x.Send(Answer{Status: http.StatusOK, Body: body})
		left <- !x.Client().LoopHandle().OnLoop()
	})
	c.send(strings.Repeat("GET /acct/x HTTP/1.1\r\nHost: h\r\n\r\n", requests))
	awaitStacks(t, "[chan receive]:\nstrake/internal/socket.(*direction).await(", true)
	anyLeft := false
	for range requests {
		if _, got := c.receive("GET"); len(got) != len(body) {
			t.Fatalf("got %d bytes", len(got))
		}
		anyLeft = <-left || anyLeft
	}
	if !anyLeft {
		t.Error("a loop waited for the client")
	}
}

func TestAConnectionThatIsIdleForTooLongIsClosed(t *testing.T) {
	server, listener := newServer(nil), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	server.idleTimeout = 50 * time.Millisecond
	go server.Serve(t.Context(), listener, echoBody)
	conn := must.Get(net.Dial("tcp", listener.Addr().String()))
	defer conn.Close()
	c, began := &client{t, server, conn, bufio.NewReader(conn)}, time.Now()
	c.ask("GET", "/acct/x", "", "")
	must.Succeed(t, conn.SetReadDeadline(began.Add(maxStall/2)))
	if _, err := c.in.ReadByte(); err != io.EOF || time.Since(began) < server.idleTimeout {
		t.Errorf("got %v after %v", err, time.Since(began))
	}
}
