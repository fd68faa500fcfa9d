package blob

import (
	"bytes"
	"context"

	"strake/internal/format"
	"strake/internal/partition/keys"
	"strake/internal/wait"
)

// A prefix exists while any entry has it. It may lie in several ranges, and any number of deleted blobs may come first, so one command may not
// be enough to tell. Several could each find their part empty at another time. Owners therefore keep notes of where they have found nothing,
// by partition.Tx.NoteEmpty. Those let a later pass skip the rows, and two passes that meet the same notes prove that all parts were empty at once.

// longLookUpRows is how many rows a look-up reads before it asks what is remembered.
const longLookUpRows = 64

// prefixSearch finds out whether a prefix has any entry from a place on.
type prefixSearch struct {
	prefix    string
	start, at []byte // Places, as in Listing.From.

	passes       int    // Those that have found nothing.
	sum, lastSum uint64 // Of the identities that this pass has met, and the one before it.
}

// step sends one command, and shows visit any entry that it finds. If the search is decided without one, there was an instant at which there was none.
// Owners of format 8 give no identities, so before format 9 one pass has to do.
func (s *prefixSearch) step(ctx context.Context, t Container, of sought, visit func(*Entry)) (decided bool, _ error) {
	beginsPass := bytes.Equal(s.at, s.start)
	if beginsPass && s.passes > 1 { // Writes keep ending the notes, or have yet to become durable.
		_ = wait.Sleep(ctx, lockBackoff.Pause(s.passes-2)) // The command then fails.
	}
	l := &Listing{Prefix: s.prefix, From: s.at, Limit: 1, identifies: t.Format.AtLeast(format.V9)}
	l.Snapshots, l.Versions, l.Deleted, l.Orphans, l.Uncommitted = of.snapshots, of.versions, of.deleted, of.orphans, of.uncommitted
	progress, err := t.list(ctx, listCommand, l, listArgs{l}, visit)
	switch {
	case err != nil || l.Limit == 0:
		return err == nil, err
	case progress != Done:
		s.at, s.sum = l.From, s.sum+l.identity
		return false, nil
	}
	sum := s.sum + l.identity
	decided = beginsPass || s.passes > 0 && sum == s.lastSum || !l.identifies
	s.at, s.passes, s.sum, s.lastSum = s.start, s.passes+1, 0, sum
	return decided, nil
}

// FindAny shows visit one of the blobs that have a prefix. If it does not, there has been an instant at which there was none.
func (t Container) FindAny(ctx context.Context, prefix string, visit func(*Entry)) (err error) {
	start := keys.AppendEscaped(nil, prefix)
	search := prefixSearch{prefix: prefix, start: start, at: start}
	for decided := false; !decided && err == nil; {
		decided, err = search.step(ctx, t, sought{}, visit)
	}
	return err
}

// goOnWithSearch is List for a listing that stands at the start of a prefix which it is searching.
func (t Container) goOnWithSearch(ctx context.Context, l *Listing, visit func(*Entry)) (Progress, error) {
	found := false
	if decided, err := l.search.step(ctx, t, l.sought(), func(*Entry) { found = true }); !decided {
		return Paused, err
	}
	prefix := []byte(l.search.prefix)
	l.search = prefixSearch{}
	if found && l.Limit == 0 {
		return Full, nil
	} else if found {
		visit(&Entry{Name: prefix, IsPrefix: true})
		l.Limit--
	}
	l.From = keys.Prefixed(keys.AppendEscaped(nil, prefix)).End
	if len(l.From) == 0 || !bytes.HasPrefix(l.From, keys.AppendEscaped(nil, l.Prefix)) {
		l.From = nil
		return Done, nil
	}
	return Paused, nil
}

// sought is what a listing shows besides the blobs that exist. It implements partition.Interest.
type sought struct{ snapshots, versions, deleted, orphans, uncommitted bool }

func (l *Listing) sought() sought {
	return sought{l.Snapshots, l.Versions, l.Deleted, l.Orphans, l.Uncommitted}
}

// MayReveal lets locks, blocks and the collector's deletes pass, so that none of those keeps a search from ending.
func (s sought) MayReveal(key []byte, deletes bool) bool {
	_, row := keys.Split(key)
	switch {
	case len(row) == 0:
		return false
	case deletes:
		return row[0] == headRow && s.orphans
	}
	return row[0] == headRow || row[0] == snapshotRow && s.snapshots || row[0] == versionRow && (s.versions || s.orphans) || row[0] == stageRow && s.uncommitted
}

// seeksFirstEntry reports whether the listing asks for only one entry, and has found none yet.
func (l *lister) seeksFirstEntry() bool {
	return l.Limit == 1 && len(l.reply) == timeBytes && l.Where == ""
}

// noteEmpty is for the rows that the command has covered, if it seeks its first entry still.
func (l *lister) noteEmpty(covered keys.Interval) {
	if l.seeksFirstEntry() {
		l.identity = l.tx.NoteEmpty(l.sought(), covered, l.showsNothing)
	}
}

// showsNothing gives up on more rows than a command reads. It has skipped those by notes that have ended since.
func (l *lister) showsNothing(within keys.Interval) bool {
	cursor := l.tx.Scan(within)
	for seen := 0; cursor.Next(); seen++ {
		if _, properties, err := l.shown(cursor.Key(), cursor); properties != nil || err != nil || seen > 3*maxListedRows {
			return false
		}
	}
	return cursor.Err() == nil
}
