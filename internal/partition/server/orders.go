package server

import (
	"context"
	"time"

	"strake/internal/coordinator"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/wait"
)

// serveOrders registers what the partition manager may ask of this server.
func (s *Server) serveOrders(endpoint *rpc.Endpoint) {
	partition.Open.Serve(endpoint, s.open)
	partition.Checkpoint.Serve(endpoint, obey(s, (*Range).checkpointNow))
	partition.Release.Serve(endpoint, obey(s, (*Range).release))
	partition.Middle.Serve(endpoint, obey(s, (*Range).middle))
	partition.Describe.Serve(endpoint, consult(s, (*Range).describe))
	partition.Weigh.Serve(endpoint, consult(s, (*Range).weigh))
	partition.Collect.Serve(endpoint, consult(s, (*Range).collectNow))
}

// heed refuses a manager that has been replaced.
func (s *Server) heed(manager coordinator.Epoch) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if manager < s.manager {
		return rpc.Errorf(rpc.Fenced, "manager epoch %d is behind %d", manager, s.manager)
	}
	s.manager = manager
	return nil
}

func (s *Server) open(ctx context.Context, request partition.OpenRequest) (rpc.None, error) {
	if err := s.heed(request.Manager); err != nil {
		return rpc.None{}, err
	}
	if request.Boot != s.boot {
		return rpc.None{}, rpc.Errorf(rpc.Stale, "%s has restarted", s.config.Self.ID)
	}
	s.adopt(request.Range)
	r, err := s.find(request.Range.Claim())
	if err == nil {
		err = r.awaitOpen(ctx)
	}
	return rpc.None{}, err
}

// consult serves a procedure with a method of the range that it names, once that is open.
func consult[Response any](
	s *Server, method func(*Range, context.Context) (Response, error),
) func(context.Context, partition.Claim) (Response, error) {
	return func(ctx context.Context, claim partition.Claim) (response Response, err error) {
		r, err := s.find(claim)
		if err == nil {
			err = r.awaitOpen(ctx)
		}
		if err != nil {
			return response, err
		}
		return method(r, ctx)
	}
}

// obey is consult, for orders that only the current manager may give.
func obey[Response any](
	s *Server, method func(*Range, context.Context) (Response, error),
) func(context.Context, partition.Order) (Response, error) {
	return func(ctx context.Context, order partition.Order) (response Response, err error) {
		if err := s.heed(order.Manager); err != nil {
			return response, err
		}
		return consult(s, method)(ctx, order.Claim)
	}
}

func (r *Range) middle(ctx context.Context) ([]byte, error) {
	boundary, err := r.tree.Middle(ctx)
	if err == nil && boundary == nil {
		err = rpc.Errorf(rpc.Invalid, "range %d has no partition key at which to split", r.claim.Range)
	}
	return boundary, err
}

// describe waits a little for a log that is yet to get its first extent.
func (r *Range) describe(ctx context.Context) (partition.Description, error) {
	const patience, pause = time.Second, 10 * time.Millisecond
	replicas := r.log.Replicas()
	for waited := time.Duration(0); replicas == nil && waited < patience; waited += pause {
		if wait.Sleep(ctx, pause) != nil {
			break
		}
		replicas = r.log.Replicas()
	}
	return partition.Description{LogReplicas: replicas}, nil
}
