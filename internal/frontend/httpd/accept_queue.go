package httpd

import (
	"errors"
	"net"
	"time"

	"strake/internal/admission"
)

// Connections that wait for room may take a sixteenth of the memory, and the descriptors that the others leave.
const bareConnectionBytes, minAccepted, maxAccepted = 1 << 10, 4 << 10, 64 << 10

// acceptQueue has a token for each connection that has been accepted, and waits for room as a bare descriptor.
//
// The kernel's own queue holds only a few thousand. It drops the packets of the rest, whose clients take themselves to be
// connected and back off. So the longer one had waited the less often it would try, and no time limit would see that.
type acceptQueue chan struct{}

func newAcceptQueue(memoryBytes int64, connections int) acceptQueue {
	size := min(max(int(memoryBytes/16/bareConnectionBytes), minAccepted), maxAccepted)
	return make(acceptQueue, max(1, min(size, admission.ClientShare.Descriptors()-connections)))
}

// serve calls enter, which may wait, for each of listener's connections in the order in which they came.
// It goes on accepting meanwhile. It returns once the listener has been closed and none is left.
func (q acceptQueue) serve(listener net.Listener, enter func(net.Conn)) {
	const pauseAfterError = 50 * time.Millisecond
	waiting := make(chan net.Conn, cap(q))
	go func() {
		defer close(waiting)
		for {
			switch accepted, err := listener.Accept(); {
			case errors.Is(err, net.ErrClosed):
				return
			case err != nil: // Running out of descriptors passes.
				time.Sleep(pauseAfterError)
			default:
				q <- struct{}{}
				waiting <- accepted
			}
		}
	}()
	for accepted := range waiting {
		<-q
		enter(accepted)
	}
}
