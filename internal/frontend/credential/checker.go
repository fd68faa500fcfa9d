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
	// maxAttempts bounds how often one command is resent because its credentials have changed.
	maxAttempts = 16

	// A transfer waits for up to transferTimeout for an owner to confirm its credentials, which outlasts a
	// failover. It tries another of the scope's ranges after ownerTimeout.
	transferTimeout = 25 * time.Second
	ownerTimeout    = 500 * time.Millisecond
)

var errChurn = rpc.Errorf(rpc.Unavailable, "the request's credentials are changing faster than they can be looked up")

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

// carried is a credential, and the version of it that one command carries.
type carried struct {
	*Credential
	Version
}

// Execute has router run a command for a request. If the request is no longer allowed, it fails
// with the refusal of the credential's Source, joined with a failure that was not applied. It leaves request fit to be sent again.
func (k *Checker) Execute(ctx context.Context, set *Set, router partition.Executor, command *partition.Command, request *partition.Request) ([]byte, error) {
	set.noteUse()
	for range maxAttempts {
		var space [4]carried
		sent, err := k.attach(ctx, set, request, space[:0])
		if err != nil {
			return nil, err
		}
		reply, err := router.Execute(ctx, command, *request)
		request.Recycle = nil // An attempt that the router gave up on may still be reading it, which a later call would not know.
		scope, stale := partition.StaleScope(err)
		switch {
		case stale:
			err = renewScope(ctx, sent, scope)
		case errors.Is(err, partition.ErrCredentialLapsed):
			err = renewExpiring(ctx, sent)
		default:
			if _, refused := errors.AsType[*partition.Refusal](err); err == nil || refused {
				noteAccepted(sent, command, request.Key)
			}
			return reply, err
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, errChurn
}

// attach gives a request the credentials whose scopes cover its key, and appends them to sent.
func (k *Checker) attach(ctx context.Context, set *Set, request *partition.Request, sent []carried) ([]carried, error) {
	request.Credentials, request.Expiry = nil, partition.Expiry{}
	for _, c := range set.All() {
		version, wanted := c.carried()
		if wanted && (version.Scope == nil || version.hasLapsed(k.clock.Jumped())) {
			if err := c.renewRejected(ctx, version); err != nil {
				return nil, err
			}
			version, wanted = c.carried()
		}
		if !wanted {
			continue
		}
		if version.Scope == nil {
			return nil, errChurn
		}
		if !version.Scope.Covers(request.Key) {
			continue
		}
		sent = append(sent, carried{c, version})
		request.Credentials = append(request.Credentials, version.guard())
		if version.LapsesAt != 0 {
			checked := time.Now() // Before the jumps are read, so that the router counts any that come in between.
			left := version.LapsesAt - k.clock.Jumped()
			if !request.Expiry.Ends() || left < request.Expiry.Left {
				request.Expiry = partition.Expiry{Checked: checked, Left: left}
			}
		}
	}
	return sent, nil
}

// noteAccepted keeps the key only of a read. That of a write may lie in memory which the router has recycled.
func noteAccepted(sent []carried, command *partition.Command, key []byte) {
	for _, c := range sent {
		c.mu.Lock()
		c.confirmed = true
		if command.Effect == partition.Reads {
			c.lastKey = append(c.lastKey[:0], key...)
		}
		c.mu.Unlock()
	}
}

func renewScope(ctx context.Context, sent []carried, scope string) error {
	return renewIf(ctx, sent, func(v Version) bool { return v.Scope.Name == scope })
}

func renewExpiring(ctx context.Context, sent []carried) error {
	return renewIf(ctx, sent, func(v Version) bool { return v.LapsesAt != 0 })
}

func renewIf(ctx context.Context, sent []carried, rejected func(Version) bool) error {
	for _, c := range sent {
		if !rejected(c.Version) {
			continue
		}
		if err := c.renewRejected(ctx, c.Version); err != nil {
			return err
		}
	}
	return nil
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
	if _, stale := partition.StaleScope(err); stale || err == nil && version.hasLapsed(k.clock.Jumped()) {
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
