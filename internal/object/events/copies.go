package events

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"
	"slices"

	"strake/internal/base"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wire"
)

// Outbox entries are not replicated. So a primary copies those that wait in a subscription's spool to ordinary rows, which are. A
// site that is promoted without its primary turns its copies into entries again, and so does a restore.

const copiesPerCommand = 1024

var (
	listSpoolsCommand = &partition.Command{Op: 0xb1, Name: "events.list-spools", Effect: partition.Reads, Bulk: true, Run: listingSpools(isBusy)}
	copyCommand       = &partition.Command{Op: 0xb2, Name: "events.copy", Effect: partition.Deletes, Bulk: true, Run: runCopy}
	takeCopiesCommand = &partition.Command{Op: 0xb3, Name: "events.take-copies", Effect: partition.Deletes, Bulk: true, Replication: partition.Local, Run: runTakeCopies}
)

func copyKey(boundary []byte, stamp base.Ticks) []byte {
	return binary.BigEndian.AppendUint64(keys.AppendRow(slices.Clip(boundary), copyRows), uint64(stamp))
}

func copiesBefore(boundary []byte, stamp base.Ticks) keys.Interval {
	return keys.Interval{Start: copyKey(boundary, 0), End: copyKey(boundary, stamp)}
}

// AsEntry returns the key of the entry that a row is a copy of, or else the row's own.
func AsEntry(key []byte) []byte {
	boundary, row := keys.Split(key)
	if stamp, isCopy := bytes.CutPrefix(row, []byte(copyRows)); isCopy && isSpool(boundary) {
		return partition.AppendEntryRow(slices.Clip(boundary), subscriptionChannel, base.Ticks(binary.BigEndian.Uint64(stamp)))
	}
	return key
}

// listingSpools makes a command that replies with where to go on, and with the spools that match. A failure to read fails it by itself.
func listingSpools(matches func(tx partition.Tx, boundary []byte) bool) func(partition.Tx, partition.Request) ([]byte, error) {
	return func(tx partition.Tx, request partition.Request) ([]byte, error) {
		var listed []byte
		left := keys.Interval{Start: request.Key, End: request.Args}
		for range copiesPerCommand {
			rows := tx.Scan(left)
			if !rows.Next() {
				return append(wire.AppendBytes(nil, tx.Bounds().End), listed...), rows.Err()
			}
			boundary := bytes.Clone(keys.Boundary(rows.Key()))
			if matches(tx, boundary) {
				listed = wire.AppendBytes(listed, boundary)
			}
			left.Start = keys.AfterPartition(boundary)
		}
		return append(wire.AppendBytes(nil, left.Start), listed...), nil
	}
}

func listSpools(ctx context.Context, executor partition.Executor, command *partition.Command, account string) (spools []Spool, err error) {
	for left := keys.Prefixed(Prefix(account)); len(left.Start) > 0 && !left.Empty(); {
		reply, err := executor.Execute(ctx, command, partition.Request{Key: left.Start, Args: left.End})
		if err != nil {
			return nil, err
		}
		r := wire.NewReader(reply)
		for left.Start = r.Bytes(); r.Len() > 0; {
			spools = append(spools, SpoolOf(r.Text()))
		}
	}
	return spools, nil
}

func isBusy(tx partition.Tx, boundary []byte) bool {
	return tx.Entries(boundary, subscriptionChannel, 0).Next() || tx.Scan(copiesBefore(boundary, math.MaxInt64)).Next()
}

// BusySpools returns those of an account's subscriptions' spools that have entries or copies.
func BusySpools(ctx context.Context, executor partition.Executor, account string) ([]Spool, error) {
	return listSpools(ctx, executor, listSpoolsCommand, account)
}

// Copied describes a spool by the stamps of its entries.
type Copied struct {
	Oldest base.Ticks // All before this one have been delivered.
	Next   base.Ticks // All before this one have been delivered or copied.
	All    bool       // There was no later one.
}

// Copy makes copies of some more entries, going on from an earlier Copied.Next. It drops the copies before a stamp, which must be no
// later than an earlier Copied.Oldest. The other site must have the messages that those events have become.
func (s Spool) Copy(ctx context.Context, executor partition.Executor, from, dropBefore base.Ticks) (Copied, error) {
	reply, err := executor.Execute(ctx, copyCommand, partition.Request{Key: s.Boundary(), Args: wire.AppendInt(wire.AppendInt(nil, int64(from)), int64(dropBefore))})
	r := wire.NewReader(reply)
	return Copied{base.Ticks(r.Int()), base.Ticks(r.Int()), r.Bool()}, err
}

func runCopy(tx partition.Tx, request partition.Request) ([]byte, error) {
	args, boundary := wire.NewReader(request.Args), keys.Boundary(request.Key)
	from, dropBefore := base.Ticks(args.Int()), base.Ticks(args.Int())
	tx.Lock(boundary)
	if tx.SiteRole(string(keys.Tenant(boundary))).Role != partition.Primary {
		return nil, partition.ErrNotPrimary
	}
	oldest := base.TicksOf(tx.Now())
	if first := tx.Entries(boundary, subscriptionChannel, 0); first.Next() {
		oldest = partition.Entry{Key: first.Key()}.Stamp()
		if _, copied, _ := tx.Get(copyKey(boundary, oldest)); !copied { // A restore may have added it.
			from = oldest
		}
	}
	next, all, err := copyEntries(tx, boundary, from)
	if err == nil {
		err = dropCopies(tx, copiesBefore(boundary, min(dropBefore, oldest)))
	}
	return wire.AppendBool(wire.AppendInt(wire.AppendInt(nil, int64(oldest)), int64(next)), all), err
}

func copyEntries(tx partition.Tx, boundary []byte, from base.Ticks) (next base.Ticks, all bool, err error) {
	entries := tx.Entries(boundary, subscriptionChannel, from)
	for count, size := 0, 0; entries.Next(); count++ {
		stamp := partition.Entry{Key: entries.Key()}.Stamp()
		if count == copiesPerCommand || size > batchBytes {
			return stamp, false, nil
		}
		if _, copied, err := tx.Get(copyKey(boundary, stamp)); err != nil {
			return 0, false, err
		} else if !copied {
			tx.Put(copyKey(boundary, stamp), entries.Row())
		}
		from, size = stamp+1, size+len(entries.Row().Value)
	}
	return from, true, entries.Err()
}

func dropCopies(tx partition.Tx, within keys.Interval) error {
	var found [][]byte
	rows := tx.Scan(within)
	for rows.Next() {
		if len(found) == copiesPerCommand {
			tx.Discard(within)
			return nil
		}
		found = append(found, bytes.Clone(rows.Key()))
	}
	for _, key := range found {
		tx.Delete(key)
	}
	return rows.Err()
}

// TakeCopies removes all of an account's copies, unless its role has changed. Their events wait again, unless that
// is the role of a site that is alone, and so has the entries themselves.
func TakeCopies(ctx context.Context, executor partition.Executor, account string, siteRole partition.SiteRole) error {
	spools, err := BusySpools(ctx, executor, account)
	for _, spool := range spools {
		for from := copyKey(spool.Boundary(), 0); len(from) > 0 && err == nil; {
			from, err = executor.Execute(ctx, takeCopiesCommand, partition.Request{Key: from, Args: wire.AppendUint(nil, siteRole.Version())})
		}
	}
	return err
}

// runTakeCopies replies with the key to go on from, if there is one.
func runTakeCopies(tx partition.Tx, request partition.Request) ([]byte, error) {
	args, boundary := wire.NewReader(request.Args), keys.Boundary(request.Key)
	siteRole := partition.SiteRoleOf(args.Uint())
	tx.Lock(boundary)
	if tx.SiteRole(string(keys.Tenant(boundary))) != siteRole {
		return nil, partition.ErrNotPrimary
	}
	rows := tx.Scan(keys.Interval{Start: request.Key, End: copyKey(boundary, math.MaxInt64)})
	for count, size := 0, 0; rows.Next(); count++ {
		if count == copiesPerCommand || size > batchBytes {
			return bytes.Clone(rows.Key()), nil
		}
		if siteRole.Role != partition.Alone {
			tx.Emit(boundary, subscriptionChannel, rows.Row().Value)
		}
		tx.Delete(rows.Key())
		size += len(rows.Row().Value)
	}
	return nil, rows.Err()
}
