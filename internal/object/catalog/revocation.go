package catalog

import (
	"context"
	"errors"

	"strake/internal/object/access"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/wire"
)

// Front-ends cache keys, access rules and CORS rules, and each command carries the versions of those that admitted
// it. A change to one of them takes three steps:
//
//  1. The command that stores the change calls BeginRevocation. That raises the minimum version in its own range, and
//     stores a row beside the change which says what is left to do.
//  2. FinishRevocation raises the minimum version in every range of the credential's scope.
//  3. It deletes the row, unless a later change has replaced it.
//
// The change is reported as done only after step 2. If it is interrupted, ResumeRevocations finds the row.
// Steps 2 and 3 are safe to repeat, at any later time.

const (
	revocationRows   = "r" // And the start of the scope's interval.
	revocationFormat = 1

	// maxListedRevocations bounds one call's share of the unfinished revocations.
	maxListedRevocations = 100
)

var (
	listRevocations = &partition.Command{Op: 0x99, Name: "catalog.list-revocations", Effect: partition.Reads, Run: runListRevocations}
	endRevocation   = &partition.Command{Op: 0x9a, Name: "catalog.end-revocation", Effect: partition.Deletes, Run: runEndRevocation}
)

// revocation is a minimum version that some ranges may still lack.
type revocation struct {
	minVersion partition.Guard
	within     keys.Interval
}

func (v revocation) encode() []byte {
	b := wire.AppendUint(wire.AppendBytes([]byte{revocationFormat}, v.minVersion.Scope), v.minVersion.Version)
	return wire.AppendBytes(wire.AppendBytes(b, v.within.Start), v.within.End)
}

func parseRevocation(b []byte) (revocation, error) {
	r := wire.NewReader(b)
	if format := r.Byte(); format != revocationFormat {
		return revocation{}, rpc.Errorf(rpc.Corrupt, "a revocation has the unknown format %d", format)
	}
	v := revocation{partition.Guard{Scope: r.Text(), Version: r.Uint()}, keys.Interval{Start: r.Bytes(), End: r.Bytes()}}
	return v, r.Err()
}

func revocationKey(home, start []byte) []byte { return sibling(home, revocationRows+string(start)) }

// BeginRevocation is for a command that changes a credential, and holds the lock on the scope's Home.
// The credential's earlier versions are all below the given one.
func BeginRevocation(tx partition.Tx, scope *access.Scope, version uint64) {
	v := revocation{partition.Guard{Scope: scope.Name, Version: version}, scope.Within}
	tx.RaiseMinVersionFor(v.minVersion, scope.Within.Start)
	tx.Put(revocationKey(scope.Home, scope.Within.Start), partition.Row{Value: v.encode()})
}

// FinishRevocation follows a change to a credential. Once it has succeeded, no range runs a command that an earlier version admitted.
func FinishRevocation(ctx context.Context, executor partition.Executor, scope *access.Scope) error {
	key := revocationKey(scope.Home, scope.Within.Start)
	err := finishRevocations(ctx, executor, keys.Interval{Start: key, End: append(key[:len(key):len(key)], 0)})
	if err != nil {
		return errors.Join(ErrNotInForce, rpc.Errorf(rpc.Unknown, "%v", err))
	}
	return nil
}

// ErrNotInForce is the failure of FinishRevocation.
var ErrNotInForce = errors.New("the change is stored, but is not yet in force in a range that is out of reach; it will be soon after that is served again")

// ResumeRevocations finishes the interrupted changes to the credentials that a partition key stores.
func ResumeRevocations(ctx context.Context, executor partition.Executor, home []byte) error {
	return finishRevocations(ctx, executor, keys.Prefixed(revocationKey(home, nil)))
}

// finishRevocations goes on after a failure, so that one lost range holds up only the revocations that concern it.
func finishRevocations(ctx context.Context, executor partition.Executor, rows keys.Interval) error {
	ctx = partition.WithCaller(ctx, nil)
	listed, err := executor.Execute(ctx, listRevocations, partition.Request{Key: rows.Start, Args: rows.End})
	for r := wire.NewReader(listed); r.Len() > 0; {
		err = errors.Join(err, finishRevocation(ctx, executor, keys.Boundary(rows.Start), r.Bytes()))
	}
	return err
}

func finishRevocation(ctx context.Context, executor partition.Executor, home, row []byte) error {
	v, err := parseRevocation(row)
	if err != nil {
		return err
	}
	if err := RaiseMinVersion(ctx, executor, v.minVersion, v.within); err != nil {
		return err
	}
	// The revocation is in force. If its row stays, somebody repeats it.
	_, _ = executor.Execute(ctx, endRevocation, partition.Request{Key: revocationKey(home, v.within.Start), Args: row})
	return nil
}

func runListRevocations(tx partition.Tx, request partition.Request) (rows []byte, err error) {
	cursor := tx.Scan(keys.Interval{Start: request.Key, End: request.Args})
	for n := 0; n < maxListedRevocations && cursor.Next(); n++ {
		rows = wire.AppendBytes(rows, cursor.Row().Value)
	}
	return rows, cursor.Err()
}

func runEndRevocation(tx partition.Tx, request partition.Request) ([]byte, error) {
	tx.Lock(keys.Boundary(request.Key))
	row, found, err := tx.Get(request.Key)
	if found && string(row.Value) == string(request.Args) {
		tx.Delete(request.Key)
	}
	return nil, err
}
