package collector

import (
	"cmp"
	"context"
	"maps"
	"time"

	"strake/internal/partition"
	"strake/internal/stream"
)

// Only whole extents move to hard disks. The manager is asked to move one whose live bytes are mostly cool.
// From any other the cool bytes are first copied to an extent of their own, so that they take no hot ones with them.

// Cool bytes are copied out of an open extent only after coolOpenFor. A busy range has filled it by then, and an idle one has gathered more.
const coolOpenFor = recheckAfter * 3 / 4

// coolRows returns nil unless the cluster has hard disks.
func (c *Collector) coolRows() func([]byte, partition.Row) bool {
	hardDisks := c.config.Streams.HardDisks.Exist()
	c.sawHardDisks.Store(hardDisks)
	if !hardDisks || c.config.Cool == nil {
		return nil
	}
	return c.config.Cool()
}

func (s *livenessScan) addCool(spans []stream.Span) {
	if s.coolBytes == nil {
		s.coolBytes = map[stream.ExtentID]int64{}
	}
	for _, span := range spans {
		s.coolBytes[span.Extent] += stream.StoredBytes(span.Length)
	}
}

// chooseCool divides the sealed extents that have cool bytes. Their use includes that of other ranges, which may need them hot.
func chooseCool(used []extentUse, coolBytes map[stream.ExtentID]int64) (request stream.DemoteRequest) {
	for _, use := range used {
		if cool := coolBytes[use.id]; 4*cool >= 3*use.live {
			request.Move = append(request.Move, use.id)
		} else if cool > 0 {
			request.Ask = append(request.Ask, use.id)
		}
	}
	return request
}

// cool takes the next step for the cool bytes that a scan has found on SSDs. It reports whether it has moved any.
func (c *Collector) cool(ctx context.Context, used []extentUse, found *livenessScan) (moved bool, err error) {
	request, mixed := chooseCool(used, found.coolBytes), c.coolAndOpen(used, found.coolBytes)
	var begun []stream.ExtentID
	if len(request.Move)+len(request.Ask) > 0 {
		if begun, err = c.config.Set.Demote(request); err != nil {
			return false, err
		}
	}
	if len(begun) < len(found.coolBytes) {
		c.recheckLater() // A new leader forgets what has not begun.
	}
	for _, id := range request.Ask {
		mixed[id] = true
	}
	for _, id := range begun {
		delete(mixed, id)
	}
	if streams := c.config.Streams; len(mixed) == 0 || streams.Full() || streams.FreeCapacityBytes() < roomDivisor*min(found.coolIn(mixed), maxRoundBytes) {
		return false, nil
	}
	return true, c.setCoolApart(ctx, mixed)
}

func (s *livenessScan) coolIn(extents map[stream.ExtentID]bool) (bytes int64) {
	for id := range extents {
		bytes += s.coolBytes[id]
	}
	return bytes
}

// coolAndOpen returns the open extents that have had cool bytes for long enough. Some may be other ranges', which a copy shares.
func (c *Collector) coolAndOpen(sealed []extentUse, coolBytes map[stream.ExtentID]int64) map[stream.ExtentID]bool {
	open, since, due := maps.Clone(coolBytes), map[stream.ExtentID]time.Time{}, map[stream.ExtentID]bool{}
	for _, use := range sealed {
		delete(open, use.id)
	}
	for id := range open {
		since[id] = cmp.Or(c.coolSince[id], time.Now())
		if time.Since(since[id]) >= coolOpenFor {
			due[id] = true
		}
	}
	c.coolSince = since
	return due
}

// setCoolApart makes one round of moves. Their extents are sealed before any row names them, since the release of a range drops those that are open.
func (c *Collector) setCoolApart(ctx context.Context, mixed map[stream.ExtentID]bool) error {
	c.moves, c.borrowed = nil, false
	defer func() { c.moves = nil }() // Those extents are not being emptied.
	if _, err := c.planRound(ctx, mixed, c.config.Cool()); err != nil {
		return err
	}
	apart := c.config.Set.OpenBlobsApart()
	err := c.copyAll(ctx, apart)
	apart.CloseApart()
	return cmp.Or(err, c.relocateAll(ctx))
}
