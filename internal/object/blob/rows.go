package blob

import (
	"bytes"
	"encoding/binary"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
)

// The first byte of a row's name. They are stored, and listings rely on their order.
const (
	snapshotRow   = 'a'
	versionRow    = 'b'
	headRow       = 'c'
	stageRow      = 'd'
	intentLockRow = 'e'
	claimRow      = 'f'
	departureRow  = 'g'
	partialRow    = 'h'
	sweepRow      = 'k'
	liveRow       = 'l'
	segmentRow    = 'p'
	sharerRow     = 'r'
	blockRow      = 's'
	transferRow   = 't'
	uploadRow     = 'u'
)

// formatVersion is the first byte of every row's value.
const formatVersion = 2

const (
	// Rows are worth deleting one by one if an interval has so few, and until a command has read so much to find their keys.
	maxSingleDeletes, maxRetiredBytes = 128, 4 << 20

	// discardEffort is what a discard counts for in a step. Its record is short, but every scan looks through those that are not yet flushed.
	discardEffort = 4 << 10
)

func chargeFor(key []byte, row partition.Row) int {
	return partition.WriteCost(len(key), len(row.Value), len(row.Spans))
}

// record is a row's content: some fields, and then pieces.
type record struct {
	fields message
	pieces []Piece
}

func (r *record) code(c *codec) {
	r.fields.code(c)
	list(c, &r.pieces, (*Piece).codeStored)
	if later, hasMore := r.fields.(interface{ codeAfterPieces(*codec) }); hasMore { // Earlier releases stop short of these fields.
		later.codeAfterPieces(c)
	}
}

// payload returns what follows a stored value's version.
func payload(value []byte) ([]byte, error) {
	if len(value) == 0 || value[0] != formatVersion {
		return nil, rpc.Errorf(rpc.Corrupt, "a blob or a container is in a format that this version does not know")
	}
	return value[1:], nil
}

// parseRow fills in fields and returns the row's pieces. Both may alias value.
func parseRow(row partition.Row, fields message) ([]Piece, error) {
	value, err := payload(row.Value)
	if err != nil {
		return nil, err
	}
	r := record{fields: fields}
	if _, err := decode(value, &r); err != nil || !attachSpans(r.pieces, row.Spans) {
		return nil, rpc.Errorf(rpc.Corrupt, "a blob's row is malformed")
	}
	return r.pieces, nil
}

// parseCurrent is parseRow for a cursor's row, with results that outlive its next move.
func parseCurrent(cursor partition.Cursor, fields message) ([]Piece, error) {
	row := cursor.Row()
	row.Value = bytes.Clone(row.Value)
	return parseRow(row, fields)
}

// rowStore reads and writes the rows of one blob, for one command, and counts what that has written.
type rowStore struct {
	tx       partition.Tx
	boundary []byte
	now, run Ticks // Calendar time, which no two writes share, and run time.
	locked   bool
	written  int // Bytes, as charged.

	retiredBytes, discards int // What retire has read, and how often it has discarded.
}

// rows is one command's view of a blob. Its own methods deal with heads, and its parts with the other kinds of row.
type rows struct {
	rowStore
	layouts layouts
	stages  stages
	uploads uploads

	tagGuard tagGuard

	body []byte // Of the request.
	addressing
	trailer     trailer
	softDeleted *head  // The blob's own head, if findHead has passed it over.
	stagedLease Lease  // That of its uncommitted blocks, if replaceable has found no head.
	creation    string // Azure's name for a command that makes a blob, unless that is CopyBlob.
}

func newRows(tx partition.Tx, boundary []byte) *rows {
	b := &rows{rowStore: rowStore{tx: tx, boundary: boundary}}
	b.layouts, b.stages, b.uploads = layouts{rowStore: &b.rowStore}, stages{&b.rowStore}, uploads{&b.rowStore}
	return b
}

// lock excludes other writers of the blob.
func (b *rowStore) lock() {
	b.tx.Lock(b.boundary)
	b.locked = true
	b.readClock()
}

func (b *rowStore) readClock() { b.now, b.run = TicksOf(b.tx.Now()), TicksOf(b.tx.RunTime()) }

// timerStart is the run time from which this command's timers count.
func (b *rowStore) timerStart() Ticks { return TicksOf(b.tx.TimerStart()) }

const numberBytes = 8

// key names a row by its kind and by numbers, which sort in numeric order.
func (b *rowStore) key(kind byte, numbers ...int64) []byte {
	key := make([]byte, 0, len(b.boundary)+2+numberBytes*len(numbers))
	key = keys.AppendRow(append(key, b.boundary...), []byte{kind})
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, uint64(n))
	}
	return key
}

// lastNumber returns the last of the numbers that key was made with.
func lastNumber(key []byte) int64 { return int64(binary.BigEndian.Uint64(key[len(key)-numberBytes:])) }

func (b *rowStore) get(key []byte, fields message) (pieces []Piece, found bool, err error) {
	row, found, err := b.tx.Get(key)
	if err != nil || !found {
		return nil, false, err
	}
	pieces, err = parseRow(row, fields)
	return pieces, true, err
}

// put stores a row, which expires after life unless that is zero.
func (b *rowStore) put(key []byte, fields message, pieces []Piece, life time.Duration) {
	var expires time.Time
	if life > 0 {
		expires = b.tx.TimerStart().Add(life)
	}
	b.putUntil(key, fields, pieces, expires)
}

// putUntil stores a row, which expires at a run time unless that is zero.
func (b *rowStore) putUntil(key []byte, fields message, pieces []Piece, expires time.Time) {
	value := append(make([]byte, 0, usualMessageBytes), formatVersion)
	row := partition.Row{Value: appendEncoded(value, &record{fields, pieces}), Spans: spansOf(pieces), ExpiresAt: expires}
	b.written += chargeFor(key, row)
	if !b.overdrawn() {
		b.tx.Put(key, row)
	}
}

func (b *rowStore) delete(key []byte) {
	b.written += chargeFor(key, partition.Row{})
	if !b.overdrawn() {
		b.tx.Delete(key)
	}
}

// overdrawn reports that the command has written more than one command may,
// and so must be refused.
func (b *rowStore) overdrawn() bool { return b.written > partition.MaxWriteBytes }

// hasDoneAStep reports that the command should leave the rest of some long work to another.
func (b *rowStore) hasDoneAStep() bool {
	return b.written+b.discards*discardEffort >= partition.MaxStepBytes
}

// retire removes the rows in an interval, whose keys must never be used again.
func (b *rowStore) retire(within keys.Interval) error { return b.retireBy(within, maxSingleDeletes) }

// retireBy is retire, by at most so many deletes.
func (b *rowStore) retireBy(within keys.Interval, maxDeletes int) error {
	var doomed [][]byte
	cursor := b.tx.Scan(within)
	for cursor.Next() {
		b.retiredBytes += chargeFor(cursor.Key(), cursor.Row())
		if len(doomed) == maxDeletes || b.retiredBytes > maxRetiredBytes {
			b.discards++
			b.written += partition.WriteCost(len(within.Start), len(within.End), 0)
			b.tx.Discard(within)
			return nil
		}
		doomed = append(doomed, bytes.Clone(cursor.Key()))
	}
	for _, key := range doomed {
		b.delete(key)
	}
	return cursor.Err()
}

// MayHaveSpans reports whether a key is that of a blob's row. No other row has spans.
func MayHaveSpans(key []byte) bool {
	return bytes.HasPrefix(key[len(keys.Tenant(key)):], []byte("/blob/"))
}
