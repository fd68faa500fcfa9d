package queue

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/lsm"
)

// onTree runs commands on the real storage engine, one at a time, flushing and
// compacting in between. It is its own Tx and its own store of tables.
type onTree struct {
	partition.Tx
	tree     *lsm.Tree
	tables   map[lsm.TableID][]byte
	lastID   lsm.TableID
	snapshot lsm.Snapshot
	batch    lsm.Batch
	seq      uint64
	now      time.Time

	logBytes, tableBytes int
}

const (
	memtableBytes = 8 << 20
	callInterval  = 20 * time.Microsecond
)

func newOnTree() *onTree {
	t := &onTree{tables: map[lsm.TableID][]byte{}, now: time.Unix(1_800_000_000, 0)}
	t.tree = must(lsm.Open(lsm.Config{Store: t, Cache: lsm.NewCache(128 << 20), TableBytes: memtableBytes}))
	return t
}

func (t *onTree) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	t.snapshot, t.batch, t.now = t.tree.Latest(ctx), t.batch[:0], t.now.Add(callInterval)
	reply, err := command.Run(t, request)
	t.snapshot.Release()
	if err != nil || len(t.batch) == 0 {
		return reply, err
	}
	t.seq++
	t.logBytes += len(t.batch)
	err = t.tree.Apply(t.seq, t.batch)
	t.tree.SetDurable(t.seq)
	if err == nil && t.tree.Stats().ActiveBytes > memtableBytes {
		err = t.flush(ctx)
	}
	return reply, err
}

func (t *onTree) flush(ctx context.Context) error {
	t.tree.Freeze()
	err := t.tree.Flush(ctx)
	for err == nil && t.tree.CompactionUrgency(lsm.Needed) > 0 {
		err = t.tree.Compact(ctx, lsm.Needed)
	}
	listed := t.tree.Checkpoint().Tables
	for id := range t.tables {
		if !slices.Contains(listed, id) {
			delete(t.tables, id)
		}
	}
	return err
}

func (t *onTree) Write(_ context.Context, table []byte) (lsm.TableID, error) {
	t.lastID++
	t.tables[t.lastID], t.tableBytes = bytes.Clone(table), t.tableBytes+len(table)
	return t.lastID, nil
}

func (t *onTree) Read(_ context.Context, id lsm.TableID, _, offset, length int64) ([]byte, error) {
	return bytes.Clone(t.tables[id][offset : offset+length]), nil
}

func (t *onTree) Lock(...[]byte)                    {}
func (t *onTree) Now() time.Time                    { return t.now }
func (t *onTree) Put(key []byte, row partition.Row) { t.batch.Put(key, row.Value) }
func (t *onTree) Delete(key []byte)                 { t.batch.Delete(key) }

func (t *onTree) Get(key []byte) (partition.Row, bool, error) {
	value, found, err := t.snapshot.Get(key)
	return partition.Row{Value: value}, found, err
}

func (t *onTree) Scan(within keys.Interval) partition.Cursor {
	return treeCursor{t.snapshot.Scan(within)}
}

type treeCursor struct{ *lsm.Iterator }

func (c treeCursor) Row() partition.Row { return partition.Row{Value: c.Value()} }

func processorTime() time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		panic(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkMessage sends, receives and deletes a message of 512 B, while others
// wait and others are hidden. The popularity of queues falls as 1/rank.
func BenchmarkMessage(b *testing.B) {
	for _, shape := range []struct{ queues, waiting, hidden int }{
		{96_000, 10_000, 100}, {1, 100, 100}, {1, 1_000_000, 100}, {1, 100, 1_000_000},
	} {
		b.Run(fmt.Sprintf("%+v", shape), func(b *testing.B) {
			tree, ctx, text := newOnTree(), b.Context(), make([]byte, 512)
			c, random := Client{tree}, rand.New(rand.NewPCG(1, 2))
			names := make([]Name, shape.queues)
			for i := range names {
				names[i] = Name{"devstoreaccount1", fmt.Sprintf("depot-%08x", random.Uint32())}
				if _, _, err := c.Create(ctx, names[i], nil); err != nil {
					b.Fatal(err)
				}
			}
			var sent, receivedFrom []Name
			var received []Message
			send := func() {
				sent = append(sent, names[int(math.Pow(float64(len(names)), random.Float64()))-1])
				must(c.Put(ctx, sent[len(sent)-1], text, 0, time.Hour))
			}
			receive := func() {
				received = must(c.Receive(ctx, received, sent[0], 1, 10*time.Minute))
				received[len(received)-1].Text = nil
				sent, receivedFrom = sent[1:], append(receivedFrom, sent[0])
			}
			for i := range shape.hidden + shape.waiting {
				send()
				if i < shape.hidden {
					receive()
				}
			}
			tree.logBytes, tree.tableBytes = 0, 0
			start := processorTime()
			for b.Loop() {
				send()
				receive()
				if err := c.DeleteMessage(ctx, receivedFrom[0], received[0].ID, received[0].Receipt); err != nil {
					b.Fatal(err)
				}
				received, receivedFrom = received[1:], receivedFrom[1:]
			}
			b.ReportMetric(float64((processorTime()-start).Microseconds())/float64(b.N), "cpu-µs/op")
			b.ReportMetric(float64(tree.logBytes)/float64(b.N), "log-B/op")
			b.ReportMetric(float64(tree.tableBytes)/float64(b.N), "table-B/op")
		})
	}
}
