package credential

import (
	"context"
	"errors"
	"slices"
	"time"

	"strake/internal/clock"
	"strake/internal/frontend/recent"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/wait"
)

const (
	// A transfer waits for up to transferTimeout for an owner to confirm its credentials, which outlasts a
	// failover. It tries another of the scope's ranges after ownerTimeout.
	transferTimeout = 25 * time.Second
	ownerTimeout    = 500 * time.Millisecond
)

// Checker has owners check the credentials of a front-end's requests.
type Checker struct {
	executor   partition.Executor
	clock      *clock.Deadline
	emptyReads *recent.Cache[emptyRead, struct{}]
}

// emptyRead is a command that does nothing but have a range check one credential.
type emptyRead struct {
	command    *partition.Command
	key        string
	credential partition.Guard
	anonymous  bool
}

// payer keeps accounts from spending each other's empty reads, and anonymous callers from spending an account's.
func (r emptyRead) payer() string {
	account := string(keys.Tenant([]byte(r.key)))
	if r.anonymous {
		return account + "/anonymous"
	}
	return account
}

// NewChecker makes a Checker that sends its empty reads to executor.
func NewChecker(executor partition.Executor, deadlines *clock.Deadline) *Checker {
	k := &Checker{executor: executor, clock: deadlines}
	k.emptyReads = recent.New(k.sendEmptyRead, emptyRead.payer)
	return k
}

// ConfirmAll comes before an answer that changed nothing. It confirms the credentials that are not optional.
func (k *Checker) ConfirmAll(ctx context.Context, set *Set) error {
	for _, c := range set.All() {
		if c.Optional {
			continue
		}
		if err := k.Confirm(ctx, c); err != nil {
			return err
		}
	}
	return nil
}

// Confirm fails unless the credential still admitted its request at some time after that arrived. It sends
// an empty read if no command has shown that already.
func (k *Checker) Confirm(ctx context.Context, c *Credential) error {
	version, confirmed := c.current()
	switch {
	case confirmed:
		return nil
	case version.Scope == nil:
		return c.Renew(ctx)
	}
	return k.confirmAt(ctx, c, version, version.Scope.Within.Start)
}

// confirmAt has the range of key check a credential. The reply also brings other machines' clocks.
func (k *Checker) confirmAt(ctx context.Context, c *Credential, version Version, key []byte) error {
	_, err := k.emptyReads.Fresh(ctx, emptyRead{version.Scope.EmptyRead, string(key), version.guard(), c.Anonymous})
	if _, stale := errors.AsType[partition.StaleCredential](err); stale || err == nil && version.hasLapsed(k.clock.Jumped()) {
		return c.Renew(ctx)
	}
	if err != nil {
		return rpc.Errorf(rpc.Unavailable, "the request's credentials cannot be confirmed: %v", err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.confirmed = true
	return nil
}

func (k *Checker) sendEmptyRead(ctx context.Context, r emptyRead) (struct{}, error) {
	request := partition.Request{Key: []byte(r.key), Credentials: []partition.Guard{r.credential}, Anonymous: r.anonymous}
	_, err := k.executor.Execute(ctx, r.command, request)
	if _, refused := errors.AsType[*partition.Refusal](err); refused {
		err = nil
	}
	return struct{}{}, err
}

// ConfirmAgain is for a transfer that reads from extent nodes, and so sends no commands. It confirms each
// credential anew. Any range of a credential's scope will do, since a change returns only once it has reached them all.
func (k *Checker) ConfirmAgain(set *Set) error {
	ctx, cancel := context.WithTimeout(context.Background(), transferTimeout)
	defer cancel()
	for _, c := range set.All() {
		if c.Optional {
			continue
		}
		if err := k.confirmAnywhere(ctx, c); err != nil {
			return err
		}
	}
	return nil
}

func (k *Checker) confirmAnywhere(ctx context.Context, c *Credential) error {
	for turn, timeout := 0, ownerTimeout; ; turn++ {
		attempt, cancel := context.WithTimeout(ctx, timeout)
		var err error
		version, places := c.places()
		if len(places) == 0 {
			err = c.Renew(attempt)
		} else {
			err = k.confirmAt(attempt, c, version, places[turn%len(places)])
		}
		cancel()
		if code := rpc.CodeOf(err); code != rpc.Unavailable && code != rpc.Busy || wait.Sleep(ctx, timeout/10) != nil {
			return err
		}
		timeout += ownerTimeout / 2 // The links may only be slow.
	}
}

// places returns the partition keys whose ranges can confirm the credential, with the likeliest to be served first.
func (c *Credential) places() (Version, [][]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	scope := c.version.Scope
	if scope == nil {
		return c.version, nil
	}
	places := [][]byte{scope.Within.Start, scope.Home}
	if c.lastKey != nil {
		places = slices.Insert(places, 0, slices.Clone(keys.Boundary(c.lastKey)))
	}
	return c.version, places
}
