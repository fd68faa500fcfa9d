// Package withdrawal keeps stored access policies and public access withdrawn when a range goes back, as after a forced recovery
// or a forced seal. It needs format 8.
//
// A front-end that has changed or deleted a resource's rules makes a Note of what is left. Notes are stored beside the
// accounts, and every front-end copies them all to its Memory, from which it stores them again if they are lost.
//
// Invariants:
//  1. A note takes nothing from rules that were set after it was made, so a recovery that has lost nothing changes nothing.
//  2. Lists of notes come to the same, in whatever order and however often they are merged.
//  3. A note is dropped only once a range that loses its change can tell so.
package withdrawal

import (
	"cmp"
	"context"
	"reflect"
	"slices"

	"strake/internal/base"
	"strake/internal/object/access"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/wire"
)

const (
	// An account's notes get a mark after every markEvery, and are cut back to one that keptNotes have followed. At maxNotes, changes wait for that.
	keptNotes, markEvery, maxNotes = 1000, 250, 4000

	// These rows share the accounts' partition key, which no backup holds.
	noteRows    = "w" // And the account.
	versionRow  = "x"
	notesFormat = 1

	pageBytes = 1 << 20
)

// Note says what one of an account's resources was left to grant. One with no Service voids all those that it outranks. See also markService.
type Note struct {
	Service string      `cbor:"Service" json:"service"`
	Name    string      `cbor:"Name" json:"name"`
	Kept    access.Kept `cbor:"Kept" json:"kept"`

	// The higher prevails. Term is that of the account's partition.Standing. Rank is Kept.At, unless that is below an earlier note's.
	Term uint32     `cbor:"Term,omitempty" json:"term,omitempty"`
	Rank base.Ticks `cbor:"Rank" json:"rank"`

	Least uint64 `cbor:"Least,omitempty" json:"least,omitempty"` // The range's partition.Tx.LeastVersion, if it was made at this site.
}

// merge returns the notes that prevail, the latest first.
func merge(a, b []Note) []Note {
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(x, y Note) int {
		return cmp.Or(cmp.Compare(y.Term, x.Term), cmp.Compare(y.Rank, x.Rank), cmp.Compare(y.Kept.At, x.Kept.At), cmp.Compare(x.Service, y.Service), cmp.Compare(x.Name, y.Name),
			cmp.Compare(x.Kept.Public, y.Kept.Public), slices.Compare(x.Kept.Policies, y.Kept.Policies))
	})
	seen := map[Resource]bool{}
	all = slices.DeleteFunc(all, func(n Note) (outranked bool) {
		of := Resource{Service: n.Service, Name: n.Name}
		outranked, seen[of] = seen[of], true
		return outranked
	})
	if i := slices.IndexFunc(all, Note.voidsEarlier); i >= 0 {
		all = all[:i+1]
	}
	return all
}

func (n Note) voidsEarlier() bool { return n.Service == "" }

// Discard ends an account's notes from before a term, in which its rows are being replaced by another site's.
func Discard(ctx context.Context, executor partition.Executor, account string, term uint32) error {
	return Add(ctx, executor, account, []Note{{Term: term}})
}

func get(ctx context.Context, executor partition.Executor, account string) ([]Note, error) {
	return parseNotes(executor.Execute(ctx, getCommand, partition.Request{Key: rowKey(noteRows + account)}))
}

// Shared returns the notes that the account's other site is to Follow.
func Shared(ctx context.Context, executor partition.Executor, account string) ([]Note, error) {
	notes, err := get(ctx, executor, account)
	for i := range notes {
		notes[i].Least = 0
	}
	return slices.DeleteFunc(notes, func(n Note) bool { return n.voidsEarlier() && n.Rank == 0 }), err
}

// Commands are those that run at an owner.
func Commands() []*partition.Command {
	return []*partition.Command{addCommand, getCommand, listCommand, readRangeCommand}
}

var (
	addCommand  = &partition.Command{Op: 0xd4, Name: "withdrawal.add", Effect: partition.Deletes, Run: runAdd}
	getCommand  = &partition.Command{Op: 0xd5, Name: "withdrawal.get", Effect: partition.Reads, Run: runGet}
	listCommand = &partition.Command{Op: 0xd6, Name: "withdrawal.list", Effect: partition.Reads, Run: runList}
)

func rowKey(row string) []byte { return keys.AppendRow(slices.Clip(partition.Secrets.Start), row) }

// parseRow returns the version at which a row was last changed, and its notes as they are encoded. The row may be missing.
func parseRow(value []byte) (version uint64, notes []byte, err error) {
	if len(value) == 0 {
		return 0, nil, nil
	}
	r := wire.NewReader(value)
	if r.Byte() != notesFormat {
		return 0, nil, rpc.Errorf(rpc.Corrupt, "an account's withdrawals have an unknown format")
	}
	return r.Uint(), r.Rest(), r.Err()
}

func parseNotes(encoded []byte, failure error) (notes []Note, err error) {
	if failure != nil || len(encoded) == 0 {
		return nil, failure
	}
	err = wire.Unmarshal(encoded, &notes)
	return notes, err
}

func readVersion(tx partition.Tx) (uint64, error) {
	row, _, err := tx.Get(rowKey(versionRow))
	r := wire.NewReader(row.Value)
	return max(r.Uint(), tx.LeastVersion()), err
}

func runGet(tx partition.Tx, request partition.Request) ([]byte, error) {
	row, _, err := tx.Get(request.Key)
	_, notes, parseErr := parseRow(row.Value)
	return slices.Clone(notes), cmp.Or(err, parseErr)
}

// Add merges notes into an account's stored ones.
func Add(ctx context.Context, executor partition.Executor, account string, notes []Note) error {
	if len(notes) == 0 {
		return nil
	}
	_, err := executor.Execute(ctx, addCommand, partition.Request{Key: rowKey(noteRows + account), Body: wire.Marshal(notes)})
	return err
}

func runAdd(tx partition.Tx, request partition.Request) ([]byte, error) {
	tx.Lock(rowKey(versionRow))
	version, versionErr := readVersion(tx)
	stored, storedErr := parseNotes(runGet(tx, request))
	added, err := parseNotes(request.Body, cmp.Or(versionErr, storedErr))
	if merged := merge(stored, added); err == nil && !reflect.DeepEqual(merged, stored) {
		tx.Put(rowKey(versionRow), partition.Row{Value: wire.AppendUint(nil, version+1)})
		tx.Put(request.Key, partition.Row{Value: append(wire.AppendUint([]byte{notesFormat}, version+1), wire.Marshal(merged)...)})
	}
	return nil, err
}

// versions are that of all the stored notes, and the partition.Tx.LeastVersion of their range.
type versions struct{ latest, least uint64 }

// list returns the notes of the accounts whose rows have changed since a version.
func list(ctx context.Context, executor partition.Executor, since uint64) (v versions, changed map[string][]Note, err error) {
	changed = map[string][]Note{}
	for from, pages := rowKey(noteRows), 0; len(from) > 0 && err == nil; pages++ {
		var reply []byte
		reply, err = executor.Execute(ctx, listCommand, partition.Request{Key: from, Args: wire.AppendUint(nil, since)})
		r := wire.NewReader(reply)
		if ofPage := (versions{r.Uint(), r.Uint()}); pages == 0 {
			v = ofPage
		}
		for account := r.Text(); account != ""; account = r.Text() {
			changed[account], err = parseNotes(r.Bytes(), err)
		}
		from, err = r.Rest(), cmp.Or(err, r.Err())
	}
	return v, changed, err
}

// runList replies with the versions, each account and its notes, an empty field, and the key to go on from if there is one.
func runList(tx partition.Tx, request partition.Request) ([]byte, error) {
	args := wire.NewReader(request.Args)
	latest, err := readVersion(tx)
	since, reply := args.Uint(), wire.AppendUint(wire.AppendUint(nil, latest), tx.LeastVersion())
	if err != nil || since == latest {
		return wire.AppendBytes(reply, ""), err
	}
	rows := tx.Scan(keys.Interval{Start: request.Key, End: keys.Prefixed(rowKey(noteRows)).End})
	for rows.Next() {
		if len(reply) > pageBytes {
			return append(wire.AppendBytes(reply, ""), rows.Key()...), nil
		}
		if version, notes, err := parseRow(rows.Row().Value); err != nil {
			return nil, err
		} else if version > since {
			reply = wire.AppendBytes(wire.AppendBytes(reply, rows.Key()[len(rowKey(noteRows)):]), notes)
		}
	}
	return wire.AppendBytes(reply, ""), rows.Err()
}
