package server

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/lsm/sstable"
	"strake/internal/rpc"
	"strake/internal/wait"
)

// reportTroubleAfter outlasts the failures that a failover or an election causes.
const reportTroubleAfter = 30 * time.Second

// troubles remembers what keeps failing in a range, for the cluster's status. It is safe for concurrent use.
type troubles struct {
	metCorruption wait.Signal

	mu     sync.Mutex
	byWork map[string]trouble
}

type trouble struct {
	first, last time.Time // Of the failures since the work last succeeded.
	err         error
}

func newTroubles() *troubles {
	return &troubles{metCorruption: wait.NewSignal(), byWork: map[string]trouble{}}
}

// note takes the outcome of an attempt at some work.
func (t *troubles) note(work string, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err == nil {
		delete(t.byWork, work)
		return
	}
	now := time.Now()
	t.byWork[work] = trouble{cmp.Or(t.byWork[work].first, now), now, err}
}

// noteRead takes the outcome of anything that has read rows.
func (t *troubles) noteRead(err error) {
	if isCorrupt(err) {
		t.note(partition.ReadingRows, err)
		t.metCorruption.Notify()
	}
}

// isCorrupt reports whether stored bytes were fetched, and made no sense.
func isCorrupt(err error) bool {
	return err != nil && (errors.Is(err, sstable.ErrCorrupt) || rpc.CodeOf(err) == rpc.Corrupt)
}

func (t *troubles) appendTo(dst []partition.Trouble, id partition.RangeID) []partition.Trouble {
	t.mu.Lock()
	defer t.mu.Unlock()
	for work, one := range t.byWork {
		if work == partition.ReadingRows || one.last.Sub(one.first) >= reportTroubleAfter {
			dst = append(dst, partition.Trouble{Range: id, Work: work, Failure: partition.DescribeFailure(one.err)})
		}
	}
	return dst
}

// troubles returns the gravest of those of the server's ranges.
func (s *Server) troubles() (all []partition.Trouble) {
	const maxReported = 16
	for id, r := range s.allRanges() {
		if r.life.isServing() {
			all = r.maintenance.troubles.appendTo(all, id)
		}
	}
	slices.SortFunc(all, partition.Trouble.Compare)
	return all[:min(len(all), maxReported)]
}

// recheckRows follows each read that has met corruption. The range counts as unreadable until all its rows have been read.
func (c *maintenanceConfig) recheckRows() {
	for wait.For(c.ctx, c.troubles.metCorruption) {
		var from []byte
		c.retry(partition.ReadingRows, func() (err error) {
			from, err = c.readRows(from)
			return err
		})
	}
}

// readRows reads from a key to the range's end, and returns how far it has got.
func (c *maintenanceConfig) readRows(from []byte) (reached []byte, err error) {
	snapshot := c.tree.Durable(c.ctx)
	defer snapshot.Release()
	rows := snapshot.Sweep(keys.Interval{Start: from})
	for rows.Next() {
		from = append(from[:0], rows.Key()...)
		if _, err := parseRow(rows.Value()); err != nil {
			return from, err
		}
	}
	return from, rows.Err()
}
