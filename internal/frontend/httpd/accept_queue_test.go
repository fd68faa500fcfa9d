package httpd

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/limits"
	"strake/test/must"
)

// unqueued is a listener whose kernel has no queue at all.
type unqueued struct {
	net.Listener
	dialled chan net.Conn
}

func (l unqueued) Accept() (net.Conn, error) {
	if conn, open := <-l.dialled; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l unqueued) Close() error { close(l.dialled); return nil }

// dial returns nil if the connection is dropped.
func (l unqueued) dial() net.Conn {
	synctest.Wait()
	near, far := net.Pipe()
	select {
	case l.dialled <- far:
		return near
	default:
		return nil
	}
}

func TestACrowdThatFindsNoRoomWaitsOldestFirstAndNotInTheKernel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clients, answerTime = 3 * minConnections, 500 * time.Millisecond
		listener, server := unqueued{dialled: make(chan net.Conn)}, newServer(nil)
		server.accepted = make(acceptQueue, clients) // However few files the process may open.
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		var began [clients]atomic.Int64
		start := time.Now()
		running.Go(func() {
			must.Succeed(t, server.Serve(ctx, listener, func(x *Exchange) {
				x.Identify("account")
				began[must.Get(strconv.Atoi(x.Target[1:]))].Store(int64(time.Since(start)))
				time.Sleep(answerTime)
				echoBody(x)
			}))
		})
		var answered atomic.Int64
		for i := range clients {
			conn := listener.dial()
			if conn == nil {
				t.Fatalf("connection %d was not accepted", i)
			}
			running.Go(func() {
				defer conn.Close()
				_, _ = io.WriteString(conn, "GET /"+strconv.Itoa(i)+" HTTP/1.1\r\nHost: h\r\n\r\n") // The read fails if this does.
				if _, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil {
					answered.Add(1)
				}
			})
		}
		if time.Sleep(limits.AnswerTime); answered.Load() != clients {
			t.Errorf("%d of %d were answered", answered.Load(), clients)
		}
		for i := range clients {
			if got, want := time.Duration(began[i].Load()), time.Duration(i/minConnections)*answerTime; got != want {
				t.Fatalf("request %d began after %v, and not %v", i, got, want)
			}
		}
	})
}
