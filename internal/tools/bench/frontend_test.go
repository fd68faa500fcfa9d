package bench

import (
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"strake/test/must"
)

func TestAFailedFrontendIsNotChosenForBeingIdle(t *testing.T) {
	c := &caller{runner: &runner{frontends: []*frontend{{}, {}, {}, {}}}, random: rand.New(rand.NewPCG(1, 2))}
	now, failed := time.Now(), c.frontends[0]
	failed.avoid()
	for _, f := range c.frontends[1:] {
		f.inFlight.Store(2 * minOverloadLoad)
	}
	for i := range 10_000 {
		if c.chooseFrontend(now) == failed {
			t.Fatalf("request %d went to the front-end that had failed", i)
		}
	}
}

func TestAGeneratorThatIsOutOfDescriptorsGivesUpAnIdleConnection(t *testing.T) {
	const url = "http://localhost:1"
	r := &runner{frontends: []*frontend{must.Get(newFrontend(Frontend{Blob: url, Queue: url, Table: url}, nil))}}
	near, far := net.Pipe()
	defer far.Close()
	r.frontends[0].listeners[queueService].keep(&connection{Conn: near}, true)
	full := &net.OpError{Op: "dial", Err: os.NewSyscallError("socket", syscall.EMFILE)}
	if r.freeDescriptor(syscall.ECONNREFUSED) || !r.freeDescriptor(full) || r.freeDescriptor(full) {
		t.Error("the connection was not given up for just the first lack of descriptors")
	}
	if err := near.SetDeadline(time.Time{}); err == nil {
		t.Error("it is still open")
	}
}
