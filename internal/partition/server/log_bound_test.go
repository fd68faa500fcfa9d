package server

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/admission"
	"strake/internal/partition"
	"strake/internal/partition/server/maintenance"
	"strake/internal/stream"
	"strake/internal/wait"
)

// send writes a row that is as large as its request, and does not compress.
func (r *Range) send(key []byte, bytes int) error {
	finished, value := make(chan error, 1), make([]byte, bytes)
	_, _ = rand.NewChaCha8(sha256.Sum256(key)).Read(value) // It never fails.
	put := func(tx partition.Tx, _ partition.Request) ([]byte, error) {
		tx.Put(key, partition.Row{Value: value})
		return nil, nil
	}
	(&job{
		r: r, request: partition.Request{Key: key, Args: value}, finished: func(err error) { finished <- err },
		command: &partition.Command{Name: "test", Effect: partition.Writes, Run: put},
	}).Run()
	return <-finished
}

// underLoad has clients write large rows at every interval, and returns the longest log, and the longest gap in small writes.
func (b *bench) underLoad(r *Range, clients int, interval, length time.Duration) (logBytes int64, gap time.Duration) {
	ctx, stop := context.WithTimeout(b.Context(), length)
	defer stop()
	var rows atomic.Int64
	go func() {
		for idle := wait.NewSlots(clients); wait.Sleep(ctx, interval) == nil && idle.Acquire(ctx) == nil; {
			go func() {
				defer idle.Release()
				_ = r.send(fmt.Append(nil, rows.Add(1)), 400_000) // Too much load may be refused.
			}()
		}
	}()
	for last := time.Now(); wait.Sleep(ctx, 100*time.Millisecond) == nil; {
		err := r.send([]byte("small"), 10)
		if logBytes, gap = max(logBytes, r.commits.Unflushed().LogBytes()), max(gap, time.Since(last)); err == nil {
			last = time.Now()
		}
	}
	return logBytes, gap
}

func TestWritesDoNotOutrunAFlushOnANarrowLink(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		b.network.SetBandwidth(serverAddr, 100e6/8)
		if logBytes, gap := b.underLoad(r, 12, 20*time.Millisecond, 60*time.Second); logBytes > maintenance.MaxFlushBytes*3/2 || gap > 5*time.Second {
			b.Errorf("the log reached %d MiB, and small writes stopped for %v", logBytes>>20, gap)
		}
	})
}

func TestLargeWritesDoNotPileUpAheadOfSmallOnes(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		b.network.SetBandwidth(serverAddr, 50e6/8)
		if _, gap := b.underLoad(r, 100, 100*time.Millisecond, 30*time.Second); gap > 7*time.Second {
			b.Errorf("small writes stopped for %v", gap)
		}
	})
}

// Pacing goes by what a flush stores, so it does nothing about one that is stuck.
func TestWritesGoOnInTimeAfterAFlushThatWasStuck(t *testing.T) {
	for name, clients := range map[string]int{"the load goes on": 12, "only small writes follow": 0} {
		t.Run(name, func(t *testing.T) {
			withBench(t, 0, trueTime, func(b *bench) {
				r := b.open()
				for range maintenance.MaxFlushes {
					b.must(b.server.shared.Flushing.Acquire(b.Context()))
				}
				for i := 0; r.send(fmt.Append(nil, "before", i), 400_000) == nil; i++ {
				}
				b.network.SetBandwidth(serverAddr, 100e6/8)
				for range maintenance.MaxFlushes {
					b.server.shared.Flushing.Release()
				}
				logBytes, gap := b.underLoad(r, clients, 20*time.Millisecond, 30*time.Second)
				if gap > 10*time.Second || logBytes > maintenance.MaxUnflushedBytes*4/3 {
					b.Errorf("the log reached %d MiB, and small writes stopped for %v", logBytes>>20, gap)
				}
			})
		})
	}
}

// Those flushes would otherwise yield to all other traffic, while the range's writes are refused.
func TestFlushesThatHoldUpAPacedRangeAreHurried(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		b.must(b.streams.Relink(nil, []stream.SetID{2}))
		r, other := b.open(), b.openRange(partition.Range{ID: 2, Epoch: 1})
		expect := func(when string, want admission.Class) {
			if time.Sleep(2 * maintenance.TickInterval); other.maintenance.FlushClass() != want {
				b.Errorf("%s, another range flushes in the class %v", when, other.maintenance.FlushClass())
			}
		}
		for range maintenance.MaxFlushes {
			b.must(b.server.shared.Flushing.Acquire(b.Context()))
		}
		b.must(r.send([]byte("row"), 2*maintenance.MinFlushBytes))
		r.commits.flushWanted.Notify()
		expect("while the range only waits for a slot", admission.Flush)
		r.maintenance.Shortening.Add(1)
		expect("while its writes are paced too", admission.Command)
		for range maintenance.MaxFlushes {
			b.server.shared.Flushing.Release()
		}
		expect("once it has flushed", admission.Flush)
	})
}

// Another range's small flushes must not earn this one's writes the room that is meant for the time of its flush.
func TestWritesGoOnInTimeAfterAFlushThatAloneWasStuck(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		other := partition.Range{ID: 2, Epoch: 1}
		b.must(b.streams.Relink(nil, []stream.SetID{stream.SetID(other.ID)}))
		r, sound := b.open(), b.openRange(other)
		b.must(r.maintenance.Checkpoints.FlushTurn.Acquire(b.Context()))
		for rows, before := 0, -1; rows > before; {
			time.Sleep(maintenance.FlushStuckAfter + 2*maintenance.TickInterval)
			b.must(sound.send([]byte("other"), 10))
			b.must(sound.maintenance.Checkpoints.RollAndCheckpoint())
			time.Sleep(2 * maintenance.TickInterval)
			for before = rows; r.send(fmt.Append(nil, "before", rows), 2<<20) == nil; rows++ {
			}
		}
		b.network.SetBandwidth(serverAddr, 100e6/8)
		r.maintenance.Checkpoints.FlushTurn.Release()
		logBytes, gap := b.underLoad(r, 0, time.Second, 12*time.Second)
		if logBytes > maintenance.MaxUnflushedBytes*4/3 {
			b.Errorf("the log reached %d MiB", logBytes>>20)
		}
		if gap > 10*time.Second {
			b.Errorf("the log reached %d MiB, and small writes stopped for %v or more", logBytes>>20, gap)
		}
	})
}

func TestALogStaysShortEnoughToCrossItsLinkInTwoSeconds(t *testing.T) {
	for _, linkRate := range []int64{3 << 20, 10 << 20} {
		withBench(t, 0, trueTime, func(b *bench) {
			r := b.open()
			b.network.SetBandwidth(serverAddr, int(linkRate))
			logBytes, gap := b.underLoad(r, 2, 50*time.Millisecond, 20*time.Second)
			if logBytes > 2*linkRate || gap > 2*time.Second {
				b.Errorf("on a link of %d MiB/s the log reached %d KiB, and small writes stopped for %v", linkRate>>20, logBytes>>10, gap)
			}
			// Each byte crosses the link six times, and compactions take their share.
			if logged := b.server.shared.Counters.LoggedBytes.Load(); logged < 20*linkRate/10 {
				b.Errorf("a link of %d MiB/s took only %d KiB of writes", linkRate>>20, logged>>10)
			}
		})
	}
}

func TestAWideLinkShortensNoLog(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		for i := range 3 * maintenance.MaxFlushBytes / 400_000 {
			b.must(r.send(fmt.Append(nil, i), 400_000))
		}
		if flushes := b.server.shared.Counters.Checkpoints.Load(); flushes > 4 { // The first is early, and measures the link.
			b.Errorf("%d flushes", flushes)
		}
	})
}

// The manager takes a range from an owner that has said so for two seconds without a break.
func TestALogThatOnlyTricklesIsReportedAsStuck(t *testing.T) {
	const needed, within = 2 * time.Second, 6 * time.Second
	for _, bytes := range []int{30_000, 50_000, 100_000} {
		withBench(t, 0, trueTime, func(b *bench) {
			r := b.open()
			b.must(r.send([]byte("first"), 10))
			b.network.SetBandwidth(serverAddr, 100_000)
			began, servedAt := time.Now(), time.Now()
			for row := 0; time.Since(servedAt) <= needed; row++ {
				go func() { _ = r.send(fmt.Append(nil, row), bytes) }()
				time.Sleep(100 * time.Millisecond)
				if r.report(false).State != partition.ReadOnly {
					servedAt = time.Now()
				}
				if time.Since(began) > within {
					b.Errorf("with rows of %d bytes it said that it served after %v", bytes, servedAt.Sub(began))
					break
				}
			}
			b.network.SetBandwidth(serverAddr, 1<<30)
		})
	}
}
