package site

import (
	"context"
	"slices"
	"time"

	"strake/internal/base"
	"strake/internal/object/blob"
	"strake/internal/object/events"
	"strake/internal/partition"
)

// The Last Sync Time is defined by the writes' own timestamps: the secondary has every write that is dated before it. Each range
// first stores it as a closed timestamp, before which no write commits any more, whoever owns those keys and whatever the calendar does. Once the
// entries that existed by then have been delivered, nothing can make it false.
//
// People also compare it with their own clocks, and a range's timestamps may be far ahead of those. So it is never later than the
// primary's calendar was before those were stored, and it waits until the secondary has found that it is not in the future.
//
// An event that waits in an outbox is not replicated, so a promotion loses it. The Last Sync Time therefore passes a write
// only once the secondary has the messages, the feed's files or the copies that hold its events, or a webhook has taken them.

// syncState is what one leader knows on the way to that.
type syncState struct {
	changes, spools, replicas stage // Events pass through them in this order.
	copies                    map[events.Spool]*spoolCopies
	endedRenames              map[string]Watermark // By the keys of their copies.

	proposed  base.Ticks    // The secondary has yet to accept it.
	offset    time.Duration // The calendar's, when it was last read.
	hasEvents bool          // The account had by then.
}

// stage knows which writes have left one kind of outbox.
type stage struct {
	passed  base.Ticks // All that are dated up to this time have.
	waiting []goal     // The oldest comes first.
}

type goal struct {
	arrived base.Ticks
	mark    Watermark
}

const maxGoals = 32

// advance takes a watermark from after all writes up to arrived had entered the outboxes.
func (s *stage) advance(arrived base.Ticks, mark Watermark) (passed base.Ticks) {
	s.waiting = append(s.waiting, goal{arrived, mark})
	for len(s.waiting) > 0 && mark.ShortOf(s.waiting[0].mark) == 0 {
		s.passed, s.waiting = s.waiting[0].arrived, s.waiting[1:]
	}
	if len(s.waiting) > maxGoals {
		gapWithout, closest := func(i int) base.Ticks { return s.waiting[i+1].arrived - s.waiting[i-1].arrived }, 1
		for i := 2; i < maxGoals; i++ {
			if gapWithout(i) < gapWithout(closest) {
				closest = i
			}
		}
		s.waiting = slices.Delete(s.waiting, closest, closest+1)
	}
	return s.passed
}

// hasEvents is also true once the change feed has been turned off, since its backlog is still published.
func (k *keeper) hasEvents() bool {
	e := k.known.EventsOf(k.name)
	return e.ChangeFeed || len(e.Subscriptions) > 0 || e.Endpoint != ""
}

// readCalendar forgets its earlier readings if the calendar has been set back, or if they took no account of events.
func (k *keeper) readCalendar() base.Ticks {
	const tolerance = 250 * time.Millisecond
	if k.known.Offset() < k.synced.offset-tolerance || k.hasEvents() != k.synced.hasEvents {
		k.synced = syncState{}
	}
	k.synced.offset, k.synced.hasEvents = k.known.Offset(), k.hasEvents()
	present, _ := k.known.Present()
	return base.TicksOf(present)
}

// closeTimestamps is takeWatermark, but each range closes its timestamp too. A seed does not need that, and asks so often that it would starve slow writes.
func (k *keeper) closeTimestamps(ctx context.Context, channel partition.Channel) (Watermark, error) {
	return askRanges(ctx, k.Executor, k.name, !k.link.Seeding, channel)
}

// followEvents returns a time up to which all writes, and all that their events cause, have entered the outboxes of replicas.
func (k *keeper) followEvents(ctx context.Context) (arrived base.Ticks, err error) {
	present := k.readCalendar()
	if !k.hasEvents() || k.link.Seeding {
		return present, nil
	}
	changes, err := k.closeTimestamps(ctx, blob.ChangeChannel)
	if err != nil {
		return k.synced.spools.passed, err
	}
	copied, err := k.copySpools(ctx)
	if !copied {
		return k.synced.spools.passed, err
	}
	spools, err := takeWatermark(ctx, k.Executor, k.name, events.FeedChannel)
	if err == nil {
		k.synced.spools.advance(k.synced.changes.advance(min(present, changes.closed()), changes), spools)
	}
	return k.synced.spools.passed, err
}

// propose keeps to a time until that has been accepted, or a secondary whose calendar is behind would accept none.
// The time is not above any stamp that waits either, since the secondary knows a repeat by it.
func (s *syncState) propose(arrived base.Ticks, replicas Watermark) {
	for _, c := range s.copies {
		c.deliveries.advance(c.Oldest, replicas)
	}
	if passed := s.replicas.advance(arrived, replicas); s.proposed == 0 {
		s.proposed = min(passed, replicas.whole().delivered)
	}
}
