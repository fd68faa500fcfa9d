package router

import (
	"context"
	"errors"
	"slices"
	"time"

	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/wait"
	"strake/internal/wire"
)

const (
	// watchTimeout is well above the time for which the manager holds a watch.
	watchTimeout    = 15 * time.Second
	pauseAfterError = 50 * time.Millisecond
)

var errBadUpdate = errors.New("the update does not lead to the map that it names")

// route is a partition.Route, ready to be used.
type route struct {
	partition.Route
	peer       *rpc.Peer     // Nil if the range has no owner.
	superseded chan struct{} // Closed once the current table no longer has this route.
}

func (r *route) isSuperseded() bool { return wait.Closed(r.superseded) }

// table is one version of the range map. It never changes once it is in use.
type table struct {
	version partition.MapVersion
	routes  partition.Map[*route]
}

// newTable returns a table in which the whole key space has no owner.
func newTable() *table {
	return &table{routes: partition.Map[*route]{{superseded: make(chan struct{})}}}
}

func (t *table) find(key []byte) *route { return t.routes[t.routes.Find(key)] }

// updated returns the table that update leads to, and the routes that it drops.
func (t *table) updated(update partition.MapUpdate, endpoint *rpc.Endpoint) (*table, []*route, error) {
	next := &table{update.Version, slices.Clone(t.routes)}
	var dropped []*route
	for _, change := range update.Changes {
		run := make([]*route, len(change))
		for i, described := range change {
			run[i] = next.routeFor(described, endpoint)
		}
		replaced := next.routes.Replace(run)
		if len(replaced) == 0 || !partition.Fills(run, partition.Span(replaced)) {
			return nil, nil, errBadUpdate
		}
		for _, old := range replaced {
			if next.find(old.Bounds.Start) != old {
				dropped = append(dropped, old)
			}
		}
	}
	return next, dropped, nil
}

// routeFor keeps a route that has not changed, so that a whole new map does not
// disturb the requests in flight to settled ranges.
func (t *table) routeFor(described partition.Route, endpoint *rpc.Endpoint) *route {
	if known := t.find(described.Bounds.Start); known.Claim == described.Claim && known.Addr == described.Addr {
		return known
	}
	fresh := &route{Route: described, superseded: make(chan struct{})}
	if described.Addr != "" {
		fresh.peer = endpoint.Peer(described.Addr)
	}
	return fresh
}

// Run keeps the map current until ctx ends. Without a manager the router goes
// on with the map that it has.
func (r *Router) Run(ctx context.Context) {
	for ctx.Err() == nil {
		if err := r.watch(ctx); err != nil {
			r.config.Log.Debug("could not refresh the range map", "error", err)
			_ = wait.Sleep(ctx, pauseAfterError)
		}
	}
}

func (r *Router) watch(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, watchTimeout)
	defer cancel()
	current := r.table.Load()
	body, err := r.config.Leader.Call(ctx, partition.WatchMap, wire.AppendUint(nil, uint64(current.version)), nil)
	if err != nil {
		return err
	}
	update, err := partition.ParseMapUpdate(body)
	if err != nil || len(update.Changes) == 0 {
		return err
	}
	next, dropped, err := current.updated(update, r.config.Endpoint)
	if err != nil {
		return err
	}
	r.table.Store(next)
	for _, old := range dropped {
		close(old.superseded)
	}
	return nil
}
