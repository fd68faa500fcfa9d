package server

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
	"strake/internal/wait"
)

const (
	// maxLaneBytes bounds a lane's memory, and maxSavedOutboxBytes the outbox's share of a checkpoint record.
	// Beyond either, neighbouring intervals are joined, and the pump has to scan the rows between them.
	maxLaneBytes        = 1 << 20
	maxSavedOutboxBytes = 32 << 10

	// A few of a server's lanes may take more. A busy one would otherwise overflow again during each scan that its last overflow has caused.
	largeLanes, maxLargeLaneBytes = 4, 16 << 20
)

// outbox remembers where a range's undelivered entries lie, so that no owner has to search all its rows for them.
// It learns of them from the records that the range applies. A checkpoint holds its state as of the tables, and so passes it on
// through failovers, splits and merges. It is a state machine, and is safe for concurrent use.
//
// Invariants:
//  1. Every entry lies in a pending interval of its lane.
//  2. Whoever scans a lane's intervals in turn meets the entries of each partition key in the order of their stamps.
type outbox struct {
	consumers map[partition.Channel]partition.Consumer
	bounds    keys.Interval
	large     *semaphore.Weighted // The server's largeLanes.

	mu        sync.Mutex // It may be taken under the commit pipeline's lock.
	lanes     map[laneID]*lane
	newest    ticks           // Every entry that a command emits from now on has a later stamp.
	replayed  map[string]bool // While the range opens, the keys of the entries that its log has added and not deleted.
	startPump func(*lane)     // Nil until the range serves.

	// The lanes as they were when the memtable was last frozen, and when the one that was last flushed was.
	frozen, flushed []savedLane
}

type laneID struct {
	channel partition.Channel
	name    string
}

// lane is the entries that one pump delivers.
type lane struct {
	laneID
	enough wait.Signal // There are entries enough to cut the pump's linger short.

	taken, waiting []pendingInterval // The pump is at work on the first.
	waitingBytes   int
	isLarge        bool
	unsorted       bool // The waiting intervals must be sorted before any is taken.
	entries        int64
	failure        string

	// If the pump has taken all the intervals, the entries that are added meanwhile correct a count that was inherited from a split.
	tookAll    bool
	addedSince int64
}

// savedLane is a lane in a checkpoint record.
type savedLane struct {
	Channel partition.Channel `cbor:"Channel"`
	Name    []byte            `cbor:"Name"`
	Entries int64             `cbor:"Entries"`
	Pending []pendingInterval `cbor:"Pending"`
}

func newOutbox(consumers map[partition.Channel]partition.Consumer, bounds keys.Interval, large *semaphore.Weighted) *outbox {
	return &outbox{consumers: consumers, bounds: bounds, large: large, lanes: map[laneID]*lane{}}
}

func (o *outbox) laneLocked(id laneID) *lane {
	l := o.lanes[id]
	if l == nil {
		l = &lane{laneID: id, enough: wait.NewSignal()}
		o.lanes[id] = l
		if o.startPump != nil {
			o.startPump(l)
		}
	}
	return l
}

func (o *outbox) laneOf(key []byte) laneID {
	channel := partition.Entry{Key: key}.Channel()
	if o.consumers[channel].PerKey {
		return laneID{channel, string(keys.Boundary(key))}
	}
	return laneID{channel, string(keys.Tenant(keys.Boundary(key)))}
}

// restore starts from the lanes of the checkpoints that the range inherited, which may reach beyond its bounds.
func (o *outbox) restore(saved []savedLane) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.lanes, o.replayed = map[laneID]*lane{}, map[string]bool{}
	for _, s := range saved {
		var own []pendingInterval
		for _, p := range s.Pending {
			if p.Within.Overlaps(o.bounds) {
				own = append(own, pendingInterval{p.Within.Intersect(o.bounds), p.Oldest})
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

// apply notes the entries that a record adds and deletes.
func (o *outbox) apply(batch lsm.Batch) {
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

func (o *outbox) addLocked(l *lane, key []byte) {
	added, last := pendingAt(key), len(l.waiting)-1
	// Only a restore from a backup adds an entry that is older than others.
	l.unsorted, o.newest = l.unsorted || added.Oldest <= o.newest, max(o.newest, added.Oldest)
	if last >= 0 && !l.unsorted && l.waiting[last].isWithinPartitionOf(key) {
		l.waiting[last].Within.End = added.Within.End
	} else {
		l.waiting, l.waitingBytes = append(l.waiting, added), l.waitingBytes+added.size()
	}
	if l.waitingBytes > maxLaneBytes && !l.isLarge && o.startPump != nil {
		l.isLarge = o.large.TryAcquire(1)
	}
	if l.waitingBytes > l.maxBytes() { // The older ones stay first, so that no key starves.
		kept := len(l.waiting) / 2
		if l.isLarge { // Writes wait for the sort.
			kept = len(l.waiting) - len(l.waiting)/(2*maxLargeLaneBytes/maxLaneBytes)
		}
		l.setWaiting(append(l.waiting[:kept], cover(l.waiting[kept:], maxLaneBytes/64)...))
	}
	if l.entries == int64(o.consumers[l.channel].EnoughEntries) {
		l.enough.Notify()
	}
}

func (l *lane) maxBytes() int {
	if l.isLarge {
		return maxLargeLaneBytes
	}
	return maxLaneBytes
}

func (o *outbox) shrinkLocked(l *lane) {
	if l.isLarge {
		l.isLarge = false
		o.large.Release(1)
	}
}

// close follows the range's last record.
func (o *outbox) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, l := range o.lanes {
		o.shrinkLocked(l)
	}
}

func (l *lane) setWaiting(pending []pendingInterval) {
	l.waiting, l.waitingBytes = pending, sizeOfAll(pending)
}

// endReplay takes the range's latest timestamp.
func (o *outbox) endReplay(latest ticks) {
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

// serve calls startPump for each lane, now and as they appear. That must not block.
func (o *outbox) serve(startPump func(*lane)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.startPump = startPump
	for _, l := range o.lanes {
		startPump(l)
	}
}

// take returns up to limit of a lane's first intervals, which stay pending until putBack. If there are none, the lane has ended.
func (o *outbox) take(l *lane, limit int) []pendingInterval {
	o.mu.Lock()
	defer o.mu.Unlock()
	if l.waitingBytes < maxLaneBytes/2 {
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
	l.waitingBytes -= sizeOfAll(l.taken)
	l.tookAll, l.addedSince = len(l.waiting) == 0, 0
	l.enough.Clear()
	return l.taken
}

// putBack replaces the intervals that were taken with the part of them that may still hold entries.
func (o *outbox) putBack(l *lane, left []pendingInterval, failure error) (more bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(left) > 0 {
		l.setWaiting(slices.Concat(left, l.waiting))
	} else if l.tookAll {
		l.entries = min(l.entries, l.addedSince)
	}
	l.taken, l.failure = nil, ""
	if failure != nil {
		l.failure = describeFailure(failure)
	}
	consumer := o.consumers[l.channel]
	return len(left) > 0 || len(l.waiting) > 0 && l.entries >= int64(cmp.Or(consumer.EnoughEntries, consumer.BatchEntries))
}

// overlaps reports whether an entry may lie within an interval.
func (o *outbox) overlaps(within keys.Interval) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	overlaps := func(p pendingInterval) bool { return p.Within.Overlaps(within) }
	for _, l := range o.lanes {
		if slices.ContainsFunc(l.taken, overlaps) || slices.ContainsFunc(l.waiting, overlaps) {
			return true
		}
	}
	return false
}

func (o *outbox) freeze() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.frozen = o.saveLocked()
}

func (o *outbox) markFlushed() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.flushed = o.frozen
}

// inTables describes the entries that have been flushed.
func (o *outbox) inTables() []savedLane {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.flushed
}

func (o *outbox) saveLocked() (saved []savedLane) {
	for _, l := range o.lanes {
		if pending := slices.Concat(l.taken, l.waiting); len(pending) > 0 {
			saved = append(saved, savedLane{l.channel, []byte(l.name), l.entries, cover(pending, maxSavedOutboxBytes/len(o.lanes))})
		}
	}
	return saved
}

// appendBacklogs describes each lane that has entries. Now gives the calendar time.
func (o *outbox) appendBacklogs(dst []partition.Backlog, now func() ticks) []partition.Backlog {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, l := range o.lanes {
		if oldest := l.oldest(); oldest != 0 {
			age := time.Duration(max(now(), oldest)-oldest) * tick
			dst = append(dst, partition.Backlog{Channel: l.channel, Lane: l.name, Entries: max(0, l.entries), Age: age, Failure: l.failure})
		}
	}
	return dst
}

// oldest returns a stamp that no entry of the lane is below, or zero if there are none.
func (l *lane) oldest() (stamp ticks) {
	const unknown = 2 // A checkpoint of format 7 may have zero for an interval. This leaves room for a watermark below it.
	for _, pending := range [][]pendingInterval{l.taken, l.waiting} {
		for _, p := range pending {
			stamp = earliest(stamp, max(p.Oldest, unknown))
		}
	}
	return stamp
}

// oldest is lane.oldest for all of a tenant's lanes on some channels.
func (o *outbox) oldest(tenant string, channels []partition.Channel) (stamp ticks) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, l := range o.lanes {
		if string(keys.Tenant([]byte(l.name))) == tenant && slices.Contains(channels, l.channel) {
			stamp = earliest(stamp, l.oldest())
		}
	}
	return stamp
}

// oldestBeside is lane.oldest for the lane of an entry's key.
func (o *outbox) oldestBeside(key []byte) ticks {
	o.mu.Lock()
	defer o.mu.Unlock()
	if l := o.lanes[o.laneOf(key)]; l != nil {
		return l.oldest()
	}
	return 0
}
