package frontend

import (
	"context"
	"errors"

	"strake/internal/frontend/auth"
	"strake/internal/frontend/datalake"
	"strake/internal/frontend/rest"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
)

// errOverQuota is Azure's error to the client, and a full cluster's to the layers in between.
var errOverQuota = errors.Join(
	rest.Fail("InsufficientAccountPermissions", "The account holds more than it may. Delete data, or have its quota raised."),
	rpc.Errorf(rpc.Full, "the account is over its limit"))

// errOverShare is a full cluster's error. The share follows an estimate of the room, which an outage can bring down to nothing.
var errOverShare = rpc.Errorf(rpc.Full, "the account holds more than its share of the cluster's room")

// executor sends a front-end's commands to the router. It applies the rest.State of the client's request to each.
type executor struct {
	router     partition.Executor
	auth       *auth.Authorizer
	replySizes replySizes
}

// Execute implements partition.Executor.
func (e *executor) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if err := e.checkQuota(ctx, command, request.Key); err != nil {
		return nil, err
	}
	state := rest.StateOf(ctx)
	if state != nil {
		request.Anonymous, request.Trace = state.Tenant == "", state.Trace
	}
	if command.Creates { // A deleted account must stay empty, though this front-end may not have heard of the delete.
		return e.auth.Create(ctx, request, func(guarded partition.Request) ([]byte, error) {
			return e.sendWithinMemory(ctx, state, command, &guarded)
		})
	}
	return e.sendWithinMemory(ctx, state, command, &request)
}

// Boundaries implements partition.Boundaries.
func (e *executor) Boundaries(within keys.Interval) [][]byte {
	return partition.Boundaries(e.router, within)
}

// RangeStart implements partition.RangeStart.
func (e *executor) RangeStart(key []byte) []byte { return partition.RangeStart(e.router, key) }

// checkQuota refuses a command that may add data to an account that is full. It
// reads the accounts again before it does, since the quota may just have been raised.
func (e *executor) checkQuota(ctx context.Context, command *partition.Command, key []byte) error {
	if command.Effect != partition.Writes || !e.auth.Full()[string(keys.Tenant(key))] || datalake.IsFinishing(ctx) {
		return nil
	}
	if err := e.auth.Refresh(ctx); err != nil {
		return err
	}
	if name := string(keys.Tenant(key)); e.auth.IsOverQuota(name) {
		return errOverQuota
	} else if e.auth.Full()[name] {
		return errOverShare
	}
	return nil
}

// send has a command carry its request's credentials. State is nil for the front-end's own commands.
func (e *executor) send(ctx context.Context, state *rest.State, command *partition.Command, request *partition.Request) (reply []byte, err error) {
	if state == nil {
		reply, err = e.router.Execute(ctx, command, *request)
	} else {
		reply, err = e.auth.Execute(ctx, state.Credentials, e.router, command, request)
	}
	if err != nil && command.Effect == partition.Reads && rpc.CodeOf(err) == rpc.Unknown && rest.CodeOf(err) == "" {
		// A read is never applied, so its client gets a 503, which it may retry, and not a 500.
		return nil, rpc.Errorf(rpc.Unavailable, "%s: %v", command.Name, err)
	}
	return reply, err
}
