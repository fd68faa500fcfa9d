package events

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"strake/internal/base"
	"strake/internal/object/blob"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wire"
	"strake/test/must"
)

// write runs a command at the owner of a key.
func (w *world) write(key []byte, run func(partition.Tx)) {
	command := &partition.Command{Effect: partition.Deletes, Run: func(tx partition.Tx, _ partition.Request) ([]byte, error) {
		tx.Lock()
		run(tx)
		return nil, nil
	}}
	must.Get(w.store.Execute(w.Context(), command, partition.Request{Key: key}))
}

func (w *world) putBack(entries []partition.Entry) {
	for _, e := range entries {
		w.write(e.Key, func(tx partition.Tx) { tx.Put(e.Key, partition.Row{Value: e.Value}) })
	}
}

// waiting returns the changes in the blobs' outboxes, and leaves them there.
func (w *world) waiting() []partition.Entry {
	entries := w.store.TakeEntries(blob.ChangeChannel)
	w.putBack(entries)
	return entries
}

// trim plays the leader.
func (w *world) trim() {
	forwarded := func(context.Context, partition.Executor, string) (base.Ticks, error) {
		if waiting := w.waiting(); len(waiting) > 0 {
			return waiting[0].Stamp() - 1, nil
		}
		return base.TicksOf(w.store.Now()), nil
	}
	must.Succeed(w, Trimmer{Executor: w.store, Forwarded: forwarded}.trim(w.Context(), owner))
}

// Owners forward what waits and may die before they delete it. Any of them may wake, years later, and forward the same again.
func TestTheFeedsSpoolTakesEachChangeOnceWhateverTimePasses(t *testing.T) {
	for seed := range uint64(30) {
		w, random := newWorld(t), rand.New(rand.NewPCG(seed, 1))
		w.setFeed(true)
		var changes, spooled int
		var held [][]partition.Entry
		for range 80 {
			switch random.IntN(6) {
			case 0:
				w.put(fmt.Sprint(random.IntN(3)))
				changes++
			case 1:
				held = append(held, w.waiting())
			case 2:
				if len(held) > 0 {
					w.drain(w.forward, held[random.IntN(len(held))])
				}
			case 3:
				w.drain(w.forward, w.waiting())
				w.store.TakeEntries(blob.ChangeChannel)
			case 4:
				w.store.Advance(time.Duration(random.IntN(10_000)) * time.Hour)
				must.Succeed(t, w.store.Collect(Expire, func() bool { return false }))
			case 5:
				w.trim()
			}
			spooled += len(w.store.TakeEntries(FeedChannel))
		}
		spooled += len(w.spooled(FeedChannel))
		w.trim()
		if rows := w.store.Count(string(Prefix(owner))); spooled != changes || rows != 1 {
			t.Fatalf("seed %d: %d changes were spooled as %d, and the idle spool has %d rows", seed, changes, spooled, rows)
		}
		w.store.Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
			if command.Effect != partition.Reads {
				t.Errorf("an idle spool has cost the write %s", command.Name)
			}
			return run()
		}
		w.trim()
	}
}

// 0.8.0 has raised the horizon by age, or a restore has brought it from a cluster that was ahead.
func TestAChangeThatWaitsBelowTheHorizonIsSpooledOnce(t *testing.T) {
	w, feed := newWorld(t), Spool{owner, blob.FeedContainer}.Boundary()
	w.setFeed(true)
	w.put("a", "a", "b")
	w.write(feed, func(tx partition.Tx) {
		horizon := wire.AppendInt(nil, int64(base.TicksOf(tx.Now().Add(time.Minute))))
		tx.Put(keys.AppendRow(feed, horizonRow), partition.Row{Value: horizon, ExpiresAt: tx.RunTime().Add(time.Hour)})
	})
	for range 3 {
		w.drain(w.forward, w.waiting())
		w.store.Advance(2 * time.Hour)
		must.Succeed(t, w.store.Collect(Expire, func() bool { return false }))
		w.trim()
	}
	if got := w.store.TakeEntries(FeedChannel); len(got) != 3 {
		t.Errorf("3 changes were spooled as %d", len(got))
	}
}

func TestASpoolForgetsNothingWhileItsAccountIsBeingRestored(t *testing.T) {
	w := newWorld(t)
	w.setFeed(true)
	w.put("a")
	unloaded := w.store.TakeEntries(blob.ChangeChannel)
	w.drain(w.forward, unloaded)
	must.Get(w.scans.Catalog.Stage(t.Context(), owner, "restored"))
	w.trim()
	w.putBack(unloaded)
	w.drain(w.forward, w.waiting())
	if got := w.store.TakeEntries(FeedChannel); len(got) != 1 {
		t.Errorf("the change was spooled %d times", len(got))
	}
}
