package manager

import (
	"context"
	"maps"
	"slices"
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
)

// An extent that is mostly garbage can be dropped only once the rest has been written again, which a full
// cluster has no room for. Sets borrow the reserves for that in turn: together they would use them up with
// every extent half emptied.

const (
	// A turn that nobody ends lasts for minLoanTime, and for as long as its bytes take at this rate.
	minLoanTime        = 30 * time.Second
	loanBytesPerSecond = 4 << 20

	// loanPause is the time for the nodes to report what the last borrower has left.
	loanPause = 2 * stream.HeartbeatInterval
)

// loan is the latest turn. A new term forgets it, which can cost only room.
type loan struct {
	set   stream.SetID
	until time.Duration
	ended bool
}

func (l loan) isHeldBy(set stream.SetID, now time.Duration) bool {
	return l.set == set && now < l.until && !l.ended
}

// lendableBytes counts nothing above the reserve, since uploads may take that meanwhile.
func (n *node) lendableBytes() int64 {
	return max(0, min(n.freeBytes, n.reserveBytes())-stream.UnlentBytes(n.reserveBytes()))
}

// assuredLoanBytes is what a node can lend once uploads have taken half of its reserve, at which it refuses them.
func (n *node) assuredLoanBytes() int64 {
	return n.reserveBytes()/2 - stream.UnlentBytes(n.reserveBytes())
}

// inThreeRacks is the bytes that the best nodes of three racks can each take.
func (m *Manager) inThreeRacks(bytes func(*node) int64) int64 {
	best := map[string]int64{}
	for _, n := range m.nodes {
		if n.eligible() {
			best[n.Rack] = max(best[n.Rack], bytes(n))
		}
	}
	if len(best) < stream.Replicas {
		return 0
	}
	return slices.Sorted(maps.Values(best))[len(best)-stream.Replicas]
}

func (m *Manager) borrow(_ context.Context, request stream.BorrowRequest) (int64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.now < m.loan.until && !m.loan.isHeldBy(request.Set, m.now) {
		return 0, nil
	}
	bytes := m.inThreeRacks((*node).lendableBytes)
	if bytes < max(1, request.LeastBytes) {
		return 0, nil
	}
	m.loan = loan{set: request.Set, until: m.now + minLoanTime + timeToMove(bytes, loanBytesPerSecond)}
	return bytes, nil
}

func (m *Manager) endBorrowing(_ context.Context, set stream.SetID) (rpc.None, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.loan.isHeldBy(set, m.now) {
		m.loan.ended, m.loan.until = true, m.now+loanPause
	}
	return rpc.None{}, nil
}
