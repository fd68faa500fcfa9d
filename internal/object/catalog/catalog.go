package catalog

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"strake/internal/partition"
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
	claimID  uint64 // Of the import that it writes for, if any.
	passID   uint64 // Of that import's pass.
	isJobs   bool   // See ForJob.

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

// Version rises whenever the account gets a new entry.
func (c *Catalog) Version(ctx context.Context, account string) (uint64, error) {
	a, err := c.peek(ctx, account, "")
	return a.version, err
}

// peek returns a row's entry in whatever state it is.
func (c *Catalog) peek(ctx context.Context, account, rowName string) (answer, error) {
	reply, err := c.executor.Execute(ctx, lookUp, partition.Request{Key: c.service.entryKey(account, rowName)})
	if err != nil {
		return answer{}, err
	}
	return parseAnswer(reply)
}

// Run runs a command made by EntryCommand, and returns the entry as the command left it, and its reply.
func (c *Catalog) Run(ctx context.Context, account, name string, command *partition.Command, args []byte) (Entry, []byte, error) {
	a, err := c.run(ctx, account, name, Deletion{Command: command, Args: func(uint64) ([]byte, error) { return args, nil }})
	return a.entry, a.reply, err
}

// run takes a command that sets Deleting through its closure.
func (c *Catalog) run(ctx context.Context, account, name string, d Deletion) (answer, error) {
	closing, cancel := context.WithTimeout(ctx, closeTime)
	defer cancel()
	var shut answer // The one whose closure this call has taken to the ranges.
	send := func() (answer, error) {
		own, err := d.Args(shut.settings)
		if err != nil {
			return answer{}, err
		}
		return c.ask(ctx, account, name, d.Command, append(wire.AppendUint(wire.AppendUint(nil, shut.closure.version), shut.settings), own...))
	}
	a, err := send()
	for attempts := 1; err == nil && a.outcome == closed; attempts++ {
		overtaken := attempts > 1 && a.entry.Generation != shut.entry.Generation
		shut = a
		if overtaken { // Another delete came first, so the name was missing for a moment.
			err = &partition.Refusal{Code: c.service.NotFound}
		} else if attempts == maxAttempts {
			err = errChurn
		} else if err = c.shutOut(closing, account, &shut); err == nil {
			err = c.admit(closing, account, d, shut.entry)
		}
		if err == nil {
			a, err = send()
		}
	}
	if err != nil && shut.outcome == closed {
		_ = c.release(ctx, account, name, shut.closure, false) // It only spares others a wait.
	}
	return a, err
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
		case err != nil, a.outcome == done, a.outcome == closed:
			return a, err
		case a.outcome == missing:
			c.forget(account, name)
			return answer{}, &partition.Refusal{Code: c.service.NotFound}
		case a.outcome == exists:
			return answer{}, &partition.Refusal{Code: c.service.Exists}
		}
		// Whatever becomes of the other's delete, this request has not been applied.
		err = c.finishDelete(ctx, account, a)
		if _, putOff := errors.AsType[*partition.Refusal](err); putOff && a.entry.Retained { // It is in the way of no name.
			return answer{}, &partition.Refusal{Code: c.service.NotFound}
		}
		if err != nil {
			return answer{}, rpc.Errorf(rpc.Unavailable, "%s is being deleted: %v", name, err)
		}
	}
	return answer{}, errChurn
}

func (c *Catalog) isNotFound(err error) bool {
	refusal, ok := err.(*partition.Refusal)
	return ok && refusal.Code == c.service.NotFound
}

// List returns up to limit entries whose names start with prefix and are not
// before from, in the order of their names in lower case. Next is the name to
// go on from, or "" at the end. A page may be short.
func (c *Catalog) List(ctx context.Context, account, prefix, from string, limit int) (entries []Entry, next string, err error) {
	return c.list(ctx, account, prefix, from, limit, false, false)
}

// ListAll is List, with the entries that have been soft-deleted too.
func (c *Catalog) ListAll(ctx context.Context, account, prefix, from string, limit int) (entries []Entry, next string, err error) {
	return c.list(ctx, account, prefix, from, limit, true, false)
}

// ListEachGeneration is ListAll, but misses no generation that is soft-deleted or undeleted between its pages. It may repeat one.
func (c *Catalog) ListEachGeneration(ctx context.Context, account, from string, limit int) (entries []Entry, next string, err error) {
	return c.list(ctx, account, "", from, limit, true, true)
}

func (c *Catalog) list(ctx context.Context, account, prefix, from string, limit int, withRetained, repeatsLive bool) (entries []Entry, next string, err error) {
	reply, err := c.executor.Execute(ctx, list, partition.Request{
		Key:  c.service.entryKey(account, from),
		Args: wire.AppendBool(wire.AppendBool(wire.AppendUint(wire.AppendBytes(nil, strings.ToLower(prefix)), uint64(limit)), withRetained), repeatsLive),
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
