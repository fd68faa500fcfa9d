// Package object is what blobs, entities and messages mean: commands that run
// at the owner of a range, and the calls with which front-ends invoke them. Each
// subpackage has its own rows; this one gathers their commands for a server.
//
// The partition keys are these, and none of one kind is of another:
//
//	$accounts                           accounts, their keys, and notes of withdrawn access
//	$halts/account                      a backup's halt of the account's renames, and its snapshots
//	$renames/id                         a Data Lake rename that is under way
//	$tags/account                       whose turn it is to keep up the account's tag indexes
//	account                             the services' settings
//	account/blob, account/table         catalogs of containers and of tables
//	account/blob/name/generation....    a container's tag index
//	account/blob/name/generation/...    blobs
//	account/table/name/generation/...   entities
//	account/queue/name                  a queue
//	account/events/destination          the events that wait for a subscription, or for the change feed
//	account/site                        how far the account's second site has got
package object

import (
	"bytes"
	"slices"
	"time"

	"strake/internal/object/account"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/object/events"
	"strake/internal/object/halt"
	"strake/internal/object/ingest"
	"strake/internal/object/queue"
	"strake/internal/object/settings"
	"strake/internal/object/site"
	"strake/internal/object/table"
	"strake/internal/object/tagindex"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
)

// Application returns all that a partition server runs. Its collector reads other ranges through executor.
func Application(executor partition.Executor) partition.Application {
	departures := &blob.Departures{Renames: blob.RenameLog{Executor: executor}, MayResume: site.MayResume(executor)}
	purges := &account.Purges{Executor: executor}
	return partition.Application{
		Commands: slices.Concat(
			account.Commands(), settings.Commands(), catalog.Commands(), table.Commands(), queue.Commands(), blob.Commands(), ingest.Commands(),
			tagindex.Commands(), events.Commands(), site.Commands(), halt.Commands()),
		Expire: func(tx partition.Tx, key []byte) error { return expire(tx, key, departures, purges) },
		Drains: events.Drains, Cool: blob.NewCoolRows,
	}
}

// serviceOf returns the service that a row belongs to, and whether it lies in one of that service's containers, tables or queues.
func serviceOf(key []byte) (service string, named bool) {
	_, inAccount, _ := bytes.Cut(keys.Boundary(key), []byte("/"))
	name, _, named := bytes.Cut(inAccount, []byte("/"))
	return string(name), named
}

// ShiftTimers returns a row of a backup with its run times moved on, for a cluster whose run time is so much later
// than that of the backup's. Keys keep their order.
func ShiftTimers(key []byte, row partition.Row, shift time.Duration) (_ []byte, shifted partition.Row, err error) {
	shifted = row
	if !row.ExpiresAt.IsZero() {
		shifted.ExpiresAt = row.ExpiresAt.Add(shift)
	}
	switch service, named := serviceOf(key); {
	case shift == 0 || !named || partition.IsEntryKey(key):
	case service == "queue":
		key, shifted.Value, err = queue.ShiftTimers(key, row, shift)
	case service == "blob":
		shifted.Value, err = blob.ShiftTimers(key, row, shift)
	}
	return key, shifted, err
}

func expire(tx partition.Tx, key []byte, departures *blob.Departures, purges *account.Purges) error {
	switch service, named := serviceOf(key); {
	case partition.IsEntryKey(key):
		return site.ExpireMark(tx, key)
	case halt.Owns(key):
		return halt.Expire(tx, key)
	case service == "queue":
		return queue.Expire(tx, key)
	case !named:
		return purges.Run(tx, key, catalog.Expire)
	case service == "blob" && tagindex.IsEntry(key):
		return tagindex.Expire(tx, key)
	case service == "blob" && blob.IsDeparture(key):
		return departures.Expire(tx, key)
	case service == "blob":
		return purges.Run(tx, key, blob.Expire)
	case service == "events":
		return events.Expire(tx, key)
	}
	return rpc.Errorf(rpc.Invalid, "rows such as %s do not expire", keys.Format(key))
}
