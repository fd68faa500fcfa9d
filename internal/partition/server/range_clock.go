package server

import (
	"context"
	"sync/atomic"
	"time"

	"strake/internal/base"
	"strake/internal/partition/clustertime"
	"strake/internal/rpc"
	"strake/internal/wait"
)

// rangeClock issues a range's times. Each is a run time with an offset, and their sum is a timestamp. Both
// follow the cluster's, but neither run times nor timestamps go back or repeat, even across owners.
// All ticks here are run times. It is safe for concurrent use, except as its methods say.
type rangeClock struct {
	cluster *clusterClock

	// highWater is at least the time of every write so far.
	highWater atomicTicks

	// readHighWater is the latest time that any read has treated as past, for example by reporting that a
	// lease has expired. Writes with an earlier timestamp are retried, because they could contradict that read.
	// It changes only under the commit pipeline's lock.
	readHighWater atomicTicks

	// closed is the run time of the last partition.Tx.CloseTimestamp. Writes with an earlier one are retried too, and it changes under the same lock.
	closed atomicTicks

	// stored is a time that the log or the checkpoint record holds, so that no next owner's time will be earlier.
	stored atomicTicks

	lead atomic.Pointer[lead]

	// replayed is the time of the latest record that was replayed, which may not be on three racks yet.
	replayed ticks

	mu     wait.SpinMutex
	newest moment // No write so far has a later timestamp. Its run time is not after highWater.
}

// moment is one instant of a range, in both times.
type moment struct {
	run    ticks
	offset int64 // How many ticks its timestamp is ahead of that.
}

func (m moment) timestamp() ticks { return ticks(int64(m.run) + m.offset) }

// next returns the moment at a run time that is not before m's, with an offset as near to the wanted one as it can be.
// The offset rises at once. It falls by at most half of the time that has passed, so that timestamps neither go back nor stand still.
func (m moment) next(run ticks, wanted int64) moment {
	return moment{run, max(wanted, m.offset-int64(run-m.run)/2)}
}

// lead is the time of a range that was found to be ahead of the cluster's, and the server's uptime then.
type lead struct {
	at     ticks
	uptime time.Duration
}

// atomicTicks is a time that goroutines share.
type atomicTicks struct{ value atomic.Uint64 }

func (a *atomicTicks) load() ticks   { return ticks(a.value.Load()) }
func (a *atomicTicks) store(t ticks) { a.value.Store(uint64(t)) }

func (a *atomicTicks) raise(to ticks) { base.Raise(&a.value, uint64(to)) }

// restore starts the clock from a checkpoint. Only the opening calls restore, replay and confirmReplayed.
func (c *rangeClock) restore(from *checkpointRecord) {
	c.highWater.store(from.Clock)
	c.stored.store(from.Stored)
	c.newest = moment{from.Clock, from.Offset}
	c.replayed = 0
}

// replay takes the time of a record that an earlier owner logged.
func (c *rangeClock) replay(at moment) {
	c.highWater.raise(at.run)
	c.replayed = max(c.replayed, at.run)
	if at.timestamp() > c.newest.timestamp() {
		c.newest = at
	}
}

// confirmReplayed notes that every replayed record is on three racks.
func (c *rangeClock) confirmReplayed() { c.stored.raise(c.replayed) }

// save puts the clock in a checkpoint record.
func (c *rangeClock) save(to *checkpointRecord) {
	latest := c.latest()
	to.Clock, to.Offset, to.Stored = latest.run, latest.offset, c.stored.load()
}

// latest returns a moment that is not before any write so far, by either time.
func (c *rangeClock) latest() moment {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.momentLocked(c.highWater.load(), c.cluster.read())
}

// now is the range's present run time, which may be a little behind its last write.
func (c *rangeClock) now() ticks { return c.timeAfter(c.highWater.load(), c.cluster.read()) }

var errAhead = rpc.Errorf(rpc.Invalid, "after an outage, a range is ahead of the cluster's run time, so a merge would end its neighbour's timers early; try again later")

// awaitCluster waits until the range does not lead the cluster's run time, and fails with errAhead if that would take long.
func (c *rangeClock) awaitCluster(ctx context.Context) error {
	const maxLead = 250 * time.Millisecond
	uptime := c.cluster.uptime()
	lead := c.forRead(uptime).run.time().Sub(time.Unix(0, c.cluster.follower.Read(uptime).Run)) - tick
	if lead > maxLead {
		return errAhead
	} else if lead <= 0 {
		return nil
	}
	return wait.Sleep(ctx, 2*lead) // It runs at half speed at most.
}

// forRead returns a moment that is later than that of every write so far.
func (c *rangeClock) forRead(uptime time.Duration) moment {
	cluster := c.cluster.follower.Read(uptime)
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nextLocked(cluster)
}

// forWrite returns a moment that is later than that of every write so far, and that no other write will get.
func (c *rangeClock) forWrite(uptime time.Duration) moment {
	cluster := c.cluster.follower.Read(uptime)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.newest = c.nextLocked(cluster)
	c.highWater.raise(c.newest.run)
	return c.newest
}

// pass makes every later timestamp exceed the given one. It leaves run time alone.
func (c *rangeClock) pass(timestamp ticks) {
	cluster := c.cluster.read()
	c.mu.Lock()
	defer c.mu.Unlock()
	if next := c.nextLocked(cluster); timestamp >= next.timestamp() {
		c.highWater.raise(next.run)
		c.newest = moment{next.run, int64(timestamp) - int64(next.run)}
	}
}

func (c *rangeClock) nextLocked(cluster clustertime.Reading) moment {
	last := c.highWater.load()
	return c.momentLocked(max(c.timeAfter(last, cluster), last+1), cluster)
}

// momentLocked gives a run time its offset. A range that is ahead of the cluster's run time takes less of
// the cluster's offset, so that its timestamps are right. It makes none of its own.
func (c *rangeClock) momentLocked(run ticks, cluster clustertime.Reading) moment {
	offset, ahead := int64(cluster.Offset/tick), max(0, int64(run)-cluster.Run/int64(tick))
	return c.newest.next(run, max(offset-ahead, min(offset, 0)))
}

// timeAfter returns the run time for a range whose last write was at last. After an outage the cluster may go on from a time
// before that. The range then runs at half speed until the cluster has caught up, since its timers would otherwise stand still.
func (c *rangeClock) timeAfter(last ticks, cluster clustertime.Reading) ticks {
	now := ticks(cluster.Run / int64(tick))
	if l := c.lead.Load(); l != nil {
		now = max(now, l.at+ticks(max(0, c.cluster.uptime()-l.uptime)/2/tick))
	}
	if last > now+ticks(clustertime.MaxSag/tick) {
		c.lead.Store(&lead{last, c.cluster.uptime()})
		return last
	}
	return now
}

// noteRead records that a read has treated a moment as past. That shuts out the writes that have taken an earlier time and are still running.
func (c *rangeClock) noteRead(moment ticks) {
	c.readHighWater.raise(moment)
	c.highWater.raise(moment)
}

// contradictsRead reports whether a write with this timestamp would come before a moment that a read has treated as past, or that has been closed.
func (c *rangeClock) contradictsRead(at ticks) bool {
	return at < c.readHighWater.load() || at < c.closed.load()
}

// noteStored records that the next owner will start from this time, or a later one.
func (c *rangeClock) noteStored(at ticks) { c.stored.raise(at) }

func (c *rangeClock) hasStored(moment ticks) bool { return moment <= c.stored.load() }
