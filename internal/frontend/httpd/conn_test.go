package httpd

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"strake/internal/certs"
	"strake/test/must"
)

func TestStoppingClosesIdleConnectionsAndFinishesRequests(t *testing.T) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	server, handling, stopped := newServer(nil), make(chan struct{}, 2), make(chan error, 1)
	handle := func(x *Exchange) {
		handling <- struct{}{}
		echoBody(x)
	}
	go func() { stopped <- server.Serve(ctx, listener, handle) }()
	connect := func() *client {
		conn := must.Get(net.Dial("tcp", listener.Addr().String()))
		t.Cleanup(func() { conn.Close() })
		return &client{t, server, conn, bufio.NewReader(conn)}
	}
	idle, busy := connect(), connect()
	idle.ask("GET", "/acct/x", "", "")
	busy.send("PUT /acct/x HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n")
	<-handling
	<-handling

	stop()
	if _, err := idle.in.ReadByte(); err != io.EOF {
		t.Errorf("the idle connection gave %v", err)
	}
	if len(stopped) > 0 {
		t.Error("the server did not wait for the request under way")
	}
	busy.send("1\r\nb\r\n0\r\n\r\n")
	if _, body := busy.receive("PUT"); body != "ab" {
		t.Errorf("got %q", body)
	}
	if _, err := busy.in.ReadByte(); err != io.EOF {
		t.Errorf("after its answer, the other gave %v", err)
	}
	must.Succeed(t, <-stopped)
}

// Short answers are put off, and these are more than the sockets hold. The accounts take turns, so the connection is light at times.
func TestAClientThatSendsAllAndClosesItsSideGetsEveryAnswerInOrder(t *testing.T) {
	const requests = 3000
	bodyOf := func(i int) string { return fmt.Sprintf("%03000d", i) }
	server, listener := newServer(nil), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go server.Serve(t.Context(), listener, func(x *Exchange) {
		i := must.Get(strconv.Atoi(x.Target[1:]))
		x.Identify(fmt.Sprint("account", i/500))
		_, _ = x.Send(Answer{Status: http.StatusOK, Body: []byte(bodyOf(i))}) // The client finds out what fails.
	})
	conn := must.Get(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)
	defer conn.Close()
	go func() {
		for i := range requests {
			fmt.Fprintf(conn, "GET /%d HTTP/1.1\r\nHost: h\r\n\r\n", i)
		}
		_ = conn.CloseWrite() // Without it, the last read fails.
	}()
	time.Sleep(200 * time.Millisecond) // So that the sockets most likely fill.
	c := &client{t, server, conn, bufio.NewReader(conn)}
	for i := range requests {
		if _, body := c.receive("GET"); body != bodyOf(i) {
			t.Fatalf("answer %d is %q", i, strings.TrimLeft(body, "0"))
		}
	}
	if _, err := c.in.ReadByte(); err != io.EOF {
		t.Errorf("after the last answer, the connection gave %v", err)
	}
}

func TestAnIdleConnectionNeedsNoGoroutine(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux's connections are adopted")
	}
	c := serve(t, echoBody)
	for _, body := range []string{"before", "after"} { // The second time, it is stopping that must wake it.
		if _, got := c.ask("PUT", "/acct/x", "", body); got != body {
			t.Errorf("got %q, want %q", got, body)
		}
		awaitDozing(t)
	}
}

func awaitDozing(t *testing.T) { awaitStacks(t, ".serveConn(", false) }

// awaitStacks returns once some goroutine's stack has the text, or with present false once none has.
func awaitStacks(t *testing.T, text string, present bool) {
	stacks := make([]byte, 1<<20)
	for began := time.Now(); strings.Contains(string(stacks[:runtime.Stack(stacks, true)]), text) != present; time.Sleep(time.Millisecond) {
		if time.Since(began) > 20*time.Second {
			t.Fatalf("a goroutine is in %s: %t", text, !present)
		}
	}
}

// haltingConn calls midway, if that is set, between the halves of each write.
type haltingConn struct {
	net.Conn
	midway func()
}

func (c *haltingConn) Write(b []byte) (int, error) {
	first, err := c.Conn.Write(b[:len(b)/2])
	if err != nil {
		return first, err
	}
	if c.midway != nil {
		c.midway()
	}
	second, err := c.Conn.Write(b[first:])
	return first + second, err
}

func TestDozingLosesNoPartOfATLSRecord(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux's connections are adopted")
	}
	pair := must.Get(certs.Issue(must.Get(certs.NewAuthority("test")), "node"))
	secured := &tls.Config{Certificates: []tls.Certificate{must.Get(tls.X509KeyPair(pair.Cert, pair.Key))}}
	server, listener := newServer(secured), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go server.Serve(t.Context(), listener, echoBody)

	link := &haltingConn{Conn: must.Get(net.Dial("tcp", listener.Addr().String()))}
	defer link.Close()
	conn := tls.Client(link, &tls.Config{InsecureSkipVerify: true})
	c := &client{t, server, conn, bufio.NewReader(conn)}
	for _, body := range []string{"whole", "interrupted"} {
		if _, got := c.ask("PUT", "/acct/x", "", body); got != body {
			t.Errorf("got %q, want %q", got, body)
		}
		link.midway = func() {
			time.Sleep(50 * time.Millisecond) // So that the server most likely reads the first half alone.
			awaitDozing(t)
		}
	}
}
