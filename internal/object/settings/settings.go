// Package settings keeps what Azure calls a service's properties: named
// sections, each of which is replaced as a whole. What they say is the front-end's affair.
//
// An account's sections, for all its services, lie under one partition key:
// the account's name, which no key of its data is.
package settings

import (
	"context"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/wire"
)

// Commands are those that run at the owner of an account's settings.
func Commands() []*partition.Command { return []*partition.Command{get, set, drop} }

var (
	get  = &partition.Command{Op: 0x1a, Name: "settings.get", Effect: partition.Reads, Run: runGet}
	set  = &partition.Command{Op: 0x1b, Name: "settings.set", Effect: partition.Writes, Creates: true, Run: runSet}
	drop = &partition.Command{Op: 0x1c, Name: "settings.clear", Effect: partition.Deletes, Run: runClear}
)

const sectionFormat = 1

// Sections are a service's settings, by name.
type Sections map[string][]byte

// Prefix starts the keys of all of an account's sections.
func Prefix(account string) []byte { return keys.AppendRow(keys.AppendEscaped(nil, account), "") }

// prefix starts the keys of one service's sections.
func prefix(account, service string) []byte { return append(Prefix(account), service+"/"...) }

// Get returns the sections that have been set.
func Get(ctx context.Context, executor partition.Executor, account, service string) (Sections, error) {
	reply, err := executor.Execute(ctx, get, partition.Request{Key: prefix(account, service)})
	if err != nil {
		return nil, err
	}
	sections, r := Sections{}, wire.NewReader(reply)
	for r.Len() > 0 {
		name, value := r.Text(), r.Bytes()
		if len(value) == 0 || value[0] != sectionFormat {
			return nil, rpc.Errorf(rpc.Corrupt, "the setting %s has an unknown format", name)
		}
		sections[name] = value[1:]
	}
	return sections, r.Err()
}

func runGet(tx partition.Tx, request partition.Request) (reply []byte, err error) {
	cursor := tx.Scan(keys.Prefixed(request.Key))
	for cursor.Next() {
		reply = wire.AppendBytes(wire.AppendBytes(reply, cursor.Key()[len(request.Key):]), cursor.Row().Value)
	}
	return reply, cursor.Err()
}

// Set replaces the given sections together, and leaves the others.
func Set(ctx context.Context, executor partition.Executor, account, service string, sections Sections) error {
	var args []byte
	for name, value := range sections {
		args = wire.AppendBytes(wire.AppendBytes(args, name), append([]byte{sectionFormat}, value...))
	}
	_, err := executor.Execute(ctx, set, partition.Request{Key: prefix(account, service), Args: args})
	return err
}

func runSet(tx partition.Tx, request partition.Request) ([]byte, error) {
	tx.Lock(keys.Boundary(request.Key))
	r := wire.NewReader(request.Args)
	for r.Len() > 0 {
		tx.Put([]byte(string(request.Key)+r.Text()), partition.Row{Value: r.Bytes()})
	}
	return nil, r.Err()
}

// Clear removes all of an account's settings.
func Clear(ctx context.Context, executor partition.Executor, account string) error {
	_, err := executor.Execute(ctx, drop, partition.Request{Key: keys.AppendRow(keys.AppendEscaped(nil, account), "")})
	return err
}

func runClear(tx partition.Tx, request partition.Request) ([]byte, error) {
	tx.Lock(keys.Boundary(request.Key))
	cursor := tx.Scan(keys.Prefixed(request.Key))
	for cursor.Next() {
		tx.Delete(cursor.Key())
	}
	return nil, cursor.Err()
}
