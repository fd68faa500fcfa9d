package catalog

import (
	"bytes"
	"context"
	"strconv"
	"strings"

	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// A row that is protected may reach a second site before the change to its name's entry that says so. That
// site then keeps a note of its own, which no replica of the entry replaces.

var noteGuarded = &partition.Command{Op: 0xd3, Name: "catalog.note-guarded", Effect: partition.Deletes, Replication: partition.Local, Run: runNoteGuarded}

func guardedKey(catalog, prefix []byte) []byte {
	return keys.AppendRow(bytes.Clone(catalog), guardedRows+string(prefix[len(catalog):]))
}

// NoteGuarded says that the generation with a Prefix has a protected row.
func (c *Catalog) NoteGuarded(ctx context.Context, prefix []byte) error {
	_, err := c.executor.Execute(ctx, noteGuarded, partition.Request{Key: guardedKey([]byte(c.service.Scope(string(keys.Tenant(prefix)))), prefix)})
	return err
}

func runNoteGuarded(tx partition.Tx, request partition.Request) ([]byte, error) {
	tx.Lock(keys.Boundary(request.Key))
	_, noted, err := tx.Get(request.Key)
	if !noted {
		tx.Put(request.Key, partition.Row{})
	}
	return nil, err
}

// IsNotedGuarded is for a command on the account's catalog.
func (s Service) IsNotedGuarded(tx partition.Tx, account string, entry Entry) (bool, error) {
	_, noted, err := tx.Get(guardedKey([]byte(s.Scope(account)), s.Prefix(account, entry.Name, entry.Generation)))
	return noted, err
}

// ForgetGuarded follows the delete of a row of the account's catalog. If that ends a generation, its note goes too.
func (s Service) ForgetGuarded(tx partition.Tx, account string, row []byte) {
	if marked, isMark := strings.CutPrefix(string(row), deletedRows); isMark {
		tx.Delete(guardedKey([]byte(s.Scope(account)), s.markedPrefix(account, marked)))
	}
}

// markedPrefix takes what follows deletedRows in a row's name.
func (s Service) markedPrefix(account, marked string) []byte {
	name, number, _ := strings.Cut(marked, retainedMark)
	generation, _ := strconv.ParseUint(number, 10, 64) // No rows have the generation 0.
	return s.Prefix(account, name, generation)
}
