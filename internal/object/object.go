// Package object is what blobs, entities and messages mean: commands that run
// at the owner of a range, and the calls with which front-ends invoke them. Each
// subpackage has its own rows; this one gathers their commands for a server.
//
// The partition keys are these, and none of one kind is of another:
//
//	$accounts                           accounts and their keys
//	account                             the services' settings
//	account/blob, account/table         catalogs of containers and of tables
//	account/blob/name/generation/...    blobs
//	account/table/name/generation/...   entities
//	account/queue/name                  a queue
package object

import (
	"bytes"
	"slices"

	"strake/internal/object/account"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/object/ingest"
	"strake/internal/object/queue"
	"strake/internal/object/settings"
	"strake/internal/object/table"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
)

// Application returns all that a partition server runs.
func Application() partition.Application {
	return partition.Application{
		Commands: slices.Concat(
			account.Commands(), settings.Commands(), catalog.Commands(), table.Commands(), queue.Commands(), blob.Commands(), ingest.Commands()),
		Expire: expire,
	}
}

func expire(tx partition.Tx, key []byte) error {
	_, inAccount, _ := bytes.Cut(keys.Boundary(key), []byte("/"))
	switch service, _, named := bytes.Cut(inAccount, []byte("/")); {
	case string(service) == "queue":
		return queue.Expire(tx, key)
	case !named:
		return catalog.Expire(tx, key)
	case string(service) == "blob":
		return blob.Expire(tx, key)
	}
	return rpc.Errorf(rpc.Invalid, "rows such as %s do not expire", keys.Format(key))
}
