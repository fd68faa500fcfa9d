package blob

import (
	"cmp"
	"context"
	"strings"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// A backup holds the records of the renames that are under way, so that front-ends finish those after its restore too.

// EndedRenames is the name under which partition.Moves tells when a record of one of an account's directories was last removed.
func EndedRenames(account string) string { return account + "$ended" }

// MarshalBinary gives a record as a backup stores it.
func (r Rename) MarshalBinary() ([]byte, error) { return appendEncoded([]byte{formatVersion}, &r), nil }

// UnmarshalBinary reverses MarshalBinary.
func (r *Rename) UnmarshalBinary(stored []byte) error { return decodeStored(stored, r) }

type listedRenames struct {
	records []Rename
	next    []byte
}

func (l *listedRenames) code(c *codec) {
	list(c, &l.records, (*Rename).code)
	c.bytes(&l.next)
}

// All returns every record.
func (l RenameLog) All(ctx context.Context) (all []Rename, _ error) {
	for page := (listedRenames{next: []byte(renamePrefix)}); len(page.next) > 0; {
		reply, err := l.Executor.Execute(ctx, listRenamesCommand, partition.Request{Key: page.next})
		if err == nil {
			_, err = decode(reply, &page)
		}
		if err != nil {
			return nil, err
		}
		all = append(all, page.records...)
	}
	return all, nil
}

// Replaces returns what Get leaves out of a record, or nothing if there is none. Unlike Take, it need not wait until that is due.
func (l RenameLog) Replaces(ctx context.Context, id string) ([]uint64, error) {
	var page listedRenames
	reply, err := l.Executor.Execute(ctx, listRenamesCommand, partition.Request{Key: renameKey(id)})
	if err == nil {
		_, err = decode(reply, &page)
	}
	if err != nil || len(page.records) == 0 || page.records[0].ID != id {
		return nil, err
	}
	return page.records[0].Replaces, nil
}

var listRenamesCommand = &partition.Command{Op: 0xbb, Name: "rename.list", Effect: partition.Reads, Bulk: true,
	Run: func(tx partition.Tx, request partition.Request) (_ []byte, err error) {
		var page listedRenames
		page.next, err = scanRenames(tx, request.Key, func(l *loggedRename) { page.records = append(page.records, l.Rename) })
		return encode(&page), err
	}}

// copySeparator follows each name of a restored container, ahead of the ID that the original's rename still has.
const copySeparator = "@"

// FirstID is the ID under which the rename began, and which its destination's delivery has.
func (r *Rename) FirstID() string { return r.ID[strings.LastIndex(r.ID, copySeparator)+1:] }

// Displacement is what restores have changed of a rename. Its zero value means nothing.
type Displacement struct {
	Source      string `cbor:"Source"` // The names that its containers had when it began.
	Destination string `cbor:"Destination"`
	Shift       Ticks  `cbor:"Shift"`           // How far the source's run times have been moved since.
	Apart       Ticks  `cbor:"Apart,omitempty"` // How much further the destination's have.
}

func (d *Displacement) code(c *codec) {
	text(c, &d.Source)
	text(c, &d.Destination)
	number(c, &d.Shift)
	number(c, &d.Apart)
}

// BeganAtDestination is MovesUpTo in the run times of the destination's rows.
func (r *Rename) BeganAtDestination() Ticks { return r.MovesUpTo + r.Displaced.Apart }

// Between returns the record for containers that have been restored under those names, with the destination's run times moved so much further.
func (r Rename) Between(source, destination string, apart time.Duration) Rename {
	r.Displaced.Apart += Ticks(apart / tick)
	if r.Displaced.Source == "" {
		r.Displaced.Source, r.Displaced.Destination = r.Source.Container, r.Destination.Container
	}
	r.Source.Container, r.Destination.Container = source, destination
	return r
}

// Restore stores a backup's record with its run times moved on, unless it is there already. A rename's own record must come before its further ones.
func (l RenameLog) Restore(ctx context.Context, r Rename, shift time.Duration) error {
	prefix := r.Source.Container + copySeparator + r.Destination.Container + copySeparator
	original, originalErr := l.Get(ctx, r.WholeID())
	copied, err := l.Get(ctx, prefix+r.WholeID())
	if err := cmp.Or(originalErr, err); err != nil {
		return err
	}
	if copied != nil || original != nil && (original.Source != r.Source || original.Destination != r.Destination) {
		r.ID = prefix + r.ID
	}
	r.MovesUpTo.shift(Ticks(shift / tick))
	r.Displaced.Shift += Ticks(shift / tick)
	_, err = l.Executor.Execute(ctx, restoreRenameCommand, partition.Request{Key: renameKey(r.ID), Args: encode(&r)})
	return err
}

var restoreRenameCommand = &partition.Command{Op: 0xbc, Name: "rename.restore", Effect: partition.Writes,
	Run: func(tx partition.Tx, request partition.Request) ([]byte, error) {
		var l loggedRename
		_, decodeErr := decode(request.Args, &l.Rename)
		tx.Lock(keys.Boundary(request.Key))
		_, found, err := tx.Get(request.Key)
		if !found {
			l.began = TicksOf(tx.TimerStart())
			l.postpone(tx, request.Key)
		}
		return nil, cmp.Or(decodeErr, err)
	}}
