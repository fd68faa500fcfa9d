package server

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/clustertime"
	"strake/internal/partition/server/rangetime"
	"strake/internal/partition/server/records"
	"strake/internal/rpc"
	"strake/internal/wire"
)

func TestTimestampsRiseWhateverTheCalendarDoes(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		random, assigned := rand.New(rand.NewPCG(1, 1)), firstRange
		r := b.open()
		write := func() (at time.Time) {
			b.must(r.write(func(tx partition.Tx) {
				tx.Lock()
				at = tx.Now()
				tx.Delete(leithRow)
				if off := time.Until(tx.RunTime()); off.Abs() > time.Second {
					t.Errorf("run time is off by %v", off)
				}
			}))
			return at
		}
		last := write()
		for range 60 {
			offset := time.Duration(random.IntN(5)-2) * time.Minute
			b.calendarOffset.Store(int64(offset))
			time.Sleep(time.Second)
			if random.IntN(2) == 0 { // The next owner finds the last timestamp in a checkpoint, or else in the log.
				_, err := r.checkpointNow(b.Context())
				b.must(err)
			}
			if random.IntN(2) == 0 {
				assigned.Epoch++
				r = b.openRange(assigned)
			}
			at := write()
			if at.Sub(last) < 400*time.Millisecond || time.Until(at) < offset-time.Second {
				t.Fatalf("with an offset of %v, a write at %v follows one at %v", offset, at, last)
			}
			last = at
		}
		b.calendarOffset.Store(int64(-2 * time.Minute))
		time.Sleep(9 * time.Minute)
		if off := time.Until(write()) + 2*time.Minute; off.Abs() > time.Second {
			t.Errorf("timestamps are still off by %v", off)
		}
	})
}

func TestARecordHasAnOffsetOnlyIfItIsNotZero(t *testing.T) {
	const run = 17e15
	for offset, want := range map[int64][]byte{
		0:  wire.AppendUint(nil, run), // As in format 6.
		-5: {0x80, 0x80, 0xba, 0x89, 0x8f, 0xad, 0x99, 0x9e, 0x40, 0x09},
	} {
		encoded := records.AppendMoment(nil, rangetime.Moment{Run: run, Offset: offset})
		r := wire.NewReader(encoded)
		if got := records.ReadMoment(&r); string(encoded) != string(want) || got != (rangetime.Moment{Run: run, Offset: offset}) || r.Len() != 0 {
			t.Errorf("an offset of %d is encoded as %#v, and read as %v", offset, encoded, got)
		}
	}
}

func TestAMergeKeepsTheLaterOfEachTime(t *testing.T) {
	merged, _, err := records.MergeCheckpoints([][]byte{
		wire.Marshal(records.Checkpoint{Format: records.CheckpointFormat, Clock: 100, Offset: 900}),
		wire.Marshal(records.Checkpoint{Format: records.CheckpointFormat, Clock: 300, Offset: -50}),
	})
	if err != nil || merged.Clock != 300 || merged.Offset != 700 {
		t.Errorf("got %+v, %v", merged, err)
	}
}

// withPausedOwner gives a test a function that shows the server a pause which its monotonic clock has missed.
func withPausedOwner(t *testing.T, test func(b *bench, r *Range, discover func(time.Duration), managerKnows *atomic.Bool)) {
	var missed atomic.Int64
	var managerKnows atomic.Bool
	managerKnows.Store(true)
	clusterTime := func() int64 {
		if !managerKnows.Load() {
			return 0
		}
		return trueTime() + missed.Load()
	}
	withBench(t, 0, clusterTime, func(b *bench) {
		r, clock := b.open(), b.server.config.Endpoint.Clock()
		b.must(r.write(func(tx partition.Tx) { tx.Delete(leithRow) })) // The log has an extent.
		test(b, r, func(pause time.Duration) {
			missed.Add(int64(pause))
			clock.Observe(clock.Now() + pause)
		}, &managerKnows)
	})
}

// startingTimer is a write that replies with how far its timer's start is ahead of virtual time.
func startingTimer(tx partition.Tx) string {
	putting(leithRow)(tx)
	return time.Until(tx.TimerStart()).Round(time.Second).String()
}

func TestNoTimerStartsFromBeforeAPause(t *testing.T) {
	for _, hasManager := range []bool{true, false} {
		withPausedOwner(t, func(b *bench, r *Range, discover func(time.Duration), managerKnows *atomic.Bool) {
			managerKnows.Store(hasManager)
			discover(time.Minute)
			if got, err := b.start(r, partition.Writes, leithRow, time.Second, startingTimer)(); rpc.CodeOf(err) != rpc.Unavailable {
				t.Errorf("before the next heartbeat: got %q, %v", got, err)
			}
			if !hasManager {
				time.Sleep(25 * time.Second)
				if got, err := b.start(r, partition.Writes, leithRow, time.Second, startingTimer)(); rpc.CodeOf(err) != rpc.Unavailable {
					t.Errorf("while a manager may yet tell the time: got %q, %v", got, err)
				}
				time.Sleep(5 * time.Second)
			}
			time.Sleep(2 * partition.HeartbeatInterval)
			if got, err := b.start(r, partition.Writes, leithRow, time.Second, startingTimer)(); got != "1m0s" || err != nil {
				t.Errorf("after it: got %q, %v", got, err)
			}
		})
	}
}

func TestAPauseThatIsFoundInFlightLeavesATimersWriteUnknown(t *testing.T) {
	withPausedOwner(t, func(b *bench, r *Range, discover func(time.Duration), _ *atomic.Bool) {
		b.slowDisks(100 * time.Millisecond)
		sent := b.server.readClock()
		withTimer := b.start(r, partition.Writes, leithRow, time.Minute, startingTimer)
		without := b.start(r, partition.Writes, hullRow, time.Minute, putting(hullRow))
		time.Sleep(10 * time.Millisecond)
		discover(2 * clustertime.MaxJump)
		if _, err := withTimer(); rpc.CodeOf(err) != rpc.Unknown {
			t.Errorf("the write with a timer got %v", err)
		}
		_, err := without()
		b.must(err)

		const firstAttempt = 0x80
		finding, _ := r.commits.resolve(partition.InDoubtWrite{Assignment: r.assignment, Attempt: partition.Attempt{ID: firstAttempt, Sent: sent}})
		if finding.Outcome != partition.Forgotten {
			t.Errorf("an inquiry finds %v", finding.Outcome)
		}
	})
}

// The owner starts behind a link that is slow one way. The link is mended once the timer has begun.
func TestASlowLinkEndsNoTimerEarly(t *testing.T) {
	const delay, length = 600 * time.Millisecond, 5 * time.Second
	for _, slowWay := range []string{"there", "back"} {
		var mended atomic.Bool
		clusterTime := func() int64 {
			if slowWay == "there" && !mended.Load() {
				time.Sleep(delay)
			}
			told := trueTime()
			if slowWay == "back" && !mended.Load() {
				time.Sleep(delay)
			}
			return told
		}
		withBench(t, 0, clusterTime, func(b *bench) {
			r, began := b.open(), time.Now()
			var ends, now time.Time
			b.must(r.write(func(tx partition.Tx) {
				tx.Lock()
				began, ends, now = time.Now(), tx.TimerStart().Add(length), tx.RunTime()
			}))
			if now.After(began) {
				t.Errorf("with a delay on the way %s, run time is %v ahead", slowWay, now.Sub(began))
			}
			for mended.Store(true); now.Before(ends); time.Sleep(10 * time.Millisecond) {
				b.must(r.write(func(tx partition.Tx) { now = tx.RunTime() }))
			}
			if lasted := time.Since(began); lasted < length || lasted > length+delay+50*time.Millisecond {
				t.Errorf("with a delay on the way %s, a timer of %v has lasted %v", slowWay, length, lasted)
			}
		})
	}
}

func TestAMergeWaitsForARangeThatIsALittleAhead(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		for lead, want := range map[time.Duration]error{0: nil, 200 * time.Millisecond: nil, time.Second: rangetime.ErrAhead} {
			time.Sleep(time.Second)
			ahead := time.Now().Add(lead)
			r.clock.Advance(rangetime.TicksOf(ahead))
			if err := r.clock.AwaitCluster(b.Context()); err != want || err == nil && time.Until(ahead) > 0 {
				t.Errorf("with a lead of %v: got %v, with %v left", lead, err, time.Until(ahead))
			}
		}
	})
}

func TestNoWriteIsDatedBeforeAClosedTimestamp(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		b.calendarOffset.Store(int64(time.Hour))
		time.Sleep(time.Second)
		r, proceed := b.open(), make(chan struct{})
		b.must(r.write(func(tx partition.Tx) { tx.Delete(leithRow) })) // The log has an extent.
		running := b.start(r, partition.Writes, hullRow, time.Minute, func(tx partition.Tx) string {
			putting(hullRow)(tx)
			tx.Now()
			<-proceed
			return ""
		})
		time.Sleep(10 * time.Millisecond)
		var closed time.Time
		b.must(r.write(func(tx partition.Tx) {
			tx.Lock()
			closed = tx.CloseTimestamp()
			tx.RaiseMinVersion(partition.Guard{Scope: "any"})
		}))
		close(proceed)
		if _, err := running(); rpc.CodeOf(err) != rpc.Unavailable {
			t.Errorf("a write that had taken its time before the closed timestamp got %v", err)
		}

		b.calendarOffset.Store(0)
		time.Sleep(time.Second)
		b.must(b.takeOver().write(func(tx partition.Tx) {
			if !tx.Now().After(closed) {
				t.Errorf("the next owner dates a write %v before the closed timestamp", closed.Sub(tx.Now()))
			}
		}))
	})
}
