package credential

import (
	"context"
	"time"

	"strake/internal/partition"
	"strake/internal/rpc"
)

// maxAttempts bounds how often one command is resent because its credentials have changed.
const maxAttempts = 16

var errChurn = rpc.Errorf(rpc.Unavailable, "the request's credentials are changing faster than they can be looked up")

// Carried follows the credentials of one command. Checker.Attach comes before each attempt at that, and Review after it.
type Carried struct {
	From *Set // Nil for a command that no client has asked for.

	renewals int
	count    int
	first    [2]carried
	more     []carried
}

// carried is a credential, and the version of it that an attempt carries.
type carried struct {
	*Credential
	Version
}

func (c *Carried) at(i int) *carried {
	if i < len(c.first) {
		return &c.first[i]
	}
	return &c.more[i-len(c.first)]
}

// Attach gives a request the credentials whose scopes cover its key. It fails as Review does.
func (k *Checker) Attach(ctx context.Context, sent *Carried, request *partition.Request) error {
	if sent.From == nil {
		return nil
	}
	sent.From.noteUse()
	request.Credentials, request.Expiry, sent.count, sent.more = nil, partition.Expiry{}, 0, nil
	for _, c := range sent.From.All() {
		version, wanted := c.carried()
		if wanted && (version.Scope == nil || version.LapsesAt != 0 && version.hasLapsed(k.clock.Jumped())) {
			if err := c.renewRejected(ctx, version); err != nil {
				return err
			}
			version, wanted = c.carried()
		}
		if wanted && version.Scope == nil {
			return errChurn
		}
		if !wanted || !version.Scope.Covers(request.Key) {
			continue
		}
		if sent.count >= len(sent.first) {
			sent.more = append(sent.more, carried{})
		}
		*sent.at(sent.count) = carried{c, version}
		sent.count++
		request.Credentials = c.appendGuard(request.Credentials, version)
		if version.LapsesAt != 0 {
			checked := time.Now() // Before the jumps are read, so that the router counts any that come in between.
			left := version.LapsesAt - k.clock.Jumped()
			if !request.Expiry.Ends() || left < request.Expiry.Left {
				request.Expiry = partition.Expiry{Checked: checked, Left: left}
			}
		}
	}
	return nil
}

// Review takes the failure of an attempt, or nil, and leaves the request fit to be sent again. If the owner has rejected a credential
// that still admits the request, it reports that another attempt is due. If that no longer does, it fails with the refusal of
// the credential's Source, joined with a failure that was not applied. It returns any other failure as it is.
func (c *Carried) Review(ctx context.Context, command *partition.Command, request *partition.Request, failure error) (again bool, _ error) {
	request.Recycle = nil // An attempt that the router gave up on may still be reading it, which a later call would not know.
	if c.From == nil {
		return false, failure
	}
	switch failure := failure.(type) {
	case nil, *partition.Refusal:
		c.noteAccepted(command, request.Key)
	case partition.StaleCredential:
		return c.renew(ctx, func(v Version) bool { return v.Scope.Name == string(failure) })
	}
	if failure == partition.ErrCredentialLapsed {
		return c.renew(ctx, func(v Version) bool { return v.LapsesAt != 0 })
	}
	return false, failure
}

// noteAccepted keeps the key only of a read. That of a write may lie in memory which the router has recycled.
func (c *Carried) noteAccepted(command *partition.Command, key []byte) {
	for i := range c.count {
		accepted := c.at(i)
		accepted.mu.Lock()
		accepted.confirmed = true
		if command.Effect == partition.Reads {
			accepted.lastKey = append(accepted.lastKey[:0], key...)
		}
		accepted.mu.Unlock()
	}
}

func (c *Carried) renew(ctx context.Context, isRejected func(Version) bool) (again bool, _ error) {
	for i := range c.count {
		if sent := c.at(i); isRejected(sent.Version) {
			if err := sent.renewRejected(ctx, sent.Version); err != nil {
				return false, err
			}
		}
	}
	c.renewals++
	if c.renewals == maxAttempts {
		return false, errChurn
	}
	return true, nil
}
