package site

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"strake/internal/base"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wire"
)

// maxLead is well within the time that a promotion waits, and that to which a restore keeps timers.
const maxLead = 250 * time.Millisecond

var readLeadCommand = &partition.Command{Op: 0xd9, Name: "site.read-lead", Effect: partition.Reads, Run: runReadLead}

func runReadLead(tx partition.Tx, _ partition.Request) ([]byte, error) {
	return append(wire.AppendUint(nil, uint64(partition.Lead(tx))), tx.Bounds().End...), nil
}

// Lead returns the greatest partition.Lead of an account's ranges, or zero if that is too small to matter.
func Lead(ctx context.Context, executor partition.Executor, account string) (time.Duration, error) {
	var most atomic.Uint64
	err := walk(ctx, executor, account, func(ctx context.Context, left keys.Interval) ([]byte, error) {
		reply, err := executor.Execute(ctx, readLeadCommand, partition.Request{Key: left.Start})
		r := wire.NewReader(reply)
		if lead := r.Uint(); lead > uint64(maxLead) {
			base.Raise(&most, lead)
		}
		return r.Rest(), err
	})
	return time.Duration(most.Load()), err
}

// checkNoLead keeps a failover from moving timers, since one skew cannot suit ranges whose run times differ.
func (p Pair) checkNoLead(ctx context.Context) error {
	for _, s := range []Site{p.From, p.To} {
		if lead, err := Lead(ctx, s.Accounts.Executor, p.Account); err != nil {
			return err
		} else if lead > 0 {
			return fmt.Errorf("after an outage, a range is ahead of its cluster's run time, so a failover would move timers; try again in %s", (2*lead + time.Second).Round(time.Second))
		}
	}
	return nil
}
