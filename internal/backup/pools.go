package backup

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"strake/internal/object/ingest"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wire"
)

// A copy of a blob shares its extents, in whatever range it lies. Most extents that several ranges list are only divided
// among them, as after a split. But if those use more of one than it holds, loading each range by itself would take more room
// than the source needed. The bytes of such an extent go through an ingest.Pool, so none takes more room than it did.

// maxPoolRequestBytes is about how much one call says of its ranges. Any others are surveyed by further calls.
const maxPoolRequestBytes = 2 << 20

// usage is what a range's blobs need.
type usage struct {
	FirstBlob []byte                    `cbor:"FirstBlob"` // The boundary, in the backup, of one that has bytes.
	Bytes     map[stream.ExtentID]int64 `cbor:"Bytes"`     // What its blobs share counts once.
}

// pool is the extents that a range is the first to use, and shares with later ones.
type pool struct {
	Home    []byte            `cbor:"Home"` // That range's FirstBlob.
	Extents []stream.ExtentID `cbor:"Extents"`
	Ranges  []int             `cbor:"Ranges"` // All of the plan's that use any of them.

	in mapping // That of its home, once it has been placed.
}

// choosePools takes each range's usages. It also returns how many bytes the pools save at least.
func choosePools(ranges []rangeState, usages [][]usage) (pools []pool, saved int64) {
	used, users := map[stream.ExtentID]int64{}, map[stream.ExtentID][]int{}
	for i := range ranges {
		for _, u := range usages[i] {
			for id, n := range u.Bytes {
				used[id], users[id] = used[id]+n, append(users[id], i)
			}
		}
	}
	byFirst := map[int]pool{}
	for _, f := range filesOf(ranges) {
		if used[f.ID] > f.Length {
			first := users[f.ID][0]
			p := byFirst[first]
			byFirst[first] = pool{Home: usages[first][0].FirstBlob, Extents: append(p.Extents, f.ID), Ranges: append(p.Ranges, users[f.ID]...)}
			saved += used[f.ID] - f.Length
		}
	}
	for _, first := range slices.Sorted(maps.Keys(byFirst)) {
		p := byFirst[first]
		slices.Sort(p.Ranges)
		p.Ranges = slices.Compact(p.Ranges)
		pools = append(pools, p)
	}
	return pools, saved
}

// placedPools returns the pools with the homes that they have in this cluster. It leaves out any whose home is not being loaded.
func (r rowRestore) placedPools(mappings []mapping) (placed []pool) {
	for _, p := range r.state.Pools {
		for _, m := range overlapping(mappings, keys.Prefixed(p.Home)) {
			if name, inside := bytes.CutPrefix(p.Home, m.From); inside {
				placed = append(placed, pool{slices.Concat(m.To, name), p.Extents, p.Ranges, m})
			}
		}
	}
	return placed
}

// poolsOf returns those that one of the plan's ranges uses.
func poolsOf(pools []pool, index int) (used []pool) {
	for _, p := range pools {
		if _, uses := slices.BinarySearch(p.Ranges, index); uses {
			used = append(used, pool{Home: p.Home, Extents: p.Extents})
		}
	}
	return used
}

func byExtent(pools ...pool) map[stream.ExtentID]ingest.Pool {
	homes := map[stream.ExtentID]ingest.Pool{}
	for _, p := range pools {
		for _, id := range p.Extents {
			homes[id] = p.Home
		}
	}
	return homes
}

type poolRequest struct {
	Archive archiveAccess `cbor:"Archive"`
	Scope   string        `cbor:"Scope"`
	Pool    pool          `cbor:"Pool"`
	In      mapping       `cbor:"In"`     // That of its home.
	Ranges  []loadRequest `cbor:"Ranges"` // Each has only its Range and its Mappings.
}

// fillPools can be repeated, and then stores only what is missing.
func (r rowRestore) fillPools(ctx context.Context, pools []pool, mappings []mapping) error {
	var tasks []*task
	for _, p := range pools {
		tasks = append(tasks, &task{run: func(ctx context.Context, worker rpc.Caller) (err error) {
			for rest := p.Ranges; len(rest) > 0 && err == nil; {
				request := poolRequest{Archive: r.archive.access(), Scope: r.state.Scope, Pool: p, In: p.in}
				for size := 0; len(rest) > 0 && size < maxPoolRequestBytes; rest = rest[1:] {
					source := r.ranges[rest[0]]
					within := overlapping(mappings, source.Bounds)
					part := loadRequest{Range: source, Mappings: within[:min(len(within), maxMappings)]}
					request.Ranges, size = append(request.Ranges, part), size+len(wire.Marshal(part))
				}
				_, err = fillPool.Call(ctx, worker, request)
			}
			return err
		}})
	}
	return r.share(ctx, r.archive, loadsPerNode, tasks)
}

func (w *Worker) fillPool(ctx context.Context, request poolRequest) (rpc.None, error) {
	a, err := w.open(ctx, request.Archive)
	if err != nil {
		return rpc.None{}, err
	}
	var survey ingest.Survey
	all := loader{Executor: w.Executor, files: a.extentFiles(rangeState{}), scope: request.Scope, pools: byExtent(request.Pool)}
	for _, part := range request.Ranges {
		l, err := w.newLoader(a, &part)
		if err != nil {
			return rpc.None{}, err
		}
		err = l.eachBlobRow(ctx, &part, func(key []byte, row partition.Row) {
			row.Spans = slices.DeleteFunc(row.Spans, func(span stream.Span) bool { return all.pools[span.Extent] == nil })
			survey.Add(key, row)
		})
		if err != nil {
			return rpc.None{}, ofPlace(err)
		}
		maps.Copy(all.files.byID, l.files.byID)
	}
	out, err := all.writerFor(ctx, &request.In, nil)
	if err != nil {
		return rpc.None{}, err
	}
	if err = out.Fill(ctx, survey.Shared()); err == nil {
		err = out.Close(ctx)
	}
	return rpc.None{}, ofPlace(err)
}

// releasePools need not succeed, since what is parked expires once the restore has ended.
func (r rowRestore) releasePools(ctx context.Context, pools []pool) {
	for _, p := range pools {
		_ = ingest.Pool(p.Home).Release(ctx, r.Accounts.Executor, r.state.Scope)
	}
}
