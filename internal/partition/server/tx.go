package server

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"strake/internal/format"
	"strake/internal/partition"
	"strake/internal/partition/collector"
	"strake/internal/partition/keys"
	"strake/internal/partition/lsm"
	"strake/internal/partition/server/conflict"
	"strake/internal/partition/server/guards"
	"strake/internal/partition/server/load"
	"strake/internal/partition/server/rangetime"
	"strake/internal/partition/server/records"
	"strake/internal/partition/server/sites"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// maxKeptBatchBytes bounds the buffer that a tx keeps between commands.
const maxKeptBatchBytes = 32 << 10

// errCollected has the router send a read again, which then sees the rows as they have become.
var errCollected = rpc.Errorf(rpc.Unavailable, "an extent was collected while the command ran")

// tx implements partition.Tx. It is reused from one job to another.
type tx struct {
	effects

	turn     chan struct{} // Where it waits for a latch.
	abridged []byte

	r     *Range
	job   *job
	drops uint64       // What its set's Drops said as it began.
	skews *sites.Skews // Likewise.

	uptime time.Duration // The server's, when the command took its time.

	latched  []uint64 // Hashes of the names that it has locked.
	snapshot lsm.Snapshot
	lenders  sites.Lenders
	viewing  bool // The snapshot has been taken.

	inTime      conflict.Overlap // Of a read that only the manager has confirmed, with the writes that were in time as it began.
	readsBeyond bool             // It may write, and has read beyond the partition key of its request.

	usage      load.Usage
	scan       *cursor       // Its last, if any.
	reserved   int           // Bytes of memory.
	sliceBegan time.Duration // When it last got a processor.
	coldSince  time.Duration // When it first waited for a table, or zero.
	failure    error         // A broken rule, or a read that the command must not mistake for an absent row.
}

func beginTx(j *job, now time.Duration) *tx {
	t := j.r.server.spareTxs.Get().(*tx)
	t.r, t.job, t.sliceBegan = j.r, j, now
	t.drops, t.skews = j.r.Set.Drops(), j.r.versions.Skews.Load()
	if j.command.Effect == partition.Reads {
		t.beginRead()
		return t
	}
	t.siteRoles = j.r.versions.SiteRoles.Load()
	return t
}

// beginRead goes by one reading of the deadline clock, which comes before the snapshot.
func (t *tx) beginRead() {
	r, j := t.r, t.job
	now := r.server.readClock()
	j.ownership.ranAt = now.Uptime
	if j.ownership.unclocked {
		t.inTime = r.active.InTime(j.request.Key, now.Uptime)
	}
	r.commits.beginRead(j, &t.effects, now)
}

// finish gives up the latches and the snapshot, and the tx itself.
func (t *tx) finish() {
	if len(t.latched) > 0 {
		t.r.latches.Release(t.latched)
	}
	if t.viewing {
		t.snapshot.Release()
	}
	batch := t.record.Batch[:0]
	if cap(batch) > maxKeptBatchBytes {
		batch = nil
	}
	spare := &t.r.server.spareTxs
	*t = tx{
		effects: effects{record: records.Record{Batch: batch}, blobUse: collector.Write{Extents: t.blobUse.Extents[:0]}, scratch: t.scratch},
		turn:    t.turn, abridged: t.abridged, latched: t.latched[:0],
	}
	spare.Put(t)
}

// breach fails a command that has broken a rule of partition.Tx.
func (t *tx) breach(rule string) {
	if t.failure == nil {
		t.failure = rpc.Errorf(rpc.Invalid, "%s: %s", t.job.command.Name, rule)
	}
}

func (t *tx) Context() context.Context { return t.r.life.ctx }
func (t *tx) Bounds() keys.Interval    { return t.r.bounds }

func (t *tx) Lock(names ...[]byte) {
	if t.viewing {
		t.breach("Lock must come once, before any read")
		return
	}
	for _, name := range names {
		t.latched = append(t.latched, xxhash.Sum64(name))
	}
	slices.Sort(t.latched)
	t.latched = slices.Compact(t.latched)
	for i, name := range t.latched {
		if t.r.latches.AcquireSoon(name) {
			continue
		}
		if t.detach() != nil {
			t.latched = t.latched[:i]
			break
		}
		t.r.latches.Acquire(name, t.turn)
	}
	t.at = rangetime.Moment{} // A time taken before the locks could be below that of a write they waited for.
	t.view()
}

// view takes the snapshot when first needed. A command that may write must see
// the writes before it, durable or not; its answer then waits for them.
func (t *tx) view() *lsm.Snapshot {
	if odds := t.r.server.config.DetachOneIn; odds > 0 && rand.IntN(odds) == 0 {
		_ = t.detach() // The tx keeps its failure.
	}
	if !t.viewing {
		ctx := &txContext{t.r.life.ctx, t}
		if t.job.command.Effect == partition.Reads && !t.job.seesLatest {
			t.snapshot = t.r.Tree.Durable(ctx)
		} else {
			t.snapshot = t.r.Tree.Latest(ctx)
		}
		t.viewing, t.seen = true, t.snapshot.Seq()
	}
	return &t.snapshot
}

func (t *tx) Now() time.Time { return t.now().Timestamp().Time() }

func (t *tx) DateAfter(date time.Time) {
	t.r.clock.Pass(rangetime.TicksOf(date))
	t.at = rangetime.Moment{}
}

func (t *tx) RunTime() time.Time { return t.now().Run.Time().Add(t.skews.At(t.job.request.Key)) }

func (t *tx) TimerStart() time.Time {
	run := t.now().Run
	if t.timer.latest == 0 {
		var err error
		t.timer, err = t.r.server.startTimer(t.uptime)
		if err != nil {
			_ = t.note(err)
		}
	}
	return max(run, t.timer.latest).Time().Add(t.skews.At(t.job.request.Key))
}

func (t *tx) Present() (time.Time, time.Duration) {
	missed := t.r.server.clock.MayHaveMissed() // This comes first, or a heartbeat between the two could hide it.
	if missed > 0 {
		t.r.server.pacer.Wake()
	}
	cluster := t.r.server.clock.Read()
	return time.Unix(0, cluster.Calendar()).UTC(), cluster.Uncertainty + missed
}

func (t *tx) CloseTimestamp() time.Time {
	at := t.now()
	t.r.commits.atLogEnd(func(uint64) { t.r.clock.CloseAt(at.Run) })
	return at.Timestamp().Time()
}

// now gives each command that may write a time of its own.
func (t *tx) now() rangetime.Moment {
	if t.at.Run != 0 {
		return t.at
	}
	t.uptime = t.r.server.clock.Uptime()
	if t.job.command.Effect == partition.Reads {
		t.at = t.r.clock.ForRead(t.uptime)
	} else {
		t.at = t.r.clock.ForWrite(t.uptime)
	}
	return t.at
}

func (t *tx) DependOn(end time.Time) {
	at := rangetime.TicksOf(t.skews.InClusterTime(t.job.request.Key, end))
	if at != 0 && !t.job.isInternal() && at <= t.now().Run {
		t.dependsOn = max(t.dependsOn, at)
	}
}

// isOwnKey reports whether a key has the partition key of the request.
func (j *job) isOwnKey(key []byte) bool { return keys.SamePartition(key, j.request.Key) }

func (t *tx) isWithinOwnKey(within keys.Interval) bool {
	return t.job.isOwnKey(within.Start) && !within.EndsAfter(keys.AfterPartition(within.Start))
}

func (t *tx) noteRead(beyondOwnKey bool) {
	if t.job.command.Effect == partition.Reads {
		t.spansKeys = t.spansKeys || beyondOwnKey
	} else {
		t.readsBeyond = t.readsBeyond || beyondOwnKey
	}
}

func (t *tx) Get(key []byte) (partition.Row, bool, error) {
	if !t.r.bounds.Contains(key) {
		t.breach("a key is outside the range")
		return partition.Row{}, false, t.failure
	}
	t.usage.RowsRead++
	t.noteRead(!t.job.isOwnKey(key))
	if t.r.life.unconfirmed.Load().has(key) {
		return partition.Row{}, false, t.note(errUnconfirmed)
	}
	stored, found, err := t.view().Get(key)
	if err != nil || !found {
		return partition.Row{}, false, t.note(err)
	}
	if err := t.Reserve(copiesOfARow * len(stored)); err != nil {
		return partition.Row{}, false, err
	}
	row, err := t.parse(key, stored)
	return row, err == nil, err
}

func (t *tx) parse(key, stored []byte) (partition.Row, error) {
	row, err := records.ParseRow(stored)
	t.noteSpans(key, row.Spans)
	t.blobUse.BlobsTouched = t.blobUse.BlobsTouched || len(row.Spans) > 0
	return row, t.note(err)
}

// note remembers the first failure, whatever the command makes of it.
func (t *tx) note(err error) error {
	if err != nil && t.failure == nil {
		t.failure = err
		t.r.maintenance.Troubles.NoteRead(err)
	}
	return err
}

func (t *tx) Scan(within keys.Interval) partition.Cursor {
	within = within.Intersect(t.r.bounds)
	t.noteRead(!t.isWithinOwnKey(within))
	t.scan = &cursor{tx: t, Iterator: t.view().Scan(within), end: within.End}
	t.scan.unconfirmed, t.scan.meetsUnconfirmed = t.r.life.unconfirmed.Load().first(within)
	return t.scan
}

func (t *tx) Put(key []byte, row partition.Row) {
	if !t.mayWrite(key) {
		return
	}
	t.scratch = records.AppendRowHead(t.scratch[:0], row)
	t.record.Batch.Put(key, t.scratch, row.Value)
	t.r.server.shared.CountRow(t.scratch, row.Value)
	t.record.NextExpiry = rangetime.Earliest(t.record.NextExpiry, rangetime.TicksOf(t.skews.InClusterTime(key, row.ExpiresAt)))
	for _, span := range row.Spans {
		t.blobUse.SpanBytes += stream.StoredBytes(span.Length)
		if n := len(t.blobUse.Extents); n == 0 || t.blobUse.Extents[n-1] != span.Extent {
			t.blobUse.Extents = append(t.blobUse.Extents, span.Extent)
		}
	}
	if len(t.record.Batch) > partition.MaxWriteBytes {
		t.breach("it writes too much at once")
	}
}

func (t *tx) Delete(key []byte) {
	if t.mayWrite(key) {
		t.record.Batch.Delete(key)
	}
}

func (t *tx) Emit(boundary []byte, channel partition.Channel, value []byte) {
	if t.mayWrite(boundary) {
		t.emitted = append(t.emitted, emission{bytes.Clone(boundary), channel, append(records.AppendRowHead(nil, partition.Row{}), value...)})
	}
}

func (t *tx) Assignment() partition.Assignment { return t.r.assignment }

func (t *tx) HasEntries(within keys.Interval) bool { return t.r.outbox.Overlaps(within) }

func (t *tx) mayWrite(key []byte) bool {
	t.usage.RowsWritten++
	t.record.TouchesOutbox = t.record.TouchesOutbox || partition.IsEntryKey(key)
	t.spansKeys = t.spansKeys || !t.job.isOwnKey(key)
	if t.job.command.Effect == partition.Reads || !t.r.bounds.Contains(key) {
		t.breach("it may not write that key")
	}
	return t.failure == nil
}

func (t *tx) Discard(within keys.Interval) {
	within = within.Intersect(t.r.bounds)
	if !within.Empty() && t.mayWrite(within.Start) {
		t.spansKeys = t.spansKeys || !t.isWithinOwnKey(within)
		t.record.Batch.Discard(within)
		t.record.MayDiscard = true
		t.blobUse.Discarded = append(t.blobUse.Discarded, keys.Interval{Start: bytes.Clone(within.Start), End: bytes.Clone(within.End)})
		t.blobUse.BlobsTouched = true
	}
}

func (t *tx) RaiseMinVersion(minimum partition.Guard) {
	if t.record.MinVersion.Scope != "" {
		t.breach("it raises two minimum versions")
	} else if t.mayWrite(t.r.bounds.Start) {
		t.record.MinVersion = minimum
		ofSites := partition.SiteRoles.Has(minimum) || partition.Skews.Has(minimum)
		if ofSites && minimum.Version > t.r.versions.ByScope().Of(minimum.Scope) {
			t.record.NextExpiry = t.now().Run // The collector has passed over the rows that expired while this site took no writes, or gone by another skew.
		}
	}
}

func (t *tx) RaiseMinVersionFor(minimum partition.Guard, prefix []byte) {
	t.RaiseMinVersion(minimum)
	t.record.RaisedFor = string(guards.ResourceIn(minimum.Scope, prefix))
}

func (t *tx) WriteBlob(data []byte) (stream.Span, error) {
	if len(data) > partition.MaxBlobBytes {
		t.breach("a blob is too large to write at once")
		return stream.Span{}, t.failure
	}
	if err := t.detachForDisk(); err != nil {
		return stream.Span{}, err
	}
	span, err := t.r.Blobs.WriteForRequest(t.r.life.ctx, data)
	t.r.server.counters.blobBytes.Add(span.Length)
	t.r.Collector.Touch() // Whatever becomes of the command, these bytes may be garbage.
	return span, err
}

func (t *tx) WriteBlobs(payloads [][]byte) (spans []stream.Span, err error) {
	for len(payloads) > 0 && err == nil {
		count, size := 1, len(payloads[0])
		for ; count < len(payloads) && size+len(payloads[count]) <= partition.MaxBlobBytes; count++ {
			size += len(payloads[count])
		}
		written := make([]stream.Span, 1)
		if count == 1 { // It may share an append with those of other commands.
			written[0], err = t.WriteBlob(payloads[0])
		} else if err = t.detachForDisk(); err == nil {
			written, err = t.r.Blobs.WriteAllForRequest(t.r.life.ctx, payloads[:count])
			t.r.Collector.Touch()
			if err == nil {
				t.r.server.counters.blobBytes.Add(int64(size))
			}
		}
		spans, payloads = append(spans, written...), payloads[count:]
	}
	return spans, err
}

func (t *tx) Format() *format.Gate { return t.r.server.config.Format }

func (t *tx) BlobSpaceIsShort() bool { return t.r.Blobs.SpaceIsShort() }

func (t *tx) ReadBlob(dst []byte, span stream.Span, offset, length int64) ([]byte, error) {
	if err := t.Reserve(int(length)); err != nil {
		return nil, err
	}
	if longer, cached := t.r.server.config.Streams.ReadIfCached(dst, span, offset, length); cached {
		return longer, nil
	}
	if err := t.detachForDisk(); err != nil {
		return nil, err
	}
	dst, err := t.r.server.config.Streams.Read(t.r.life.ctx, dst, span, offset, length)
	if rpc.CodeOf(err) == rpc.NotFound && t.r.Set.Drops() != t.drops {
		return nil, t.note(errCollected)
	}
	return dst, err
}

func (t *tx) MayRelay(first stream.ExtentID, bytes int64) bool {
	return t.r.server.config.Streams.CodeOf(first) == stream.NoCode && t.r.server.relay.AllowN(time.Now(), int(bytes))
}

// Locate fails the command if the collector or a handover has overtaken it. An extent that was unlisted
// even before it began has been forgotten in a forced recovery, and another try would be no better.
func (t *tx) Locate(spans []stream.Span) []stream.Extent {
	switch {
	case t.r.Set.KeepForReader(spans):
	case t.r.life.state() == partition.Closing:
		_ = t.note(t.r.life.notOwner())
	case t.r.Set.Drops() != t.drops:
		_ = t.note(errCollected)
	}
	return t.r.server.config.Streams.Known(spans)
}

func (t *tx) Adopt(spans []stream.Span) error {
	if err := t.detach(); err != nil {
		return err
	}
	ids := make([]stream.ExtentID, len(spans))
	for i, span := range spans {
		ids[i] = span.Extent
	}
	slices.Sort(ids)
	defer t.r.Collector.Touch()
	err := t.r.Set.Link(slices.Compact(ids), t.r.Collector.Touch) // Extents that are linked too late are garbage.
	if err != nil && t.r.Set.Stuck() {
		return partition.ErrNoManager
	}
	return err
}
