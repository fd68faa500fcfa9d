package rpc

import (
	"net"
	"slices"
	"testing"
	"time"

	"strake/internal/socket"
)

// ackStream takes every write, and notes whether DelayAcks came before it.
type ackStream struct {
	socket.Stream
	delaying bool
	delayed  []bool
}

func (s *ackStream) DelayAcks()           { s.delaying = true }
func (s *ackStream) Flush() (bool, error) { return true, nil }

func (s *ackStream) TryWrite(net.Buffers) error {
	s.delayed, s.delaying = append(s.delayed, s.delaying), false
	return nil
}

func TestACallAfterAPauseHasItsAnswerAcknowledgedLate(t *testing.T) {
	stream := new(ackStream)
	c := &connection{stream: stream, out: new(outbox), traffic: new(traffic), delaysAcks: true}
	now := time.Now()
	for _, pause := range []time.Duration{0, time.Millisecond, quietAfter - 1, quietAfter, 0} {
		now = now.Add(pause)
		c.out.push(0, pingTag, nil, nil, false)
		c.write(now)
	}
	if want := []bool{true, false, false, true, false}; !slices.Equal(stream.delayed, want) {
		t.Errorf("acknowledgements were delayed for %v, want %v", stream.delayed, want)
	}
}
