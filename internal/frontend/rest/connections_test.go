package rest

import (
	"bufio"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestConnectionsStayWithinTheBudgetAndNewcomersGetIn(t *testing.T) {
	first := serve(t, Blob, func(_ *Response, r *Request) error { r.Signed = true; return nil })
	for range minConnections * 3 / 2 {
		conn, err := net.Dial("tcp", first.conn.RemoteAddr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if response, _ := (&client{t, first.server, conn, bufio.NewReader(conn)}).ask(http.MethodGet, "/acct/c", "", ""); response.StatusCode != http.StatusOK {
			t.Fatal(response.Status)
		}
	}
	if _, err := first.in.ReadByte(); err == nil {
		t.Error("the connection that was idle for longest is still open")
	}
	connections := first.server.connections
	connections.mu.Lock()
	defer connections.mu.Unlock()
	if len(connections.members) > minConnections {
		t.Errorf("%d connections are open", len(connections.members))
	}
}

func TestEndlessTransfersCannotHoldEveryConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connections := newConnections(8)
		for range connections.limit {
			ours, theirs := net.Pipe()
			defer ours.Close()
			c := &conn{out: outlet{Conn: ours}}
			connections.admit(c)
			connections.strangers.Leave(&c.lobbyPlace)
			c.signedFor("acct")
			c.activity.busy.Store(true)
			go func() {
				_, _ = theirs.Read(make([]byte, 1))
				connections.remove(c)
			}()
		}
		began := time.Now()
		connections.admit(&conn{})
		if waited := time.Since(began); waited < transferGrace || waited > transferGrace+time.Second {
			t.Errorf("a newcomer got in after %v", waited)
		}
	})
}
