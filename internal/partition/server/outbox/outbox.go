// Package outbox delivers the entries that a range's commands emit. An Outbox knows where they lie, and a pump for each lane hands them to their consumer.
package outbox

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/lsm"
	"strake/internal/partition/server/rangetime"
	"strake/internal/wait"
)

const (
	// MaxLaneBytes bounds a lane's memory, and maxSavedOutboxBytes the outbox's share of a checkpoint record.
	// Beyond either, neighbouring intervals are joined, and the pump has to scan the rows between them.
	MaxLaneBytes        = 1 << 20
	MaxSavedOutboxBytes = 32 << 10

	// A few of a server's lanes may take more. A busy one would otherwise overflow again during each scan that its last overflow has caused.
	LargeLanes, maxLargeLaneBytes = 4, 16 << 20
)

// Outbox remembers where a range's undelivered entries lie, so that no owner has to search all its rows for them.
// It learns of them from the records that the range applies. A checkpoint holds its state as of the tables, and so passes it on
// through failovers, splits and merges. It is a state machine, and is safe for concurrent use.
//
// Invariants:
//  1. Every entry lies in a pending interval of its lane.
//  2. Whoever scans a lane's intervals in turn meets the entries of each partition key in the order of their stamps.
type Outbox struct {
	consumers map[partition.Channel]partition.Consumer
	bounds    keys.Interval
	large     *semaphore.Weighted // The server's largeLanes.

	mu       sync.Mutex // It may be taken under the commit pipeline's lock.
	lanes    map[laneID]*lane
	newest   rangetime.Ticks // Every entry that a command emits from now on has a later stamp.
	replayed map[string]bool // While the range opens, the keys of the entries that its log has added and not deleted.
	host     *Host           // Nil until the range serves.

	// The lanes as they were when the memtable was last frozen, and when the one that was last flushed was.
	frozen, flushed []SavedLane
}

type laneID struct {
	channel partition.Channel
	name    string
}

// lane is the entries that one pump delivers.
type lane struct {
	laneID
	enough wait.Signal // There are entries enough to cut the pump's linger short.

	taken, waiting []PendingInterval // The pump is at work on the first.
	waitingBytes   int
	isLarge        bool
	unsorted       bool // The waiting intervals must be sorted before any is taken.
	entries        int64
	failure        string

	// If the pump has taken all the intervals, the entries that are added meanwhile correct a count that was inherited from a split.
	tookAll    bool
	addedSince int64
}

// SavedLane is a lane in a checkpoint record.
type SavedLane struct {
	Channel partition.Channel `cbor:"Channel"`
	Name    []byte            `cbor:"Name"`
	Entries int64             `cbor:"Entries"`
	Pending []PendingInterval `cbor:"Pending"`
}

func New(consumers map[partition.Channel]partition.Consumer, bounds keys.Interval, large *semaphore.Weighted) *Outbox {
	return &Outbox{consumers: consumers, bounds: bounds, large: large, lanes: map[laneID]*lane{}}
}

func (o *Outbox) laneLocked(id laneID) *lane {
	l := o.lanes[id]
	if l == nil {
		l = &lane{laneID: id, enough: wait.NewSignal()}
		o.lanes[id] = l
		o.startPumpLocked(l)
	}
	return l
}

func (o *Outbox) laneOf(key []byte) laneID {
	channel := partition.Entry{Key: key}.Channel()
	if o.consumers[channel].PerKey {
		return laneID{channel, string(keys.Boundary(key))}
	}
	return laneID{channel, string(keys.Tenant(keys.Boundary(key)))}
}

// Restore starts from the lanes of the checkpoints that the range inherited, which may reach beyond its bounds.
func (o *Outbox) Restore(saved []SavedLane) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.lanes, o.replayed = map[laneID]*lane{}, map[string]bool{}
	for _, s := range saved {
		var own []PendingInterval
		for _, p := range s.Pending {
			if p.Within.Overlaps(o.bounds) {
				own = append(own, PendingInterval{p.Within.Intersect(o.bounds), p.Oldest})
			}
		}
		if len(own) > 0 {
			l := o.laneLocked(laneID{s.Channel, string(s.Name)})
			l.setWaiting(append(l.waiting, own...))
			l.entries += s.Entries
		}
	}
	o.frozen = o.saveLocked()
	o.flushed = o.frozen
}

// Apply notes the entries that a record adds and deletes.
func (o *Outbox) Apply(batch lsm.Batch) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for w := range batch.Writes() {
		key := w.Key
		if w.Kind == lsm.KindDiscard || !partition.IsEntryKey(key) || (partition.Entry{Key: key}).Channel() == partition.MarkChannel {
			continue
		}
		l := o.laneLocked(o.laneOf(key))
		if w.Kind == lsm.KindDelete {
			l.entries--
			delete(o.replayed, string(key))
			continue
		}
		l.entries, l.addedSince = l.entries+1, l.addedSince+1
		if o.replayed != nil {
			o.replayed[string(key)] = true
		} else {
			o.addLocked(l, key)
		}
	}
}

func (o *Outbox) addLocked(l *lane, key []byte) {
	added, last := pendingAt(key), len(l.waiting)-1
	// Only a restore from a backup adds an entry that is older than others.
	l.unsorted, o.newest = l.unsorted || added.Oldest <= o.newest, max(o.newest, added.Oldest)
	if last >= 0 && !l.unsorted && l.waiting[last].isWithinPartitionOf(key) {
		l.waiting[last].Within.End = added.Within.End
	} else {
		l.waiting, l.waitingBytes = append(l.waiting, added), l.waitingBytes+added.size()
	}
	if l.waitingBytes > MaxLaneBytes && !l.isLarge && o.host != nil {
		l.isLarge = o.large.TryAcquire(1)
	}
	if l.waitingBytes > l.maxBytes() { // The older ones stay first, so that no key starves.
		kept := len(l.waiting) / 2
		if l.isLarge { // Writes wait for the sort.
			kept = len(l.waiting) - len(l.waiting)/(2*maxLargeLaneBytes/MaxLaneBytes)
		}
		l.setWaiting(append(l.waiting[:kept], cover(l.waiting[kept:], MaxLaneBytes/64)...))
	}
	if l.entries == int64(o.consumers[l.channel].EnoughEntries) {
		l.enough.Notify()
	}
}

func (l *lane) maxBytes() int {
	if l.isLarge {
		return maxLargeLaneBytes
	}
	return MaxLaneBytes
}

func (o *Outbox) shrinkLocked(l *lane) {
	if l.isLarge {
		l.isLarge = false
		o.large.Release(1)
	}
}

// Close follows the range's last record.
func (o *Outbox) Close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, l := range o.lanes {
		o.shrinkLocked(l)
	}
}

func (l *lane) setWaiting(pending []PendingInterval) {
	l.waiting, l.waitingBytes = pending, SizeOfAll(pending)
}

// EndReplay takes the range's latest timestamp.
func (o *Outbox) EndReplay(latest rangetime.Ticks) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, l := range o.lanes {
		l.unsorted = true
	}
	for _, key := range slices.Sorted(maps.Keys(o.replayed)) {
		o.addLocked(o.lanes[o.laneOf([]byte(key))], []byte(key))
	}
	maps.DeleteFunc(o.lanes, func(_ laneID, l *lane) bool { return len(l.waiting) == 0 })
	o.newest, o.replayed = max(o.newest, latest), nil
}

// Serve starts a pump for each lane, now and as they appear.
func (o *Outbox) Serve(host *Host) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.host = host
	for _, l := range o.lanes {
		o.startPumpLocked(l)
	}
}

// take returns up to limit of a lane's first intervals, which stay pending until putBack. If there are none, the lane has ended.
func (o *Outbox) take(l *lane, limit int) []PendingInterval {
	o.mu.Lock()
	defer o.mu.Unlock()
	if l.waitingBytes < MaxLaneBytes/2 {
		o.shrinkLocked(l)
	}
	if len(l.waiting) == 0 {
		delete(o.lanes, l.laneID)
		return nil
	}
	if l.unsorted {
		l.setWaiting(cover(l.waiting, l.maxBytes()))
		l.unsorted = false
	}
	n := min(limit, len(l.waiting))
	l.taken, l.waiting = l.waiting[:n:n], l.waiting[n:]
	l.waitingBytes -= SizeOfAll(l.taken)
	l.tookAll, l.addedSince = len(l.waiting) == 0, 0
	l.enough.Clear()
	return l.taken
}

// putBack replaces the intervals that were taken with the part of them that may still hold entries.
func (o *Outbox) putBack(l *lane, left []PendingInterval, failure error) (more bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(left) > 0 {
		l.setWaiting(slices.Concat(left, l.waiting))
	} else if l.tookAll {
		l.entries = min(l.entries, l.addedSince)
	}
	l.taken, l.failure = nil, ""
	if failure != nil {
		l.failure = partition.DescribeFailure(failure)
	}
	consumer := o.consumers[l.channel]
	return len(left) > 0 || len(l.waiting) > 0 && l.entries >= int64(cmp.Or(consumer.EnoughEntries, consumer.BatchEntries))
}

// Overlaps reports whether an entry may lie within an interval.
func (o *Outbox) Overlaps(within keys.Interval) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	overlaps := func(p PendingInterval) bool { return p.Within.Overlaps(within) }
	for _, l := range o.lanes {
		if slices.ContainsFunc(l.taken, overlaps) || slices.ContainsFunc(l.waiting, overlaps) {
			return true
		}
	}
	return false
}

func (o *Outbox) Freeze() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.frozen = o.saveLocked()
}

func (o *Outbox) MarkFlushed() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.flushed = o.frozen
}

// InTables describes the entries that have been flushed.
func (o *Outbox) InTables() []SavedLane {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.flushed
}

func (o *Outbox) saveLocked() (saved []SavedLane) {
	for _, l := range o.lanes {
		if pending := slices.Concat(l.taken, l.waiting); len(pending) > 0 {
			saved = append(saved, SavedLane{l.channel, []byte(l.name), l.entries, cover(pending, MaxSavedOutboxBytes/len(o.lanes))})
		}
	}
	return saved
}

// AppendBacklogs describes each lane that has entries. Now gives the calendar time.
func (o *Outbox) AppendBacklogs(dst []partition.Backlog, now func() rangetime.Ticks) []partition.Backlog {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, l := range o.lanes {
		if oldest := l.oldest(); oldest != 0 {
			age := time.Duration(max(now(), oldest)-oldest) * rangetime.Tick
			dst = append(dst, partition.Backlog{Channel: l.channel, Lane: l.name, Entries: max(0, l.entries), Age: age, Failure: l.failure})
		}
	}
	return dst
}

// oldest returns a stamp that no entry of the lane is below, or zero if there are none.
func (l *lane) oldest() (stamp rangetime.Ticks) {
	const unknown = 2 // A checkpoint of format 7 may have zero for an interval. This leaves room for a watermark below it.
	for _, pending := range [][]PendingInterval{l.taken, l.waiting} {
		for _, p := range pending {
			stamp = rangetime.Earliest(stamp, max(p.Oldest, unknown))
		}
	}
	return stamp
}

// Oldest is lane.oldest for all of a tenant's lanes on some channels.
func (o *Outbox) Oldest(tenant string, channels []partition.Channel) (stamp rangetime.Ticks) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, l := range o.lanes {
		if string(keys.Tenant([]byte(l.name))) == tenant && slices.Contains(channels, l.channel) {
			stamp = rangetime.Earliest(stamp, l.oldest())
		}
	}
	return stamp
}

// OldestBeside is lane.oldest for the lane of an entry's key.
func (o *Outbox) OldestBeside(key []byte) rangetime.Ticks {
	o.mu.Lock()
	defer o.mu.Unlock()
	if l := o.lanes[o.laneOf(key)]; l != nil {
		return l.oldest()
	}
	return 0
}

// LaneBytes is the memory that the waiting intervals of a lane take.
func (o *Outbox) LaneBytes(channel partition.Channel, name string) int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.lanes[laneID{channel, name}].waitingBytes
}
