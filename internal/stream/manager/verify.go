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
	verifyPageExtents, verifyPageNodeBytes = 20_000, 2 << 30

	maxInspectExtents = 64
	maxInspectBytes   = 256 << 20
	inspectTimeout    = 5 * time.Minute

	// An extent that was caught changing is read again, a few times.
	maxVerifyRounds = 6
	verifyPause     = 2 * tickInterval
)

// reading is an extent's record and what its replicas were then found to hold.
type reading struct {
	record stream.Extent
	nodes  [stream.Replicas]*node
	down   [stream.Replicas]bool
	found  [stream.Replicas]*stream.Inspection // Nil without an answer.
}

func (m *Manager) verify(ctx context.Context, request stream.VerifyRequest) (result stream.Verification, err error) {
	ids := m.toVerify(request.From)
	m.locked(func() {
		page := m.pageLength(ids)
		if result.Left = int64(len(ids) - page); result.Left > 0 {
			result.Next = ids[page]
		} else {
			m.verifying = nil
		}
		ids = ids[:page]
	})
	for round := 1; len(ids) > 0; round++ {
		var readings []*reading
		m.locked(func() { readings = m.beginReadings(ids) })
		m.inspect(ctx, readings)
		if ctx.Err() != nil { // The nodes' silence is then no fault of theirs.
			break
		}
		m.locked(func() { ids = m.conclude(readings, round == maxVerifyRounds, &result) })
		if len(ids) > 0 && wait.Sleep(ctx, verifyPause) != nil {
			break
		}
	}
	if ctx.Err() != nil {
		return result, rpc.Errorf(rpc.Unavailable, "verification was cut short: %v", context.Cause(ctx))
	}
	return result, m.mirror.Term.Sync(ctx)
}

// toVerify returns the extents from one on, in order. It lists them once for each verification, not for each page.
func (m *Manager) toVerify(from stream.ExtentID) (ids []stream.ExtentID) {
	if m.locked(func() { ids = m.verifying }); from == 0 || ids == nil {
		m.locked(func() { ids = slices.Collect(maps.Keys(m.extents)) })
		slices.Sort(ids)
		m.locked(func() { m.verifying = ids })
	}
	first, _ := slices.BinarySearch(ids, from)
	return ids[first:]
}

// pageLength ends a page when some node has enough to read.
func (m *Manager) pageLength(ids []stream.ExtentID) (length int) {
	bytes := map[*node]int64{}
	for most := int64(0); length < min(len(ids), verifyPageExtents) && most < verifyPageNodeBytes; length++ {
		if e := m.extents[ids[length]]; e != nil {
			for _, n := range e.nodes {
				bytes[n] += e.length
				most = max(most, bytes[n])
			}
		}
	}
	return length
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
		found, err := stream.Inspect.CallWithin(ctx, inspectTimeout, peer, slices.Sorted(maps.Keys(batch)))
		if err != nil {
			return
		}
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
			if f == corrupt {
				r.nodes[i].damaged[e.id] = true
			}
			if f >= missing {
				m.markBroken(e, r.nodes[i])
			} else if f == unsettled {
				r.nodes[i].settleSeal(e.id)
			}
		}
	}
	return again
}
