package frontend

import (
	"context"
	"errors"

	"strake/internal/frontend/auth"
	"strake/internal/frontend/credential"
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

// Execute implements partition.Executor. The router sends a request again for as long as it is still right. This loop
// is for one that an owner has found wanting, and that has to be changed first. State is nil for the front-end's own commands.
func (e *executor) Execute(ctx context.Context, command *partition.Command, request partition.Request) (reply []byte, err error) {
	if err := e.checkQuota(ctx, command, request.Key); err != nil {
		return nil, err
	}
	var carried credential.Carried
	state := rest.StateOf(ctx)
	if state != nil {
		request.Anonymous, request.Trace, carried.From = state.Tenant == "", state.Trace, state.Credentials
		request.Finishing = state.Finishing
	}
	room, creation := e.replySizes.makeRoom(state, command, &request), e.auth.NewCreation()
	for again := true; again; {
		if command.Creates { // A deleted account must stay empty, though this front-end may not have heard of the delete.
			request.Guard, err = creation.Guard(request.Key)
		}
		if err == nil {
			err = e.auth.Checker().Attach(ctx, &carried, &request)
		}
		if err != nil {
			break
		}
		reply, err = e.router.Execute(ctx, command, request)
		again, err = carried.Review(ctx, command, &request, err)
		if needed, lacks := err.(partition.NeedsReplyLimit); lacks && room.memory != nil {
			err = room.grow(ctx, state, &request, int(needed))
			again = err == nil
		} else if command.Creates && rpc.CodeOf(err) == rpc.Stale {
			err = creation.Overtake(ctx)
			again = err == nil
		}
	}
	room.settle(state, command, request.Kept, reply, err)
	if err != nil && command.Effect == partition.Reads && rpc.CodeOf(err) == rpc.Unknown && rest.CodeOf(err) == "" {
		// A read is never applied, so its client gets a 503, which it may retry, and not a 500.
		return nil, rpc.Errorf(rpc.Unavailable, "%s: %v", command.Name, err)
	}
	return reply, err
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
