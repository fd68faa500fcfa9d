package site

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"strake/internal/object/catalog"
	"strake/internal/object/replication"
	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// unreadable is the failure to read the bytes of an entry.
type unreadable struct {
	key     []byte
	seeding bool
	error
}

func (u unreadable) Error() string {
	advice := "delete that blob"
	if !u.seeding { // Leaving the change out would show a state that the blob never had.
		advice = "delete that blob, unlink the account, and link it again with --discard"
	}
	return fmt.Sprintf("the bytes of %s cannot be read here; if they are lost, %s: %v", keys.Format(keys.Boundary(u.key)), advice, u.error)
}

func (u unreadable) Unwrap() error { return u.error }

// sendReadable is send, but a seed does not wait for the lost bytes of a blob that has been deleted or replaced since.
func (s *Shipper) sendReadable(ctx context.Context, link replication.Link, shipments []shipment) error {
	for {
		err := s.send(ctx, link, slices.Clone(shipments))
		shipments = slices.DeleteFunc(shipments, func(one shipment) bool { return *one.done })
		failed, _ := errors.AsType[unreadable](err)
		n := slices.IndexFunc(shipments, func(one shipment) bool { return bytes.Equal(one.Key, failed.key) })
		switch {
		case n < 0:
			return err
		case link.PredatesLoss(s.accounts.Load().LeastVersion()): // The later entries, which would say so, may be out of this batch's reach.
			return partition.ErrDiverged
		case !link.Seeding || !s.dropReplaced(ctx, &shipments[n]):
			return err
		}
	}
}

// dropReplaced has an entry delete the rows that it puts with spans, if later entries are known to replace those. It reports
// whether there were any. The secondary then lacks them for a while, so the seed must not end first. See keeper.hasSeeded.
func (s *Shipper) dropReplaced(ctx context.Context, one *shipment) (dropped bool) {
	replica, _ := partition.ParseReplica(one.Value)                                                              // It has been parsed before.
	gone, _ := catalog.New(catalog.Containers, s.executor).IsGoneForGood(ctx, catalog.GenerationPrefix(one.Key)) // Its rows stay while they have entries.
	for n, w := range replica.Writes {
		if len(w.Spans) == 0 {
			continue
		}
		value, err := s.executor.Execute(ctx, readProgressCommand, partition.Request{Key: keys.AppendRow(slices.Clip(keys.Boundary(one.Key)), w.Row)})
		if gone || err == nil && !bytes.Equal(value, w.Value) {
			replica.Writes[n], dropped = partition.ReplicaWrite{Kind: partition.DeleteRow, Row: w.Row}, true
		}
	}
	if !dropped || !s.countOmission(ctx, string(keys.Tenant(keys.Boundary(one.Key))), replica.Term) {
		return false
	}
	one.Value, one.needed = replica.AppendTo(nil), spansOf(replica, false)
	return true
}
