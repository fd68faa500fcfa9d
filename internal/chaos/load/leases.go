package load

import (
	"context"
	"fmt"
	"math"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/lease"

	"strake/internal/chaos/history"
)

const (
	holderKey = "holder"

	// Anybody may use any of the few lease IDs, so a lease that was granted by an
	// attempt with no answer is soon released.
	holders     = 3
	firstHolder = history.Value(math.MaxUint32) << 16 // Far from the values of contents.

	leasedBytes = 100
	forever     = -1
)

// useLease contends for a lease that never lapses, so that time plays no part.
func (t *task) useLease() {
	holder := firstHolder + history.Value(t.random.IntN(holders))
	id := fmt.Sprintf("00000000-0000-0000-0000-%012x", holder)
	onLease := func(step history.Step, call func(context.Context, *lease.BlobClient) error) history.Op {
		op := history.Op{Verb: history.Write, Steps: []history.Step{{If: history.IfPresent}, step}}
		return t.attempt(op, func(ctx context.Context, f *frontend) ([]history.Item, error) {
			client, err := lease.NewBlobClient(t.blockBlob(f), &lease.BlobClientOptions{LeaseID: &id})
			if err == nil {
				err = call(ctx, client)
			}
			return nil, err
		})
	}
	put := func(guard history.Step, conditions *blob.AccessConditions) {
		value := t.freshValue()
		t.putBlob(history.Op{Verb: history.Write, Steps: []history.Step{guard, {Put: value}}}, value, leasedBytes, conditions)
	}
	switch draw := t.random.IntN(100); {
	case draw < 25:
		onLease(history.Step{Key: holderKey, If: history.IfAbsentOrMatch, Expect: holder, Put: holder}, func(ctx context.Context, c *lease.BlobClient) error {
			_, err := c.AcquireLease(ctx, forever, nil)
			return err
		})
	case draw < 50:
		onLease(history.Step{Key: holderKey, If: history.IfMatch, Expect: holder, Delete: true}, func(ctx context.Context, c *lease.BlobClient) error {
			_, err := c.ReleaseLease(ctx, nil)
			return err
		})
	case draw < 75:
		put(history.Step{Key: holderKey, If: history.IfMatch, Expect: holder}, &blob.AccessConditions{LeaseAccessConditions: &blob.LeaseAccessConditions{LeaseID: &id}})
	case draw < 88:
		put(history.Step{Key: holderKey, If: history.IfAbsent}, nil)
	default:
		t.getBlob()
	}
}
