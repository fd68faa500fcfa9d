package site

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"strake/internal/base"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wire"
)

// A Last Sync Time from before the calendar was set back would cover later writes, so it is void. Run time shows such a step even
// once the calendar has come to that time again. The leader stores the finding.
//
// Nothing shows a step during an outage that run time has missed. So such a gap makes void whichever time the site then has,
// and it shows none until its leader has stored that.

// siteTimes are read in the first range of an account. They are zero if its owner predates format 8.
type siteTimes struct {
	latest      time.Time  // The true time is not after this.
	run         time.Time  // The account's.
	voidThrough base.Ticks // The last Progress.AcceptedAt that has been found void.
	newGap      int64      // The last gap, unless the leader has allowed for it.
}

func (p Progress) voidScope(account string) string { return fmt.Sprint("$void/", account, "/", p.Term) }

func gapScope(account string, gap int64) string { return fmt.Sprint("$gap/", account, "/", gap) }

func newGap(tx partition.Tx, account string) int64 {
	if gap := tx.LastGap(); tx.MinVersion(gapScope(account, gap)) == 0 {
		return gap
	}
	return 0
}

func (p Progress) readTimes(ctx context.Context, executor partition.Executor, account string) (siteTimes, error) {
	reply, err := executor.Execute(ctx, leastVersionCommand, partition.Request{Key: []byte(account), Args: []byte(p.voidScope(account))})
	r := wire.NewReader(reply)
	r.Uint() // The least version.
	if r.Len() == 0 {
		return siteTimes{}, err
	}
	return siteTimes{time.Unix(0, r.Int()), time.Unix(0, r.Int()), base.Ticks(r.Uint()), r.Int()}, err
}

func (p Progress) isAheadOf(at time.Time) bool { return p.LastSync.Time().Sub(at) > 2*maxEarly }

// predatesStepBack reports whether, by the present calendar, the Last Sync Time was still to come when it was accepted.
func (p Progress) predatesStepBack(now siteTimes) bool {
	return p.AcceptedAt != 0 && !now.latest.IsZero() && p.isAheadOf(now.latest.Add(-now.run.Sub(p.AcceptedAt.Time())))
}

func (p Progress) isVoid(now siteTimes) bool {
	return !now.latest.IsZero() && p.isAheadOf(now.latest) || p.predatesStepBack(now) || p.AcceptedAt != 0 && (p.AcceptedAt <= now.voidThrough || now.newGap != 0)
}

func (k *keeper) noteStepBack(ctx context.Context) error {
	now, timesErr := Progress{Term: k.inForce.Term}.readTimes(ctx, k.Executor, k.name) // First, so that the progress is from after the gap.
	progress, err := ReadProgress(ctx, k.Executor, k.name, k.inForce.Term)
	if err := cmp.Or(timesErr, err); err != nil {
		return err
	}
	if progress.AcceptedAt > now.voidThrough && (now.newGap != 0 || progress.predatesStepBack(now)) {
		err = catalog.RaiseMinVersion(ctx, k.Executor, partition.Guard{Scope: progress.voidScope(k.name), Version: uint64(progress.AcceptedAt)}, firstKeyOf(k.name))
	}
	if err != nil || now.newGap == 0 {
		return err
	}
	return catalog.RaiseMinVersion(ctx, k.Executor, partition.Guard{Scope: gapScope(k.name, now.newGap), Version: 1}, firstKeyOf(k.name))
}

func firstKeyOf(account string) keys.Interval {
	return keys.Interval{Start: []byte(account), End: keys.AfterPartition([]byte(account))}
}
