package site

import (
	"context"
	"sync/atomic"
	"time"

	"strake/internal/base"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wire"
)

// A range's stamps stay ahead after its calendar has been set back. The secondary takes them, if the primary's calendar
// is not ahead too. Each of its ranges keeps the latest in a register, and passes that when the site is promoted. Doing so
// sooner would misdate the writes of other accounts.

// maxEarly is how far ahead of the secondary's time a change may be without that. A promotion waits so long.
const maxEarly = 2 * time.Second

var (
	readDatesCommand  = &partition.Command{Op: 0xdc, Name: "site.read-dates", Effect: partition.Reads, Run: runReadDates}
	passStampsCommand = &partition.Command{Op: 0xdd, Name: "site.pass-stamps", Effect: partition.Deletes, Replication: partition.Local, Run: runPassStamps}
)

// aheadStamps has the latest stamp of each account that was ahead when it was applied.
var aheadStamps = partition.NewNumberRegister[base.Ticks]("$ahead/")

func runReadDates(tx partition.Tx, request partition.Request) ([]byte, error) {
	present, _ := tx.Present()
	latest := uint64(max(base.TicksOf(tx.Now()), aheadStamps.Get(tx.MinVersions(), string(request.Args))))
	return append(wire.AppendUint(wire.AppendInt(nil, int64(base.TicksOf(present))), latest), tx.Bounds().End...), nil
}

// checkIsPast fails with errEarly if this site's calendar is well before a time.
func checkIsPast(ctx context.Context, executor partition.Executor, account string, at base.Ticks) error {
	reply, err := executor.Execute(ctx, readDatesCommand, partition.Request{Key: progressKey(account)})
	if r := wire.NewReader(reply); err == nil && at.Time().Sub(base.Ticks(r.Int()).Time()) > maxEarly {
		return errEarly
	}
	return err
}

// LatestDate returns a time that no row of the account is dated after, whichever site wrote it.
func LatestDate(ctx context.Context, executor partition.Executor, account string) (time.Time, error) {
	var latest atomic.Uint64
	err := walk(ctx, executor, account, func(ctx context.Context, left keys.Interval) ([]byte, error) {
		reply, err := executor.Execute(ctx, readDatesCommand, partition.Request{Key: left.Start, Args: []byte(account)})
		r := wire.NewReader(reply)
		r.Int() // The present.
		base.Raise(&latest, r.Uint())
		return r.Rest(), err
	})
	return base.Ticks(latest.Load()).Time(), err
}

func runPassStamps(tx partition.Tx, request partition.Request) ([]byte, error) {
	tx.Lock()
	account := string(request.Args)
	if ahead := aheadStamps.Get(tx.MinVersions(), account); ahead != 0 {
		tx.DateAfter(ahead.Time())
		aheadStamps.Raise(tx, account, 0) // This logs a record, which has the new time.
	}
	return append([]byte(nil), tx.Bounds().End...), nil
}

// passStamps comes after the ranges have stopped applying replicas, so that ETags neither go back nor repeat.
func passStamps(ctx context.Context, executor partition.Executor, account string) error {
	return walk(ctx, executor, account, func(ctx context.Context, left keys.Interval) ([]byte, error) {
		return executor.Execute(ctx, passStampsCommand, partition.Request{Key: left.Start, Args: []byte(account)})
	})
}
