package maintenance

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"strake/internal/admission"
	"strake/internal/buffer"
	"strake/internal/partition/lsm"
	"strake/internal/partition/server/records"
	"strake/internal/stream"
	"strake/internal/stream/client"
)

// tableStore keeps a range's tables in its stream set, one to an extent, and
// works out which of them are no longer needed.
type tableStore struct {
	streams *client.Client
	set     *client.Set
	logged  records.LoggedValues

	mu sync.Mutex
	// settled has the set's tables, except those of a flush or a compaction that is still running,
	// and so may not yet have told the tree about them.
	settled map[lsm.TableID]bool
	// lingering means that the set may list tables that are no longer needed: reads were still
	// using them at the last commit, or an earlier owner left them.
	lingering bool
}

// NewTableStore returns a store that can only read, until it is given its set.
func NewTableStore(streams *client.Client) *tableStore {
	read := func(ctx context.Context, span stream.Span) ([]byte, error) {
		// In a compaction's own class, each small read would wait for a turn that is meant for a whole step.
		return streams.ReadToKeep(client.WithClass(ctx, func() admission.Class { return admission.Bulk }), nil, span, 0, span.Length)
	}
	return &tableStore{streams: streams, logged: records.LoggedValues{Read: read}, settled: map[lsm.TableID]bool{}}
}

func (s *tableStore) Own(set *client.Set) {
	s.set = set
	for _, extent := range set.Extents(stream.Rows) {
		s.settled[lsm.TableID(extent.ID)], s.lingering = true, true
	}
}

// written is what one flush or compaction has stored.
type written struct {
	tables map[lsm.TableID]bool
	bytes  *atomic.Int64
}

// writtenKey finds a written in the context that track makes.
type writtenKey struct{}

// Track runs work that writes tables, which are settled when it returns.
func (s *tableStore) Track(ctx context.Context, class func() admission.Class, countBytes *atomic.Int64, work func(context.Context) error) error {
	w := written{map[lsm.TableID]bool{}, countBytes}
	err := work(context.WithValue(client.WithClass(ctx, class), writtenKey{}, w))
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.Copy(s.settled, w.tables)
	s.lingering = s.lingering || err != nil
	if err != nil && len(w.tables) > 0 {
		return wasted{err}
	}
	return err
}

// wasted is the failure of work that had written some tables.
type wasted struct{ error }

func (w wasted) Unwrap() error { return w.error }

func isWasted(err error) bool { return errors.As(err, new(wasted)) }

// dropWasted commits a checkpoint if a failure has left tables behind, so that no number of attempts can fill the disks.
// It returns the failure. Ctx ends when the range starts to close, and its next owner then drops them.
func dropWasted(ctx context.Context, failure error, commit func(context.Context) error) error {
	if isWasted(failure) && ctx.Err() == nil {
		_ = commit(ctx) // It waits for the manager, and fails only if the range has ended.
	}
	return failure
}

// Write implements lsm.Store. Its context must come from track.
func (s *tableStore) Write(ctx context.Context, table []byte) (lsm.TableID, error) {
	id, err := s.set.WriteTable(ctx, table)
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		w := ctx.Value(writtenKey{}).(written)
		w.tables[lsm.TableID(id)] = true
		w.bytes.Add(int64(len(table)))
	}
	return lsm.TableID(id), err
}

// Read implements lsm.Store.
func (s *tableStore) Read(ctx context.Context, id lsm.TableID, tableBytes, offset, length int64) ([]byte, error) {
	return s.streams.ReadToKeep(ctx, buffer.Get(int(length))[:0], stream.Span{Extent: stream.ExtentID(id), Length: tableBytes}, offset, length)
}

func (s *tableStore) hasLingering() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lingering
}

// reconcile returns the tree's manifest, and the tables that neither it nor any
// running read needs. The caller drops them in the commit of that manifest.
func (s *tableStore) reconcile(tree *lsm.Tree, coveredLogs []stream.ExtentID) (manifest []byte, unneeded []stream.ExtentID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	checkpoint := tree.Checkpoint()
	for _, id := range coveredLogs {
		if table := lsm.TableID(id); slices.Contains(checkpoint.Tables, table) || slices.Contains(checkpoint.Pinned, table) {
			s.settled[table] = true
			s.set.Retain([]stream.ExtentID{id})
		} else {
			unneeded = append(unneeded, id)
		}
	}
	spare := maps.Clone(s.settled)
	for _, id := range checkpoint.Tables {
		delete(spare, id)
	}
	s.lingering = false
	for _, id := range slices.Sorted(maps.Keys(spare)) {
		if slices.Contains(checkpoint.Pinned, id) {
			s.lingering = true
		} else {
			unneeded = append(unneeded, stream.ExtentID(id))
			delete(s.settled, id)
		}
	}
	return checkpoint.Manifest, unneeded
}
