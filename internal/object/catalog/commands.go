package catalog

import (
	"bytes"
	"cmp"
	"strings"
	"time"

	"strake/internal/object/access"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wire"
)

// Commands are the catalog's own. Those made by EntryCommand are their services' to list.
func Commands() []*partition.Command {
	return []*partition.Command{create, lookUp, list, listDeleted, mark, setAccess, dropAccess, narrowAccess, evict, remove, restore, stage, findStaged, publish, release, enforce,
		take, swap, evictReplica, leap, noteGuarded, listRevocations, endRevocation, access.EmptyRead}
}

var (
	create      = &partition.Command{Op: 0x10, Name: "catalog.create", Effect: partition.Writes, Creates: true, Run: runCreate}
	lookUp      = &partition.Command{Op: 0x11, Name: "catalog.look-up", Effect: partition.Reads, Run: runLookUp}
	list        = &partition.Command{Op: 0x12, Name: "catalog.list", Effect: partition.Reads, Bulk: true, Footprint: partition.Times(10), Run: runList}
	listDeleted = &partition.Command{Op: 0x13, Name: "catalog.list-deleted", Effect: partition.Reads, Run: runListDeleted}
	evict       = &partition.Command{Op: 0x14, Name: "catalog.evict", Effect: partition.Deletes, Run: runEvict}
	remove      = &partition.Command{Op: 0x15, Name: "catalog.remove", Effect: partition.Deletes, Run: runRemove}

	mark = EntryCommand(0x16, "catalog.mark", partition.Deletes, func(_ partition.Tx, e *Entry, _ []byte) ([]byte, error) {
		e.Deleting = true
		return nil, nil
	})
	setAccess = EntryCommand(0x17, "catalog.set-access", partition.Deletes, func(tx partition.Tx, e *Entry, args []byte) ([]byte, error) {
		r := wire.NewReader(args)
		e.Access, e.Modified = access.Read(&r), tx.Now()
		return nil, r.Err()
	})
)

// outcome says what a command on one entry found. Values are part of the wire format.
type outcome byte

const (
	done    outcome = 0
	missing outcome = 1
	exists  outcome = 2 // So it cannot be created.
	marked  outcome = 3 // Somebody else's delete must be finished first.
	closed  outcome = 4 // The command would delete it, and must come again once its closure has shut caches out.
)

// answer is the reply of a command on one entry.
type answer struct {
	outcome  outcome
	version  uint64
	settings uint64 // See Enforce.
	closure  closure
	entry    Entry
	reply    []byte
}

func (a answer) encode(now time.Time) []byte {
	b := wire.AppendInt(wire.AppendUint([]byte{byte(a.outcome)}, a.version), now.UnixNano())
	return append(wire.AppendBytes(a.closure.append(wire.AppendUint(b, a.settings)), a.entry.append(nil)), a.reply...)
}

func parseAnswer(b []byte) (a answer, err error) {
	r := wire.NewReader(b)
	a.outcome, a.version = outcome(r.Byte()), r.Uint()
	asOf := time.Unix(0, r.Int()).UTC()
	a.settings, a.closure = r.Uint(), readClosure(&r)
	a.entry, err = parseEntry(r.Bytes())
	a.entry.AsOf, a.reply = asOf, r.Rest()
	return a, err
}

// readRow has read decode a row, if there is one.
func readRow(tx partition.Tx, key []byte, read func(*wire.Reader)) error {
	row, found, err := tx.Get(key)
	if err != nil || !found {
		return err
	}
	r := wire.NewReader(row.Value)
	read(&r)
	return r.Err()
}

// load reads the catalog's versions, and the entry at key with its closure.
func load(tx partition.Tx, key []byte) (a answer, err error) {
	if err := cmp.Or(
		readRow(tx, sibling(key, versionRow), func(r *wire.Reader) { a.version = r.Uint() }),
		readRow(tx, sibling(key, settingsRow), func(r *wire.Reader) { a.settings = r.Uint() }),
		readRow(tx, closureKey(key), func(r *wire.Reader) { a.closure = readClosure(r) }),
	); err != nil {
		return a, err
	}
	a.version = max(a.version, tx.LeastVersion())
	row, found, err := tx.Get(key)
	if err != nil || !found {
		a.outcome = missing
		return a, err
	}
	a.entry, err = parseEntry(row.Value)
	if a.entry.Deleting {
		a.outcome = marked
	} else if a.entry.Retained {
		a.outcome = missing
	}
	return a, err
}

func (a *answer) raiseVersion(tx partition.Tx, key []byte) {
	a.version++
	tx.Put(sibling(key, versionRow), partition.Row{Value: wire.AppendUint(nil, a.version)})
}

// mark stores the entry at key, a retained one's, as one whose rows are to be discarded.
func (a *answer) mark(tx partition.Tx, key []byte) {
	e := &a.entry
	e.Deleting, e.Retained, e.Keep, e.DeletedAt, e.markedAt = true, true, 0, tx.Now(), a.version
	tx.Put(key, partition.Row{Value: e.append(nil)})
	tx.Put(deletedKey(key), partition.Row{Value: []byte(e.rowName())})
}

func runLookUp(tx partition.Tx, request partition.Request) ([]byte, error) {
	a, err := load(tx, request.Key)
	tx.DependOn(a.entry.Lapses)
	return a.encode(tx.RunTime()), err
}

func runCreate(tx partition.Tx, request partition.Request) ([]byte, error) {
	tx.Lock(keys.Boundary(request.Key))
	a, err := load(tx, request.Key)
	if err != nil {
		return nil, err
	}
	switch a.outcome {
	case done:
		a.outcome = exists
	case missing:
		if a.entry, err = parseEntry(request.Args); err != nil {
			return nil, err
		}
		a.raiseVersion(tx, request.Key)
		a.outcome, a.entry.Generation, a.entry.Modified = done, a.version, tx.Now()
		tx.Put(request.Key, partition.Row{Value: a.entry.append(nil)})
	}
	return a.encode(tx.RunTime()), nil
}

// EntryCommand makes a command for Catalog.Run. Change is called under the
// entry's lock, and only if the entry exists. It may alter the entry's Modified,
// Access, Properties, Policy and Claim, or set Deleting; unless it fails, the entry is stored.
// A command that alters Access, Policy or Claim is for RunAndEnforce. A change that deletes is called at least twice, and only the last call counts.
func EntryCommand(op partition.Op, name string, effect partition.Effect,
	change func(tx partition.Tx, entry *Entry, args []byte) (reply []byte, err error)) *partition.Command {
	run := func(tx partition.Tx, request partition.Request) ([]byte, error) {
		tx.Lock(keys.Boundary(request.Key))
		a, err := load(tx, request.Key)
		if err != nil || a.outcome != done {
			return a.encode(tx.RunTime()), err
		}
		r := wire.NewReader(request.Args)
		shutOut, settings := r.Uint(), r.Uint()
		oldRules, oldPolicy, oldClaim := a.entry.Access.Append(nil), a.entry.Policy, a.entry.Claim.append(nil)
		a.reply, err = change(tx, &a.entry, r.Rest())
		switch {
		case err != nil:
			return nil, err
		case !a.entry.Deleting:
			tx.Put(request.Key, partition.Row{Value: a.entry.append(nil)})
			if !bytes.Equal(a.entry.Policy, oldPolicy) {
				a.revokePolicy(tx, request.Key)
			} else if !bytes.Equal(a.entry.Access.Append(nil), oldRules) || !bytes.Equal(a.entry.Claim.append(nil), oldClaim) {
				a.revokeRules(tx, request.Key)
			}
		case shutOut != 0 && shutOut == a.closure.version && settings == a.settings:
			a.commit(tx, request.Key)
		default:
			a.close(tx, request.Key)
		}
		return a.encode(tx.RunTime()), nil
	}
	return &partition.Command{Op: op, Name: name, Effect: effect, Run: run}
}

// runRemove drops a marked entry, unless another has.
func runRemove(tx partition.Tx, request partition.Request) ([]byte, error) {
	tx.Lock(keys.Boundary(request.Key))
	a, err := load(tx, request.Key)
	if r := wire.NewReader(request.Args); err == nil && a.outcome == marked && a.entry.markedAt == r.Uint() {
		tx.Delete(request.Key)
		tx.Delete(deletedKey(request.Key))
	}
	return nil, err
}

const (
	// maxListBytes ends a page early if its entries are large.
	maxListBytes = 4 << 20
	// maxListedDeletes bounds one call's share of the unfinished deletes.
	maxListedDeletes = 100
)

// runList replies with the time, the entries from the request's key on, an empty
// field, and the name that comes next.
func runList(tx partition.Tx, request partition.Request) ([]byte, error) {
	r := wire.NewReader(request.Args)
	prefix, limit, withRetained := r.Text(), r.Uint(), r.Bool()
	reply := wire.AppendInt(nil, tx.RunTime().UnixNano())
	if r.Err() != nil {
		return wire.AppendBytes(reply, ""), r.Err()
	}
	if r.Len() > 0 && r.Bool() {
		live, err := liveEntryAround(tx, request.Key)
		if err != nil {
			return nil, err
		} else if len(live) > 0 {
			reply = wire.AppendBytes(reply, live)
		}
	}
	cursor := scanEntries(tx, keys.Prefixed(sibling(request.Key, entryRows+prefix)), request.Key, withRetained)
	for scanned := 0; cursor.Next(); scanned += len(cursor.Row().Value) {
		_, row := keys.Split(cursor.Key())
		shown := withRetained || !bytes.Contains(row, []byte(retainedMark))
		var entry Entry
		if shown {
			entry, _ = parseEntry(cursor.Row().Value) // The caller refuses one that is malformed.
			shown = !entry.staged || entry.Deleting
		}
		if limit == 0 && shown || scanned > maxListBytes {
			return append(wire.AppendBytes(reply, ""), row[len(entryRows):]...), nil
		}
		if shown {
			tx.DependOn(entry.Lapses)
			reply, limit = wire.AppendBytes(reply, cursor.Row().Value), limit-1
		}
	}
	return wire.AppendBytes(reply, ""), cursor.Err()
}

// liveEntryAround returns a name's live entry, if key lies among its retained ones. An undelete may have moved one of those there.
func liveEntryAround(tx partition.Tx, key []byte) ([]byte, error) {
	_, row := keys.Split(key)
	live, _, among := strings.Cut(string(row), retainedMark)
	if !among {
		return nil, nil
	}
	stored, _, err := tx.Get(sibling(key, live))
	return stored.Value, err
}

func runListDeleted(tx partition.Tx, request partition.Request) (names []byte, err error) {
	cursor := tx.Scan(keys.Prefixed(deletedKey(request.Key)))
	for n := 0; n < maxListedDeletes && cursor.Next(); n++ {
		names = wire.AppendBytes(names, cursor.Row().Value)
	}
	return names, cursor.Err()
}
