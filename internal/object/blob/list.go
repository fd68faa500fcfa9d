package blob

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"strake/internal/buffer"
	"strake/internal/format"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/wire"
)

const (
	// What one command does of a listing, so that it stays a small request.
	maxListedRows  = 10_000
	maxListedBytes = 256 << 10

	usualListedBytes = 16 << 10

	// An entry in XML is up to about this many times as long as it is in a reply.
	listedGrowth = 10
)

// Listing asks for some of a container's blobs, in the order of their names.
type Listing struct {
	Prefix    string
	Delimiter string
	From      []byte // As List left it, or an escaped name to start at.
	Limit     int

	Snapshots   bool
	Versions    bool   // Also previous versions.
	Deleted     bool   // Also what has been soft-deleted.
	Orphans     bool   // Without Versions: also one version of each blob that has no current one.
	Uncommitted bool   // Also blobs that have only uncommitted blocks.
	Where       string // If not empty, a valid tag search that blobs must satisfy.

	search prefixSearch // Of the prefix at From, if one command has not been enough for that.

	identifies bool   // It is a step of such a search, and needs format 9.
	identity   uint64 // Of the notes which say that the step has found nothing.
}

func (l *Listing) code(c *codec) {
	text(c, &l.Prefix)
	text(c, &l.Delimiter)
	c.bytes(&l.From)
	number(c, &l.Limit)
	c.flag(&l.Snapshots)
	c.flag(&l.Versions)
	c.flag(&l.Deleted)
	c.flag(&l.Orphans)
	c.flag(&l.Uncommitted)
	text(c, &l.Where)
}

// listArgs are a listing and, only if that is set, its flag identifies.
type listArgs struct{ *Listing }

func (a listArgs) code(c *codec) {
	a.Listing.code(c)
	if a.identifies || c.decoding && c.in.Len() > 0 {
		c.flag(&a.identifies)
	}
}

// Entry is a blob, a snapshot, a previous version, or a prefix that stands for many.
type Entry struct {
	Name     []byte
	IsPrefix bool
	Snapshot Ticks
	Status
}

// Uncommitted reports whether the entry is a blob that has only uncommitted blocks, and so no properties yet.
func (e *Entry) Uncommitted() bool { return !e.IsPrefix && e.Modified == 0 }

// Progress says why one command's share of a listing ended.
type Progress uint8

// The numbers are part of the wire format.
const (
	Done   Progress = 1 // There are no more entries.
	Full   Progress = 2 // The limit has been reached, and another entry follows.
	Paused Progress = 3 // The range ended, or the command had done enough.
)

// timeBytes is the length of the owner's time, which starts a reply.
const timeBytes = 8

// An entry on the wire is one of these, a name and, but for a prefix, a
// snapshot's time and properties. The last is a Progress, an identity if one was asked for, and where to go on.
const (
	blobEntry   = 1
	prefixEntry = 2
	lastEntry   = 3
)

// List shows visit the entries from l.From on that one range can give in one
// command, and reuses the Entry and its bytes. It lowers l.Limit by their number,
// and moves l.From past them, or empties it if the listing is done.
// From format 9 it never leaves l.From within a prefix. It stays at the start of one until it knows whether that exists.
func (t Container) List(ctx context.Context, l *Listing, visit func(*Entry)) (Progress, error) {
	if start := keys.AppendEscaped(nil, l.Prefix); bytes.Compare(l.From, start) < 0 {
		l.From = start
	}
	if l.Delimiter != "" && l.search.prefix != "" && bytes.Equal(l.From, l.search.start) {
		return t.goOnWithSearch(ctx, l, visit)
	}
	start := l.From
	progress, err := t.list(ctx, listCommand, l, l, visit)
	if err != nil || l.Delimiter == "" || progress == Paused && !t.Format.AtLeast(format.V9) {
		return progress, err
	}
	if prefix := l.prefixAt(l.From); prefix != nil {
		place := slices.MaxFunc([][]byte{keys.AppendEscaped(nil, prefix), start}, bytes.Compare)
		if progress == Paused && bytes.Compare(place, l.From) < 0 {
			l.search = prefixSearch{prefix: string(prefix), start: place, at: place}
		}
		l.From = place
	}
	return progress, nil
}

// EndPage is for a listing that a client will go on with later, and whose page began at start. If that has stopped
// within a prefix, as it can before format 9, it goes back to the start of that, since the prefix may have other blobs by then.
func (l *Listing) EndPage(start []byte) {
	if prefix := l.prefixAt(l.From); prefix != nil {
		if place := keys.AppendEscaped(nil, prefix); bytes.Compare(place, start) > 0 {
			l.From = place
		}
	}
}

// prefixAt is prefixOf for a place in the listing.
func (l *Listing) prefixAt(place []byte) []byte {
	return l.prefixOf(keys.Unescape(keys.Boundary(place)))
}

// prefixOf returns the prefix that stands for a name, or nil if there is none.
func (l *Listing) prefixOf(name []byte) []byte {
	rest, within := bytes.CutPrefix(name, []byte(l.Prefix))
	if i := bytes.Index(rest, []byte(l.Delimiter)); within && i >= 0 && l.Delimiter != "" {
		return name[:len(l.Prefix)+i+len(l.Delimiter)]
	}
	return nil
}

// list sends a command that replies as a listing does.
func (t Container) list(ctx context.Context, command *partition.Command, l *Listing, args message, visit func(*Entry)) (Progress, error) {
	reply, err := awaitingLocks(ctx, func() ([]byte, error) {
		return t.execute(ctx, command, partition.Request{Key: l.From}, new(tagging), func(Settings, ContainerPolicy) []byte { return encode(args) })
	})
	if err != nil {
		return 0, err
	}
	defer buffer.Put(reply)
	c := &codec{decoding: true, in: wire.NewReader(reply)}
	entry := new(Entry)
	var now Ticks
	if header := c.in.Fixed(timeBytes); header != nil {
		now = Ticks(binary.BigEndian.Uint64(header))
	}
	for kind := c.in.Byte(); kind != lastEntry; kind = c.in.Byte() {
		*entry = Entry{Name: c.in.Bytes(), IsPrefix: kind == prefixEntry, Status: Status{Now: now}}
		if !entry.IsPrefix {
			number(c, &entry.Snapshot)
			entry.Properties.code(c)
		}
		if err := c.in.Err(); err != nil {
			return 0, err
		}
		visit(entry)
		l.Limit--
	}
	progress := Progress(c.in.Byte())
	if l.identifies {
		number(c, &l.identity)
	}
	l.From = bytes.Clone(c.in.Rest())
	return progress, c.in.Err()
}

var listCommand = &partition.Command{Op: 0x42, Name: "blob.list", Effect: partition.Reads, Sifts: true, Footprint: partition.Times(listedGrowth), Run: listBlobs}

// lister walks the rows of one container in one range.
type lister struct {
	Listing
	tx             partition.Tx
	containerBytes int // The length of the container's prefix.
	filter         *TagFilter
	wanted         func(*Properties) bool // Nil for all.
	reply          []byte
	progress       Progress
	lastHead       []byte // The boundary of the latest blob whose head was shown.
	lastPrefix     []byte // The one that it was in when it had done enough.

	// Each row is decoded with these, which would otherwise be allocated for it.
	decoder codec
	decoded Properties
}

func listBlobs(tx partition.Tx, request partition.Request) ([]byte, error) {
	var listing Listing
	return runListing(tx, request, listArgs{&listing}, &listing, (*lister).walk)
}

// runListing decodes args, of which listing is a part, and replies with what walk lists.
func runListing(tx partition.Tx, request partition.Request, args message, listing *Listing, walk func(*lister, keys.Interval) (next []byte, err error)) ([]byte, error) {
	l := &lister{tx: tx, progress: Paused, reply: buffer.Get(usualListedBytes)[:timeBytes]}
	defer func() { buffer.Put(l.reply) }()
	_, err := decode(request.Args, args)
	l.Listing = *listing
	if err == nil && l.Where != "" {
		l.filter, err = ParseTagSearch(l.Where)
	}
	if err != nil || !bytes.HasSuffix(request.Key, l.From) {
		return nil, rpc.Errorf(rpc.Invalid, "a listing's arguments are malformed")
	}
	l.containerBytes = len(request.Key) - len(l.From)
	within := keys.Prefixed(keys.AppendEscaped(bytes.Clone(request.Key[:l.containerBytes]), l.Prefix))
	within.Start = request.Key

	var next []byte
	if !within.Empty() {
		if next, err = walk(l, within); err != nil {
			return nil, err
		}
	}
	binary.BigEndian.PutUint64(l.reply, uint64(TicksOf(tx.RunTime())))
	if len(next) == 0 || !within.EndsAfter(next) {
		l.progress, next = Done, nil
	} else {
		next = next[l.containerBytes:]
	}
	l.reply = append(l.reply, lastEntry, byte(l.progress))
	if l.identifies {
		l.reply = wire.AppendUint(l.reply, l.identity)
	}
	return buffer.Join(l.reply, next), nil
}

// walk lists rows, and returns the key to go on from, which is empty past the last range.
func (l *lister) walk(within keys.Interval) (next []byte, err error) {
	cursor, passed := l.tx.Scan(within), bytes.Clone(within.Start)
	for seen := 0; cursor.Next(); seen++ {
		key := cursor.Key()
		if seen == longLookUpRows && l.seeksFirstEntry() {
			if past := l.tx.PastEmpty(l.sought(), key); !bytes.Equal(past, key) {
				cursor.SkipTo(past)
				continue
			}
		}
		// Stopping between a head and its stage would list the blob twice.
		if (seen >= maxListedRows || len(l.reply) > maxListedBytes) && !l.follows(key) {
			if next := l.pauseAt(key, passed, seen); next != nil {
				l.noteEmpty(keys.Interval{Start: within.Start, End: next})
				return next, nil
			}
		}
		if _, row := keys.Split(key); row[0] == versionRow {
			passed = append(append(passed[:0], key...), 0)
		}
		snapshot, properties, err := l.shown(key, cursor)
		switch {
		case err != nil:
			return nil, err
		case properties == nil:
			continue
		case l.Limit == 0:
			l.progress = Full
			return resumeAt(key, passed), nil
		}
		l.Limit--
		if err := l.tx.Reserve(2 * (len(key) + len(properties))); err != nil { // The reply is copied once.
			return nil, err
		}
		if past := l.add(key, snapshot, properties); l.identifies {
			return nil, nil
		} else if past != nil {
			if !within.EndsAfter(past) || !l.tx.Bounds().EndsAfter(past) {
				return past, nil
			}
			cursor.SkipTo(past)
		} else if boundary, row := keys.Split(key); row[0] == versionRow && !l.Versions {
			passed = keys.AppendRow(boundary, []byte{headRow})
			cursor.SkipTo(bytes.Clone(passed))
		}
	}
	if l.identifies && !l.coversPrefix(within) {
		l.noteEmpty(within.Intersect(l.tx.Bounds()))
	}
	return l.tx.Bounds().End, cursor.Err()
}

// coversPrefix reports whether the command has all of the listing's rows before it, so that its snapshot needs no notes.
func (l *lister) coversPrefix(within keys.Interval) bool {
	end := l.tx.Bounds().End
	return (len(end) == 0 || !within.EndsAfter(end)) && bytes.Equal(l.From, keys.AppendEscaped(nil, l.Prefix))
}

// pauseAt is resumeAt for a command that has done enough. It returns nil if that is to finish
// the prefix that it is in, for up to as many rows again, since that prefix would otherwise need a search.
func (l *lister) pauseAt(key, passed []byte, seen int) []byte {
	prefix := l.prefixAt(key[l.containerBytes:])
	switch {
	case prefix != nil && l.lastPrefix != nil && !bytes.Equal(prefix, l.lastPrefix):
		return keys.AppendEscaped(bytes.Clone(key[:l.containerBytes]), prefix)
	case prefix == nil || seen >= 2*maxListedRows:
		return resumeAt(key, passed)
	}
	l.lastPrefix = append(l.lastPrefix[:0], prefix...)
	return nil
}

// resumeAt returns the place from which to go on, if the row at key is the next to be shown, and no version
// from passed on has been. A stage may become a head, and a head the latest version, so either may then be in an earlier row.
func resumeAt(key, passed []byte) []byte {
	boundary, row := keys.Split(key)
	if row[0] < headRow {
		return key
	}
	return slices.MaxFunc([][]byte{keys.AppendRow(boundary, []byte{versionRow}), passed}, bytes.Compare)
}

// follows reports whether key belongs to the blob whose head was seen last.
func (l *lister) follows(key []byte) bool { return bytes.Equal(keys.Boundary(key), l.lastHead) }

// shown returns the encoded properties of the row at key, or nil if the listing
// leaves it out. It moves the cursor past others that are sure to be left out.
func (l *lister) shown(key []byte, cursor partition.Cursor) (snapshot Ticks, properties []byte, err error) {
	boundary, row := keys.Split(key)
	switch {
	case row[0] == headRow:
		if properties, err = l.matching(key, cursor.Row()); properties != nil {
			l.lastHead = append(l.lastHead[:0], boundary...)
		}
	case row[0] == snapshotRow && l.Snapshots:
		snapshot = Ticks(lastNumber(key))
		properties, err = l.matching(key, cursor.Row())
	case row[0] == versionRow && (l.Versions || l.Orphans && l.isOrphan(boundary)):
		properties, err = l.matching(key, cursor.Row())
	case row[0] == snapshotRow || row[0] == versionRow:
		cursor.SkipTo(keys.AppendRow(boundary, []byte{row[0] + 1}))
	case row[0] == stageRow && l.Uncommitted && !l.follows(key):
		var s stage
		_, err = parseRow(cursor.Row(), &s)
		l.tx.DependOn(s.lease.lapses())
		properties = encode(&Properties{Type: BlockBlob, Lease: s.lease})
	default:
		cursor.SkipTo(keys.AfterPartition(key))
	}
	return snapshot, properties, err
}

// isOrphan reports whether a blob has no head. A failure to read fails the command by itself.
func (l *lister) isOrphan(boundary []byte) bool {
	_, found, _ := l.tx.Get(keys.AppendRow(boundary, []byte{headRow}))
	return !found
}

// matching returns the encoded properties in a head's row, if the listing asks for such a head.
func (l *lister) matching(key []byte, row partition.Row) ([]byte, error) {
	properties, err := encodedProperties(row)
	if isDeleted(properties) && !l.Deleted {
		return nil, err
	}
	p := &l.decoded
	if err == nil {
		*p, l.decoder = Properties{}, codec{decoding: true, in: wire.NewReader(properties)}
		p.code(&l.decoder)
		err = l.decoder.in.Err()
	}
	if err != nil || l.filter != nil && !l.filter.Matches(p.Tags) || l.wanted != nil && !l.wanted(p) {
		return nil, err
	}
	if boundary, name := keys.Split(key); name[0] == snapshotRow && p.Deleted == 0 {
		remains, err := applySweep(&rowStore{tx: l.tx, boundary: boundary}, Ticks(lastNumber(key)), p)
		if err != nil || !remains || p.Deleted != 0 && !l.Deleted {
			return nil, err
		} else if p.Deleted != 0 {
			properties = encode(p)
		}
	}
	if isHeadKey(key) {
		if err := (&rowStore{tx: l.tx, boundary: keys.Boundary(key)}).admitReader(p); err != nil && (err != errIntentLocked || !l.isEmpty(key)) {
			return nil, err
		}
	}
	l.tx.DependOn(p.Lease.lapses())
	return properties, nil
}

// isEmpty reports whether this range can tell that nothing lies beneath a directory. Its delete can then count
// as of now, so it need not be hidden. A listing that waited for every delete might never find a moment without one.
func (l *lister) isEmpty(key []byte) bool {
	beneath := keys.Prefixed(append(bytes.Clone(keys.Boundary(key)), '/'))
	if !l.tx.Bounds().EndsAfter(beneath.End) {
		return false
	}
	cursor := l.tx.Scan(beneath)
	return !cursor.Next() && cursor.Err() == nil
}

// add lists the row at key, or the prefix that stands for it. In that case it
// returns the first key past the prefix.
func (l *lister) add(key []byte, snapshot Ticks, properties []byte) (past []byte) {
	name := keys.Unescape(keys.Boundary(key)[l.containerBytes:])
	if prefix := l.prefixOf(name); prefix != nil {
		l.reply = wire.AppendBytes(append(l.reply, prefixEntry), prefix)
		return keys.Prefixed(keys.AppendEscaped(bytes.Clone(key[:l.containerBytes]), prefix)).End
	}
	l.reply = wire.AppendBytes(append(l.reply, blobEntry), name)
	l.reply = append(wire.AppendUint(l.reply, uint64(snapshot)), properties...)
	return nil
}
