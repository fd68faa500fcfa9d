package socket

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestAStreamCanDelayItsAcknowledgements(t *testing.T) {
	dialed, _, stop, err := connect()
	if err != nil {
		t.Fatal(err)
	}
	defer stop()
	acksAtOnce := func() bool {
		quick, err := unix.GetsockoptInt(dialed.(*conn).fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK)
		if err != nil {
			t.Fatal(err)
		}
		return quick != 0
	}
	before := acksAtOnce()
	NewStream(dialed).DelayAcks()
	if after := acksAtOnce(); !before || after {
		t.Errorf("it acknowledged at once: %t before, and %t afterwards", before, after)
	}
}
