package blob

import (
	"context"
	"slices"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
)

const (
	// renamePrefix starts the partition key of each rename's record, and its ID follows. No account's name starts so.
	// The records of all accounts lie together, so that one scan finds the few that are left.
	renamePrefix = "$renames/"

	renameFormat = 1

	// RenameGrace is how long a rename is left to its own request, and then to each front-end that takes
	// it. It is longer than an intent lock's life, so the locks of one that has died have lapsed.
	RenameGrace = intentLockLife + 2*time.Second

	// MaxReplaced bounds a record's Replaces, and so keeps its row under 200 KiB. Any more go into records of the kind MoreReplaced.
	MaxReplaced = 20_000

	// These bound one command's share of a scan.
	maxScannedRenames, maxScannedRenameBytes = 1000, 1 << 20
)

// Rename is the record of a rename that may have begun. It is stored before the first change, and removed after the last.
type Rename struct {
	ID          string     `cbor:"ID"` // Random.
	Account     string     `cbor:"Account"`
	Source      Path       `cbor:"Source"`
	Destination Path       `cbor:"Destination"`
	Kind        RenameKind `cbor:"Kind"`
	LeaseID     string     `cbor:"LeaseID"` // Of the source.

	// The rest is for a directory. Whoever finishes the rename leaves alone what has been written since it began.
	MovesUpTo  Ticks    `cbor:"MovesUpTo"`  // The latest ChangedAt of a blob that is to be moved.
	MergesInto Ticks    `cbor:"MergesInto"` // For a merge, the Created of the destination's blob.
	Replaces   []uint64 `cbor:"Replaces"`   // The Fingerprint of each file that may be replaced, in order.
	Clashes    bool     `cbor:"Clashes"`    // A name beneath the source is both a file and a prefix.

	Displaced Displacement `cbor:"Displaced"`
	Suspended bool         `cbor:"Suspended"` // It has been at some time, and no request has been at work on it since.
}

// Path names a blob within an account.
type Path struct {
	Container string `cbor:"Container"`
	Name      string `cbor:"Name"`
}

// RenameKind says what a rename does. The numbers are stored.
type RenameKind uint8

// The kinds.
const (
	FileRename      RenameKind = 1 // It has begun if the destination's delivery ends in its ID.
	DirectoryRename RenameKind = 2 // It has begun if the destination's delivery is its ID.
	DirectoryMerge  RenameKind = 3 // Its destination has a blob already, so it begins with its record.
	MoreReplaced    RenameKind = 4 // It only holds more Replaces of another record.

	// A restore has brought back only one of the rename's two containers. See Rename.HalfIn.
	SourceHalf      RenameKind = 5
	DestinationHalf RenameKind = 6

	// These are set only in a stored kind.
	suspendedRename     RenameKind = 1 << 5
	displacementFollows RenameKind = 1 << 6
)

func (r *Rename) code(c *codec) {
	for _, field := range []*string{&r.ID, &r.Account, &r.Source.Container, &r.Source.Name, &r.Destination.Container, &r.Destination.Name, &r.LeaseID} {
		text(c, field)
	}
	kind := r.Kind
	if r.Displaced != (Displacement{}) {
		kind |= displacementFollows
	}
	if r.Suspended {
		kind |= suspendedRename
	}
	number(c, &kind)
	if c.decoding {
		r.Kind, r.Suspended, r.Displaced = kind&^(suspendedRename|displacementFollows), kind&suspendedRename != 0, Displacement{}
	}
	if kind&displacementFollows != 0 {
		r.Displaced.code(c)
	}
	number(c, &r.MovesUpTo)
	number(c, &r.MergesInto)
	list(c, &r.Replaces, func(n *uint64, c *codec) { number(c, n) })
	c.flag(&r.Clashes)
}

// loggedRename is a record's row.
type loggedRename struct {
	Rename
	began, due Ticks // In run time.
}

func (l *loggedRename) code(c *codec) {
	l.Rename.code(c)
	number(c, &l.began)
	number(c, &l.due)
}

func (l *loggedRename) load(row partition.Row) error {
	if len(row.Value) == 0 || row.Value[0] != renameFormat {
		return rpc.Errorf(rpc.Corrupt, "a rename's record is in a format that this version does not know")
	}
	_, err := decode(row.Value[1:], l)
	return err
}

// postpone stores the record, and leaves it to its caller for RenameGrace.
func (l *loggedRename) postpone(tx partition.Tx, key []byte) {
	l.due = TicksOf(tx.TimerStart().Add(RenameGrace))
	tx.Put(key, partition.Row{Value: appendEncoded([]byte{renameFormat}, l)})
}

func (l *loggedRename) isDue(tx partition.Tx) bool { return l.due <= TicksOf(tx.RunTime()) }

// RenameLog keeps the records of the renames that are under way.
type RenameLog struct{ Executor partition.Executor }

// RenameKeys are those of all the records.
func RenameKeys() keys.Interval { return keys.Prefixed([]byte(renamePrefix)) }

func renameKey(id string) []byte {
	return keys.AppendRow(keys.AppendEscaped([]byte(renamePrefix), id), "")
}

// Put stores a record. It raises MovesUpTo to the present, which covers any blobs that the caller has not looked at.
func (l RenameLog) Put(ctx context.Context, r *Rename) error {
	for _, part := range slices.Backward(r.parts()) {
		if _, err := l.Executor.Execute(ctx, putRenameCommand, partition.Request{Key: renameKey(part.ID), Args: encode(&part)}); err != nil {
			return part.failedPut(err)
		}
	}
	return nil
}

var putRenameCommand = &partition.Command{Op: 0x78, Name: "rename.put", Effect: partition.Writes,
	Run: func(tx partition.Tx, request partition.Request) ([]byte, error) {
		var l loggedRename
		if _, err := decode(request.Args, &l.Rename); err != nil {
			return nil, rpc.Errorf(rpc.Invalid, "a rename's record is malformed")
		}
		tx.Lock(keys.Boundary(request.Key))
		l.MovesUpTo, l.began = max(l.MovesUpTo, TicksOf(tx.RunTime().Add(tx.Skew(l.Account).By))), TicksOf(tx.TimerStart())
		l.postpone(tx, request.Key)
		return nil, nil
	}}

// Get returns a record, or nil if there is none. Only one of the kind MoreReplaced comes with its Replaces.
func (l RenameLog) Get(ctx context.Context, id string) (*Rename, error) {
	reply, err := l.Executor.Execute(ctx, getRenameCommand, partition.Request{Key: renameKey(id)})
	if err != nil || len(reply) == 0 {
		return nil, err
	}
	r := new(Rename)
	_, err = decode(reply, r)
	return r, err
}

var getRenameCommand = &partition.Command{Op: 0xcb, Name: "rename.get", Effect: partition.Reads, Bulk: true,
	Run: func(tx partition.Tx, request partition.Request) ([]byte, error) {
		row, found, err := tx.Get(request.Key)
		if err != nil || !found {
			return nil, err
		}
		var l loggedRename
		if err := l.load(row); err != nil {
			return nil, err
		}
		if l.Kind != MoreReplaced {
			l.Replaces = nil
		}
		return encode(&l.Rename), nil
	}}

// Suspend sets Suspended in a record, if there is one. The caller must have locked the source.
func (l RenameLog) Suspend(ctx context.Context, id string) error {
	_, err := l.Executor.Execute(ctx, suspendRenameCommand, partition.Request{Key: renameKey(id)})
	return err
}

var suspendRenameCommand = &partition.Command{Op: 0xbd, Name: "rename.suspend", Effect: partition.Deletes, Bulk: true,
	Run: func(tx partition.Tx, request partition.Request) ([]byte, error) {
		l, err := lockRename(tx, request.Key)
		if l != nil {
			l.Suspended = true
			l.postpone(tx, request.Key)
		}
		return nil, err
	}}

// lockRename returns nil if there is no record.
func lockRename(tx partition.Tx, key []byte) (*loggedRename, error) {
	tx.Lock(keys.Boundary(key))
	row, found, err := tx.Get(key)
	if err != nil || !found {
		return nil, err
	}
	l := new(loggedRename)
	if err := l.load(row); err != nil {
		return nil, err
	}
	return l, nil
}

// Drop removes a record, if there is one.
func (l RenameLog) Drop(ctx context.Context, id string) error {
	_, err := l.Executor.Execute(ctx, dropRenameCommand, partition.Request{Key: renameKey(id)})
	return err
}

var dropRenameCommand = &partition.Command{Op: 0x79, Name: "rename.drop", Effect: partition.Deletes,
	Run: func(tx partition.Tx, request partition.Request) ([]byte, error) {
		tx.Lock(keys.Boundary(request.Key))
		var l loggedRename
		row, found, err := tx.Get(request.Key)
		if found && l.load(row) == nil && (l.Kind == DirectoryRename || l.Kind == DirectoryMerge) {
			partition.NoteMove(tx, []byte(EndedRenames(l.Account)))
		}
		tx.Delete(request.Key)
		return nil, err
	}}

// dueRenames is one command's share of a scan.
type dueRenames struct {
	ids  []string
	next []byte
}

func (d *dueRenames) code(c *codec) {
	list(c, &d.ids, func(id *string, c *codec) { text(c, id) })
	c.bytes(&d.next)
}

// Due returns some of the records whose grace is over, from a place on, and where to go on. That is empty at first and at last.
func (l RenameLog) Due(ctx context.Context, from []byte) (ids []string, next []byte, err error) {
	if len(from) == 0 {
		from = []byte(renamePrefix)
	}
	reply, err := l.Executor.Execute(ctx, dueRenamesCommand, partition.Request{Key: from})
	if err != nil {
		return nil, nil, err
	}
	var due dueRenames
	_, err = decode(reply, &due)
	return due.ids, due.next, err
}

var dueRenamesCommand = &partition.Command{Op: 0x7a, Name: "rename.due", Effect: partition.Reads, Run: listDueRenames}

func listDueRenames(tx partition.Tx, request partition.Request) (_ []byte, err error) {
	var due dueRenames
	due.next, err = scanRenames(tx, request.Key, func(l *loggedRename) {
		if l.isDue(tx) {
			due.ids = append(due.ids, l.ID)
		}
	})
	return encode(&due), err
}

// scanRenames visits one command's share of the records from a key on, and returns where to go on.
func scanRenames(tx partition.Tx, from []byte, visit func(*loggedRename)) (next []byte, _ error) {
	within := keys.Prefixed([]byte(renamePrefix))
	within.Start = from
	cursor := tx.Scan(within)
	for seen, size := 0, 0; cursor.Next(); seen++ {
		if seen == maxScannedRenames || size > maxScannedRenameBytes {
			return cursor.Key(), nil
		}
		var l loggedRename
		if err := l.load(cursor.Row()); err != nil {
			return nil, err
		}
		visit(&l)
		size += len(cursor.Row().Value)
	}
	if end := tx.Bounds().End; len(end) > 0 && within.EndsAfter(end) {
		next = end
	}
	return next, cursor.Err()
}

// TakenRename is a record that a front-end has taken, to finish its rename.
type TakenRename struct {
	Rename
	Age time.Duration
}

func (t *TakenRename) code(c *codec) {
	t.Rename.code(c)
	number(c, &t.Age)
}

// Take returns a record and gives it another grace, so that other front-ends leave it alone. It returns nil unless that was due.
func (l RenameLog) Take(ctx context.Context, id string) (*TakenRename, error) {
	reply, err := l.Executor.Execute(ctx, takeRenameCommand, partition.Request{Key: renameKey(id)})
	if err != nil || len(reply) == 0 {
		return nil, err
	}
	taken := new(TakenRename)
	_, err = decode(reply, taken)
	return taken, err
}

var takeRenameCommand = &partition.Command{Op: 0x7b, Name: "rename.take", Effect: partition.Deletes, Bulk: true,
	Run: func(tx partition.Tx, request partition.Request) ([]byte, error) {
		l, err := lockRename(tx, request.Key)
		if l == nil || !l.isDue(tx) {
			return nil, err
		}
		l.postpone(tx, request.Key)
		return encode(&TakenRename{l.Rename, tx.RunTime().Sub(l.began.Time())}), nil
	}}
