package server

import (
	"context"
	"math"
	"runtime"
	"time"

	"strake/internal/limits"
	"strake/internal/partition"
	"strake/internal/partition/server/maintenance"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

const (
	// releaseTimeout bounds a last flush, and a release that makes no progress. The next owner can always take
	// over without either, but a split is then abandoned, so it is nearly as long as the manager will wait.
	releaseTimeout = limits.Release

	maxFlushesBeforeRelease = 3

	// A log that is this far behind has more writes than its link carries.
	overloadedLogLag = 250 * time.Millisecond

	// abandonLogAfter is how long a log is stuck before its pending writes make way for the reads that wait for them.
	abandonLogAfter = limits.AbandonLog
)

// checkpointNow flushes ahead of a release, so that the release has little left to do. An overloaded
// server cuts it short if it can: its clients are waiting anyway, and the flush goes
// far faster once the range has stopped serving them.
func (r *Range) checkpointNow(context.Context) (rpc.None, error) {
	r.life.handoverFlushes.Add(1)
	defer r.life.handoverFlushes.Add(-1)
	previous := int64(math.MaxInt64)
	for round := range maxFlushesBeforeRelease {
		logBytes, bound := r.commits.Unflushed().LogBytes(), r.server.shared.LogBound.Load()
		overloaded := r.isOverloaded() || r.writes.IsPacing()
		if round > 0 && logBytes <= bound.Short || overloaded && mayStopToFlush(logBytes, bound, 0, 0, r.server.lacksProcessors()) {
			break
		}
		// A busy range takes in much during a long flush, and less during the shorter one after that. If not, it is made to.
		if overloaded || logBytes > previous/2 {
			r.maintenance.Shortening.Add(1)
			defer r.maintenance.Shortening.Add(-1)
			r.server.shared.TickNow.Notify()
		}
		if finished, err := r.checkpointUntilOverloaded(); !finished || err != nil {
			return rpc.None{}, err
		}
		previous = logBytes
	}
	return rpc.None{}, nil
}

func (r *Range) isOverloaded() bool {
	return r.server.isOverloaded() || r.Log.Waited() > overloadedLogLag
}

// mayStopToFlush reports whether a release would surely end in time, given what the flush has stored in the time that has elapsed.
// What the link once carried is no guide, since it may be shared. A flush goes at least twice as fast once the range has stopped.
// While requests take all the processors, its pace says nothing of that, so a log that is soon written needs no proof.
func mayStopToFlush(logBytes int64, bound *maintenance.LogBound, storedBytes int64, elapsed time.Duration, lacksProcessors bool) bool {
	const boundsAllowed, soonWrittenBytes = 3, 24 << 20
	keepsPace := float64(storedBytes)*releaseTimeout.Seconds() > float64(logBytes-storedBytes)*elapsed.Seconds()
	return logBytes <= boundsAllowed*maintenance.MinFlushBytes || logBytes <= boundsAllowed*bound.Flush && (keepsPace || lacksProcessors && logBytes <= soonWrittenBytes)
}

// checkpointUntilOverloaded stops waiting for its checkpoint once the server is overloaded and the release could finish it.
func (r *Range) checkpointUntilOverloaded() (finished bool, err error) {
	const lookInterval = 50 * time.Millisecond
	ended, stored := make(chan error, 1), &r.maintenance.Checkpoints.StoredBytes
	began, storedBefore := time.Now(), stored.Load()
	go func() { ended <- r.maintenance.Checkpoints.CheckpointOnce() }()
	for {
		err, finished = wait.Within(context.Background(), ended, lookInterval)
		logBytes := r.commits.Unflushed().LogBytes()
		if finished || r.isOverloaded() && mayStopToFlush(logBytes, r.server.shared.LogBound.Load(), stored.Load()-storedBefore, time.Since(began), r.server.lacksProcessors()) {
			return finished, err
		}
	}
}

// prepareToYield does while the range serves all of a yield that needs the manager.
func (r *Range) prepareToYield(ctx context.Context, order partition.Order) error {
	if order.Merge {
		if err := r.clock.AwaitCluster(ctx); err != nil {
			return err
		}
	}
	if !order.NoFlush {
		if _, err := r.checkpointNow(ctx); err != nil {
			return err
		}
	}
	if r.yieldFlushes(order) {
		const partTables = 2 // The last of a flush that is under way, and that of the last flush.
		r.Set.PrepareRelease(r.life.ctx, partTables+int(r.commits.Unflushed().LogBytes()/r.server.shared.Budget.TableBytes))
	}
	if !order.Flush {
		r.Set.ExpectSuccessor()
	}
	return nil
}

func (r *Range) yieldFlushes(order partition.Order) bool {
	return order.Flush || !order.NoFlush && (r.commits.Unflushed().Bytes > maintenance.MaxYieldedLogBytes || r.Tree.Stats().FrozenBytes > 0)
}

// yield stops serving, and returns the range's last commit, after which the next owner has nothing to fence. Either everything
// is in the tables, or the log is sealed. Replaying that tells the next owner what became of the latest writes too.
// A flush that is too slow gives way to a seal, whatever the order says.
func (r *Range) yield(order partition.Order) (*partition.Yielded, error) {
	var last partition.Yielded
	flushes := r.yieldFlushes(order)
	defer r.keepValuesForHeirs()
	err := r.stopAnd(func() (err error) {
		r.Set.BeginRelease()
		if flushes {
			flushes, err = r.flushInTime()
			if err != nil {
				return err
			}
		}
		if flushes {
			return r.maintenance.Checkpoints.LastCheckpoint(func(record []byte, drop []stream.ExtentID) (err error) {
				last.CommitRequest, err = r.Set.HandBack(record, drop)
				return err
			})
		}
		if err := maintenance.AwaitDurable(r.life.ctx, r.commits.whenDurable()); err != nil {
			return err
		}
		last.Attempts = r.commits.appliedAttempts()
		last.CommitRequest, err = r.Set.Yield(r.Log, r.Blobs)
		return err
	})
	return &last, err
}

// stopAnd stops serving, and closes the range once handBack is over.
func (r *Range) stopAnd(handBack func() error) error {
	var wasServing bool
	r.commits.atLogEnd(func(uint64) { wasServing = r.life.startClosing() })
	if !wasServing {
		return rpc.Errorf(rpc.Unknown, "range %d is already closing", r.assignment.Range)
	}
	go r.watchRelease()
	defer r.life.end(rpc.Errorf(rpc.NotOwner, "it was released"))

	r.maintenance.Stop()
	if err := handBack(); err != nil {
		return rpc.Errorf(rpc.Unknown, "releasing range %d: %v", r.assignment.Range, err)
	}
	return nil
}

// watchLog starts abandonLogIfStuck for a record that a read is waiting for, unless that is running already.
func (r *Range) watchLog(sequence uint64) {
	if r.watchingLog.CompareAndSwap(false, true) {
		go r.abandonLogIfStuck(sequence)
	}
}

// abandonLogIfStuck lets reads go on while only two racks are up, when a pending write can be neither shown nor denied.
// It seals the log short of such writes and closes the range, whose next owner then serves without them.
func (r *Range) abandonLogIfStuck(sequence uint64) {
	const lookInterval = 200 * time.Millisecond
	defer r.watchingLog.Store(false)
	for wait.Sleep(r.life.ctx, lookInterval) == nil && !r.commits.isDurable(sequence) {
		// Without a manager there would be no next owner, whereas the log may yet recover.
		if r.Log.StuckFor() > abandonLogAfter && r.Set.Confirm() == nil && !r.commits.isDurable(sequence) {
			r.logger.Warn("giving up writes that cannot reach three racks, since reads are waiting for them")
			_ = r.stopAnd(r.Log.Abandon) // If that fails, the next owner finds an unconfirmed tail, as after a crash.
			return
		}
	}
}

// close fails everything that is still waiting.
func (r *Range) close() {
	waiters, queued, paced := r.commits.close(), r.queue.drain(), r.writes.Close()
	if r.Log != nil {
		r.Log.Close()
	}
	r.server.forget(r)
	r.logger.Info("closed a range", "reason", context.Cause(r.life.ctx), "unacknowledged", len(waiters))
	failAll(queued, r.life.notOwner())
	for _, w := range paced {
		w.Fail(r.life.notOwner())
	}
	for _, w := range waiters {
		if w.wrote {
			// The next owner may replay the record.
			w.job.fail(rpc.Errorf(rpc.Unknown, "%v", r.life.notOwner()))
		} else {
			w.job.fail(r.life.notOwner())
		}
	}
}

// keepValuesForHeirs lets the halves of a split find in memory the values that this range has held.
func (r *Range) keepValuesForHeirs() {
	const untilOpened = 3 * time.Second
	if tree := r.Tree; tree.Stats().HeldBytes > 0 {
		time.AfterFunc(untilOpened, func() { runtime.KeepAlive(tree) })
	}
}
