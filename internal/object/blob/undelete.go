package blob

import (
	"cmp"
	"context"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
)

// maxUndeleteRows bounds what one command reads, since rows that need no restoring cost it no writes.
const maxUndeleteRows = 1 << 15

// position is the name of the row from which an undelete goes on. It is empty at first and at last.
type position []byte

func (p *position) code(c *codec) { c.bytes((*[]byte)(p)) }

// Undelete restores the blob, and all its soft-deleted snapshots and versions. The blob itself
// comes back with the first command. Only a great many of the others need any more.
func (r Ref) Undelete(ctx context.Context) error {
	var from position
	for first := true; first || len(from) > 0; first = false {
		switch err := callPastSweep(ctx, r, undeleteCommand, new(from), &from); {
		case err != nil && first:
			return err
		case err != nil:
			return rpc.Errorf(rpc.Unknown, "only some snapshots and versions have been undeleted: %v", err)
		}
	}
	return nil
}

var undeleteCommand = define(partition.Command{Op: 0x4e, Name: "blob.undelete", Effect: partition.Deletes}, undelete)

func undelete(b *rows, from *position) (position, error) {
	b.lock()
	current, err := b.loadHead(b.key(headRow))
	if err := cmp.Or(err, checkNoSweep(&b.rowStore)); err != nil {
		return nil, err
	}
	found := current != nil || len(*from) > 0
	withBlob := current != nil && len(*from) == 0 && current.Deleted != 0 // Its event then stands for all.
	if withBlob {
		if err := b.stages.passLease(current); err != nil {
			return nil, err
		}
		b.restore(current)
		b.announce(Created, "UndeleteBlob", current)
	}
	cursor := b.tx.Scan(keys.Interval{Start: keys.AppendRow(b.boundary, *from), End: b.key(headRow)})
	for seen := 0; cursor.Next(); seen, found = seen+1, true {
		if b.written > partition.MaxWriteBytes/2 || seen == maxUndeleteRows {
			_, row := keys.Split(cursor.Key())
			return position(row), nil
		}
		h, err := parseHead(cursor)
		if err != nil {
			return nil, err
		}
		if h.Deleted != 0 && !withBlob {
			b.announce(Created, "UndeleteBlob", h)
		}
		b.restore(h)
	}
	if !found && cursor.Err() == nil {
		return nil, errNotFound
	}
	return nil, cursor.Err()
}

func (b *rows) restore(h *head) {
	if h.Deleted != 0 {
		h.Deleted, h.KeptUntil = 0, 0
		h.Origin.Delivery = "" // The delete has dropped its uncommitted blocks.
		b.noteRelabelled(&h.Properties)
		b.history().markLive(h)
		b.save(h)
	}
}

// Purge deletes for good a snapshot, or else the Ref's version, that has been soft-deleted.
func (r Ref) Purge(ctx context.Context, snapshot Ticks, k Conditions) error {
	return callPastSweep(ctx, r, purgeCommand, &target{k, snapshot}, &none{})
}

var purgeCommand = define(partition.Command{Op: 0x4f, Name: "blob.purge", Effect: partition.Deletes},
	func(b *rows, t *target) (none, error) {
		if !b.protection.PermanentDelete {
			return none{}, errNoPermanentDelete
		}
		b.lock()
		if err := checkNoSweep(&b.rowStore); err != nil {
			return none{}, err
		}
		switch h, err := b.loadHead(b.headKey(t.snapshot)); {
		case err != nil:
			return none{}, err
		case h == nil:
			return none{}, errNotFound
		case h.Deleted == 0:
			return none{}, errNotSoftDeleted
		case t.check(h.Modified, h.Tags) != nil:
			return none{}, errCondition
		default:
			if err := b.admitChange(h, removing); err != nil {
				return none{}, err
			}
			b.announce(HistoryDeleted, "DeleteBlob", h)
			return none{}, b.history().destroy(h)
		}
	})
