package site

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/object/events"
)

// spoolCopies is what one leader knows of the copies of the events that wait for a subscription.
type spoolCopies struct {
	events.Copied

	// A copy's delete and the message that its event has become cross the link apart, so the first waits for the second.
	// This stage counts in the spool's stamps.
	deliveries stage
}

// copySpools reports whether every event that was in a subscription's spool beforehand has been delivered or copied.
func (k *keeper) copySpools(ctx context.Context) (all bool, err error) {
	const spoolsAtOnce = 8
	busy, err := events.BusySpools(ctx, k.Executor, k.name)
	if err != nil {
		return false, err
	}
	var copying errgroup.Group
	copying.SetLimit(spoolsAtOnce)
	known, began := k.synced.copies, time.Now()
	k.synced.copies = map[events.Spool]*spoolCopies{}
	for _, spool := range busy {
		c := cmp.Or(known[spool], new(spoolCopies))
		k.synced.copies[spool] = c
		copying.Go(func() error {
			for {
				copied, err := spool.Copy(ctx, k.Executor, c.Next, c.deliveries.passed)
				if err != nil {
					return err
				}
				c.Copied = copied
				if c.All || time.Since(began) > syncInterval {
					return nil
				}
			}
		})
	}
	err = copying.Wait()
	all = err == nil
	for _, c := range k.synced.copies {
		all = all && c.All
	}
	return all, err
}
