package catalog

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/wire"
)

// stagedLife is how long a restore from a backup may take. One that is abandoned is discarded after that.
const stagedLife = 30 * 24 * time.Hour

// Stage returns a new generation for a name, which nobody sees until it is published. Its rows can be written meanwhile.
func (c *Catalog) Stage(ctx context.Context, account, name string) (generation uint64, err error) {
	if name == "" || strings.ContainsAny(name, "/"+retainedMark) {
		return 0, errName
	}
	a, err := c.ask(ctx, account, name, stage, []byte(name))
	return a.entry.Generation, err
}

// Staging is one call of Stage. Its generation alone does not tell it from another cluster's, which a link may bring here.
type Staging struct {
	Account    string `cbor:"Account"`
	Name       string `cbor:"Name"`
	Generation uint64 `cbor:"Generation"`
	At         int64  `cbor:"At"` // In Unix nanoseconds, or zero for any time.
}

// ErrNotStaged says that a staged generation has been published, has expired, or has been wiped by a link.
var ErrNotStaged = rpc.Errorf(rpc.Invalid, "what this restore had loaded is no longer waiting for it")

// FindStaged returns the staging with its time, and a version of the catalog that has it. It may fail with ErrNotStaged.
func (c *Catalog) FindStaged(ctx context.Context, s Staging) (_ Staging, version uint64, err error) {
	a, err := c.peek(ctx, s.Account, retainedName(s.Name, s.Generation))
	if err != nil {
		return s, 0, err
	}
	at := a.entry.DeletedAt.UnixNano()
	if !a.entry.staged || a.entry.Deleting || s.At != 0 && s.At != at {
		return s, 0, ErrNotStaged
	}
	s.At = at
	return s, a.version, nil
}

// IsPublished reports whether a staging's generation has become that of a live name, or of a soft-deleted one.
func (c *Catalog) IsPublished(ctx context.Context, s Staging) (bool, error) {
	for _, row := range []string{s.Name, retainedName(s.Name, s.Generation)} {
		a, err := c.peek(ctx, s.Account, row)
		if err != nil || a.entry.Generation == s.Generation && !a.entry.staged {
			return err == nil, err
		}
	}
	return false, nil
}

// HasStaged reports whether any of an account's names has a generation that is waiting to be published. It needs format 9.
func (c *Catalog) HasStaged(ctx context.Context, account string) (bool, error) {
	for left := c.service.EntryKeys(account); len(left.Start) > 0; {
		reply, err := c.executor.Execute(ctx, findStaged, partition.Request{Key: left.Start, Args: left.End})
		r := wire.NewReader(reply)
		if found := r.Bool(); found || err != nil {
			return found, err
		}
		left.Start = r.Rest()
	}
	return false, nil
}

// runFindStaged replies whether it has found one, and with the key to go on from, if there is one.
func runFindStaged(tx partition.Tx, request partition.Request) ([]byte, error) {
	rows := tx.Scan(keys.Interval{Start: request.Key, End: request.Args})
	for scanned := 0; rows.Next(); scanned += len(rows.Row().Value) {
		if scanned > maxListBytes {
			return append(wire.AppendBool(nil, false), rows.Key()...), nil
		}
		if entry, err := parseEntry(rows.Row().Value); err != nil || entry.staged {
			return wire.AppendBool(nil, true), err
		}
	}
	return wire.AppendBool(nil, false), rows.Err()
}

// Filling is an executor whose commands are applied only while no client can use the keys of any of some staged generations, all of
// one account. Whatever discards them, or brings them from another site, first raises the minimum version. It is for one goroutine.
type Filling struct {
	catalog  *Catalog
	stagings []Staging
	versions []uint64 // At which each of the first stagings was found.
}

// Filling returns one that must be given a staging before it is used.
func (c *Catalog) Filling() *Filling { return &Filling{catalog: c} }

// Add makes later commands depend on one more generation.
func (f *Filling) Add(s Staging) { f.stagings = append(f.stagings, s) }

// Execute implements partition.Executor.
func (f *Filling) Execute(ctx context.Context, command *partition.Command, request partition.Request) (reply []byte, err error) {
	for range maxAttempts {
		if err := f.lookUp(ctx); err != nil {
			return nil, err
		}
		request.Credentials = []partition.Guard{{Scope: f.catalog.service.Scope(f.stagings[0].Account), Version: slices.Min(f.versions)}}
		reply, err = f.catalog.executor.Execute(ctx, command, request)
		if _, stale := err.(partition.StaleCredential); !stale {
			return reply, err
		}
		f.versions = nil
	}
	return nil, errChurn
}

func (f *Filling) lookUp(ctx context.Context) error {
	const atOnce = 16
	var finding errgroup.Group
	finding.SetLimit(atOnce)
	unknown := f.stagings[len(f.versions):]
	versions := make([]uint64, len(unknown))
	for i, s := range unknown {
		finding.Go(func() (err error) {
			_, versions[i], err = f.catalog.FindStaged(ctx, s)
			return err
		})
	}
	if err := finding.Wait(); err != nil {
		return err
	}
	f.versions = append(f.versions, versions...)
	return nil
}

// Publish makes entry, whose Generation came from Stage, exist as it is given: live, or else
// soft-deleted. Doing so again changes nothing.
func (c *Catalog) Publish(ctx context.Context, account string, entry Entry) error {
	_, err := c.ask(ctx, account, entry.Name, publish, entry.append(nil))
	return err
}

var (
	stage   = &partition.Command{Op: 0x1e, Name: "catalog.stage", Effect: partition.Writes, Run: runStage}
	publish = &partition.Command{Op: 0x1f, Name: "catalog.publish", Effect: partition.Deletes, Run: runPublish}

	findStaged = &partition.Command{Op: 0xb7, Name: "catalog.find-staged", Effect: partition.Reads, Bulk: true, Run: runFindStaged}
)

func runStage(tx partition.Tx, request partition.Request) ([]byte, error) {
	tx.Lock(keys.Boundary(request.Key))
	a, err := load(tx, request.Key)
	if err != nil {
		return nil, err
	}
	a.raiseVersion(tx, request.Key)
	a.outcome, a.entry = done, Entry{Name: string(request.Args), Generation: a.version, staged: true}
	a.entry.startRetention(tx, stagedLife)
	retain(tx, request.Key, a.entry)
	return a.encode(tx.RunTime()), nil
}

func runPublish(tx partition.Tx, request partition.Request) ([]byte, error) {
	tx.Lock(keys.Boundary(request.Key))
	entry, parseErr := parseEntry(request.Args)
	a, liveErr := load(tx, request.Key)
	key := RetainedKey(request.Key, entry.Generation)
	kept, keptErr := load(tx, key)
	if err := cmp.Or(parseErr, liveErr, keptErr); err != nil {
		return nil, err
	}
	switch waiting := kept.entry.staged && !kept.entry.Deleting; {
	case a.outcome == done && a.entry.Generation == entry.Generation, !waiting && (entry.Retained || kept.entry.Retained && !kept.entry.staged):
		a.outcome = done // It has been published already.
	case !waiting:
		a.outcome = missing
	case entry.Retained:
		a.outcome = done
		retain(tx, request.Key, entry)
	case a.outcome == done:
		a.outcome = exists
	case a.outcome == missing:
		a.outcome = done
		tx.Delete(key)
		tx.Put(request.Key, partition.Row{Value: entry.append(nil)})
	}
	return a.encode(tx.RunTime()), nil
}
