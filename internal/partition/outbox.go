package partition

import (
	"bytes"
	"context"
	"encoding/binary"
	"time"

	"strake/internal/base"
	"strake/internal/partition/keys"
	"strake/internal/stream"
)

// This file describes the transactional outbox. Tx.Emit adds an entry to the command's own log record, as a hidden row
// of its partition key. So the entry exists exactly if the command committed, and goes wherever the key's
// other rows go. The range's owner hands durable entries to a Consumer, and then deletes them.

// Channel says which Consumer an entry is for. The numbers are stored.
type Channel uint8

// Entry is one message in an outbox.
type Entry struct {
	Key   []byte
	Value []byte
	Spans []stream.Span // Only a Replica has any. The collector may move them between two deliveries.
}

// An entry's row is entryMark, its channel and its stamp. No other row starts so, since the mark is not UTF-8.
const (
	entryMark     = 0xff
	stampBytes    = 8
	entryRowBytes = 2 + stampBytes
)

// AppendEntryRow turns the boundary in dst into the key of an entry.
func AppendEntryRow(dst []byte, channel Channel, stamp base.Ticks) []byte {
	return binary.BigEndian.AppendUint64(append(keys.AppendRow(dst, ""), entryMark, byte(channel)), uint64(stamp))
}

// EntryKeys are those of a partition key's entries, on one channel and from a stamp on.
func EntryKeys(boundary []byte, channel Channel, from base.Ticks) keys.Interval {
	return keys.Interval{Start: AppendEntryRow(bytes.Clone(boundary), channel, from), End: AppendEntryRow(bytes.Clone(boundary), channel+1, 0)}
}

// IsEntryKey reports whether a row is an outbox entry.
func IsEntryKey(key []byte) bool {
	row := len(key) - entryRowBytes
	return row > 0 && key[row] == entryMark && bytes.IndexByte(key, 0) == row-1
}

// Channel is the one that the entry was emitted on.
func (e Entry) Channel() Channel { return Channel(e.Key[len(e.Key)-stampBytes-1]) }

// Stamp is the calendar time at which the entry took its place in the log. A partition key's stamps rise, under any owner.
func (e Entry) Stamp() base.Ticks {
	return base.Ticks(binary.BigEndian.Uint64(e.Key[len(e.Key)-stampBytes:]))
}

// Consumer takes the entries of one channel. A range delivers each tenant's entries in a lane of their own, which holds up no other.
type Consumer struct {
	PerKey bool // Each partition key has a lane of its own.

	// A batch ends at BatchEntries, or once its keys and values have passed BatchBytes.
	BatchEntries, BatchBytes int

	// After a batch that was not full, entries gather for Linger, or until there are EnoughEntries if that is not zero.
	Linger        time.Duration
	EnoughEntries int

	// Deliver returns how many of the first entries their destination now has for good. The rest come again, after a pause if it fails.
	// The entries of a partition key are in the order of their stamps. An earlier owner may still be delivering some of the same ones.
	Deliver func(ctx context.Context, entries []Entry) (delivered int, err error)
}

// Backlog describes the entries that wait in one lane of one range.
type Backlog struct {
	Channel Channel       `cbor:"Channel"`
	Lane    string        `cbor:"Lane"`    // A tenant, or a partition key.
	Entries int64         `cbor:"Entries"` // After a split, each half counts all of a tenant's until it has caught up.
	Age     time.Duration `cbor:"Age"`     // Of the oldest.
	Failure string        `cbor:"Failure"` // Of the last delivery, if that failed.

	// On ReplicaChannel, the first range of each tenant that is not Alone adds a backlog that has only this.
	Role Role `cbor:"Role,omitempty"`
}
