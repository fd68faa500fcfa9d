package objecttest

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"strake/internal/base"
	"strake/internal/format"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/stream"
)

// tx implements partition.Tx.
type tx struct {
	raised bool // A minimum version.
	ctx    context.Context
	store  *Store
	in     *keyRange
	effect partition.Effect
	tenant string

	locked, read bool
	writes       []func()
	writtenBytes int
}

func (t *tx) maxWriteBytes(command *partition.Command, key []byte) int {
	if command.Replication != partition.Local && t.SiteRole(string(keys.Tenant(keys.Boundary(key)))).Role != partition.Alone {
		return partition.MaxReplicatedWriteBytes
	}
	return partition.MaxWriteBytes
}

func (t *tx) Context() context.Context { return t.ctx }
func (t *tx) Bounds() keys.Interval    { return t.in.bounds }
func (t *tx) Now() time.Time           { return t.store.now }

func (t *tx) RunTime() time.Time      { return t.store.now.Add(t.Skew(t.tenant).By - t.store.offset) }
func (t *tx) LeastRunTime() time.Time { return t.RunTime().Add(-time.Duration(t.store.Lead.Load())) }
func (t *tx) TimerStart() time.Time   { return t.RunTime().Add(time.Duration(t.store.MayLag.Load())) }

func (t *tx) Lock(...[]byte) {
	if t.locked || t.read || t.effect == partition.Reads {
		panic("objecttest: Lock is for a command that writes, once, before it reads")
	}
	t.locked = true
}

func (t *tx) check(key []byte) {
	if !t.in.bounds.Contains(key) || slices.ContainsFunc(t.store.discarded, func(i keys.Interval) bool { return i.Contains(key) }) {
		panic(fmt.Sprintf("objecttest: %s is outside the range or has been discarded", keys.Format(key)))
	}
}

func (t *tx) write(apply func()) {
	if !t.locked {
		panic("objecttest: a write without a lock")
	}
	t.writes = append(t.writes, apply)
}

func (t *tx) Get(key []byte) (partition.Row, bool, error) {
	t.check(key)
	t.read = true
	t.store.work.Gets++
	row, found := t.store.rows[string(key)]
	return row, found, nil
}

func (t *tx) Put(key []byte, row partition.Row) {
	t.check(key)
	s, name := t.store, string(key)
	row.Value = bytes.Clone(row.Value)
	t.writtenBytes += len(key) + len(row.Value)
	t.write(func() {
		t.check([]byte(name)) // The command's own discard would take the row too.
		if i, found := slices.BinarySearch(s.order, name); !found {
			s.order = slices.Insert(s.order, i, name)
		}
		s.rows[name] = row
		s.knownEmpty.NoteWrite([]byte(name), false)
		s.work.BytesWritten += len(name) + len(row.Value)
	})
}

func (t *tx) Delete(key []byte) {
	t.check(key)
	name := string(key)
	t.writtenBytes += len(key)
	t.write(func() {
		delete(t.store.rows, name)
		t.store.knownEmpty.NoteWrite([]byte(name), true)
		t.store.work.BytesWritten += len(name)
	})
}

func (t *tx) Emit(boundary []byte, channel partition.Channel, value []byte) {
	t.store.now = t.store.now.Add(base.Tick)
	t.Put(partition.AppendEntryRow(bytes.Clone(boundary), channel, base.TicksOf(t.store.now)), partition.Row{Value: value})
}

func (t *tx) HasEntries(within keys.Interval) bool {
	return slices.ContainsFunc(t.store.entriesLocked(), func(e partition.Entry) bool { return within.Contains(e.Key) })
}

// The store has no second site.
func (t *tx) Watermark(string, ...partition.Channel) time.Time { return t.Now() }
func (t *tx) ForgetDiscards() bool                             { return len(t.store.discarded) == 0 }

func (t *tx) SiteRole(tenant string) partition.SiteRole {
	return partition.SiteRoles.Get(t.MinVersions(), tenant)
}

func (t *tx) Skew(tenant string) partition.Skew {
	return partition.Skews.Get(t.MinVersions(), tenant)
}

func (t *tx) PastEmpty(of partition.Interest, key []byte) []byte {
	return t.store.knownEmpty.Past(of, key, 0)
}

func (t *tx) NoteEmpty(of partition.Interest, within keys.Interval, holds func(keys.Interval) bool) uint64 {
	work := t.store.work // An owner checks only if there has been a write meanwhile.
	for _, part := range t.store.knownEmpty.Add(of, within) {
		if !holds(part.Interval) {
			panic("objecttest: an interval is not empty")
		}
		part.Since = 0
	}
	t.store.work = work
	return t.store.knownEmpty.Identity(of, within, 0)
}

func (t *tx) Discard(within keys.Interval) {
	s := t.store
	within = keys.Interval{Start: bytes.Clone(within.Start), End: bytes.Clone(within.End)}.Intersect(t.in.bounds)
	t.write(func() {
		s.discarded = append(s.discarded, within)
		maps.DeleteFunc(s.rows, func(key string, _ partition.Row) bool { return within.Contains([]byte(key)) })
	})
}

func (t *tx) RaiseMinVersionFor(minVersion partition.Guard, _ []byte) { t.RaiseMinVersion(minVersion) }

func (t *tx) RaiseMinVersion(minVersion partition.Guard) {
	if t.raised {
		panic("objecttest: a command raises two minimum versions")
	}
	t.raised = true
	if t.store.IgnoreMinVersions.Load() {
		return
	}
	t.write(func() {
		t.in.minVersions[minVersion.Scope] = max(t.in.minVersions[minVersion.Scope], minVersion.Version)
	})
}

func (t *tx) MinVersions() partition.MinVersions { return minVersions(t.in.minVersions) }

type minVersions map[string]uint64

func (v minVersions) Of(scope string) uint64              { return v[scope] }
func (v minVersions) All(yield func(string, uint64) bool) { maps.All(v)(yield) }

func (t *tx) DateAfter(date time.Time) {
	if by := date.Sub(t.store.now) + base.Tick; by > 0 {
		t.store.now, t.store.offset = t.store.now.Add(by), t.store.offset+by
	}
}

func (t *tx) Assignment() partition.Assignment {
	return partition.Assignment{Epoch: stream.Epoch(t.store.Epoch.Load())}
}

func (t *tx) Format() *format.Gate { return t.store.Format }

func (t *tx) LeastVersion() uint64 {
	t.read = true
	return t.store.LeastVersion.Load()
}

func (t *tx) WriteBlob(data []byte) (stream.Span, error) {
	if t.locked || len(data) > partition.MaxBlobBytes {
		panic("objecttest: WriteBlob comes before Lock, and takes at most MaxBlobBytes")
	}
	t.store.blobs = append(t.store.blobs, bytes.Clone(data))
	return stream.Span{Extent: stream.ExtentID(len(t.store.blobs)), Length: int64(len(data))}, nil
}

func (t *tx) WriteBlobs(payloads [][]byte) ([]stream.Span, error) {
	spans := make([]stream.Span, len(payloads))
	for i, payload := range payloads {
		spans[i], _ = t.WriteBlob(payload) // It never fails.
	}
	return spans, nil
}

func (t *tx) ReadBlob(dst []byte, span stream.Span, offset, length int64) ([]byte, error) {
	offset += span.Offset / stream.BlockBytes * stream.BlockPayloadBytes
	return append(dst, t.store.blobs[span.Extent-1][offset:offset+length]...), nil
}

func (t *tx) Reserve(int) error { return nil }

func (t *tx) MayRelay(stream.ExtentID, int64) bool { return true }

func (t *tx) Locate([]stream.Span) []stream.Extent { return nil }

func (t *tx) BlobSpaceIsShort() bool { return t.store.ShortOfSpace.Load() }

func (t *tx) Adopt([]stream.Span) error {
	if t.store.NoManager.Load() {
		return partition.ErrNoManager
	}
	return nil
}

func (t *tx) Scan(within keys.Interval) partition.Cursor {
	t.read = true
	t.store.work.Scans++
	c := &cursor{store: t.store, within: within.Intersect(t.in.bounds)}
	c.SkipTo(c.within.Start)
	return c
}

func (t *tx) Entries(boundary []byte, channel partition.Channel, from base.Ticks) partition.Cursor {
	c := t.Scan(partition.EntryKeys(boundary, channel, from)).(*cursor)
	c.showsEntries = true
	return c
}

type cursor struct {
	showsEntries bool

	store  *Store
	within keys.Interval
	next   int
	lent   [][]byte // Values that are spoilt at the next move, as a real cursor may reuse their memory.
}

func (c *cursor) SkipTo(key []byte) { c.next, _ = slices.BinarySearch(c.store.order, string(key)) }
func (c *cursor) Key() []byte       { return []byte(c.store.order[c.next-1]) }
func (c *cursor) Row() partition.Row {
	row := c.store.rows[c.store.order[c.next-1]]
	row.Value = slices.Clone(row.Value)
	c.lent = append(c.lent, row.Value)
	return row
}
func (c *cursor) Err() error { return nil }

func (c *cursor) Next() bool {
	for _, value := range c.lent {
		clear(value)
	}
	c.lent = c.lent[:0]
	for c.next < len(c.store.order) && c.within.EndsAfter([]byte(c.store.order[c.next])) {
		c.next++
		c.store.work.Walked++
		if _, live := c.store.rows[c.store.order[c.next-1]]; live && partition.IsEntryKey(c.Key()) == c.showsEntries {
			return true
		}
	}
	return false
}

func (t *tx) Present() (time.Time, time.Duration) {
	return t.store.now, time.Duration(t.store.ClockUncertainty.Load())
}

func (t *tx) CloseTimestamp() time.Time { return t.Now() }

func (t *tx) DependOn(moment time.Time) {
	if t.effect == partition.Reads && !moment.IsZero() {
		t.store.DependedOn.Store(moment.UnixNano())
	}
}
