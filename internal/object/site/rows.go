package site

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/object/events"
	"strake/internal/object/settings"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wait"
	"strake/internal/wire"
)

// This file visits all the rows of an account, to seed a secondary with them or to wipe one.
// A command must lock its rows before it reads, so one command lists some keys, and a second acts on them.

const (
	maxListedRows      = 512
	maxListedBytes     = 1 << 20
	maxListedBlobBytes = 32 << 20
)

var (
	listCommand = &partition.Command{Op: 0xa5, Name: "site.list", Effect: partition.Reads, Bulk: true, Sifts: true, Run: runList}

	// The seed of a row is a write that changes nothing. It so takes its place among the row's other writes, in the same outbox.
	seedCommand = &partition.Command{Op: 0xa6, Name: "site.seed", Effect: partition.Writes, Bulk: true, SpansKeys: true, Replication: partition.Seeds, Run: runSeed}
	wipeCommand = &partition.Command{Op: 0xa7, Name: "site.wipe", Effect: partition.Deletes, Bulk: true, Replication: partition.Local, Run: runWipe}

	distrustIndexesCommand = &partition.Command{
		Op: 0xad, Name: "site.distrust-indexes", Effect: partition.Deletes, Bulk: true, Replication: partition.Local, Run: onListed(distrustIndex),
	}

	errNotYet = &partition.Refusal{Code: "NotYet"}
)

// runList replies with where to go on, and with some keys.
func runList(tx partition.Tx, request partition.Request) ([]byte, error) {
	var listed []byte
	rows, rowBytes, blobBytes := tx.Scan(keys.Interval{Start: request.Key, End: request.Args}), 0, int64(0)
	for count := 0; rows.Next(); count++ {
		rowBytes += len(rows.Key()) + len(rows.Row().Value)
		if count == maxListedRows || count > 0 && rowBytes > maxListedBytes || blobBytes > maxListedBlobBytes {
			return append(wire.AppendBytes(nil, rows.Key()), listed...), nil
		}
		listed = wire.AppendBytes(listed, rows.Key())
		for _, span := range rows.Row().Spans {
			blobBytes += span.Length
		}
	}
	return append(wire.AppendBytes(nil, tx.Bounds().End), listed...), rows.Err()
}

// onListed makes a command that acts on those of the listed rows that still exist. If it stops early, it replies with where.
func onListed(act func(tx partition.Tx, key []byte, row partition.Row) error) func(partition.Tx, partition.Request) ([]byte, error) {
	return func(tx partition.Tx, request partition.Request) (stoppedAt []byte, err error) {
		var listed, locks [][]byte
		for r := wire.NewReader(request.Body); r.Len() > 0 && stoppedAt == nil; {
			if key := r.Bytes(); tx.Bounds().Contains(key) { // Tables lock rows, deletes of names their prefixes, and all else partition keys.
				listed, locks = append(listed, key), append(locks, key, keys.Boundary(key), catalog.GenerationPrefix(key))
			} else {
				stoppedAt = bytes.Clone(key)
			}
		}
		if len(listed) == 0 { // The range has been split since.
			return stoppedAt, nil
		}
		tx.Lock(locks...)
		// Unlike Get, a scan shows no row that has been discarded.
		rows, size := tx.Scan(keys.Interval{Start: listed[0], End: slices.Concat(listed[len(listed)-1], []byte{0})}), 0
		for rows.Next() {
			if size > 2*maxListedBytes { // The rows have grown.
				return bytes.Clone(rows.Key()), nil
			}
			if _, locked := slices.BinarySearchFunc(listed, rows.Key(), bytes.Compare); locked {
				if err := act(tx, rows.Key(), rows.Row()); err != nil {
					return nil, err
				}
				size += partition.WriteCost(len(rows.Key()), len(rows.Row().Value), len(rows.Row().Spans))
			}
		}
		return stoppedAt, rows.Err()
	}
}

func runSeed(tx partition.Tx, request partition.Request) ([]byte, error) {
	const maxLag = 2 * time.Second // A seed goes no faster than the link.
	if tx.Now().Sub(tx.Watermark(string(keys.Tenant(keys.Boundary(request.Key))), partition.ReplicaChannel)) > maxLag {
		return nil, errNotYet
	}
	return onListed(rewrite)(tx, request)
}

func rewrite(tx partition.Tx, key []byte, row partition.Row) error {
	tx.Put(key, row)
	return nil
}

func distrustIndex(tx partition.Tx, key []byte, row partition.Row) (err error) {
	var entry catalog.Entry
	if err := cmp.Or(entry.UnmarshalBinary(row.Value), blob.DistrustIndex(&entry), guardIfNoted(tx, key, &entry)); err != nil {
		return err
	}
	row.Value, err = entry.MarshalBinary()
	tx.Put(key, row)
	return err
}

// runWipe runs only in the role that it names, so one that was delayed deletes nothing that has been seeded.
func runWipe(tx partition.Tx, request partition.Request) ([]byte, error) {
	r := wire.NewReader(request.Args)
	switch {
	case tx.SiteRole(r.Text()) != partition.SiteRoleOf(r.Uint()):
		return nil, errOtherTerm
	case !tx.ForgetDiscards(): // The primary may still have rows that this site has discarded.
		return nil, errNotYet
	case len(request.Body) == 0:
		return nil, nil
	}
	return onListed(func(tx partition.Tx, key []byte, _ partition.Row) error {
		if treatmentOf(key) == copied {
			tx.Delete(key)
		}
		return nil
	})(tx, request)
}

// visitRows has a command act on the first rows of an interval, and returns where to go on.
func visitRows(ctx context.Context, executor partition.Executor, left keys.Interval, command *partition.Command, args []byte) (next []byte, err error) {
	reply, err := executor.Execute(ctx, listCommand, partition.Request{Key: left.Start, Args: left.End})
	if err != nil {
		return left.Start, err
	}
	r := wire.NewReader(reply)
	next, listed := r.Bytes(), r.Rest()
	if len(listed) == 0 && command == seedCommand {
		return next, nil
	}
	switch stoppedAt, err := executor.Execute(ctx, command, partition.Request{Key: left.Start, Args: args, Body: listed}); {
	case is(err, errNotYet):
		return left.Start, wait.Sleep(ctx, pollInterval)
	case err != nil:
		return left.Start, err
	case len(stoppedAt) > 0:
		return stoppedAt, nil
	}
	return next, nil
}

// treatment says what the secondary does with a row.
type treatment uint8

const (
	copied treatment = iota
	ignored
	raised // It holds a version that the site's own ranges and front-ends go by, and so must only rise.
)

// catalogOf returns the service whose catalog a partition key is.
func catalogOf(boundary []byte) (catalog.Service, bool) {
	for _, service := range []catalog.Service{catalog.Containers, catalog.Tables} {
		if rest := boundary[len(keys.Tenant(boundary)):]; len(rest) > 0 && string(rest[1:]) == service.Name {
			return service, true
		}
	}
	return catalog.Service{}, false
}

func isSettings(boundary []byte) bool { return len(boundary) == len(keys.Tenant(boundary)) }

func treatmentOf(key []byte) treatment {
	boundary, row := keys.Split(key)
	switch _, inCatalog := catalogOf(boundary); {
	case inCatalog && catalog.IsLocalRow(row), events.IsLocalRow(key):
		return ignored
	case inCatalog && string(row) == catalog.VersionRow, isSettings(boundary) && settings.IsVersionRow(row):
		return raised
	}
	return copied
}
