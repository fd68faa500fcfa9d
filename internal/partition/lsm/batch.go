package lsm

import (
	"encoding/binary"
	"fmt"
	"iter"

	"strake/internal/partition/keys"
	"strake/internal/wire"
)

// Batch is a list of writes that apply together, in order. Its bytes are a stored
// format: each write is a kind and two byte strings, and an unknown kind is
// refused. Batches may be concatenated.
type Batch []byte

// WriteKind says what a Write does.
type WriteKind byte

// The numbers are stored.
const (
	KindPut     WriteKind = 1
	KindDelete  WriteKind = 2
	KindDiscard WriteKind = 3 // The key and the value are the interval's start and end.
)

// maxWriteHeadBytes is for a write's kind and its two lengths.
const maxWriteHeadBytes = 1 + 2*binary.MaxVarintLen32

// Write is one item of a Batch.
type Write struct {
	Kind       WriteKind
	Key, Value []byte
}

// Put sets key's value to the concatenation of the parts.
func (b *Batch) Put(key []byte, valueParts ...[]byte) { b.add(KindPut, key, valueParts...) }

// Delete removes key, if it is there.
func (b *Batch) Delete(key []byte) { b.add(KindDelete, key) }

// Discard promises that no later batch writes these keys, and that no later
// snapshot gets them. Scans pass over them, and their space is reclaimed.
func (b *Batch) Discard(within keys.Interval) { b.add(KindDiscard, within.Start, within.End) }

func (b *Batch) add(kind WriteKind, key []byte, valueParts ...[]byte) {
	length := 0
	for _, part := range valueParts {
		length += len(part)
	}
	if needed := maxWriteHeadBytes + len(key) + length; cap(*b)-len(*b) < needed {
		// Doubling leaves the batch's own size in outgrown copies, where append would leave four times that.
		*b = append(make(Batch, 0, max(2*len(*b), len(*b)+needed)), *b...)
	}
	*b = wire.AppendUint(wire.AppendBytes(append(*b, byte(kind)), key), uint64(length))
	for _, part := range valueParts {
		*b = append(*b, part...)
	}
}

func readWrite(r *wire.Reader) Write { return Write{WriteKind(r.Byte()), r.Bytes(), r.Bytes()} }

// check returns an error unless the whole batch can be applied within bounds.
func (b Batch) check(bounds keys.Interval) error {
	for r := wire.NewReader(b); r.Len() > 0; {
		switch w := readWrite(&r); {
		case r.Err() != nil || w.Kind < KindPut || w.Kind > KindDiscard:
			return fmt.Errorf("batch: %w", wire.ErrMalformed)
		case w.Kind != KindDiscard && !bounds.Contains(w.Key):
			return fmt.Errorf("batch: key %s is outside %s", keys.Format(w.Key), bounds)
		}
	}
	return nil
}

// Within returns the batch without its puts and deletes of other keys, and copies it only if some of those remain. A tree clips the discards itself.
func (b Batch) Within(bounds keys.Interval) (own Batch, err error) {
	for r := wire.NewReader(b); r.Len() > 0; {
		from := len(b) - r.Len()
		w := readWrite(&r)
		switch to := len(b) - r.Len(); {
		case r.Err() != nil:
			return nil, fmt.Errorf("batch: %w", wire.ErrMalformed)
		case (w.Kind == KindPut || w.Kind == KindDelete) && !bounds.Contains(w.Key):
		case len(own) == from:
			own = b[:to:to]
		default:
			own = append(own, b[from:to]...)
		}
	}
	return own, nil
}

// Keys returns those that a checked batch puts or deletes, and those that it discards.
func (b Batch) Keys() (written [][]byte, discarded []keys.Interval) {
	for w := range b.Writes() {
		if w.Kind == KindDiscard {
			discarded = append(discarded, keys.Interval{Start: w.Key, End: w.Value})
		} else {
			written = append(written, w.Key)
		}
	}
	return written, discarded
}

// Writes yields the writes of a batch that has been checked.
func (b Batch) Writes() iter.Seq[Write] {
	return func(yield func(Write) bool) {
		for r := wire.NewReader(b); r.Len() > 0; {
			if !yield(readWrite(&r)) {
				return
			}
		}
	}
}
