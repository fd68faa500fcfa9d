package coordinator

import (
	"context"
	"sync/atomic"

	"strake/internal/rpc"
)

// LeaderState holds the current manager of type M, so that procedures can be registered once and outlast
// each term. While this coordinator does not lead it is empty, and callers are told NotLeader.
type LeaderState[M any] struct {
	holder atomic.Pointer[tenure[M]]
}

type tenure[M any] struct {
	term    Term
	manager *M
}

// Occupy members manager until term ends.
func (o *LeaderState[M]) Occupy(term Term, manager *M) {
	held := &tenure[M]{term, manager}
	for listed := false; !listed; {
		before := o.holder.Load()
		if term.Context().Err() != nil { // A start that hung must not unseat a later term's manager.
			return
		}
		listed = o.holder.CompareAndSwap(before, held)
	}
	context.AfterFunc(term.Context(), func() { o.holder.CompareAndSwap(held, nil) })
}

// Holder returns the seated manager, or nil.
func (o *LeaderState[M]) Holder() *M {
	if held := o.holder.Load(); held != nil {
		return held.manager
	}
	return nil
}

// Serve answers procedure with a method of whichever manager leads.
// The method's context ends with that manager's term.
func Serve[M, Request, Response any](
	endpoint *rpc.Endpoint, leaderState *LeaderState[M], procedure rpc.Procedure[Request, Response],
	method func(*M, context.Context, Request) (Response, error),
) {
	procedure.Serve(endpoint, func(ctx context.Context, request Request) (Response, error) {
		held := leaderState.holder.Load()
		if held == nil {
			var none Response
			return none, rpc.Errorf(rpc.NotLeader, "%s does not lead", endpoint.Addr())
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(held.term.Context(), cancel)()
		return method(held.manager, ctx, request)
	})
}

// ServeReports is Serve for what every node keeps sending. The method needs the manager's
// lock and must not block. Reports that arrive together share one call of locked.
func ServeReports[M, Request, Response any](
	endpoint *rpc.Endpoint, leaderState *LeaderState[M], procedure rpc.Procedure[Request, Response],
	locked func(*M, func()), method func(*M, Request) (Response, error),
) {
	procedure.ServeInBatches(endpoint, func(batch []rpc.Exchange[Request, Response]) {
		manager := leaderState.Holder()
		if manager == nil {
			for i := range batch {
				batch[i].Err = rpc.Errorf(rpc.NotLeader, "%s does not lead", endpoint.Addr())
			}
			return
		}
		locked(manager, func() {
			for i := range batch {
				batch[i].Response, batch[i].Err = method(manager, batch[i].Request)
			}
		})
	})
}

// Announce tells nodes that look for the leader that it is this endpoint, from
// now until term ends.
func Announce(endpoint *rpc.Endpoint, term Term) {
	ctx, epoch := term.Context(), term.Epoch()
	askIfLeading.Serve(endpoint, func(context.Context, rpc.None) (Epoch, error) {
		if ctx.Err() != nil {
			return 0, rpc.Errorf(rpc.NotLeader, "%s does not lead", endpoint.Addr())
		}
		return epoch, nil
	})
}
