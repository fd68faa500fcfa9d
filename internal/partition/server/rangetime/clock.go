// Package rangetime issues the times that commands go by. A server has one Cluster, and each of its ranges a Clock.
//
// Invariants:
//  1. A range's run times and timestamps never go back, and no two writes share one, even across owners.
//  2. A jump of this machine's wall clock changes neither.
package rangetime

import (
	"context"
	"sync/atomic"
	"time"

	"strake/internal/base"
	"strake/internal/partition/clustertime"
	"strake/internal/rpc"
	"strake/internal/wait"
)

// Clock issues a range's times. Each is a run time with an offset, and their sum is a timestamp. Both
// follow the cluster's, but neither run times nor timestamps go back or repeat, even across owners.
// All ticks here are run times. It is safe for concurrent use, except as its methods say.
type Clock struct {
	Cluster *Cluster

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
	replayed Ticks

	mu     wait.SpinMutex
	newest Moment // No write so far has a later timestamp. Its run time is not after highWater.
}

// Moment is one instant of a range, in both times.
type Moment struct {
	Run    Ticks
	Offset int64 // How many ticks its timestamp is ahead of that.
}

func (m Moment) Timestamp() Ticks { return Ticks(int64(m.Run) + m.Offset) }

// next returns the moment at a run time that is not before m's, with an offset as near to the wanted one as it can be.
// The offset rises at once. It falls by at most half of the time that has passed, so that timestamps neither go back nor stand still.
func (m Moment) next(run Ticks, wanted int64) Moment {
	return Moment{run, max(wanted, m.Offset-int64(run-m.Run)/2)}
}

// lead is the time of a range that was found to be ahead of the cluster's, and the server's uptime then.
type lead struct {
	at     Ticks
	uptime time.Duration
}

// atomicTicks is a time that goroutines share.
type atomicTicks struct{ value atomic.Uint64 }

func (a *atomicTicks) load() Ticks   { return Ticks(a.value.Load()) }
func (a *atomicTicks) store(t Ticks) { a.value.Store(uint64(t)) }

func (a *atomicTicks) raise(to Ticks) { base.Raise(&a.value, uint64(to)) }

func NewClock(cluster *Cluster) *Clock { return &Clock{Cluster: cluster} }

// Restore starts the clock from a checkpoint. Only the opening calls restore, replay and confirmReplayed.
func (c *Clock) Restore(latest Moment, stored Ticks) {
	c.highWater.store(latest.Run)
	c.stored.store(stored)
	c.newest = latest
	c.replayed = 0
}

// Replay takes the time of a record that an earlier owner logged.
func (c *Clock) Replay(at Moment) {
	c.highWater.raise(at.Run)
	c.replayed = max(c.replayed, at.Run)
	if at.Timestamp() > c.newest.Timestamp() {
		c.newest = at
	}
}

// ConfirmReplayed notes that every replayed record is on three racks.
func (c *Clock) ConfirmReplayed() { c.stored.raise(c.replayed) }

// Latest returns a moment that is not before any write so far, by either time.
func (c *Clock) Latest() Moment {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.momentLocked(c.highWater.load(), c.Cluster.Read())
}

// Now is the range's present run time, which may be a little behind its last write.
func (c *Clock) Now() Ticks { return c.timeAfter(c.highWater.load(), c.Cluster.Read()) }

var ErrAhead = rpc.Errorf(rpc.Invalid, "after an outage, a range is ahead of the cluster's run time, so a merge would end its neighbour's timers early; try again later")

// AwaitCluster waits until the range does not lead the cluster's run time, and fails with errAhead if that would take long.
func (c *Clock) AwaitCluster(ctx context.Context) error {
	const maxLead = 250 * time.Millisecond
	uptime := c.Cluster.Uptime()
	lead := c.ForRead(uptime).Run.Time().Sub(time.Unix(0, c.Cluster.Follower.Read(uptime).Run)) - Tick
	if lead > maxLead {
		return ErrAhead
	} else if lead <= 0 {
		return nil
	}
	return wait.Sleep(ctx, 2*lead) // It runs at half speed at most.
}

// ForRead returns a moment that is later than that of every write so far.
func (c *Clock) ForRead(uptime time.Duration) Moment {
	cluster := c.Cluster.Follower.Read(uptime)
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nextLocked(cluster)
}

// ForWrite returns a moment that is later than that of every write so far, and that no other write will get.
func (c *Clock) ForWrite(uptime time.Duration) Moment {
	cluster := c.Cluster.Follower.Read(uptime)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.newest = c.nextLocked(cluster)
	c.highWater.raise(c.newest.Run)
	return c.newest
}

// Pass makes every later timestamp exceed the given one. It leaves run time alone.
func (c *Clock) Pass(timestamp Ticks) {
	cluster := c.Cluster.Read()
	c.mu.Lock()
	defer c.mu.Unlock()
	if next := c.nextLocked(cluster); timestamp >= next.Timestamp() {
		c.highWater.raise(next.Run)
		c.newest = Moment{next.Run, int64(timestamp) - int64(next.Run)}
	}
}

func (c *Clock) nextLocked(cluster clustertime.Reading) Moment {
	last := c.highWater.load()
	return c.momentLocked(max(c.timeAfter(last, cluster), last+1), cluster)
}

// momentLocked gives a run time its offset. A range that is ahead of the cluster's run time takes less of
// the cluster's offset, so that its timestamps are right. It makes none of its own.
func (c *Clock) momentLocked(run Ticks, cluster clustertime.Reading) Moment {
	offset, ahead := int64(cluster.Offset/Tick), max(0, int64(run)-cluster.Run/int64(Tick))
	return c.newest.next(run, max(offset-ahead, min(offset, 0)))
}

// timeAfter returns the run time for a range whose last write was at last. After an outage the cluster may go on from a time
// before that. The range then runs at half speed until the cluster has caught up, since its timers would otherwise stand still.
func (c *Clock) timeAfter(last Ticks, cluster clustertime.Reading) Ticks {
	now := Ticks(cluster.Run / int64(Tick))
	if l := c.lead.Load(); l != nil {
		now = max(now, l.at+Ticks(max(0, c.Cluster.Uptime()-l.uptime)/2/Tick))
	}
	if last > now+Ticks(clustertime.MaxSag/Tick) {
		c.lead.Store(&lead{last, c.Cluster.Uptime()})
		return last
	}
	return now
}

// NoteRead records that a read has treated a moment as past. That shuts out the writes that have taken an earlier time and are still running.
func (c *Clock) NoteRead(moment Ticks) {
	c.readHighWater.raise(moment)
	c.highWater.raise(moment)
}

// ContradictsRead reports whether a write with this timestamp would come before a moment that a read has treated as past, or that has been closed.
func (c *Clock) ContradictsRead(at Ticks) bool {
	return at < c.readHighWater.load() || at < c.closed.load()
}

// NoteStored records that the next owner will start from this time, or a later one.
func (c *Clock) NoteStored(at Ticks) { c.stored.raise(at) }

func (c *Clock) HasStored(moment Ticks) bool { return moment <= c.stored.load() }

// LastStored is the latest time that hasStored.
func (c *Clock) LastStored() Ticks { return c.stored.load() }

// LastRead is the latest time that noteRead has been given.
func (c *Clock) LastRead() Ticks { return c.readHighWater.load() }

// CloseAt shuts out the writes that have taken an earlier time. It needs the commit pipeline's lock.
func (c *Clock) CloseAt(run Ticks) { c.closed.raise(run) }

// LastWritten is at least the time of every write so far.
func (c *Clock) LastWritten() Ticks { return c.highWater.load() }

// Advance makes every later write come after the given time.
func (c *Clock) Advance(to Ticks) { c.highWater.raise(to) }
