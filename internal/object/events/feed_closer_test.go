package events

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/test/must"
)

// backlog shows commands the entries that the test has taken from the store, and that are not yet delivered.
type backlog struct {
	partition.Executor
	entries   []partition.Entry
	delivered int
}

func (b *backlog) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	informed := *command
	informed.Run = func(tx partition.Tx, request partition.Request) ([]byte, error) {
		return command.Run(backlogTx{tx, b.entries[b.delivered:]}, request)
	}
	return b.Executor.Execute(ctx, &informed, request)
}

type backlogTx struct {
	partition.Tx
	waiting []partition.Entry
}

func (t backlogTx) Watermark(string, ...partition.Channel) time.Time {
	if len(t.waiting) > 0 {
		return (t.waiting[0].Stamp() - 1).Time()
	}
	return t.Now()
}

// consumableFiles lists those of the segments that begin before the earlier of a limit and lastConsumable, which it also returns.
func (w *world) consumableFiles(limit segment) (names []string, consumable segment) {
	if len(w.listFeed(segmentsName)) == 0 {
		return nil, 0
	}
	var index struct{ LastConsumable time.Time }
	must.Succeed(w, json.Unmarshal(w.download(segmentsName), &index))
	consumable = segmentOf(index.LastConsumable)
	return slices.DeleteFunc(w.listFeed("log/"), func(name string) bool { return name >= min(limit, consumable).filesPrefix() }), consumable
}

// Changes, publishers and closers each come between any two commands of a publisher or a closer.
func TestASegmentBecomesConsumableOnceItCanGainNoFile(t *testing.T) {
	const never = segment(1_000_000)
	for seed := range uint64(40) {
		w, random := newWorld(t), rand.New(rand.NewPCG(seed, 1))
		w.setFeed(true)
		spool := &backlog{Executor: w.store}
		closeAll := func() {
			FeedCloser{Executor: spool, Log: w.config.Log}.closeAll(t.Context(), w.containers, []string{owner})
		}
		publish := func(from int) {
			if from < len(spool.entries) {
				n, _ := w.publish(t.Context(), spool.entries[from:])
				spool.delivered = max(spool.delivered, from+n)
			}
		}
		undisturbed := func(do func()) {
			intercept := w.store.Intercept
			w.store.Intercept = nil
			do()
			w.store.Intercept = intercept
		}
		var want, read []string
		var readUntil segment
		change := func() {
			w.put(fmt.Sprint(len(want)))
			want = append(want, fmt.Sprint("BlobCreated PutBlob ", len(want)))
			w.store.Advance(time.Duration(random.IntN(50)) * time.Minute)
		}
		forward := func() { spool.entries = append(spool.entries, w.spooled(FeedChannel)...) }
		readOn := func() {
			if again, _ := w.consumableFiles(readUntil); !slices.Equal(again, read) {
				t.Fatalf("seed %d: the files before %s were %q, and are now %q", seed, readUntil.timeText(), read, again)
			}
			read, readUntil = w.consumableFiles(never)
		}
		steps := []func(){
			func() { undisturbed(change) }, func() { undisturbed(forward) }, closeAll,
			func() { publish(max(0, spool.delivered-random.IntN(2))) },
		}
		step, nested := func() { steps[random.IntN(len(steps))](); undisturbed(readOn) }, false
		w.store.Intercept = func(_ *partition.Command, run func() ([]byte, error)) ([]byte, error) {
			for !nested && random.IntN(3) == 0 {
				nested = true
				step()
				nested = false
			}
			if reply, err := run(); random.IntN(25) > 0 {
				return reply, err
			}
			return nil, errors.New("the answer was lost")
		}
		for range 60 {
			step()
		}
		w.store.Intercept = nil
		w.setFeed(false)
		for forward(); spool.delivered < len(spool.entries); {
			publish(spool.delivered)
		}
		w.store.Advance(time.Hour)
		closeAll()
		if readOn(); !slices.Equal(read, w.listFeed("log/")) {
			t.Errorf("seed %d: an hour after the last change, readers may only go up to %s", seed, readUntil.timeText())
		}
		w.expect(w.readFeed(), want...)
	}
}
