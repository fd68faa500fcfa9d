package account

import (
	"context"
	"errors"

	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// An account is deleted only while it is empty, and front-ends know of it for a while afterwards. So
// a command that Creates is guarded by a version of the rows in which its account exists. A delete
// that read version v raises that floor to v+1, sees that the account is still empty, and then stores
// its row unless the version has changed. Whoever the floor turns away either finds the account gone,
// or changes the version. So a delete that is abandoned leaves nothing to undo.

// Guard is for a command that Creates, in an account that exists in the snapshot.
func (s Snapshot) Guard(name string) partition.Guard {
	return partition.Guard{Scope: name, Version: s.Version}
}

// Overtake makes sure that no change which is based on the snapshot is stored after its return.
func (s Snapshot) Overtake(ctx context.Context, executor partition.Executor, announce Announcer) error {
	if _, err := announce(ctx, s.Version+1); err != nil {
		return err
	}
	err := s.raiseVersion(partition.WithCaller(ctx, nil), executor)
	if _, overtaken := errors.AsType[*partition.Refusal](err); overtaken {
		return nil
	}
	return err
}

// keepEmpty fails unless the account is empty, and will stay so for as long as the rows are as in s.
func (g Registry) keepEmpty(ctx context.Context, s Snapshot, name string) error {
	if err := g.checkEmpty(ctx, name); err != nil { // An account in use is not disturbed.
		return err
	}
	floor := s.Guard(name)
	floor.Version++
	all := keys.Interval{Start: []byte(name), End: keys.Prefixed([]byte(name + "/")).End}
	if err := catalog.RaiseFloor(ctx, g.Executor, floor, all); err != nil {
		return err
	}
	return g.checkEmpty(ctx, name)
}
