// Package objecttest runs commands against rows in memory, for the tests of what
// commands mean. It has ranges, minimum versions, a clock that tests move, and a count of
// the work done; nothing is concurrent, and no blob data is ever collected.
//
// It panics where a command breaks a rule of partition.Tx.
package objecttest

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/format"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// Work is what commands have cost.
type Work struct {
	Commands, Gets, Scans int
	Walked                int // Rows that scans met, counting the tombstones of deleted ones.
	Writes, BytesWritten  int
}

// Store is a partition.Executor. Goroutines may share one.
type Store struct {
	LeastVersion     atomic.Uint64 // As in partition.Tx.
	Epoch            atomic.Uint64 // Of every range.
	ClockUncertainty atomic.Int64  // As in partition.Tx.Present.
	MayLag           atomic.Int64  // How much later than RunTime a timer starts.
	Lead             atomic.Int64  // As partition.Lead gives it.
	DependedOn       atomic.Int64  // The last moment that a read gave to DependOn, in Unix nanoseconds.

	Format *format.Gate // Nil for the newest.

	IgnoreMinVersions atomic.Bool // RaiseMinVersion does nothing.

	NoManager    atomic.Bool // Adopt fails.
	ShortOfSpace atomic.Bool // What BlobSpaceIsShort says.

	// Intercept, if set, is called in place of each Execute, which it may pass on by calling run.
	Intercept func(command *partition.Command, run func() ([]byte, error)) ([]byte, error)

	mu         sync.Mutex
	now        time.Time     // Calendar time,
	offset     time.Duration // and how far that is ahead of run time.
	ranges     []*keyRange
	order      []string // Of every key that has been written.
	rows       map[string]partition.Row
	blobs      [][]byte // Each is an extent of its own.
	knownEmpty partition.EmptyIntervals
	discarded  []keys.Interval
	work       Work
}

type keyRange struct {
	bounds      keys.Interval
	minVersions map[string]uint64
}

// usualOffset keeps the two times far apart, so that a command which takes one for the other fails its tests.
const usualOffset = 1000 * 24 * time.Hour

// NewStore makes an empty store with one range.
func NewStore() *Store {
	return &Store{
		now:    time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC),
		offset: usualOffset,
		ranges: []*keyRange{{minVersions: map[string]uint64{}}},
		rows:   map[string]partition.Row{},
	}
}

// Now is the store's calendar time.
func (s *Store) Now() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.now
}

// RunTime is the store's run time.
func (s *Store) RunTime() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.now.Add(-s.offset)
}

// Rewrite replaces every row, and moves run time on, as a restore into a cluster with that run time would.
func (s *Store) Rewrite(shift time.Duration, rewrite func([]byte, partition.Row, time.Duration) ([]byte, partition.Row, error)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	rows := make(map[string]partition.Row, len(s.rows))
	for key, row := range s.rows {
		key, row, err := rewrite([]byte(key), row, shift)
		if err != nil {
			return err
		}
		rows[string(key)] = row
	}
	s.knownEmpty = nil
	s.rows, s.order, s.offset = rows, slices.Sorted(maps.Keys(rows)), s.offset-shift
	return nil
}

// Save returns a function that takes the rows within an interval back to what they are now, as a forced recovery may.
func (s *Store) Save() (goBack func(within keys.Interval)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	saved, versions := maps.Clone(s.rows), map[*keyRange]map[string]uint64{}
	for _, r := range s.ranges {
		versions[r] = maps.Clone(r.minVersions)
	}
	return func(within keys.Interval) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.LeastVersion.Add(1 << 40)
		s.discarded, s.knownEmpty = nil, nil
		for r, earlier := range versions {
			if r.bounds.Overlaps(within) {
				r.minVersions = maps.Clone(earlier)
			}
		}
		maps.DeleteFunc(s.rows, func(key string, _ partition.Row) bool { return within.Contains([]byte(key)) })
		for key, row := range saved {
			if within.Contains([]byte(key)) {
				s.rows[key] = row
			}
		}
	}
}

// StepCalendar moves calendar time forward, and not run time.
func (s *Store) StepCalendar(d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.now, s.offset = s.now.Add(d), s.offset+d
}

// SetOffset says how far calendar time is ahead of run time. It is for a store that holds no timers yet.
func (s *Store) SetOffset(offset time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.offset = offset
}

// Advance moves both of the store's times on.
func (s *Store) Advance(d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.now = s.now.Add(d)
}

// Split starts a new range at boundary.
func (s *Store) Split(boundary []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	left := s.rangeOf(boundary)
	s.ranges = append(s.ranges, &keyRange{keys.Interval{Start: boundary, End: left.bounds.End}, maps.Clone(left.minVersions)})
	left.bounds.End = boundary
}

func (s *Store) rangeOf(key []byte) *keyRange {
	return s.ranges[slices.IndexFunc(s.ranges, func(r *keyRange) bool { return r.bounds.Contains(key) })]
}

// Mapped is a Store that tells where its ranges start, so that callers may visit them side by side.
type Mapped struct{ *Store }

// Boundaries implements partition.Boundaries.
func (m Mapped) Boundaries(within keys.Interval) (starts [][]byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, r := range m.ranges {
		if within.Contains(r.bounds.Start) && !bytes.Equal(r.bounds.Start, within.Start) {
			starts = append(starts, r.bounds.Start)
		}
	}
	slices.SortFunc(starts, bytes.Compare)
	return starts
}

// TakeWork returns the work done since it was last called.
func (s *Store) TakeWork() Work {
	s.mu.Lock()
	defer s.mu.Unlock()
	work := s.work
	s.work = Work{}
	return work
}

// Count returns the number of rows whose keys start with prefix.
func (s *Store) Count(prefix string) (n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key := range s.rows {
		if bytes.HasPrefix([]byte(key), []byte(prefix)) {
			n++
		}
	}
	return n
}

// Collect hands expire the rows that are past their time, for which keep is false.
func (s *Store) Collect(expire func(partition.Tx, []byte) error, keep func() bool) error {
	command := &partition.Command{Name: "expire", Effect: partition.Deletes, Run: func(tx partition.Tx, request partition.Request) ([]byte, error) {
		return nil, expire(tx, request.Key)
	}}
	s.mu.Lock()
	due := slices.DeleteFunc(slices.Clone(s.order), func(key string) bool {
		at := s.rows[key].ExpiresAt
		return at.IsZero() || at.After(s.now.Add(-s.offset)) || keep()
	})
	s.mu.Unlock()
	for _, key := range due {
		if _, err := s.run(context.Background(), command, partition.Request{Key: []byte(key)}); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) entriesLocked() (entries []partition.Entry) {
	for _, key := range s.order {
		if row, live := s.rows[key]; live && partition.IsEntryKey([]byte(key)) {
			entries = append(entries, partition.Entry{Key: []byte(key), Value: row.Value})
		}
	}
	return entries
}

// TakeEntries removes the outbox entries of a channel, and returns them in the order in which they were emitted.
func (s *Store) TakeEntries(channel partition.Channel) []partition.Entry {
	s.mu.Lock()
	defer s.mu.Unlock()
	entries := slices.DeleteFunc(s.entriesLocked(), func(e partition.Entry) bool { return e.Channel() != channel })
	for _, e := range entries {
		delete(s.rows, string(e.Key))
	}
	slices.SortFunc(entries, func(a, b partition.Entry) int { return cmp.Compare(a.Stamp(), b.Stamp()) })
	return entries
}

// Execute implements partition.Executor.
func (s *Store) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if s.Intercept != nil {
		return s.Intercept(command, func() ([]byte, error) { return s.run(ctx, command, request) })
	}
	return s.run(ctx, command, request)
}

func (s *Store) run(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := &tx{ctx: ctx, store: s, in: s.rangeOf(request.Key), effect: command.Effect, tenant: string(keys.Tenant(keys.Boundary(request.Key)))}
	if v := request.Guard.Version; v < t.in.minVersions[request.Guard.Scope] || v != 0 && v < s.LeastVersion.Load() {
		return nil, rpc.Errorf(rpc.Stale, "the guard is below the floor")
	}
	if err := request.CheckCredentials(func(c partition.Guard) bool { return c.Version >= t.in.minVersions[c.Scope] }, s.LeastVersion.Load()); err != nil {
		return nil, err
	}
	if command.Name == "ingest.write" || command.Name == "site.apply" { // They bring discarded keys back, so an owner would have them come again after a checkpoint.
		s.discarded, s.knownEmpty = nil, nil
	}
	s.work.Commands++
	s.now = s.now.Add(100 * time.Nanosecond)
	reply, err := command.Run(t, request)
	if err != nil {
		return nil, err
	}
	if t.writtenBytes > t.maxWriteBytes(command, request.Key) {
		return nil, rpc.Errorf(rpc.Invalid, "%s: it writes too much at once", command.Name)
	}
	for _, write := range t.writes {
		s.work.Writes++
		write()
	}
	return bytes.Clone(reply), nil
}

// ReadBlob is Tx.ReadBlob for whoever reads extents itself.
func (s *Store) ReadBlob(dst []byte, span stream.Span, offset, length int64) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return (&tx{store: s}).ReadBlob(dst, span, offset, length)
}
