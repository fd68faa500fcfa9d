package server

import (
	"context"

	"strake/internal/coordinator"
	"strake/internal/partition"
	"strake/internal/partition/server/records"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/client"
)

// serveOrders registers what the partition manager may ask of this server.
func (s *Server) serveOrders(endpoint *rpc.Endpoint) {
	partition.Open.Serve(endpoint, s.open)
	partition.StandBy.Serve(endpoint, s.standBy)
	stream.Sift.Serve(endpoint, client.NewSifter(s.config.Streams, records.Sift, s.shared.Budget.MemtableBytes/4).Sift)
	partition.ListRanges.Serve(endpoint, s.listRanges)
	partition.Checkpoint.Serve(endpoint, func(ctx context.Context, order partition.Order) (rpc.None, error) {
		prepare := func(r *Range, ctx context.Context) (rpc.None, error) { return rpc.None{}, r.prepareToYield(ctx, order) }
		return onRangeForManager(s, prepare)(ctx, order)
	})
	partition.Yield.Serve(endpoint, func(ctx context.Context, order partition.Order) (*partition.Yielded, error) {
		yield := func(r *Range, _ context.Context) (*partition.Yielded, error) { return r.yield(order) }
		return onRangeForManager(s, yield)(ctx, order)
	})
	partition.Middle.Serve(endpoint, onRangeForManager(s, (*Range).middle))
	partition.Describe.Serve(endpoint, onRange(s, (*Range).describe))
	partition.AskHotKeys.Serve(endpoint, onRange(s, (*Range).hotKeys))
	partition.WeighResources.Serve(endpoint, s.weighResources)
	partition.WeighLargest.Serve(endpoint, func(ctx context.Context, request partition.LargestRequest) (partition.Weights, error) {
		return onRange(s, weighLargest(request.Prefix))(ctx, request.Assignment)
	})
	partition.WeighForQuota.Serve(endpoint, s.weighForQuota)
	partition.Weigh.Serve(endpoint, onRange(s, (*Range).weigh))
	partition.TakeSnapshot.Serve(endpoint, onRange(s, (*Range).snapshot))
	partition.SealBlobs.Serve(endpoint, onRange(s, (*Range).sealBlobs))
	partition.ReadMoves.Serve(endpoint, onRange(s, (*Range).readMoves))
	partition.PauseMoves.Serve(endpoint, s.pauseMoves)
	partition.Collect.Serve(endpoint, onRange(s, (*Range).collectNow))
	partition.Rewrite.Serve(endpoint, onRange(s, (*Range).rewriteNow))
	partition.Rekey.Serve(endpoint, s.rekey)
}

// checkManager refuses a manager that has been replaced.
func (s *Server) checkManager(manager coordinator.Epoch) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if manager < s.manager {
		return rpc.Errorf(rpc.Fenced, "manager epoch %d is behind %d", manager, s.manager)
	}
	if manager.Rivals(s.manager) {
		return rpc.Errorf(rpc.Fenced, "manager epochs %d and %d follow different recoveries", manager, s.manager)
	}
	s.manager = manager
	return nil
}

func (s *Server) open(ctx context.Context, request partition.OpenRequest) (rpc.None, error) {
	if err := s.checkManager(request.Manager); err != nil {
		return rpc.None{}, err
	}
	if request.ProcessIncarnation != s.incarnation {
		return rpc.None{}, rpc.Errorf(rpc.Stale, "%s has restarted", s.config.Self.ID)
	}
	s.raiseBase(request.LeastVersion)
	s.pacer.Wake()
	s.adopt(request)
	r, err := s.find(request.Range.Assignment())
	if err == nil {
		err = r.life.awaitOpen(ctx)
	}
	return rpc.None{}, err
}

// listRanges leaves out a range that is closing. That never serves again, and only the
// manager that asked for it could have committed what it hands back.
func (s *Server) listRanges(_ context.Context, manager coordinator.Epoch) (held []partition.Assignment, err error) {
	if err := s.checkManager(manager); err != nil {
		return nil, err
	}
	go s.pacer.Greet(s.ctx, manager)
	for _, r := range s.allRanges() {
		if r.life.state() != partition.Closing {
			held = append(held, r.assignment)
		}
	}
	return held, nil
}

// onRange serves a procedure with a method of the range that it names, once that is open.
func onRange[Response any](
	s *Server, method func(*Range, context.Context) (Response, error),
) func(context.Context, partition.Assignment) (Response, error) {
	return func(ctx context.Context, assignment partition.Assignment) (response Response, err error) {
		r, err := s.find(assignment)
		if err == nil {
			err = r.life.awaitOpen(ctx)
		}
		if err != nil {
			return response, err
		}
		return method(r, ctx)
	}
}

// onRangeForManager is onRange, for orders that only the current manager may give.
func onRangeForManager[Response any](
	s *Server, method func(*Range, context.Context) (Response, error),
) func(context.Context, partition.Order) (Response, error) {
	return func(ctx context.Context, order partition.Order) (response Response, err error) {
		if err := s.checkManager(order.Manager); err != nil {
			return response, err
		}
		return onRange(s, method)(ctx, order.Assignment)
	}
}
