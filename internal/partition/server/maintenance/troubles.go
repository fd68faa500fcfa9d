package maintenance

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/lsm/sstable"
	"strake/internal/partition/server/records"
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

// NoteRead takes the outcome of anything that has read rows.
func (t *troubles) NoteRead(err error) {
	if isCorrupt(err) {
		t.note(partition.ReadingRows, err)
		t.metCorruption.Notify()
	}
}

// isCorrupt reports whether stored bytes were fetched, and made no sense.
func isCorrupt(err error) bool {
	return err != nil && (errors.Is(err, sstable.ErrCorrupt) || rpc.CodeOf(err) == rpc.Corrupt)
}

func (t *troubles) AppendTo(dst []partition.Trouble, id partition.RangeID) []partition.Trouble {
	t.mu.Lock()
	defer t.mu.Unlock()
	for work, one := range t.byWork {
		if work == partition.ReadingRows || one.last.Sub(one.first) >= reportTroubleAfter {
			dst = append(dst, partition.Trouble{Range: id, Work: work, Failure: partition.DescribeFailure(one.err)})
		}
	}
	return dst
}

// recheckRows follows each read that has met corruption. The range counts as unreadable until all its rows have been read.
func (c *Config) recheckRows() {
	for wait.For(c.Ctx, c.Troubles.metCorruption) {
		var from []byte
		c.Retry(partition.ReadingRows, func() (err error) {
			from, err = c.readRows(from)
			return err
		})
	}
}

// readRows reads from a key to the range's end, and returns how far it has got.
func (c *Config) readRows(from []byte) (reached []byte, err error) {
	snapshot := c.Tree.Durable(c.Ctx)
	defer snapshot.Release()
	rows := snapshot.Sweep(keys.Interval{Start: from})
	for rows.Next() {
		from = append(from[:0], rows.Key()...)
		if _, err := records.ParseRow(rows.Value()); err != nil {
			return from, err
		}
	}
	return from, rows.Err()
}
