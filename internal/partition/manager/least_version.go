package manager

import (
	"context"
	"slices"

	"strake/internal/rpc"
)

// lossStride is how far the least version jumps for each loss that an operator accepts. No catalog
// changes that often, and 256 of them make a coordinator.RecoveryStride.
const lossStride = 1 << 32

// RaiseLeastVersion must come before anything that may make a range go back. If the range holds a catalog, its
// versions go back too, while caches and the floors of other ranges do not. See partition.Tx.LeastVersion.
func (s *Service) RaiseLeastVersion(ctx context.Context) error {
	if m := s.office.Holder(); m != nil {
		return m.raiseLeastVersion(ctx)
	}
	return errNotLeading
}

// raiseLeastVersion returns once every server that is not down refuses the versions so far.
func (m *Manager) raiseLeastVersion(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, operatorPatience)
	defer cancel()
	var least uint64
	m.locked(func() {
		least = max(m.settings.LeastVersion, m.term.Epoch().Floor()) + lossStride
		m.settings.LeastVersion = least
		m.term.Submit(m.settings.put())
	})
	err := m.term.Sync(ctx)
	if err == nil {
		m.locked(func() { m.least = max(m.least, least) })
		err = m.await(ctx, func() (bool, error) {
			return !slices.ContainsFunc(m.roster, func(s *server) bool { return !s.isDown() && s.least < least }), nil
		})
	}
	if err != nil {
		return rpc.Errorf(rpc.Unavailable, "nothing has been given up, since not every server could be told first: %v", err)
	}
	return nil
}
