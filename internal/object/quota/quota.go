// Package quota stops the accounts that hold more than they may.
//
// It only sets and clears a mark in an account's row, by which the front-ends refuse whatever may add data.
//
// Invariants:
//  1. A mark is cleared only once all of the account's ranges have been weighed.
//  2. A mark is stored only if no row has changed since the weighing began.
package quota

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"strake/internal/object/account"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

const (
	reviewInterval = 3 * time.Second
	reviewTimeout  = 30 * time.Second

	// An account with no quota may hold holdingRatio times the cluster's free space. So one that
	// takes all it can stops while some is left, and the less an account holds, the longer it may
	// go on writing. Its rows count against the SSDs' space in the same way.
	holdingRatio = 9
)

// capacity is how much more the cluster has room for.
type capacity struct {
	bytes     int64
	hardBytes int64 // The part that is on hard disks.
}

func capacityOf(streams stream.ClusterStatus) capacity {
	return capacity{streams.RoomOnAllDisks(), streams.RoomOnAllDisks() - streams.FreeCapacityBytes}
}

// isOverdrawnBy reports whether an account with no quota holds too much. SSDs that are full refuse for themselves, and leave a mark as it is.
func (c capacity) isOverdrawnBy(bytes, rowBytes int64, marked bool) bool {
	ssdBytes := max(0, c.bytes-c.hardBytes)
	return bytes > holdingRatio*c.bytes || rowBytes > holdingRatio*ssdBytes && (ssdBytes > 0 || marked)
}

// Enforcer marks the accounts that hold more than they may. The leading coordinator
// runs one. The marks are in the accounts' rows, where a Fallback keeps them while none leads.
type Enforcer struct {
	Estimator
	Executor partition.Executor
	Log      *slog.Logger

	Publish func(limits map[string]account.Limit) // If set, it is given those of every account that has a row, whenever they may have changed.
}

// limits are those of one snapshot.
type limits struct {
	byAccount map[string]account.Limit
	shared    bool
}

func limitsOf(s account.Snapshot) limits { return limits{s.Limits(), s.IsShared()} }

// Run reviews the accounts every few seconds, until ctx ends.
func (e Enforcer) Run(ctx context.Context) {
	var known account.Snapshot
	for published := false; wait.Sleep(ctx, reviewInterval) == nil; {
		attempt, cancel := context.WithTimeout(ctx, reviewTimeout)
		fresh, err := account.Load(attempt, e.Executor, known)
		if err == nil && e.Publish != nil && (!published || fresh.Version != known.Version) {
			published = true
			e.Publish(fresh.Limits())
		}
		if err == nil {
			known, err = fresh, e.review(attempt, fresh)
		}
		cancel()
		if err != nil {
			e.Log.Debug("the accounts' sizes could not be reviewed", "error", err)
		}
	}
}

func (e Enforcer) review(ctx context.Context, s account.Snapshot) error {
	streams, err := stream.Status.Call(ctx, e.Leader, rpc.None{})
	if err != nil || !streams.FreeCapacityKnown || !limitsOf(s).mayBeLimited(streams) {
		return err
	}
	status, err := partition.Status.Call(ctx, e.Leader, rpc.None{})
	if err != nil {
		return err
	}
	room := capacityOf(streams)
	return e.mark(ctx, s, e.weighAgainstLimits(ctx, limitsOf(s), status.Ranges, room), room)
}

// weighAgainstLimits has a large range count its blobs again only if a mark may depend on that.
func (e Enforcer) weighAgainstLimits(ctx context.Context, l limits, ranges []partition.RangeStatus, room capacity) weighing {
	found := e.weigh(ctx, ranges, askForQuota(l.stopped()))
	if inDoubt := l.changedMarks(found.atMost, found, room); len(inDoubt) > 0 && !maps.Equal(found.weights, found.atMost) {
		return e.weigh(ctx, ranges, askForQuota(slices.Collect(maps.Keys(inDoubt))))
	}
	return found
}

func (e Enforcer) mark(ctx context.Context, s account.Snapshot, found weighing, room capacity) error {
	for name, full := range limitsOf(s).changedMarks(found.weights, found, room) {
		if err := s.MarkFull(ctx, e.Executor, name, full); err != nil {
			return err
		}
		e.Log.Warn("an account has crossed its limit", "account", name, "writes_refused", full, "bytes", found.weights[name])
	}
	return nil
}

// mayBeLimited reports whether it is worth weighing the accounts.
func (l limits) mayBeLimited(streams stream.ClusterStatus) bool {
	var usedBytes int64
	for _, n := range streams.Nodes {
		usedBytes += n.UsedBytes
	}
	hardBytes := cmp.Or(streams.HardDisks, new(stream.HardDiskStatus)).HeldBytes
	return l.hasQuotas() || capacityOf(streams).isOverdrawnBy(usedBytes+hardBytes, usedBytes, false) && l.shared
}

func (l limits) hasQuotas() bool {
	for _, limit := range l.byAccount {
		if limit.Quota > 0 || limit.Full {
			return true
		}
	}
	return false
}

func (l limits) stopped() (names []string) {
	for name, limit := range l.byAccount {
		if limit.Full {
			names = append(names, name)
		}
	}
	return names
}

// changedMarks returns the new mark of each account whose Full must change. One without a row is a configured one.
func (l limits) changedMarks(weights partition.Weights, found weighing, room capacity) map[string]bool {
	changed := map[string]bool{}
	for _, name := range slices.AppendSeq(l.stopped(), maps.Keys(weights)) {
		limit := l.byAccount[name]
		if account.CheckName(name) != nil || limit.Quota == 0 && room.bytes == 0 && !limit.Full { // A full cluster refuses for itself, and says why.
			continue
		}
		over := weights[name] > limit.Quota
		if limit.Quota == 0 {
			over = l.shared && room.isOverdrawnBy(weights[name], found.rows[name], limit.Full)
		}
		if full := !limit.Deleted && over; full != limit.Full && (full || found.unweighed.Spares(name)) {
			changed[name] = full
		}
	}
	return changed
}
