package load

import (
	"context"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/lease"

	"strake/internal/tools/chaos/history"
	"strake/internal/wait"
)

const (
	leaseSeconds, breakSeconds = 15, 1 // The least that there may be.

	// wellApart is further from a lease's end than the cluster's time may be off.
	wellApart = 900 * time.Millisecond

	writesAtLapse, readsAtLapse = 6, 12
)

// outlastLease takes a lease, and lets it expire or breaks it. It stops at any failure of that,
// so the lease's end is known whenever the blob is used.
func (t *task) outlastLease() {
	holder := t.freshValue()
	if t.putAs(history.Absent).Outcome != history.OK {
		return
	}
	acquire := history.Op{Verb: history.Write, Steps: []history.Step{{Key: history.HolderKey, Put: holder}}, Lasts: leaseSeconds * time.Second}
	grant := t.onLease(acquire, holder, func(ctx context.Context, c *lease.BlobClient) error {
		_, err := c.AcquireLease(ctx, leaseSeconds, nil)
		return err
	})
	if grant.Outcome == history.OK && t.chance(75) {
		grant = t.onLease(history.Op{Verb: history.Write, Lasts: breakSeconds * time.Second}, holder, func(ctx context.Context, c *lease.BlobClient) error {
			_, err := c.BreakLease(ctx, &lease.BlobBreakOptions{BreakPeriod: new(int32(breakSeconds))})
			return err
		})
	}
	until := func(at time.Duration) bool { return wait.Sleep(t.ctx, at+grant.Lasts-t.Recorder.Now()) == nil }
	if grant.Outcome != history.OK || !until(grant.Call-wellApart) {
		return
	}
	t.readLease(holder)
	t.putAs(history.Absent)
	if took := grant.Return - grant.Call; until(grant.Call - took) {
		t.writeThroughLapse(holder, took)
	}
	if until(grant.Return + wellApart) {
		t.readLease(holder)
		t.putAs(history.Absent)
	}
}

// writeThroughLapse has a write of the holder's under way as the lease ends, and reads meanwhile.
func (t *task) writeThroughLapse(holder history.Value, aWriteTakes time.Duration) {
	writing, done := context.WithCancel(t.ctx)
	t.race(func(t *task) {
		defer done()
		for i := 0; i < writesAtLapse && t.putAs(holder).Outcome == history.OK; i++ {
		}
	}, func(t *task) {
		for i := 0; i < readsAtLapse && wait.Sleep(writing, aWriteTakes/4) == nil; i++ {
			t.readLease(holder)
		}
	})
}

// readLease shows the blob and the state of its lease, which no other can have held.
func (t *task) readLease(holder history.Value) {
	op := readOfBlob()
	op.Steps = append(op.Steps, history.Step{Key: history.HolderKey})
	t.attempt(op, func(ctx context.Context, f *frontend) ([]history.Item, error) {
		got, err := t.blockBlob(f).GetProperties(ctx, nil)
		shown := history.Item{Key: history.HolderKey, Value: history.Garbled}
		switch orZero(got.LeaseState) {
		case lease.StateTypeLeased, lease.StateTypeBreaking:
			shown.Value = holder
		case lease.StateTypeExpired, lease.StateTypeBroken, lease.StateTypeAvailable:
			shown.Value = history.Absent
		}
		return append(blobItem(identifyMetadata(got.Metadata), got.ETag, got.LastModified), shown), err
	})
}
