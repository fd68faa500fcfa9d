package account

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math"
	"slices"
	"time"

	"strake/internal/format"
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
	// go on writing.
	holdingRatio = 9
)

// Warden marks the accounts that hold more than they may. The leading coordinator
// runs one. The marks are in the accounts' rows, where a Deputy keeps them while none leads.
type Warden struct {
	Scales
	Executor partition.Executor
	Log      *slog.Logger

	Publish func(limits map[string]Limit) // If set, it is given those of every account that has a row, whenever they may have changed.
}

// Limit is what an account may hold, as in Account.
type Limit struct {
	Quota         int64
	Full, Deleted bool
}

func (s Snapshot) limits() map[string]Limit {
	limits := map[string]Limit{}
	for _, r := range s.records {
		limits[r.Name] = Limit{Quota: r.Quota, Full: r.Full && r.Deleted == 0, Deleted: r.Deleted != 0}
	}
	return limits
}

// Run reviews the accounts every few seconds, until ctx ends.
func (w Warden) Run(ctx context.Context) {
	var known Snapshot
	for published := false; wait.Sleep(ctx, reviewInterval) == nil; {
		attempt, cancel := context.WithTimeout(ctx, reviewTimeout)
		fresh, err := Load(attempt, w.Executor, known)
		if err == nil && w.Publish != nil && (!published || fresh.Version != known.Version) {
			published = true
			w.Publish(fresh.limits())
		}
		if err == nil {
			known, err = fresh, w.review(attempt, fresh)
		}
		cancel()
		if err != nil {
			w.Log.Debug("the accounts' sizes could not be reviewed", "error", err)
		}
	}
}

func (w Warden) review(ctx context.Context, s Snapshot) error {
	streams, err := stream.Status.Call(ctx, w.Leader, rpc.None{})
	if err != nil || !streams.FreeCapacityKnown || !s.mayBeLimited(streams) {
		return err
	}
	status, err := partition.Status.Call(ctx, w.Leader, rpc.None{})
	if err != nil {
		return err
	}
	room := streams.RoomOnAllDisks()
	return w.mark(ctx, s, w.weighAgainstLimits(ctx, s, status.Ranges, room), room)
}

// weighAgainstLimits has a large range count its blobs again only if a mark may depend on that.
func (w Warden) weighAgainstLimits(ctx context.Context, s Snapshot, ranges []partition.RangeStatus, capacityBytes int64) weighing {
	stopped := slices.DeleteFunc(slices.Clone(s.records), func(r record) bool { return !r.Full })
	found := w.weigh(ctx, ranges, w.askForQuota(stopped))
	if inDoubt := s.changedMarks(found.atMost, found.unweighed, capacityBytes); len(inDoubt) > 0 && !maps.Equal(found.weights, found.atMost) {
		return w.weigh(ctx, ranges, w.askForQuota(inDoubt))
	}
	return found
}

func (w Warden) mark(ctx context.Context, s Snapshot, found weighing, capacityBytes int64) error {
	for _, r := range s.changedMarks(found.weights, found.unweighed, capacityBytes) {
		if err := s.store(ctx, w.Executor, r); err != nil {
			return err
		}
		s.Version++
		w.Log.Warn("an account has crossed its limit", "account", r.Name, "writes_refused", r.Full, "bytes", found.weights[r.Name])
	}
	return nil
}

// shared reports whether there is an account besides the cluster's own, which has no row before format 9.
func (s Snapshot) shared() bool {
	accounts := len(s.Accounts(nil))
	return accounts > 1 || accounts == 1 && s.Format() < format.V9
}

func (s Snapshot) hasQuotas() bool {
	return slices.ContainsFunc(s.records, func(r record) bool { return r.Quota > 0 || r.Full })
}

// mayBeLimited reports whether it is worth weighing the accounts.
func (s Snapshot) mayBeLimited(streams stream.ClusterStatus) bool {
	usedBytes := cmp.Or(streams.HardDisks, new(stream.HardDiskStatus)).HeldBytes
	for _, n := range streams.Nodes {
		usedBytes += n.UsedBytes
	}
	return s.hasQuotas() || usedBytes > holdingRatio*streams.RoomOnAllDisks() && s.shared()
}

// changedMarks returns the rows whose Full mark must change, with it changed. A mark is cleared
// only if the account's weight is complete. An account without a row is a configured one.
func (s Snapshot) changedMarks(weights partition.Weights, unweighed Unweighed, capacityBytes int64) (changed []record) {
	byDefault := int64(math.MaxInt64)
	if s.shared() {
		byDefault = holdingRatio * capacityBytes
	}
	rows, listed := slices.Clone(s.records), map[string]bool{}
	for _, r := range rows {
		listed[r.Name] = true
	}
	for name := range weights {
		if !listed[name] && CheckName(name) == nil {
			rows = append(rows, record{Name: name, Amends: true})
		}
	}
	for _, r := range rows {
		if r.Quota == 0 && capacityBytes == 0 && !r.Full { // A full cluster refuses for itself, and says why.
			continue
		}
		limit := cmp.Or(r.Quota, byDefault)
		if full := r.Deleted == 0 && weights[r.Name] > limit; full != r.Full && (full || unweighed.Spares(r.Name)) {
			r.Full = full
			changed = append(changed, r)
		}
	}
	return changed
}
