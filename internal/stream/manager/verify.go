package manager

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

const (
	verifyPageExtents = 20_000

	maxInspectExtents = 64
	maxInspectBytes   = 256 << 20
	inspectTimeout    = 5 * time.Minute

	// An extent that was caught changing is read again, a few times.
	maxVerifyRounds = 6
	verifyPause     = 2 * tickInterval

	maxProblems = 20
)

// reading is an extent's record and what its replicas were then found to hold.
type reading struct {
	record stream.Extent
	nodes  [stream.Replicas]*node
	down   [stream.Replicas]bool
	found  [stream.Replicas]*stream.Inspection // Nil without an answer.
}

func (m *Manager) verify(ctx context.Context, _ rpc.None) (result stream.Verification, err error) {
	var ids []stream.ExtentID
	m.locked(func() { ids = slices.Collect(maps.Keys(m.extents)) })
	slices.Sort(ids)
	var again []stream.ExtentID
	for round := 1; len(ids) > 0; round++ {
		for page := range slices.Chunk(ids, verifyPageExtents) {
			var readings []*reading
			m.locked(func() { readings = m.beginReadings(page) })
			m.inspect(ctx, readings)
			m.locked(func() { again = append(again, m.conclude(readings, round == maxVerifyRounds, &result)...) })
		}
		ids, again = again, nil
		if len(ids) > 0 && wait.Sleep(ctx, verifyPause) != nil {
			break
		}
	}
	if ctx.Err() != nil {
		return result, rpc.Errorf(rpc.Unavailable, "verification was cut short: %v", context.Cause(ctx))
	}
	return result, m.term.Sync(ctx)
}

func (m *Manager) beginReadings(ids []stream.ExtentID) (readings []*reading) {
	for _, id := range ids {
		if e := m.extents[id]; e != nil {
			r := &reading{record: e.describe(), nodes: e.nodes}
			for i, n := range e.nodes {
				r.down[i] = !n.reachable()
			}
			readings = append(readings, r)
		}
	}
	return readings
}

// inspect fills in what the nodes find, with one call in flight to each.
func (m *Manager) inspect(ctx context.Context, readings []*reading) {
	work := map[*node][]*reading{}
	for _, r := range readings {
		for i, n := range r.nodes {
			if !r.down[i] {
				work[n] = append(work[n], r)
			}
		}
	}
	var group sync.WaitGroup
	for n, readings := range work {
		group.Go(func() { m.inspectNode(ctx, n, readings) })
	}
	group.Wait()
}

func (m *Manager) inspectNode(ctx context.Context, n *node, readings []*reading) {
	var peer *rpc.Peer
	m.locked(func() { peer = m.peer(n) })
	for len(readings) > 0 {
		batch := map[stream.ExtentID]*reading{}
		for bytes := int64(0); len(readings) > 0 && len(batch) < maxInspectExtents && bytes < maxInspectBytes; readings = readings[1:] {
			batch[readings[0].record.ID] = readings[0]
			bytes += readings[0].record.Length
		}
		found, err := command(ctx, inspectTimeout, peer, stream.Inspect, slices.Sorted(maps.Keys(batch)))
		if err != nil {
			return
		}
		m.locked(func() { m.inspected += int64(len(batch)) })
		for i := range found {
			if r := batch[found[i].Extent]; r != nil {
				r.found[slices.Index(r.nodes[:], n)] = &found[i]
			}
		}
	}
}

// conclude counts the readings that stand, and returns the extents to read again.
func (m *Manager) conclude(readings []*reading, last bool, result *stream.Verification) (again []stream.ExtentID) {
	for _, r := range readings {
		e := m.extents[r.record.ID]
		if e == nil {
			continue
		}
		flaws := r.flaws()
		moved := e.nodes != r.nodes
		flawed := slices.Max(flaws[:]) > flawless
		if !last && (moved && flawed || passing(flaws)) {
			again = append(again, e.id)
			continue
		}
		tallyFlaws(result, r, flaws)
		for i, f := range flaws {
			if f >= missing {
				m.markBroken(e, r.nodes[i])
			} else if f == unsettled {
				r.nodes[i].settleSeal(e.id)
			}
		}
	}
	return again
}
