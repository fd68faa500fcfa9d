package server

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/partition"
	"strake/internal/rpc"
)

func TestJobsThatBlockDoNotHoldUpTheLine(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		const jobs = 4 * maxStarting
		r, unblock := b.open(), make(chan struct{})
		var begun atomic.Int32
		var writers sync.WaitGroup
		for range jobs {
			writers.Go(func() {
				if err := r.write(func(partition.Tx) { begun.Add(1); <-unblock }); err != nil {
					b.Error(err)
				}
			})
		}
		if synctest.Wait(); begun.Load() != jobs {
			b.Errorf("%d of %d jobs have begun", begun.Load(), jobs)
		}
		close(unblock)
		writers.Wait()
	})
}

func TestABacklogIsLoggedAndAnsweredInConvoys(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		const jobs = 8 * maxStarting
		r, w := b.open(), &b.server.workers
		b.must(r.write(func(tx partition.Tx) { tx.Put([]byte("first"), partition.Row{}) }))
		before := b.server.config.Streams.Stats().LogAppends

		w.starting = maxStarting // As if the processors were all taken.
		var callers sync.WaitGroup
		for i := range jobs {
			callers.Go(func() {
				err := r.write(func(tx partition.Tx) {
					if i%2 == 0 {
						tx.Put(fmt.Append(nil, i), partition.Row{})
					}
				})
				if err != nil {
					b.Error(err)
				}
			})
		}
		time.Sleep(longWait)
		for range maxStarting {
			w.begin(b.server, b.server.clock.uptime())
		}
		callers.Wait()
		// Only the jobs that end after the line has emptied are sent by themselves.
		if appends := b.server.config.Streams.Stats().LogAppends - before; appends > 1+maxStarting {
			b.Errorf("%d writes took %d appends", jobs/2, appends)
		}
	})
}

func TestAJobThatHasWaitedTooLongIsNotRun(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r, w := b.open(), &b.server.workers
		w.starting = maxStarting // As if the processors were all taken.
		outcome := make(chan error)
		go func() { outcome <- r.write(func(partition.Tx) { b.Error("it was run") }) }()
		time.Sleep(2 * maxLineWait)
		for range maxStarting {
			w.begin(b.server, b.server.clock.uptime())
		}
		if err := <-outcome; rpc.CodeOf(err) != rpc.Busy {
			b.Errorf("got %v, want a refusal for overload", err)
		}
	})
}

func TestARangeThatHasJustOpenedTakesItsBacklogInSteps(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r, unblock := b.open(), make(chan struct{})
		first := rampJobsPerProcessor * b.server.processors
		jobs := first<<rampSteps + 1
		var begun atomic.Int32
		var finished sync.WaitGroup
		command := &partition.Command{Run: func(partition.Tx, partition.Request) ([]byte, error) {
			begun.Add(1)
			<-unblock
			return nil, nil
		}}
		for range jobs {
			finished.Add(1)
			r.start(&job{r: r, command: command, finished: func(error) { finished.Done() }})
		}
		for _, stage := range []struct {
			after time.Duration
			want  int
		}{{0, first}, {rampStep, 2 * first}, {rampSteps * rampStep, jobs}} {
			time.Sleep(stage.after)
			if synctest.Wait(); int(begun.Load()) != stage.want {
				b.Errorf("after %v more, %d jobs have begun, and not %d", stage.after, begun.Load(), stage.want)
			}
		}
		close(unblock)
		finished.Wait()
	})
}
