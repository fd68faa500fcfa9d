package auth

import (
	"context"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
)

// maxCreateAttempts allows for a copy of the accounts that is old, and for a delete or two that must be overtaken.
const maxCreateAttempts = 8

var errAccountGone = failed("The account has been deleted.")

// Create has send execute a command that Creates, unless the account of its key has been deleted. It makes
// a delete that is under way start again, and so see what was created.
func (a *Authorizer) Create(ctx context.Context, request partition.Request, send func(partition.Request) ([]byte, error)) ([]byte, error) {
	name, d := string(keys.Tenant(keys.Boundary(request.Key))), a.directory
	for range maxCreateAttempts {
		v := d.current.Load()
		if v.accounts[name] == nil {
			return nil, errAccountGone
		}
		request.Guard = v.snapshot.Guard(name)
		reply, err := send(request)
		if rpc.CodeOf(err) != rpc.Stale {
			return reply, err
		}
		if err = v.snapshot.Overtake(ctx, d.executor); err == nil {
			_, err = d.refresh(ctx)
		}
		if err != nil {
			return nil, rpc.Errorf(rpc.Unavailable, "the account may be being deleted: %v", err)
		}
	}
	return nil, rpc.Errorf(rpc.Unavailable, "the account is being deleted")
}
