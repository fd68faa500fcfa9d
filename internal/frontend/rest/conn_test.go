package rest

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net"
	"runtime"
	"strings"
	"testing"
	"time"

	"strake/test/must"
)

func TestStoppingClosesIdleConnectionsAndFinishesRequests(t *testing.T) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	server, handling, stopped := NewServer(nil, 0, slog.New(slog.DiscardHandler)), make(chan struct{}, 2), make(chan error, 1)
	handle := func(w *Response, r *Request) error {
		handling <- struct{}{}
		return echoBody(w, r)
	}
	go func() { stopped <- server.Serve(ctx, Service{Kind: Blob, Handle: handle}, listener) }()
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

func TestAnIdleConnectionNeedsNoGoroutine(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux's connections are adopted")
	}
	c := serve(t, Blob, echoBody)
	for _, body := range []string{"before", "after"} { // The second time, it is stopping that must wake it.
		if _, got := c.ask("PUT", "/acct/x", "", body); got != body {
			t.Errorf("got %q, want %q", got, body)
		}
		stacks := make([]byte, 1<<20)
		for began := time.Now(); strings.Contains(string(stacks[:runtime.Stack(stacks, true)]), ".serveConn("); time.Sleep(dozeAfter / 10) {
			if time.Since(began) > 10*dozeAfter {
				t.Fatal("it has kept its goroutine")
			}
		}
	}
}
