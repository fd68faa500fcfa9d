package blob

import (
	"context"
	"errors"
	"time"

	"strake/internal/partition"
	"strake/internal/rpc"
)

// absenceLife is how long the name of an Absence lasts after it was last asked for.
const absenceLife = time.Minute

// Absence names one stretch of time in which a blob does not exist. The zero Absence says that it does.
//
// It is stored as the ID of an intent lock that has always been lapsed. That keeps nobody out, and whoever deletes the blob removes it.
type Absence string

func (a *Absence) code(c *codec) { text(c, a) }

// NoteAbsence returns the same name twice only if the blob has not existed in between.
func NoteAbsence(ctx context.Context, r Ref) (absence Absence, err error) {
	err = r.call(ctx, noteAbsenceCommand, &none{}, nil, &absence)
	if _, refused := errors.AsType[*partition.Refusal](err); err != nil && !refused && !rpc.NotApplied(err) { // It changes nothing that can be seen.
		err = rpc.Errorf(rpc.Unavailable, "noting that a blob is absent: %v", err)
	}
	return absence, err
}

var noteAbsenceCommand = define(partition.Command{Op: 0xc6, Name: "blob.note-absence", Effect: partition.Writes},
	func(b *rows, _ *none) (Absence, error) {
		b.lock()
		var h head
		if _, found, err := b.get(b.key(headRow), &h); err != nil || found && h.Deleted == 0 {
			return "", err
		}
		note, live, err := b.loadIntentLock()
		switch {
		case err != nil:
			return "", err
		case live:
			return "", errIntentLocked
		case note.id == "" || note.since != 0:
			note = intentLock{id: string(b.now.AppendETag(nil))}
		}
		b.put(b.key(intentLockRow), &note, nil, absenceLife)
		return Absence(note.id), nil
	})
