package rpc

import (
	"net"
	"sync/atomic"
	"testing"
)

// A handler that answers later is past the point at which its caller could be held back.
func TestAnswersDoNotPileUpForACallerThatTakesNone(t *testing.T) {
	const calls, answerBytes, mostKept = 64, 8 << 20, 17
	out, answer := newOutbox(), make([]byte, answerBytes)
	for id := range uint64(calls) {
		Call{out: out, id: id}.Reply(answer)
	}

	near, far := net.Pipe()
	go out.drainTo(near, new(atomic.Int64))
	answered, kept := 0, 0
	_ = readFrames(far, func(f frame) { // It ends with the outbox.
		if Code(f.tag) == OK && len(f.body) == answerBytes {
			kept++
		} else if Code(f.tag) != Unknown {
			t.Errorf("a request that was carried out got code %d: %s", f.tag, f.body)
		}
		if answered++; answered == calls {
			out.close()
		}
	})
	if answered != calls || kept == 0 || kept > mostKept {
		t.Errorf("%d calls were answered, %d of them in full", answered, kept)
	}
}
