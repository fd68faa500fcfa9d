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

// Creation guards a command that Creates against the delete of its account.
type Creation struct {
	directory *directory
	by        *view // That of the latest guard.
	attempts  int
}

// NewCreation is for one command.
func (a *Authorizer) NewCreation() Creation { return Creation{directory: a.directory} }

// Guard comes before each attempt. It fails if the account of the command's key has been deleted.
func (c *Creation) Guard(key []byte) (partition.Guard, error) {
	name := string(keys.Tenant(keys.Boundary(key)))
	c.by = c.directory.current.Load()
	if c.by.accounts[name] == nil {
		return partition.Guard{}, errAccountGone
	}
	return c.by.snapshot.Guard(name), nil
}

// Overtake follows an attempt whose guard was stale. It makes a delete that is under way start again, and so see what is created.
func (c *Creation) Overtake(ctx context.Context) error {
	err := c.by.snapshot.Overtake(ctx, c.directory.executor)
	if err == nil {
		_, err = c.directory.refresh(ctx)
	}
	c.attempts++
	switch {
	case err != nil:
		return rpc.Errorf(rpc.Unavailable, "the account may be being deleted: %v", err)
	case c.attempts == maxCreateAttempts:
		return rpc.Errorf(rpc.Unavailable, "the account is being deleted")
	}
	return nil
}
