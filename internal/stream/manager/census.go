package manager

import (
	"context"
	"time"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// censusInterval bounds how often every node writes a new census, while many are joining.
const censusInterval = time.Second

// takeCensus waits for the state to be known as the latest. An old one would have the nodes forget those that were added since.
func (m *Manager) takeCensus() {
	if m.noMirror || m.now < m.censusAt || !m.mirror.IsLatest() {
		return
	}
	m.census, m.censusAt = stream.Census{Recoveries: uint64(m.term.Epoch()) / coordinator.RecoveryStride}, m.now+censusInterval
	for _, n := range m.nodes {
		if m.shutOut(n.ID) && n.duty == stream.Removed {
			m.census.ShutOut = append(m.census.ShutOut, n.ID)
		} else if n.admitted {
			m.census.Nodes = append(m.census.Nodes, n.Member)
		}
	}
	m.censusDigest = m.census.Digest()
}

// fetchCensus does not wait for the term. A deposed manager's names nodes too, and the next heartbeat corrects it.
func (m *Manager) fetchCensus(context.Context, rpc.None) (census stream.Census, err error) {
	m.locked(func() { census = m.census })
	if len(census.Nodes) == 0 {
		err = rpc.Errorf(rpc.Unavailable, "this manager has yet to take a census")
	}
	return census, err
}
