package blob

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wire"
)

const (
	// ChunkBytes is the most of a request body that one command carries.
	ChunkBytes = partition.MaxBlobBytes

	// uploadLife is how long an upload outlives its latest chunk.
	uploadLife = 15 * time.Minute

	// MaxChunkAttempts is how often a chunk is sent to a range that fails.
	MaxChunkAttempts = 3
)

// Body is the bytes of one request. A short one is only Last. Of a long one,
// the first Uploaded bytes went ahead through Upload, and change nothing until
// a command takes them.
type Body struct {
	UploadID string // Random.
	Uploaded int64
	Last     []byte // At most ChunkBytes. The command that takes it may recycle it.
}

// Len is the length of the whole.
func (d *Body) Len() int64 { return d.Uploaded + int64(len(d.Last)) }

// code leaves out Last, which travels as the request's Body.
func (d *Body) code(c *codec) {
	text(c, &d.UploadID)
	number(c, &d.Uploaded)
}

// Upload sends the chunk at offset in a long body. Chunks may go in any order,
// and any number of times, so it tries again rather than waste all that has
// been sent. Each attempt gets a context of its own. The caller gives up chunk, which may be recycled.
func (r Ref) Upload(attempt func() context.Context, uploadID string, offset int64, chunk []byte) error {
	return r.UploadWhile(attempt, func(failures int, _ error) bool { return failures < MaxChunkAttempts }, uploadID, offset, chunk)
}

// UploadWhile is Upload for a caller that decides after each failure whether to try again.
func (r Ref) UploadWhile(attempt func() context.Context, again func(failures int, latest error) bool, uploadID string, offset int64, chunk []byte) (err error) {
	for failures := 1; ; failures++ {
		err = r.call(attempt(), uploadCommand, &uploadArgs{Body{UploadID: uploadID, Uploaded: offset}, r.carriedID != ""}, chunk, &none{})
		if _, refused := errors.AsType[*partition.Refusal](err); err == nil || refused {
			return err
		}
		if !again(failures, err) {
			break
		}
		chunk = bytes.Clone(chunk) // The attempt that failed may still be on its way out.
	}
	if !rpc.NotApplied(err) { // A chunk changes nothing that can be seen, even if it was stored.
		return rpc.Errorf(rpc.Unavailable, "storing a chunk: %v", err)
	}
	return err
}

type uploadArgs struct {
	body    Body
	carried bool // It is for a copy, which must leave room for writes that have no other way.
}

func (a *uploadArgs) code(c *codec) {
	a.body.code(c)
	c.flag(&a.carried)
}

var uploadCommand = define(partition.Command{Op: 0x44, Name: "blob.upload", Effect: partition.Writes, Bulk: true},
	func(b *rows, a *uploadArgs) (none, error) {
		if a.carried && b.tx.BlobSpaceIsShort() {
			return none{}, errCannotShare
		}
		d := &a.body
		chunk, err := b.storeBody(d)
		if err != nil {
			return none{}, err
		}
		b.lock()
		b.put(b.uploads.uploadKey(d), &none{}, nil, uploadLife)
		b.put(binary.BigEndian.AppendUint64(b.uploads.uploadKey(d), uint64(d.Uploaded)), &none{}, chunk, 0)
		return none{}, nil
	})

// Abandon frees an upload's chunks without waiting for them to expire.
func (r Ref) Abandon(ctx context.Context, uploadID string) error {
	return r.call(ctx, abandonCommand, &Body{UploadID: uploadID}, nil, &none{})
}

var abandonCommand = define(partition.Command{Op: 0x45, Name: "blob.abandon", Effect: partition.Deletes},
	func(b *rows, d *Body) (none, error) {
		b.lock()
		return none{}, b.uploads.dropUpload(b.uploads.uploadKey(d))
	})

// uploads keeps the chunks of the long bodies that are on their way to a blob.
type uploads struct{ *rowStore }

func (b *uploads) uploadKey(d *Body) []byte { return wire.AppendBytes(b.key(uploadRow), d.UploadID) }

// dropUpload deletes as much of the upload at key as one step may. Its expiry takes the rest.
func (b *uploads) dropUpload(key []byte) error {
	_, err := b.takeUpload(key, partition.MaxStepBytes)
	return err
}

// takeUpload deletes the upload at key and returns its chunks. It cannot retire them, since one that was sent
// twice may yet arrive. It stops once the command has written over maxBytes, and the upload's own row then stays.
func (b *uploads) takeUpload(key []byte, maxBytes int) (chunks []Piece, err error) {
	var begun bool
	cursor := b.tx.Scan(keys.Prefixed(key))
	for cursor.Next() {
		if b.written > maxBytes {
			return chunks, nil
		}
		if len(cursor.Key()) == len(key) {
			begun = true
			continue
		}
		pieces, err := parseCurrent(cursor, &none{})
		if err != nil {
			return nil, err
		}
		chunks = append(chunks, pieces...)
		b.delete(cursor.Key())
	}
	if begun {
		b.delete(key)
	}
	return chunks, cursor.Err()
}

// storeBody writes the bytes that came with the command to an extent, before
// the lock is taken. It returns their piece, if there are any.
func (b *rows) storeBody(d *Body) ([]Piece, error) {
	if len(b.body) == 0 {
		return nil, nil
	}
	span, err := b.tx.WriteBlob(b.body)
	return []Piece{{Offset: d.Uploaded, Length: int64(len(b.body)), Span: span}}, err
}

// takeBody takes over the chunks that went ahead of last, and returns the whole body.
func (b *uploads) takeBody(d *Body, last []Piece) ([]Piece, error) {
	if d.Uploaded == 0 {
		return last, nil
	}
	pieces, err := b.takeUpload(b.uploadKey(d), partition.MaxWriteBytes)
	if err != nil {
		return nil, err
	}
	if lengthOf(pieces) != d.Uploaded || sizeOf(pieces) != d.Uploaded {
		return nil, errUploadLost
	}
	return append(pieces, last...), nil
}

// Parking lets another package keep spans for a while among a blob's rows, as the chunks of an upload.
// They expire as those do. The caller holds the lock on the blob's boundary.
type Parking struct {
	rows   uploads
	upload []byte
}

// ParkingOf returns the one with a random ID, at a blob's boundary.
func ParkingOf(tx partition.Tx, boundary []byte, id string) *Parking {
	p := &Parking{rows: uploads{&rowStore{tx: tx, boundary: boundary}}}
	p.upload = p.rows.uploadKey(&Body{UploadID: id})
	return p
}

func (p *Parking) key(place []uint64) []byte {
	key := slices.Clip(p.upload)
	for _, n := range place {
		key = binary.BigEndian.AppendUint64(key, n)
	}
	return key
}

// Renew puts off the expiry of all its spans.
func (p *Parking) Renew() { p.rows.put(p.upload, &none{}, nil, uploadLife) }

// Put keeps a span at a place, which is one or more numbers.
func (p *Parking) Put(span stream.Span, place ...uint64) {
	p.Renew()
	p.rows.put(p.key(place), &none{}, []Piece{{Length: span.Length, Span: span}}, 0)
}

// ErrNotParked says that a place has no span, or has none any longer.
var ErrNotParked = errUploadLost

// Get returns the span at a place, wherever the collector has moved it.
func (p *Parking) Get(place ...uint64) (stream.Span, error) {
	pieces, found, err := p.rows.get(p.key(place), &none{})
	if err != nil || !found {
		return stream.Span{}, cmp.Or(err, ErrNotParked)
	}
	return pieces[0].Span, nil
}

// From visits the spans at a place and after it, in order, with the numbers of their places.
func (p *Parking) From(place []uint64, visit func(place []uint64, span stream.Span) (more bool)) error {
	cursor := p.rows.tx.Scan(keys.Interval{Start: p.key(place), End: keys.Prefixed(p.upload).End})
	for cursor.Next() {
		var at []uint64
		for number := range slices.Chunk(cursor.Key()[len(p.upload):], numberBytes) {
			at = append(at, binary.BigEndian.Uint64(number))
		}
		if pieces, err := parseCurrent(cursor, &none{}); err != nil || !visit(at, pieces[0].Span) {
			return err
		}
	}
	return cursor.Err()
}

// MaxClearBytes bounds the partition.WriteCost of Parking.Clear.
const MaxClearBytes = 32 << 10

// Clear lets go of the spans, however many they are. The parking must not be used again.
func (p *Parking) Clear() error {
	spans := keys.Interval{Start: slices.Concat(p.upload, []byte{0}), End: keys.Prefixed(p.upload).End}
	p.rows.delete(p.upload)
	deletes := MaxClearBytes / 2 / chargeFor(p.upload, partition.Row{}) // A place's key is a little longer.
	return p.rows.retireBy(spans, min(deletes, maxSingleDeletes))
}
