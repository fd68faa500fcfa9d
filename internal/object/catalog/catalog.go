package catalog

import (
	"context"
	"strings"
	"sync"
	"time"

	"strake/internal/object/access"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/wire"
)

// maxAttempts bounds how often one call starts again because of others' deletes.
const maxAttempts = 16

var (
	errChurn = rpc.Errorf(rpc.Unavailable, "names are being deleted faster than they can be looked up")
	errName  = &partition.Refusal{Code: "InvalidResourceName"}
)

// Catalog is a front-end's view of one service's names, in all accounts. Its
// methods fail with a *partition.Refusal that has the service's code if a name
// is missing.
type Catalog struct {
	service  Service
	executor partition.Executor

	mu     sync.RWMutex
	places map[placeKey]*Place
}

// New makes a catalog with an empty cache.
func New(service Service, executor partition.Executor) *Catalog {
	return &Catalog{service: service, executor: executor, places: map[placeKey]*Place{}}
}

// Create adds an entry with the given Name, Access and Properties, and returns it whole.
func (c *Catalog) Create(ctx context.Context, account string, entry Entry) (Entry, error) {
	if entry.Name == "" || strings.ContainsAny(entry.Name, "/"+retainedMark) {
		return Entry{}, errName
	}
	a, err := c.ask(ctx, account, entry.Name, create, entry.append(nil))
	return a.entry, err
}

// Get returns the entry as it is now.
func (c *Catalog) Get(ctx context.Context, account, name string) (Entry, error) {
	a, err := c.ask(ctx, account, name, lookUp, nil)
	return a.entry, err
}

// SetAccess replaces an entry's Access.
func (c *Catalog) SetAccess(ctx context.Context, account, name string, rules access.Rules) (Entry, error) {
	entry, _, err := c.Run(ctx, account, name, setAccess, rules.Append(nil))
	return entry, err
}

// Delete removes a name and all that it holds.
func (c *Catalog) Delete(ctx context.Context, account, name string) error {
	_, _, err := c.Run(ctx, account, name, mark, nil)
	return err
}

// Run runs a command made by EntryCommand, and returns the entry as the command
// left it, and its reply. If the command set Deleting, the name is gone on return.
func (c *Catalog) Run(ctx context.Context, account, name string, command *partition.Command, args []byte) (Entry, []byte, error) {
	a, err := c.ask(ctx, account, name, command, args)
	if err == nil && a.entry.Deleting {
		if err := c.finishDelete(ctx, account, a); err != nil {
			return Entry{}, nil, rpc.Errorf(rpc.Unknown, "%s is marked, and will yet be deleted: %v", name, err)
		}
	}
	return a.entry, a.reply, err
}

// ask runs a command on one entry, after finishing any delete that is in its way.
func (c *Catalog) ask(ctx context.Context, account, name string, command *partition.Command, args []byte) (answer, error) {
	request := partition.Request{Key: c.service.entryKey(account, name), Args: args}
	for range maxAttempts {
		reply, err := c.executor.Execute(ctx, command, request)
		if err != nil {
			return answer{}, err
		}
		a, err := parseAnswer(reply)
		switch {
		case err != nil, a.outcome == done:
			return a, err
		case a.outcome == missing:
			c.forget(account, name)
			return answer{}, &partition.Refusal{Code: c.service.NotFound}
		case a.outcome == exists:
			return answer{}, &partition.Refusal{Code: c.service.Exists}
		}
		// Whatever becomes of the other's delete, this request has not been applied.
		if err := c.finishDelete(ctx, account, a); err != nil {
			return answer{}, rpc.Errorf(rpc.Unavailable, "%s is being deleted: %v", name, err)
		}
	}
	return answer{}, errChurn
}

// finishDelete takes the steps that follow the marking of an entry. Each is
// safe to repeat, at any later time. The ranges may split and merge meanwhile,
// since their successors inherit the floor.
func (c *Catalog) finishDelete(ctx context.Context, account string, a answer) error {
	ctx = partition.WithCaller(ctx, nil) // The mark was the client's write. Its hanging up cannot take that back.
	prefix := c.service.Prefix(account, a.entry.Name, a.entry.Generation)
	args := wire.AppendBytes(wire.AppendUint(wire.AppendBytes(nil, c.service.Scope(account)), a.version), prefix)
	args = wire.AppendBool(args, a.entry.Keep > 0)
	for left := keys.Prefixed(prefix); len(left.Start) > 0 && !left.Empty(); {
		end, err := c.executor.Execute(ctx, evict, partition.Request{Key: left.Start, Args: args})
		if err != nil {
			return err
		}
		left.Start = end
	}
	c.forget(account, a.entry.Name)
	_, err := c.executor.Execute(ctx, remove, partition.Request{
		Key: c.service.entryKey(account, a.entry.rowName()), Args: wire.AppendUint(nil, a.entry.markedAt),
	})
	return err
}

// Touch has the range of a key log a write that changes nothing, to show that it can.
func Touch(ctx context.Context, executor partition.Executor, key []byte) error {
	const scope, keep = "$touch", true // A floor of 0 admits every request.
	args := wire.AppendBool(wire.AppendBytes(wire.AppendUint(wire.AppendBytes(nil, scope), 0), scope), keep)
	_, err := executor.Execute(ctx, evict, partition.Request{Key: key, Args: args})
	return err
}

// ResumeDeletes finishes the deletes in an account that were begun and then left.
func (c *Catalog) ResumeDeletes(ctx context.Context, account string) error {
	names, err := c.executor.Execute(ctx, listDeleted, partition.Request{Key: c.service.entryKey(account, "")})
	for r := wire.NewReader(names); err == nil && r.Len() > 0; {
		if _, err = c.Get(ctx, account, r.Text()); c.isNotFound(err) {
			err = nil
		}
	}
	return err
}

func (c *Catalog) isNotFound(err error) bool {
	refusal, ok := err.(*partition.Refusal)
	return ok && refusal.Code == c.service.NotFound
}

// List returns up to limit entries whose names start with prefix and are not
// before from, in the order of their names in lower case. Next is the name to
// go on from, or "" at the end. A page may be short.
func (c *Catalog) List(ctx context.Context, account, prefix, from string, limit int) (entries []Entry, next string, err error) {
	return c.list(ctx, account, prefix, from, limit, false)
}

// ListAll is List, with the entries that have been soft-deleted too.
func (c *Catalog) ListAll(ctx context.Context, account, prefix, from string, limit int) (entries []Entry, next string, err error) {
	return c.list(ctx, account, prefix, from, limit, true)
}

func (c *Catalog) list(ctx context.Context, account, prefix, from string, limit int, withRetained bool) (entries []Entry, next string, err error) {
	reply, err := c.executor.Execute(ctx, list, partition.Request{
		Key:  c.service.entryKey(account, from),
		Args: wire.AppendBool(wire.AppendUint(wire.AppendBytes(nil, strings.ToLower(prefix)), uint64(limit)), withRetained),
	})
	if err != nil {
		return nil, "", err
	}
	r := wire.NewReader(reply)
	asOf := time.Unix(0, r.Int()).UTC()
	for encoded := r.Bytes(); len(encoded) > 0; encoded = r.Bytes() {
		entry, err := parseEntry(encoded)
		entry.AsOf = asOf
		if err == nil && entry.Deleting {
			entry, err = c.Get(ctx, account, entry.rowName())
		}
		if err == nil && !entry.staged {
			entries = append(entries, entry)
		} else if err != nil && !c.isNotFound(err) {
			return nil, "", err
		}
	}
	return entries, string(r.Rest()), r.Err()
}
