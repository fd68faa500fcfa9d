// Package site replicates an account to another cluster, and fails it over.
//
// The primary's ranges put each command's writes in their outboxes. A Shipper posts them to the secondary's front-ends, where
// a Receiver applies them. The primary's leader runs a Linker, which seeds a new secondary, sends it the
// account's keys and settings, and works out the Last Sync Time. A Pair makes an operator's changes to both sites.
//
// Invariants:
//  1. In each term, only one site takes clients' writes. The secondary applies only the replicas of its own term.
//  2. Once it is seeded, each partition key at the secondary shows a prefix of its history at the primary.
//  3. The secondary has every write that is dated before the Last Sync Time, and all that the primary acknowledged before its calendar showed that time, changes to the account included. Their events have been delivered or copied.
//  4. A site is promoted only after all its ranges have stopped applying replicas, and the time of each has passed every stamp that it applied.
//  5. In a planned failover, the primary stops serving, with an empty outbox, before the secondary is promoted.
//  6. A site changes only from one replication.State to one that may follow it, and never serves part of an account.
//  7. A site stores nothing from a primary with a later format than its own.
//  8. A site that has accepted a loss since the link was made, or lacks the bytes of a blob, takes over only if the operator accepts that too.
package site

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/object/access"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wire"
)

// Commands are those that run at an owner.
func Commands() []*partition.Command {
	return []*partition.Command{applyCommand, listCommand, seedCommand, wipeCommand, distrustIndexesCommand, watermarkCommand, readProgressCommand, writeProgressCommand, leastVersionCommand,
		readClockCommand, compareClockCommand, readLeadCommand, readDatesCommand, passStampsCommand, omissionsCommand, writeRenameCopyCommand, listExtentsCommand}
}

// divide cuts an interval where its ranges are thought to start.
func divide(executor partition.Executor, within keys.Interval) (parts []keys.Interval) {
	for _, end := range append(partition.Boundaries(executor, within), within.End) {
		parts, within.Start = append(parts, keys.Interval{Start: within.Start, End: end}), end
	}
	return parts
}

// walk calls visit with what is left of each part of an account's keys, until that says where the part ends.
// Visit returns where to go on, which is empty past the last key.
func walk(ctx context.Context, executor partition.Executor, account string, visit func(context.Context, keys.Interval) ([]byte, error)) error {
	return walkKeys(ctx, executor, access.AccountKeys(account), visit)
}

func walkKeys(ctx context.Context, executor partition.Executor, within keys.Interval, visit func(context.Context, keys.Interval) ([]byte, error)) error {
	const rangesAtOnce = 64
	walking, ctx := errgroup.WithContext(ctx)
	walking.SetLimit(rangesAtOnce)
	for _, left := range divide(executor, within) {
		walking.Go(func() (err error) {
			for err == nil && !isOver(left) {
				left.Start, err = visit(ctx, left)
			}
			return err
		})
	}
	return walking.Wait()
}

func isOver(left keys.Interval) bool { return len(left.Start) == 0 || left.Empty() }

var leastVersionCommand = &partition.Command{Op: 0xae, Name: "site.least-version", Effect: partition.Reads, Run: runLeastVersion}

// runLeastVersion also replies with a time that the true time is not after.
func runLeastVersion(tx partition.Tx, _ partition.Request) ([]byte, error) {
	present, uncertainty := tx.Present()
	return wire.AppendInt(wire.AppendUint(nil, tx.LeastVersion()), present.Add(max(0, uncertainty)).UnixNano()), nil
}

// LeastVersion is partition.Tx.LeastVersion in the first range of an account.
func LeastVersion(ctx context.Context, executor partition.Executor, account string) (uint64, error) {
	least, _, err := readFirstRange(ctx, executor, account)
	return least, err
}

func readFirstRange(ctx context.Context, executor partition.Executor, account string) (leastVersion uint64, latest time.Time, err error) {
	reply, err := executor.Execute(ctx, leastVersionCommand, partition.Request{Key: []byte(account)})
	r := wire.NewReader(reply)
	return r.Uint(), time.Unix(0, r.Int()), err
}
