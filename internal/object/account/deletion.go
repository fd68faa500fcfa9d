package account

import (
	"context"
	"errors"

	"strake/internal/object/access"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
)

// An account is deleted only while it is empty, and front-ends know of it for a while afterwards. So
// a command that Creates is guarded by a version of the rows in which its account exists. A delete
// that read version v raises that minimum version to v+1, sees that the account is still empty, and then stores
// its row unless the version has changed. Whoever the minimum version turns away either finds the account gone,
// or changes the version. So a delete that is abandoned leaves nothing to undo.

// Guard is for a command that Creates, in an account that exists in the snapshot.
func (s Snapshot) Guard(name string) partition.Guard {
	return partition.Guard{Scope: name, Version: s.Version}
}

// Overtake makes sure that no change which is based on the snapshot is stored after its return.
func (s Snapshot) Overtake(ctx context.Context, executor partition.Executor) error {
	err := s.raiseVersion(partition.WithCaller(ctx, nil), executor)
	if _, overtaken := errors.AsType[*partition.Refusal](err); overtaken {
		return nil
	}
	return err
}

// Guarded returns an executor for commands that add to an account which may look empty, and have no guard of their own.
// Each is applied only while its account exists, and makes a delete that is under way start again.
func (g Registry) Guarded(ctx context.Context) (partition.Executor, error) {
	s, err := Load(ctx, g.Executor, Snapshot{})
	return guarded{g, s}, err
}

type guarded struct {
	Registry
	known Snapshot
}

func (g guarded) Execute(ctx context.Context, command *partition.Command, request partition.Request) (reply []byte, err error) {
	name := string(keys.Tenant(keys.Boundary(request.Key)))
	for range maxAttempts {
		if !includes(g.known.Accounts(g.Configured), name) {
			return nil, rpc.Errorf(rpc.Invalid, "the cluster has no account %s", name)
		}
		request.Guard = g.known.Guard(name)
		if reply, err = g.Executor.Execute(ctx, command, request); rpc.CodeOf(err) != rpc.Stale {
			return reply, err
		}
		if err = g.known.Overtake(ctx, g.Executor); err == nil {
			g.known, err = Load(ctx, g.Executor, g.known)
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, rpc.Errorf(rpc.Unavailable, "the account %s is being deleted", name)
}

// keepEmpty fails unless the account is empty, and will stay so for as long as the rows are as in s.
func (g Registry) keepEmpty(ctx context.Context, s Snapshot, name string) error {
	if err := g.checkEmpty(ctx, name); err != nil { // An account in use is not disturbed.
		return err
	}
	minVersion := s.Guard(name)
	minVersion.Version++
	if err := catalog.RaiseMinVersion(ctx, g.Executor, minVersion, access.AccountKeys(name)); err != nil {
		return err
	}
	for _, service := range []catalog.Service{catalog.Containers, catalog.Tables} { // Nobody would, once the account has gone.
		if err := catalog.New(service, g.Executor).FinishDeletes(ctx, name); err != nil {
			return err
		}
	}
	return g.checkEmpty(ctx, name)
}
