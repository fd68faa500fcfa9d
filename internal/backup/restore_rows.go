package backup

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"strake/internal/object/events"
	"strake/internal/object/ingest"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
)

const loadsPerNode = 4

// rowRestore is the part of a restore that has the workers load the rows, and then shuts them out.
type rowRestore struct{ *restore }

func (r rowRestore) load(ctx context.Context) error {
	mappings := r.withoutAppeared(r.mappings(r.stagings()))
	for i, m := range mappings {
		mappings[i].ExtraShift = r.state.ExtraShifts[string(keys.Tenant(keys.Boundary(m.To)))]
	}
	var tasks []*task
	pools, hardDisks := r.placedPools(mappings), r.space(ctx).HardDisks
	for i, source := range r.ranges {
		request := loadRequest{Archive: r.archive.access(), Scope: r.state.Scope, Range: source, Mappings: overlapping(mappings, source.Bounds), AwaitsRoom: hardDisks}
		request.TimerShift, request.WithEvents, request.Pools = r.state.TimerShift, r.Only == Selection{}, poolsOf(pools, i)
		var begun bool
		request.Start, begun = r.state.Next[i]
		if !begun || len(request.Start) > 0 {
			tasks = append(tasks, &task{run: func(ctx context.Context, worker rpc.Caller) error { return r.loadRange(ctx, worker, i, &request) }})
		}
	}
	if len(tasks) == 0 {
		return nil
	}
	r.Progress.begin("loading", 0)
	err := r.loadFeedMemories(ctx)
	if err == nil {
		err = r.fillPools(ctx, pools, mappings)
	}
	if err == nil {
		err = errors.Join(r.share(ctx, r.archive, loadsPerNode, tasks), r.saveState())
	}
	if err == nil {
		r.releasePools(ctx, pools)
	}
	return err
}

// loadFeedMemories comes first, since a backup may have a change both in its blob's outbox and in the change feed. It is forwarded as soon as it is loaded.
func (r rowRestore) loadFeedMemories(ctx context.Context) error {
	if len(r.state.Next) > 0 {
		return nil
	}
	var memories []mapping
	for _, a := range r.accounts {
		for _, prefix := range events.FeedMemory(a.Name) {
			memories = append(memories, mapping{From: prefix, To: prefix})
		}
	}
	slices.SortFunc(memories, func(a, b mapping) int { return bytes.Compare(a.From, b.From) })
	var tasks []*task
	for _, source := range r.ranges {
		request := loadRequest{Archive: r.archive.access(), Scope: r.state.Scope, Range: source, Mappings: overlapping(memories, source.Bounds), TimerShift: r.state.TimerShift}
		if len(request.Mappings) > 0 {
			tasks = append(tasks, &task{run: func(ctx context.Context, worker rpc.Caller) error {
				return request.callUntilDone(ctx, worker, func(loadReply) error { return nil })
			}})
		}
	}
	return r.share(ctx, r.archive, loadsPerNode, tasks)
}

func (r rowRestore) loadRange(ctx context.Context, worker rpc.Caller, index int, request *loadRequest) error {
	return request.callUntilDone(ctx, worker, func(reply loadReply) error {
		r.Progress.done.Add(reply.Bytes)
		if err := r.noteNext(index, reply); err != nil {
			return err
		}
		return r.awaitRoom(ctx)
	})
}

func (r rowRestore) noteNext(index int, reply loadReply) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.state.Next[index] = reply.Next
	r.state.Findings.add(reply.Findings)
	if !reply.Save && time.Since(r.savedAt) < loadSlice {
		return nil
	}
	return r.saveState()
}

// fence shuts out any worker that was given up for lost, which might otherwise
// wake and put a restored row back over a client's later write.
func (r rowRestore) fence(ctx context.Context) error {
	var written keys.Interval
	if r.Only != (Selection{}) {
		written = keys.Prefixed(r.mappings(r.stagings())[0].To)
	}
	return persist(ctx, func(ctx context.Context) error { return ingest.Fence(ctx, r.Accounts.Executor, r.state.Scope, written) })
}
