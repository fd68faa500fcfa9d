package site

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"strake/internal/base"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/stream"
	"strake/test/must"
)

type lostBytes struct{}

func (lostBytes) Read(context.Context, []byte, stream.Span, int64, int64) ([]byte, error) {
	return nil, errors.New("they were given up")
}

func TestASeedPassesLostBytesOnceTheirRowHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, ctx, boundary := newTwoSites(t), t.Context(), "acme/blob/scans/1/unlucky"
		must.Succeed(t, w.pair(0).Link(ctx, false))
		set := func(value string) {
			put := &partition.Command{Effect: partition.Writes, Run: func(tx partition.Tx, request partition.Request) ([]byte, error) {
				tx.Lock([]byte(boundary))
				tx.Put(request.Key, partition.Row{Value: []byte(value)})
				tx.Emit([]byte(boundary), partition.ReplicaChannel, nil) // A deleted container keeps its rows for this.
				return nil, nil
			}}
			must.Get(w.rows[0].Execute(ctx, put, partition.Request{Key: keys.AppendRow([]byte(boundary), "r")}))
		}
		replica := partition.Replica{Term: w.link(0).Site.Term, Writes: []partition.ReplicaWrite{
			{Kind: partition.PutRow, Row: []byte("r"), Value: []byte("old"), Spans: []partition.ReplicaSpan{{Length: 1}}},
		}}
		entry := partition.Entry{Key: partition.AppendEntryRow([]byte(boundary), partition.ReplicaChannel, 5), Value: replica.AppendTo(nil), Spans: []stream.Span{{Length: 1}}}
		send := func() error {
			return NewShipper(w.rows[0], lostBytes{}, w.keeper(0).Courier).sendReadable(ctx, *w.link(0), []shipment{{Entry: entry, needed: []int{0}, done: new(false)}})
		}
		// Another range's stamps are far ahead of the entry's.
		k, progress := w.keeper(0), Progress{Term: replica.Term, SeededAt: base.TicksOf(w.rows[0].Now())}
		must.Succeed(t, progress.write(ctx, w.rows[0], acme))
		set("old")
		w.expectRefusal(send(), "unlucky")
		before := must.Get(Replicated(ctx, w.rows[0], acme))
		set("new")
		must.Succeed(t, send())
		for range 3 {
			if k.hasSeeded(ctx, progress, before) {
				t.Error("the seed has ended before the new row has arrived")
			}
		}

		set("old")
		containers := catalog.New(catalog.Containers, w.rows[0])
		must.Get(containers.Create(ctx, acme, catalog.Entry{Name: "scans"}))
		w.expectRefusal(send(), "unlucky")
		must.Succeed(t, errors.Join(containers.Delete(ctx, acme, "scans"), send()))

		step := func() bool { return k.hasSeeded(ctx, progress, must.Get(Replicated(ctx, w.rows[0], acme))) }
		if step(); !step() {
			t.Error("the seed does not end")
		}
		w.expectRefusal(send(), "unlucky") // Nothing would wait for the entry that replaces it.
	})
}
