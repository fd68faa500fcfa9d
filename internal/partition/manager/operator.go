package manager

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/wait"
)

const (
	// operatorTimeout bounds a command's wait for its turn, and then for its results.
	operatorTimeout = 25 * time.Second

	maxSplitPoints = 63
	maxKeyBytes    = 8 << 10
	byOperator     = "an operator asked"
)

func (m *Manager) split(ctx context.Context, request partition.SplitRequest) ([]partition.RangeStatus, error) {
	return m.obey(ctx, request.Range, func(r *entry) (*change, error) {
		at, err := splitPoints(r.Bounds, request.At)
		c := &change{kind: partition.EventSplit, sources: []*entry{r}, at: at, parts: make([]part, max(len(at), 1)+1)}
		for i := range c.parts {
			c.parts[i] = part{r.owner, 1 / float64(len(c.parts))}
		}
		return c, err
	})
}

// splitPoints turns keys into distinct boundaries in order, all strictly inside bounds.
func splitPoints(bounds keys.Interval, wanted [][]byte) ([][]byte, error) {
	if len(wanted) > maxSplitPoints {
		return nil, rpc.Errorf(rpc.Invalid, "a range can be split at no more than %d keys at once", maxSplitPoints)
	}
	var at [][]byte
	for _, key := range wanted {
		boundary := keys.Boundary(key)
		if len(boundary) > maxKeyBytes {
			return nil, rpc.Errorf(rpc.Invalid, "a key of %d bytes is too long to split at", len(boundary))
		}
		if !bounds.Contains(boundary) || bytes.Equal(boundary, bounds.Start) {
			return nil, rpc.Errorf(rpc.Invalid, "%q is not strictly inside the range %v", keys.Format(boundary), bounds)
		}
		at = append(at, boundary)
	}
	slices.SortFunc(at, bytes.Compare)
	return slices.CompactFunc(at, bytes.Equal), nil
}

func (m *Manager) merge(ctx context.Context, id partition.RangeID) ([]partition.RangeStatus, error) {
	return m.obey(ctx, id, func(r *entry) (*change, error) {
		if len(r.Bounds.End) == 0 {
			return nil, rpc.Errorf(rpc.Invalid, "range %d is the last, so it has no right neighbour to merge with", id)
		}
		right := m.ranges.at(r.Bounds.End)
		return &change{kind: partition.EventMerge, sources: []*entry{r, right}, parts: []part{{r.owner, 1}}}, nil
	})
}

func (m *Manager) move(ctx context.Context, request partition.MoveRequest) ([]partition.RangeStatus, error) {
	results, err := m.obey(ctx, request.Range, func(r *entry) (*change, error) {
		to, err := m.servers.named(request.To)
		if err != nil {
			return nil, err
		}
		if m.servers.isDrained(to) {
			return nil, rpc.Errorf(rpc.Invalid, "server %s is drained; undrain it first", request.To)
		}
		return &change{kind: partition.EventMove, sources: []*entry{r}, parts: []part{{to, 1}}}, nil
	})
	if err == nil && results[0].ID == request.Range && results[0].Owner.ID != request.To {
		return nil, rpc.Errorf(rpc.Unavailable, "%s could not take range %d, and %s serves it", request.To, request.Range, results[0].Owner.ID)
	}
	return results, err
}

// reopen only marks the range, since one that cannot be opened is assigned again and again.
func (m *Manager) reopen(ctx context.Context, id partition.RangeID) (results []partition.RangeStatus, err error) {
	var r *entry
	m.locked(func() {
		r = m.ranges.byID[id]
		if r == nil {
			err = rpc.Errorf(rpc.NotFound, "there is no range %d", id)
		} else if r.settled() {
			err = rpc.Errorf(rpc.Invalid, "range %d is served, so its log has no gap", id)
		}
	})
	if err == nil {
		err = m.raiseLeastVersion(ctx, nil)
	}
	if err != nil {
		return nil, err
	}
	m.locked(func() { r.skipGap = true })
	defer m.locked(func() { r.skipGap = false })
	ctx, cancel := context.WithTimeout(ctx, operatorTimeout)
	defer cancel()
	err = m.await(ctx, func() (bool, error) {
		results = describeAll([]*entry{r})
		return r.settled(), nil
	})
	if err != nil {
		return nil, rpc.Errorf(rpc.Unknown, "range %d is still not served, so it may lack more than a part of its log: %v", id, err)
	}
	return results, nil
}

// obey makes the change that plan gives for a range, once all that it needs are
// ready. It returns the ranges that then stand in that place, when they serve.
func (m *Manager) obey(ctx context.Context, id partition.RangeID, plan func(*entry) (*change, error)) ([]partition.RangeStatus, error) {
	if err := m.awaitFirstHeartbeats(ctx); err != nil {
		return nil, err
	}
	turn, cancel := context.WithTimeout(ctx, operatorTimeout)
	defer cancel()
	for {
		c, err := m.startInTurn(turn, id, plan)
		if err != nil {
			return nil, err
		}
		<-c.done
		if c.err == nil {
			return m.awaitResults(ctx, c)
		}
		if rpc.CodeOf(c.err) == rpc.Invalid || turn.Err() != nil {
			return nil, c.err
		}
	}
}

func (m *Manager) startInTurn(ctx context.Context, id partition.RangeID, plan func(*entry) (*change, error)) (c *change, err error) {
	err = m.await(ctx, func() (bool, error) {
		r := m.ranges.byID[id]
		if r == nil {
			return false, rpc.Errorf(rpc.NotFound, "there is no range %d; a split or a merge gives its ranges new IDs", id)
		}
		c, err = plan(r)
		if err != nil {
			return false, err
		}
		now := time.Now()
		if slices.ContainsFunc(c.sources, func(r *entry) bool { return !r.settled() || now.Before(r.restUntil) }) {
			return false, nil
		}
		if to := c.parts[0].server; to.isDown() {
			return false, rpc.Errorf(rpc.Unavailable, "server %s is down", to.member.ID)
		} else if !to.isUp() {
			return false, nil
		}
		c.byHand, c.reason = true, byOperator
		m.start(c)
		return true, nil
	})
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		err = rpc.Errorf(rpc.Unavailable, "range %d was not free to be changed within %v", id, operatorTimeout)
	case errors.Is(err, context.Canceled):
		err = errNotLeading
	}
	return c, err
}

func (m *Manager) awaitResults(ctx context.Context, c *change) (results []partition.RangeStatus, err error) {
	ctx, cancel := context.WithTimeout(ctx, operatorTimeout)
	defer cancel()
	err = m.await(ctx, func() (bool, error) {
		first, end := m.ranges.all.Overlapping(c.bounds())
		results = describeAll(m.ranges.all[first:end])
		return !slices.ContainsFunc(results, func(r partition.RangeStatus) bool { return r.Condition != partition.RangeServing }), nil
	})
	if err != nil {
		return nil, rpc.Errorf(rpc.Unknown, "the %s was begun, but its ranges are not yet served: %v", c.kind, err)
	}
	return results, nil
}

func (m *Manager) setBalancing(ctx context.Context, on bool) (rpc.None, error) {
	m.locked(func() {
		m.settings.BalancerOff = !on
		m.term.Submit(m.settings.put())
	})
	return rpc.None{}, m.streams.Term().Sync(ctx)
}

// awaitFirstHeartbeats waits until the servers have had time to find this manager, so
// that a command is not refused for naming one that is about to report.
func (m *Manager) awaitFirstHeartbeats(ctx context.Context) error {
	if left := livenessLimits.Grace + partition.HeartbeatInterval - time.Since(m.began); left > 0 && wait.Sleep(ctx, left) != nil {
		return errNotLeading
	}
	return nil
}
