package manager

import (
	"context"

	"strake/internal/format"
	"strake/internal/stream"
	"strake/internal/wait"
)

// A flush needs several commits and syncs in a row, and the processors and the link of the very owner that a split is to relieve.
// So from format 10 the owner only seals its log, which takes it one round trip, and every part lists that log as its own.
// The parts read their rows from the log's other replicas, beginning while the range still serves. See journal/shared-logs.md.
const (
	// A log of this length is flushed after all, while the range serves, if the parts have not read it within standByTimeout.
	longLogBytes = 4 * quickReplayBytes

	// The log's holders go through it once for each part. If that comes to more than this, a flush is cheaper.
	maxSiftedBytes = 512 << 20
)

// readyParts has the servers of a split's parts stand by, and reports whether they can do without a flush.
// An urgent split does not wait for them if their shares are short, which they then read while the owner yields and the change commits.
func (c *change) readyParts(ctx context.Context) (sharesLog bool) {
	var replayed []<-chan bool
	var logBytes int64
	parts := int64(len(c.parts))
	c.locked(func() {
		source := c.sources[0]
		logBytes = source.report.LogBytes
		if !c.Format.AtLeast(format.V10) || logBytes*parts > maxSiftedBytes {
			return
		}
		if parent, err := c.streams.Preview(stream.SetID(source.ID), stream.SetID(c.firstID)); err == nil {
			for i, p := range c.parts {
				replayed = append(replayed, c.sendStandBy(p.server, c.made(i), &parent))
			}
		}
	})
	if replayed == nil || c.urgent && logBytes/parts < quickReplayBytes {
		return replayed != nil
	}
	ctx, cancel := context.WithTimeout(ctx, standByTimeout)
	defer cancel()
	for _, part := range replayed {
		wait.Within(ctx, part, prepareTimeout) // A server that is too busy to stand by says so at once, and that is no sign of a slow link.
	}
	return ctx.Err() == nil || logBytes < longLogBytes
}
