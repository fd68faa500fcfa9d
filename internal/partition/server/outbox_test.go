package server

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/lsm"
	"strake/internal/partition/server/outbox"
	"strake/internal/partition/server/records"
	"strake/internal/wire"
)

const testChannel partition.Channel = 1

// recipient takes the entries of every tenant but "stuck", unless it is down.
type recipient struct {
	down atomic.Bool
	mu   sync.Mutex
	got  map[string][]string // By partition key.
}

func (c *recipient) install(s *Server) {
	c.got = map[string][]string{}
	s.largeLanes.TryAcquire(outbox.LargeLanes)
	s.config.Application.Consumers = map[partition.Channel]partition.Consumer{
		testChannel: {BatchEntries: 100, BatchBytes: 1 << 20, Linger: 10 * time.Millisecond, Deliver: c.deliver},
	}
}

func (c *recipient) deliver(_ context.Context, entries []partition.Entry) (int, error) {
	if c.down.Load() || string(keys.Tenant(entries[0].Key)) == "stuck" {
		return 0, errors.New("it is down")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	entries = entries[:len(entries)-len(entries)/3]
	for _, e := range entries {
		key := string(keys.Boundary(e.Key))
		c.got[key] = append(c.got[key], string(e.Value))
	}
	return len(entries), nil
}

func (c *recipient) expect(b *bench, want map[string][]string) {
	b.Helper()
	time.Sleep(30 * time.Second)
	c.mu.Lock()
	defer c.mu.Unlock()
	if !maps.EqualFunc(c.got, want, slices.Equal) {
		b.Errorf("%d keys have got %.300s, want %d with %.300s", len(c.got), fmt.Sprint(c.got), len(want), fmt.Sprint(want))
	}
}

func (r *Range) emit(key, value string) error {
	return r.write(func(tx partition.Tx) { tx.Emit([]byte(key), testChannel, []byte(value)) })
}

func (b *bench) takeOver() *Range {
	next := firstRange
	next.Epoch = b.server.allRanges()[next.ID].assignment.Epoch + 1
	return b.openRange(next)
}

func TestALongBacklogTakesLittleMemoryAndOutlastsItsOwners(t *testing.T) {
	for _, takeovers := range []bool{false, true} {
		var c recipient
		withBench(t, 0, trueTime, func(b *bench) {
			c.down.Store(true)
			r, random, want := b.open(), rand.New(rand.NewPCG(1, 2)), map[string][]string{}
			for round := range 6 {
				b.must(r.write(func(tx partition.Tx) {
					for i := range 600 {
						key := fmt.Sprintf("acct/%04d%s", random.IntN(1500), strings.Repeat("x", 500))
						tx.Put(keys.AppendRow([]byte(key), "row"), partition.Row{})
						tx.Emit([]byte(key), testChannel, fmt.Append(nil, round, i))
						want[key] = append(want[key], fmt.Sprint(round, i))
					}
				}))
				if round%2 == 0 {
					b.must(r.maintenance.Checkpoints.CheckpointOnce())
				}
				if takeovers && round%3 != 0 {
					r = b.takeOver()
				}
			}
			inMemory := r.outbox.LaneBytes(testChannel, "acct")
			if saved := outbox.SizeOfAll(r.outbox.InTables()[0].Pending); saved > outbox.MaxSavedOutboxBytes || inMemory > outbox.MaxLaneBytes {
				b.Errorf("the backlog takes %d bytes of memory, and %d of a checkpoint", inMemory, saved)
			}
			time.Sleep(time.Minute)
			if got := b.server.Backlogs(); len(got) != 1 || got[0].Entries != 3600 || got[0].Age < time.Minute || got[0].Failure != "it is down" {
				b.Errorf("the backlogs are %+v", got)
			}
			c.down.Store(false)
			c.expect(b, want)
			if got := b.server.Backlogs(); len(got) > 0 {
				b.Errorf("the backlogs are still %+v", got)
			}
		}, c.install)
	}
}

func TestEntriesAreHiddenAndHoldUpOnlyTheirOwnTenant(t *testing.T) {
	var c recipient
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		b.must(errors.Join(r.emit("stuck/a", "1"), r.emit("acct/a", "2")))
		c.expect(b, map[string][]string{"acct/a": {"2"}})
		b.must(r.write(func(tx partition.Tx) {
			if rows := tx.Scan(keys.Interval{}); rows.Next() {
				b.Errorf("a scan shows %s", keys.Format(rows.Key()))
			}
			if !tx.HasEntries(keys.Prefixed([]byte("stuck/"))) || tx.HasEntries(keys.Prefixed([]byte("acct/"))) {
				b.Error("only the entry that is stuck should be pending")
			}
		}))
	}, c.install)
}

// The pump writes an announcement before it delivers any entry but a replica, so the two kinds wait in different ways.
func TestAnEntryIsDeliveredOnlyOnceItIsDurable(t *testing.T) {
	for _, channel := range []partition.Channel{testChannel, partition.ReplicaChannel} {
		var c recipient
		withBench(t, 0, trueTime, func(b *bench) {
			r := b.open()
			b.slowDisks(300 * time.Millisecond)
			go r.write(func(tx partition.Tx) { tx.Emit([]byte("acct/a"), channel, []byte("1")) })
			time.Sleep(200 * time.Millisecond)
			c.mu.Lock()
			if len(c.got) > 0 {
				b.Errorf("%v came before it was durable", c.got)
			}
			c.mu.Unlock()
			c.expect(b, map[string][]string{"acct/a": {"1"}})
		}, func(s *Server) {
			c.install(s)
			s.config.Application.Consumers[channel] = s.config.Application.Consumers[testChannel]
		})
	}
}

func TestRestoredEntriesGoBeforeNewerOnes(t *testing.T) {
	var c recipient
	withBench(t, 0, trueTime, func(b *bench) {
		c.down.Store(true)
		r := b.open()
		b.must(r.emit("acct/a", "new"))
		b.must(r.write(func(tx partition.Tx) {
			tx.Put(partition.AppendEntryRow([]byte("acct/a"), testChannel, 1), partition.Row{Value: []byte("restored")})
		}))
		synctest.Wait() // A batch that was read before that write is refused, and not delivered as the recipient comes up.
		c.down.Store(false)
		c.expect(b, map[string][]string{"acct/a": {"restored", "new"}})
	}, c.install)
}

func TestSplitsAndMergesPassTheOutboxOn(t *testing.T) {
	checkpointOf := func(key string) []byte {
		o, batch := outbox.New(nil, keys.Interval{}, nil), lsm.Batch{}
		batch.Put(partition.AppendEntryRow([]byte(key), testChannel, 1))
		o.Apply(batch)
		o.Freeze()
		o.MarkFlushed()
		return wire.Marshal(records.Checkpoint{Format: records.CheckpointFormat, Outbox: o.InTables()})
	}
	merged, _, err := records.MergeCheckpoints([][]byte{checkpointOf("acct/a"), checkpointOf("acct/z")})
	left, right := keys.Interval{End: []byte("acct/m")}, keys.Interval{Start: []byte("acct/m")}
	for _, bounds := range []keys.Interval{{}, left, right} {
		heir := outbox.New(nil, bounds, nil)
		heir.Restore(merged.Outbox)
		if err != nil || heir.Overlaps(left) != bounds.Overlaps(left) || heir.Overlaps(right) != bounds.Overlaps(right) {
			t.Errorf("the range %s has inherited %+v: %v", bounds, heir.InTables(), err)
		}
	}
}
