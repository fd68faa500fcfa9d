package httpd

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"strake/internal/partition"
	"strake/internal/wait"
	"strake/test/must"
)

func TestAWatchedClientThatCannotBeReachedHasLeft(t *testing.T) {
	t.Parallel()
	link := badLink{must.Get(net.Listen("tcp", "127.0.0.1:0")), t, make(chan int, 1)}
	callers := make(chan partition.Caller)
	go newServer(nil).Serve(t.Context(), link, func(x *Exchange) {
		x.Identify("acct")
		defer x.WatchClient()()
		callers <- partition.CallerOf(x.Context(x.Began))
		<-t.Context().Done()
	})
	conn := must.Get(net.Dial("tcp", link.Addr().String()))
	defer conn.Close()
	server := <-link.server
	defer unix.Close(server)
	(&client{T: t, conn: conn}).send("DELETE /acct/c/d HTTP/1.1\r\nHost: h\r\n\r\n")
	caller := <-callers
	if caller.Left() {
		t.Fatal("a client that is waiting has left")
	}
	link.lose(server, ack|rst)
	if _, left := wait.Within(t.Context(), caller.Leaving(), time.Minute); !left {
		t.Error("the request would go on writing")
	}
}
