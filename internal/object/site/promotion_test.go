package site

import (
	"bytes"
	"context"
	"testing"
	"time"

	"strake/internal/base"
	"strake/internal/object/access"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/object/queue"
	"strake/internal/object/replication"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/test/must"
)

// ship has a server of the first site, which has just started, send the rows that have a prefix.
func (w *twoSites) ship(prefix string) {
	var entries []partition.Entry
	term := w.link(0).Site.Term
	list := &partition.Command{Effect: partition.Reads, Run: func(tx partition.Tx, request partition.Request) ([]byte, error) {
		for rows := tx.Scan(keys.Prefixed(request.Key)); rows.Next(); {
			boundary, row := keys.Split(rows.Key())
			replica := partition.Replica{Term: term, Writes: []partition.ReplicaWrite{{Kind: partition.PutRow, Row: row, Value: rows.Row().Value}}}
			stamp := base.TicksOf(tx.Now()) + base.Ticks(len(entries))
			entries = append(entries, partition.Entry{Key: partition.AppendEntryRow(bytes.Clone(boundary), partition.ReplicaChannel, stamp), Value: replica.AppendTo(nil)})
		}
		return nil, nil
	}}
	must.Get(w.rows[0].Execute(w.Context(), list, partition.Request{Key: []byte(prefix)}))
	for shipper := NewShipper(w.rows[0], nil, w.keeper(0).Courier); len(entries) > 0; {
		entries = entries[must.Get(shipper.deliver(w.Context(), entries)):]
	}
}

func TestATimerKeepsItsLengthAtASiteWithAnotherRunTime(t *testing.T) {
	for down := range 2 {
		for _, promoted := range []bool{false, true} {
			withLinkedSites(t, func(ctx context.Context, w *twoSites) {
				w.rows[down].StepCalendar(time.Hour) // It has not counted an outage.
				w.rows[1-down].Advance(time.Hour)
				must.Get(queue.Client{Executor: w.rows[0]}.Put(ctx, jobs, nil, 0, time.Minute))
				w.ship(acme + "/queue/")
				if promoted {
					must.Succeed(w, w.sites[1].Seize(ctx, acme))
				}
				w.expectMessagesAfter(59*time.Second, 1)
				w.expectMessagesAfter(2*time.Second, 0)
			})
		}
	}
}

func (w *twoSites) expectMessagesAfter(d time.Duration, want int) {
	w.Helper()
	w.rows[1].Advance(d)
	if got := must.Get(queue.Client{Executor: w.rows[1]}.Peek(w.Context(), nil, jobs, 2)); len(got) != want {
		w.Errorf("the second site shows %d messages, want %d", len(got), want)
	}
}

func TestAFailoverTakesTheAccountsRunTimeAlong(t *testing.T) {
	withLinkedSites(t, func(ctx context.Context, w *twoSites) {
		must.Get(queue.Client{Executor: w.rows[0]}.Put(ctx, jobs, nil, 0, time.Minute))
		w.ship(acme + "/queue/")
		w.rows[0].StepCalendar(time.Hour)
		w.rows[1].Advance(time.Hour)
		must.Succeed(w, w.pair(0).FailOver(ctx))
		w.expectMessagesAfter(59*time.Second, 1)
		w.expectMessagesAfter(2*time.Second, 0)
	})
}

func TestAPromotedQueueRepeatsNoID(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Minute} {
		withLinkedSites(t, func(ctx context.Context, w *twoSites) {
			w.ship(acme + "/queue/")
			lost := must.Get(queue.Client{Executor: w.rows[0]}.Put(ctx, jobs, nil, delay, 0))
			must.Succeed(w, w.sites[1].Seize(ctx, acme))
			if must.Get(queue.Client{Executor: w.rows[1]}.Put(ctx, jobs, nil, delay, 0)).ID == lost.ID {
				w.Error("a new message has the ID of a lost one")
			}
			w.expectMessagesAfter(delay, 1)
		})
	}
}

func TestAHoldThatHasOvertakenItsContainersEntryStillProtectsIt(t *testing.T) {
	withLinkedSites(t, func(ctx context.Context, w *twoSites) {
		at := func(i int) blob.Container {
			return blob.Container{Catalog: catalog.New(catalog.Containers, w.rows[i]), Account: acme, Name: "scans"}
		}
		must.Get(at(0).Create(ctx, nil, access.Private))
		w.ship(acme + "/blob")
		evidence := blob.Ref{Container: at(0), Name: "evidence"}
		must.Get(evidence.Put(ctx, &blob.Creation{Type: blob.BlockBlob}))
		must.Succeed(w, evidence.SetLegalHold(ctx, 0, blob.Held, blob.Conditions{}))
		w.ship(acme + "/blob/")
		must.Succeed(w, w.sites[1].Seize(ctx, acme))
		w.expectRefusal(at(1).Delete(ctx, blob.Conditions{}), "LegalHold")
	})
}

func TestNoFailoverBeginsWhileARangeIsAheadOfItsCluster(t *testing.T) {
	withLinkedSites(t, func(ctx context.Context, w *twoSites) {
		for _, rows := range w.rows {
			rows.Lead.Store(int64(10 * time.Second))
			w.expectRefusal(w.pair(0).FailOver(ctx), "try again in 21s")
			if rows.Lead.Store(0); w.state(0) != replication.Primary {
				w.Errorf("the refusal has left the primary %s", w.state(0))
			}
		}
		must.Succeed(w, w.pair(0).FailOver(ctx))
	})
}
