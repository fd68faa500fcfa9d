package server

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/wait"
	"strake/test/known"
)

// withPauses gives a test a function that pauses the server's machine. Virtual time is its monotonic clock, so only the wall clock moves.
func withPauses(t *testing.T, test func(b *bench, r *Range, pause func())) {
	var missed atomic.Int64
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		b.must(r.write(func(tx partition.Tx) { tx.Delete(leithRow) })) // The log has an extent.
		test(b, r, func() { missed.Add(int64(time.Minute)) })
	}, func(s *Server) {
		s.clock.pauses = wait.NewPauses(func() time.Time { return time.Now().Add(time.Duration(missed.Load())) })
	})
}

// putAs sends a write that lives for a second from the given reading.
func (b *bench) putAs(r *Range, sent partition.ClockReading) error {
	put := &partition.Command{Op: 0x7f, Effect: partition.Writes, Run: func(tx partition.Tx, _ partition.Request) ([]byte, error) {
		return []byte(putting(leithRow)(tx)), nil
	}}
	b.server.commands[put.Op] = put
	envelope := partition.Envelope{Claim: r.claim, Op: put.Op, Attempt: sent.Attempt(0, time.Second), Request: partition.Request{Key: leithRow}}
	_, err := b.server.config.Endpoint.Peer(serverAddr).Call(b.Context(), partition.Execute, envelope.AppendHead(nil), nil)
	return err
}

func TestAnOwnerThatWasSuspendedTakesNoWriteFromBefore(t *testing.T) {
	withPauses(t, func(b *bench, r *Range, pause func()) {
		sent := b.server.readClock()
		pause()
		if err := b.putAs(r, sent); rpc.CodeOf(err) != rpc.Expired {
			t.Errorf("a write that lay in its socket got %v", err)
		}
		_, err := b.start(r, partition.Writes, leithRow, time.Second, func(tx partition.Tx) string {
			pause()
			return putting(leithRow)(tx)
		})()
		if rpc.CodeOf(err) != rpc.Expired {
			t.Errorf("a write that was running got %v", err)
		}
		b.must(b.putAs(r, b.server.readClock()))
	})
}

func TestAWriteThatWasPendingThroughASuspensionIsOverdue(t *testing.T) {
	withPauses(t, func(b *bench, r *Range, pause func()) {
		b.slowDisks(500 * time.Millisecond)
		written := b.start(r, partition.Writes, leithRow, time.Second, putting(leithRow))
		time.Sleep(10 * time.Millisecond)
		for _, step := range []struct {
			before func()
			key    []byte
			want   string
		}{{func() {}, leithRow, ""}, {pause, hullRow, ""}, {func() {}, leithRow, "new"}} {
			step.before()
			if got, err := b.start(r, partition.Reads, step.key, time.Minute, getting(step.key, time.Time{}))(); got != step.want || err != nil {
				t.Errorf("a read got %q, %v, and not %q", got, err, step.want)
			}
		}
		_, err := written()
		b.must(err)
	})
}

func TestAnOwnerWhoseClocksBothStoodStillLearnsThatFromANewerWrite(t *testing.T) {
	withPauses(t, func(b *bench, r *Range, _ func()) {
		sent := b.server.readClock()
		if b.putAs(r, partition.ClockReading{Boot: sent.Boot, Uptime: sent.Uptime + 20*time.Second}) != nil {
			b.must(b.putAs(r, b.server.readClock()))
		}
		if err := b.putAs(r, sent); rpc.CodeOf(err) != rpc.Expired {
			t.Errorf("the older write got %v", err)
		}
	})
}

// The write is the first thing that it hears after a pause of a minute, which only the cluster's time shows.
func TestAnOwnerWhoseClocksBothStoodStillTakesNoWriteFromBefore(t *testing.T) {
	var missed atomic.Int64
	withBench(t, 0, func() int64 { return trueTime() + missed.Load() }, func(b *bench) {
		r, sent := b.open(), b.server.readClock()
		missed.Store(int64(time.Minute))
		var symptom error
		if err := b.putAs(r, sent); err == nil {
			symptom = errors.New("it takes a write a minute after its deadline")
		} else if rpc.CodeOf(err) != rpc.Expired {
			t.Error(err)
		}
		known.Bug(t, "suspended-write", symptom)
	})
}
