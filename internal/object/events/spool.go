package events

import (
	"bytes"
	"strings"

	"strake/internal/base"
	"strake/internal/object/blob"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wire"
)

// A spool has these rows, besides its outbox entries.
const (
	cursorRow  = "c" // How far a change feed has been published.
	horizonRow = "h" // The stamp below which the seen rows have been discarded.
	seenRows   = "s" // And a change's stamp, and a hash of its blob's name.
	copyRows   = "w" // And the stamp of an entry that waits.
)

const service = "/events/"

// Prefix starts the keys of all of an account's spools.
func Prefix(account string) []byte { return keys.AppendEscaped(nil, account+service) }

// Spool names the partition key in which a destination's events wait.
type Spool struct {
	Account     string
	Destination string // A subscription's Destination, or blob.FeedContainer.
}

// SpoolOf takes a spool's partition key apart. Given only an account's name, it leaves Destination empty.
func SpoolOf(boundary string) (s Spool) {
	s.Account, s.Destination, _ = strings.Cut(boundary, service)
	return s
}

// Boundary is the spool's partition key.
func (s Spool) Boundary() []byte { return keys.AppendEscaped(Prefix(s.Account), s.Destination) }

// Commands are those that run at a spool's owner.
func Commands() []*partition.Command {
	return []*partition.Command{spoolCommand, readCursorCommand, advanceCursorCommand, closeSegmentCommand, listSpoolsCommand, copyCommand, takeCopiesCommand,
		isWaitingCommand, listSeenCommand, raiseHorizonCommand}
}

// A change has been acknowledged, so its event must go on even if the cluster is full.
var spoolCommand = &partition.Command{Op: 0xa0, Name: "events.spool", Effect: partition.Deletes, Bulk: true, Replication: partition.Local, Run: runSpool}

// runSpool may be told a horizon, since which the sender has found that all the changes below it still wait. If there
// is such a change and the spool has another horizon, it takes nothing, and replies with its own. See repeats.go.
func runSpool(tx partition.Tx, request partition.Request) ([]byte, error) {
	boundary, channel := keys.Boundary(request.Key), subscriptionChannel
	if SpoolOf(string(boundary)).Destination == blob.FeedContainer {
		channel = FeedChannel
	}
	tx.Lock(boundary)
	horizon, err := readHorizon(tx, boundary)
	if err != nil {
		return nil, err
	}
	args := wire.NewReader(request.Args)
	checked := args.Len() == 0 || base.Ticks(args.Int()) == horizon // An owner of 0.8.0 cannot check.
	var stored, seenKeys [][]byte
	for r := wire.NewReader(request.Body); r.Len() > 0; {
		var change blob.ChangeRecord
		stored = append(stored, r.Bytes())
		if err := change.UnmarshalBinary(stored[len(stored)-1]); err != nil {
			return nil, err
		}
		if base.Ticks(change.Stamp) < horizon && !checked {
			return wire.AppendInt(nil, int64(horizon)), nil
		}
		seenKeys = append(seenKeys, seenKey(boundary, horizon, &change))
	}
	for i, key := range seenKeys {
		if _, seen, err := tx.Get(key); err != nil {
			return nil, err
		} else if seen {
			continue
		}
		tx.Put(key, partition.Row{})
		tx.Emit(boundary, channel, stored[i])
	}
	return nil, nil
}

// parseSpooled returns the changes in some of a spool's entries.
func parseSpooled(entries []partition.Entry) (Spool, []blob.ChangeRecord, error) {
	changes := make([]blob.ChangeRecord, len(entries))
	for i, entry := range entries {
		if err := changes[i].UnmarshalBinary(entry.Value); err != nil {
			return Spool{}, nil, err
		}
	}
	return SpoolOf(string(keys.Boundary(entries[0].Key))), changes, nil
}

// IsLocalRow reports whether a row is a spool's, and means nothing to the account's other site.
func IsLocalRow(key []byte) bool {
	boundary, row := keys.Split(key)
	return isSpool(boundary) && string(row) != cursorRow && !bytes.HasPrefix(row, []byte(copyRows))
}

func isSpool(boundary []byte) bool {
	return bytes.HasPrefix(boundary[len(keys.Tenant(boundary)):], []byte(service))
}
