package site

import (
	"context"
	"math"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wire"
)

// A seed may leave out a row whose bytes are lost, once a later entry replaces that row. It must not end before that entry has
// arrived. So a shipper counts each omission first, in a register of the progress's range. The leader reads the
// count, waits for all the entries so far, and closes the count if that is still the same.

// omissions has that count for each linkName.
var omissions = partition.NewNumberRegister[uint64]("$omitted/")

const omissionsClosed = math.MaxUint64

var omissionsCommand = &partition.Command{Op: 0x9c, Name: "site.count-omissions", Effect: partition.Deletes, Run: runOmissions}

// runOmissions raises the count if that is as expected, and replies with what it was.
func runOmissions(tx partition.Tx, request partition.Request) ([]byte, error) {
	tx.Lock(keys.Boundary(request.Key))
	r := wire.NewReader(request.Args)
	scope, expected, next := r.Text(), r.Uint(), r.Uint()
	count := tx.MinVersions().Of(scope)
	if count != expected {
		next = count
	}
	tx.RaiseMinVersion(partition.Guard{Scope: scope, Version: next}) // The answer so waits until the count is durable.
	return wire.AppendUint(nil, count), r.Err()
}

func swapOmissions(ctx context.Context, executor partition.Executor, account string, term uint32, expected, next uint64) (was uint64, err error) {
	args := wire.AppendUint(wire.AppendUint(wire.AppendBytes(nil, omissions.Scope(linkName(account, term))), expected), next)
	reply, err := executor.Execute(ctx, omissionsCommand, partition.Request{Key: progressKey(account), Args: args})
	r := wire.NewReader(reply)
	return r.Uint(), err
}

// countOmission reports whether the seed will wait for all the entries that exist by now.
func (s *Shipper) countOmission(ctx context.Context, account string, term uint32) bool {
	for count := uint64(0); count != omissionsClosed; {
		was, err := swapOmissions(ctx, s.executor, account, term, count, count+1)
		if err != nil || was == count {
			return err == nil
		}
		count = was
	}
	return false
}

// seedGoal is a watermark from after so many omissions.
type seedGoal struct {
	omissions uint64
	mark      Watermark
}

// hasSeeded waits for the seed's entries, and for those that replace any row that it has left out. After a failure, the next step asks again.
func (k *keeper) hasSeeded(ctx context.Context, progress Progress, mark Watermark) bool {
	if progress.SeededAt == 0 {
		return false
	}
	if k.seedGoal.mark == nil {
		k.seedGoal.mark = mark
	}
	if mark.ShortOf(k.seedGoal.mark) > 0 {
		return false
	}
	count, err := swapOmissions(ctx, k.Executor, k.name, k.inForce.Term, k.seedGoal.omissions, omissionsClosed)
	if err != nil || count == k.seedGoal.omissions {
		return err == nil
	}
	if later, err := Replicated(ctx, k.Executor, k.name); err == nil {
		k.seedGoal = seedGoal{count, later}
	}
	return false
}
