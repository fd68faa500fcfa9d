package client

import (
	"context"
	"slices"
	"sync"

	"strake/internal/health"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// maxLocations bounds the cache of where extents are.
const maxLocations = 1 << 17

type replica struct {
	node   string
	peer   *rpc.Peer
	health *health.Peer

	clock *clockPeer // Nil if it is in this rack.
}

// location is where an extent's replicas were when last heard of. It never changes.
type location struct {
	extent   stream.Extent
	replicas []replica // This node's own comes last, if it has one.

	fragments []*fragmentHolder // By index, if the extent is coded. One that is nowhere is nil.

	// tolerated means that a replica's node was suspect when this client allocated the
	// extent. It was the best to be had, so another extent would be no quicker.
	tolerated bool
}

func (l *location) id() stream.ExtentID { return l.extent.ID }

// blocks reads the answer to a request for some of the extent.
func (l *location) blocks(stored []byte, request stream.ReadRequest) stream.BlockReader {
	return stream.BlockReader{Rest: stored, At: request.Start(), Key: l.extent.Key}
}

func (l *location) nodes() []string {
	nodes := make([]string, len(l.replicas))
	for i, replica := range l.replicas {
		nodes[i] = replica.node
	}
	return nodes
}

// locations is a bounded cache, which forgets at random.
type locations struct {
	mu   sync.RWMutex
	byID map[stream.ExtentID]*location
}

func (ls *locations) get(id stream.ExtentID) *location {
	ls.mu.RLock()
	defer ls.mu.RUnlock()
	return ls.byID[id]
}

func (ls *locations) put(l *location) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.byID == nil {
		ls.byID = map[stream.ExtentID]*location{}
	}
	if len(ls.byID) >= maxLocations {
		for anyID := range ls.byID {
			delete(ls.byID, anyID)
			break
		}
	}
	ls.byID[l.extent.ID] = l
}

func (ls *locations) forget(ids []stream.ExtentID) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for _, id := range ids {
		delete(ls.byID, id)
	}
}

// forgetUnlisted forgets dropped extents, except those that another set in this process still
// lists, as the parts of a split do. Its reads would otherwise have to ask the manager. So would
// those of a download that holds one, which is therefore forgotten when its last hold ends.
func (c *Client) forgetUnlisted(dropped []stream.ExtentID) {
	unlisted := slices.Clone(dropped)
	for set := range c.sets.Range {
		unlisted = slices.DeleteFunc(unlisted, set.(*Set).Lists)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	unlisted = slices.DeleteFunc(unlisted, c.held.forgetOnRelease)
	c.locations.forget(unlisted)
	c.locationHint.forget(unlisted)
}

// Learn notes where extents are, so that reading them needs no manager.
func (c *Client) Learn(extents []stream.Extent) {
	for _, extent := range extents {
		if known := c.locations.get(extent.ID); known == nil {
			c.learn(extent)
			if extent.Coding != nil {
				// A front-end is told of one with every get. At a kilobyte each, they would fill the cache and push out the owners' own.
				c.mu.Lock()
				c.held.forgetOnRelease(extent.ID)
				c.mu.Unlock()
			}
		} else if known.extent.SameNodes(extent) {
			continue
		} else if extent.Coding != nil || known.fragments != nil {
			// A read decodes around a fragment that has moved, and so would never turn to the hint.
			c.locationHint.put(known)
			c.learn(extent)
		} else {
			c.locationHint.put(c.newLocation(extent))
		}
	}
}

// Known returns what this client has learned of the extents that spans lie in.
func (c *Client) Known(spans []stream.Span) []stream.Extent {
	var extents []stream.Extent
	seen := map[stream.ExtentID]bool{}
	for _, span := range spans {
		if l := c.locations.get(span.Extent); l != nil && !seen[span.Extent] {
			seen[span.Extent] = true
			extents = append(extents, l.extent)
		}
	}
	return extents
}

// learn notes where an extent is, in place of whatever was known.
func (c *Client) learn(extent stream.Extent) *location {
	l := c.newLocation(extent)
	c.locations.put(l)
	return l
}

func (c *Client) newLocation(extent stream.Extent) *location {
	l := &location{extent: extent}
	c.locateFragments(l)
	for _, member := range extent.Replicas {
		r := replica{member.ID, member.Peer(c.config.Endpoint), c.config.Health.Peer(member.Addr), c.clockPeerOn(member)}
		c.suspects.byNode.Store(member.ID, r.health)
		if r.peer.Local() {
			l.replicas = append(l.replicas, r)
		} else {
			l.replicas = slices.Insert(l.replicas, 0, r)
		}
	}
	return l
}

func (c *Client) lookUp(ctx context.Context, id stream.ExtentID) (*location, error) {
	found, err := askManager(ctx, c, stream.Locate, []stream.ExtentID{id})
	if err != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "locating extent %d: %v", id, err)
	}
	if len(found) == 0 {
		return nil, rpc.Errorf(rpc.NotFound, "extent %d does not exist", id)
	}
	return c.learn(found[0]), nil
}
