package blob

import (
	"context"
	"time"

	"strake/internal/partition"
)

// partialDeleteLife is far longer than any SDK goes on retrying.
const partialDeleteLife = 24 * time.Hour

// PartialDelete is the note that a recursive delete of a directory has begun, and has not ended.
type PartialDelete struct {
	Directory Ref
	Created   Ticks // Of the directory's blob, or zero if it has none. A later directory of that name has another.
}

// Note stores or removes the note, and reports whether it was there before.
func (p PartialDelete) Note(ctx context.Context, stands bool) (stood bool, err error) {
	var before partialNote
	err = p.Directory.call(ctx, notePartialCommand, &partialNote{p.Created, stands}, nil, &before)
	return before == partialNote{p.Created, true}, err
}

// Stands reports whether the note is there.
func (p PartialDelete) Stands(ctx context.Context) (bool, error) {
	var note partialNote
	err := p.Directory.call(ctx, isPartialCommand, &none{}, nil, &note)
	return note == partialNote{p.Created, true}, err
}

type partialNote struct {
	created Ticks
	stands  bool
}

func (n *partialNote) code(c *codec) {
	number(c, &n.created)
	c.flag(&n.stands)
}

func (b *rowStore) loadPartialNote() (note partialNote, err error) {
	_, _, err = b.get(b.key(partialRow), &note)
	return note, err
}

var notePartialCommand = define(partition.Command{Op: 0xe4, Name: "blob.note-partial", Effect: partition.Deletes},
	func(b *rows, note *partialNote) (partialNote, error) {
		b.lock()
		before, err := b.loadPartialNote()
		if note.stands {
			b.put(b.key(partialRow), note, nil, partialDeleteLife)
		} else if before.stands {
			b.delete(b.key(partialRow))
		}
		return before, err
	})

var isPartialCommand = define(partition.Command{Op: 0xe5, Name: "blob.is-partial", Effect: partition.Reads},
	func(b *rows, _ *none) (partialNote, error) { return b.loadPartialNote() })
