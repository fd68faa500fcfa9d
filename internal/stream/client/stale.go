package client

import (
	"context"
	"slices"
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/stamps"
	"strake/internal/wait"
)

// An open extent is stale once a replica takes no more appends, as when its node has restarted or the manager has
// sealed it. A writer that sends it nothing would learn that only when it needs it, and by then there may be no manager.

const (
	staleCheckInterval = 10 * time.Second
	staleCheckTimeout  = time.Second
	maxStampAge        = exchangeClocksEvery

	// A replica can also be lost with no change of stamp, as when it is found damaged.
	roundsPerFullCheck = 12
)

// staleCheck asks about a writer's replicas, but passes over those whose nodes have had the same stamp since they were last writable.
type staleCheck struct {
	set            *Set
	rounds         int
	before, latest map[replicaOn]stamps.Stamp // Of the last round, and of this one.
}

type replicaOn struct {
	extent stream.ExtentID
	node   string
}

// awaitRound waits for the next round at which extents can be replaced, and reports false if the set has ended.
func (c *staleCheck) awaitRound() bool {
	c.rounds++
	c.before, c.latest = c.latest, map[replicaOn]stamps.Stamp{}
	if c.rounds%roundsPerFullCheck == 0 {
		c.before = nil
	}
	for wait.Sleep(c.set.ctx, wait.UntilTick(staleCheckInterval)) == nil {
		if c.set.client.writable.Load() {
			return true
		}
	}
	return false
}

func (c *staleCheck) isStale(l *location) bool {
	return slices.ContainsFunc(l.replicas, func(r replica) bool { return c.refuses(l.id(), r) })
}

// refuses takes only a refusal that is final. A replica that is silent may be of use again.
func (c *staleCheck) refuses(id stream.ExtentID, r replica) bool {
	ctx, cancel := context.WithTimeout(c.set.ctx, staleCheckTimeout)
	defer cancel()
	stamp := c.set.client.nodeStamps.recent(ctx, r, maxStampAge)
	key := replicaOn{id, r.node}
	if stamp == 0 || stamp != c.before[key] {
		if _, err := stream.Acknowledged.Call(ctx, r.peer, id); err != nil {
			return rpc.CodeOf(err) == rpc.Fenced || rpc.CodeOf(err) == rpc.NotFound
		}
	}
	c.latest[key] = stamp
	return false
}

// replaceStale runs until the log ends. It blames no node, since the refusal may be old news.
func (l *Log) replaceStale() {
	check := staleCheck{set: l.set}
	for check.awaitRound() && !l.isClosed() {
		l.mu.Lock()
		open := slices.Clone(l.open)
		l.mu.Unlock()
		for _, e := range open {
			if check.isStale(e.location) {
				l.mu.Lock()
				if !e.retired && !l.closed {
					l.giveUpLocked(e)
				}
				l.mu.Unlock()
			}
		}
	}
}

// replaceStale runs until the set ends. It also gets the extents that the writer lacks for any other reason.
func (w *BlobWriter) replaceStale() {
	check := staleCheck{set: w.set}
	for check.awaitRound() {
		w.mu.Lock()
		open := slices.Clone(w.open)
		w.mu.Unlock()
		w.leave(slices.DeleteFunc(open, func(e *blobExtent) bool { return !check.isStale(e.location) }))
		if !w.set.client.Full() {
			w.allocateAhead(openBlobExtents)
		}
	}
}
