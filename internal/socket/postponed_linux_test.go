package socket

import (
	"bytes"
	"io"
	"net"
	"runtime"
	"testing"
	"time"

	"strake/test/must"
)

func mustConnect(t *testing.T, way string) (near *conn, far net.Conn) {
	dialed, accepted, stop, err := ways[way]()
	must.Succeed(t, err)
	t.Cleanup(stop)
	return dialed.(*conn), accepted
}

func forEachWay(t *testing.T, test func(t *testing.T, near *conn, far net.Conn)) {
	for way := range ways {
		t.Run(way, func(t *testing.T) {
			near, far := mustConnect(t, way)
			must.Succeed(t, far.SetReadDeadline(time.Now().Add(time.Minute)))
			test(t, near, far)
		})
	}
}

func TestPostponedWritesKeepTheirOrderAndSurviveAClose(t *testing.T) {
	forEachWay(t, func(t *testing.T, near *conn, far net.Conn) {
		want, stream := randomBytes(8<<20), NewStream(near)
		go func() {
			defer near.Close()
			for i, rest := 0, want; len(rest) > 0; i++ {
				n := min(len(rest), 1+i*37%(2*maxPostponedBytes))
				if n == len(rest) { // Close sends only what there is room for.
					_, _ = near.Write(rest) // The reader finds out what fails.
					return
				}
				if i%3 != 0 {
					stream.Postpone()
				}
				_, _ = near.Write(rest[:n])
				rest = rest[n:]
			}
		}()
		if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, want) {
			t.Errorf("got %d bytes of %d, or the wrong ones: %v", len(got), len(want), err)
		}
	})
	for range 100 {
		near, far := mustConnect(t, "over TCP")
		NewStream(near).Postpone()
		must.Get(near.Write([]byte("last words")))
		near.Close()
		if got, err := io.ReadAll(far); string(got) != "last words" {
			t.Fatalf("a close left %q: %v", got, err)
		}
	}
}

func TestAPostponedWriteThatFindsNoRoomLeavesOnceThereIsSome(t *testing.T) {
	forEachWay(t, func(t *testing.T, near *conn, far net.Conn) {
		piece, stream, pieces := randomBytes(maxPostponedBytes-1), NewStream(near), 0
		for ; !near.postponed.Load(); pieces++ {
			stream.Postpone()
			must.Get(near.Write(piece))
			for !near.trySendPostponed() {
				runtime.Gosched()
			}
		}
		got := make([]byte, pieces*len(piece))
		if _, err := io.ReadFull(far, got); err != nil || !bytes.Equal(got, bytes.Repeat(piece, pieces)) {
			t.Errorf("of %d pieces some are wrong or never came: %v", pieces, err)
		}
	})
}
