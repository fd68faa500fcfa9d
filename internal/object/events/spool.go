package events

import (
	"bytes"
	"encoding/binary"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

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

const (
	// A spool recognizes the repeat of a change for at least repeatWindow after it was made. Only an owner
	// that was paused for longer, or that died with so old a backlog, can get a second copy past it.
	repeatWindow = time.Hour

	// horizonStep is how much of the window is discarded at a time.
	horizonStep = 10 * time.Minute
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
	return []*partition.Command{spoolCommand, readCursorCommand, advanceCursorCommand, closeSegmentCommand, listSpoolsCommand, copyCommand, takeCopiesCommand}
}

// A change has been acknowledged, so its event must go on even if the cluster is full.
var spoolCommand = &partition.Command{Op: 0xa0, Name: "events.spool", Effect: partition.Deletes, Bulk: true, Replication: partition.Local, Run: runSpool}

func runSpool(tx partition.Tx, request partition.Request) ([]byte, error) {
	boundary, channel := keys.Boundary(request.Key), subscriptionChannel
	if SpoolOf(string(boundary)).Destination == blob.FeedContainer {
		channel = FeedChannel
	}
	tx.Lock(boundary)
	horizon, expires, err := readHorizon(tx, boundary)
	if err != nil {
		return nil, err
	}
	if wanted := base.TicksOf(tx.Now().Add(-repeatWindow).Truncate(horizonStep)); wanted > horizon || expires.IsZero() {
		horizon = max(horizon, wanted)
		raiseHorizon(tx, boundary, horizon, tx.RunTime().Add(repeatWindow+horizonStep))
	}
	for r := wire.NewReader(request.Body); r.Len() > 0; {
		stored := r.Bytes()
		var change blob.ChangeRecord
		if err := change.UnmarshalBinary(stored); err != nil {
			return nil, err
		}
		if base.Ticks(change.Stamp) >= horizon {
			key := seenKey(boundary, &change)
			if _, seen, err := tx.Get(key); err != nil {
				return nil, err
			} else if seen {
				continue
			}
			tx.Put(key, partition.Row{})
		}
		tx.Emit(boundary, channel, stored)
	}
	return nil, nil
}

func seenFrom(boundary []byte, stamp base.Ticks) []byte {
	return binary.BigEndian.AppendUint64(keys.AppendRow(boundary, seenRows), uint64(stamp))
}

func seenKey(boundary []byte, change *blob.ChangeRecord) []byte {
	hash := xxh3.HashString128(change.Container + "/" + change.Name).Bytes()
	return append(seenFrom(boundary, base.Ticks(change.Stamp)), hash[:]...)
}

func readHorizon(tx partition.Tx, boundary []byte) (horizon base.Ticks, expires time.Time, err error) {
	row, found, err := tx.Get(keys.AppendRow(boundary, horizonRow))
	if err != nil || !found {
		return 0, time.Time{}, err
	}
	r := wire.NewReader(row.Value)
	return base.Ticks(r.Int()), row.ExpiresAt, r.Err()
}

func raiseHorizon(tx partition.Tx, boundary []byte, horizon base.Ticks, expires time.Time) {
	tx.Discard(keys.Interval{Start: seenFrom(boundary, 0), End: seenFrom(boundary, horizon)})
	tx.Put(keys.AppendRow(boundary, horizonRow), partition.Row{Value: wire.AppendInt(nil, int64(horizon)), ExpiresAt: expires})
}

// Expire forgets the changes that a spool has seen, once it has been idle for the whole window.
func Expire(tx partition.Tx, key []byte) error {
	boundary := keys.Boundary(key)
	tx.Lock(boundary)
	horizon, expires, err := readHorizon(tx, boundary)
	if err == nil && !expires.IsZero() && !expires.After(tx.RunTime()) {
		raiseHorizon(tx, boundary, max(horizon, base.TicksOf(tx.Now().Add(-repeatWindow))), time.Time{})
	}
	return err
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
