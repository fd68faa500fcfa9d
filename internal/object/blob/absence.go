package blob

import (
	"cmp"
	"context"
	"time"

	"strake/internal/partition"
	"strake/internal/rpc"
)

// absenceLife is how long the name of an Absence lasts after it was last asked for.
const absenceLife = time.Minute

// Absence names one stretch of time in which a blob does not exist. The zero Absence says that it does.
//
// It is stored as the ID of an intent lock that has always been lapsed. That keeps nobody out, and whoever deletes the blob removes it.
// A real lock on the name carries it meanwhile, since a request that locks a name may yet write nothing there.
type Absence string

func (a *Absence) code(c *codec) { text(c, a) }

// NoteAbsence returns the same name twice only if the blob has not existed in between.
func NoteAbsence(ctx context.Context, r Ref) (Absence, error) {
	now, err := note(ctx, r)
	return now.absence, err
}

// noted is a blob's state, by which a long request can tell later whether the blob has been written.
type noted struct {
	absence  Absence
	baseline string // Release 0.9.0 sends none.
}

func (n *noted) code(c *codec) {
	n.absence.code(c)
	if !c.decoding || c.in.Len() > 0 {
		text(c, &n.baseline)
	}
}

func note(ctx context.Context, r Ref) (now noted, err error) {
	err = r.call(ctx, noteAbsenceCommand, &none{}, nil, &now)
	if isFailure(err) && !rpc.NotApplied(err) { // It changes nothing that can be seen.
		err = rpc.Errorf(rpc.Unavailable, "noting the state of a blob: %v", err)
	}
	return now, err
}

var noteAbsenceCommand = define(partition.Command{Op: 0xc6, Name: "blob.note-absence", Effect: partition.Writes},
	func(b *rows, _ *none) (now noted, err error) {
		b.lock()
		h := new(head)
		_, found, err := b.get(b.key(headRow), h)
		if err == nil && (!found || h.Deleted != 0) {
			h = nil
			now.absence, err = renewAbsence(&b.rowStore)
		}
		if err == nil {
			now.baseline, err = b.baselineOf(h, now.absence)
		}
		return now, err
	})

func renewAbsence(b *rowStore) (Absence, error) {
	held, live, err := b.loadIntentLock()
	if err != nil {
		return "", err
	}
	name := cmp.Or(held.absence(), Absence(b.now.AppendETag(nil)))
	if live {
		held.carried = name
	} else {
		held = intentLock{id: string(name)}
	}
	b.putIntentLock(held)
	return name, nil
}

// absence returns the note that a lock's row holds, if any.
func (k *intentLock) absence() Absence {
	if k.since == 0 {
		return Absence(k.id)
	}
	return k.carried
}

// endAbsence is for the delete of a blob that has had nothing but uncommitted blocks.
func endAbsence(b *rowStore) error {
	held, _, err := b.loadIntentLock()
	switch {
	case held.carried != "":
		held.carried = ""
		b.putIntentLock(held)
	case held.absence() != "":
		b.delete(b.key(intentLockRow))
	}
	return err
}
