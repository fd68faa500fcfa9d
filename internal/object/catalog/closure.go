package catalog

import (
	"context"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/retry"
	"strake/internal/rpc"
	"strake/internal/wait"
	"strake/internal/wire"
)

// These times decide only who waits for whom. Nothing that is promised rests on them.
const (
	// closeTime is how long a delete tries to shut caches out, which leaves its request time to end it.
	closeTime = 5 * time.Second
	// closureLife is how long others wait for a delete before they call it off.
	closureLife = closeTime + time.Second
)

// closureBackoff paces the lookups of a name whose delete is under way.
var closureBackoff = retry.Backoff{First: 2 * time.Millisecond, Limit: 200 * time.Millisecond}

// closure is a delete that has begun, and can still be called off. While it stands nobody is given
// the name's Place, so a range whose minimum version has reached its version takes no request for the name.
type closure struct {
	version uint64 // The catalog's when it began, which tells one from the next. Zero if there is none.
	until   int64  // When others may call it off, in Unix nanoseconds of run time.
	reached []byte // The minimum version has been raised for the keys before this, so another attempt can skip those.
}

func (c closure) append(b []byte) []byte {
	return wire.AppendBytes(wire.AppendInt(wire.AppendUint(b, c.version), c.until), c.reached)
}

func readClosure(r *wire.Reader) closure {
	return closure{version: r.Uint(), until: r.Int(), reached: r.Bytes()}
}

// close begins a delete, or joins one that has begun.
func (a *answer) close(tx partition.Tx, key []byte) {
	if a.closure.version == 0 {
		a.raiseVersion(tx, key)
		a.closure.version = a.version
	}
	a.outcome, a.closure.until = closed, tx.RunTime().Add(closureLife).UnixNano()
	tx.Put(closureKey(key), partition.Row{Value: a.closure.append(nil)})
	// The name's rules also admit requests to the catalog itself, such as for a public container's properties.
	rules := rulesScope(keys.Boundary(key), a.entry.Name)
	tx.RaiseMinVersionFor(partition.Guard{Scope: rules.Name, Version: a.closure.version}, rules.Within.Start)
}

// commit is the moment at which a delete takes effect. It frees the name.
func (a *answer) commit(tx partition.Tx, key []byte) {
	tx.Delete(key)
	tx.Delete(closureKey(key))
	if a.entry.Keep > 0 {
		a.entry.startRetention(tx, a.entry.Keep)
		retain(tx, key, a.entry)
	} else {
		a.mark(tx, RetainedKey(key, a.entry.Generation))
	}
}

// shutOut raises the minimum version to the closure's version in all of the name's ranges. Those include
// the ranges where a later generation will lie, which the name's old rules must not admit anybody to.
func (c *Catalog) shutOut(ctx context.Context, account string, a *answer) (err error) {
	e := eviction{minVersion: partition.Guard{Scope: c.service.Scope(account), Version: a.closure.version}}
	within := c.service.RulesScope(account, a.entry.Name).Within
	e.prefix = within.Start
	a.closure.reached, err = e.apply(ctx, c.executor, within.Intersect(keys.Interval{Start: a.closure.reached}))
	if err != nil {
		return rpc.Errorf(rpc.Unavailable, "%s has not been deleted, since not all of it could be reached: %v", a.entry.Name, err)
	}
	return nil
}

// lookUpOpen looks up a name that is not being deleted. It waits for a delete that is under way,
// since a name in use could otherwise never be deleted, and calls off one that has been left.
func (c *Catalog) lookUpOpen(ctx context.Context, account, name string) (answer, error) {
	began := time.Now()
	for polls := 0; time.Since(began) < 2*closureLife; polls++ {
		a, err := c.ask(ctx, account, name, lookUp, nil)
		switch {
		case err != nil || a.closure.version == 0:
			return a, err
		case a.closure.until <= a.entry.AsOf.UnixNano() || time.Since(began) >= closureLife:
			err = c.release(ctx, account, name, a.closure, true)
		default:
			err = wait.Sleep(ctx, closureBackoff.Pause(polls))
		}
		if err != nil {
			return answer{}, rpc.Errorf(rpc.Unavailable, "a delete of %s is under way: %v", name, err)
		}
	}
	return answer{}, errChurn
}

// release says that a closure is not worth waiting for. Unless it is called off too, the next
// attempt at the delete goes on from where this one stopped.
func (c *Catalog) release(ctx context.Context, account, name string, which closure, callOff bool) error {
	_, err := c.executor.Execute(partition.WithCaller(ctx, nil), release, partition.Request{
		Key: c.service.entryKey(account, name), Args: wire.AppendBool(which.append(nil), callOff),
	})
	return err
}

var release = &partition.Command{Op: 0x90, Name: "catalog.release", Effect: partition.Deletes, Replication: partition.Local, Run: runRelease}

func runRelease(tx partition.Tx, request partition.Request) ([]byte, error) {
	tx.Lock(keys.Boundary(request.Key))
	r := wire.NewReader(request.Args)
	which, callOff := readClosure(&r), r.Bool()
	switch a, err := load(tx, request.Key); {
	case err != nil || a.closure.version != which.version:
		return nil, err
	case callOff:
		tx.Delete(closureKey(request.Key))
	default:
		which.until = 0
		tx.Put(closureKey(request.Key), partition.Row{Value: which.append(nil)})
	}
	return nil, r.Err()
}
