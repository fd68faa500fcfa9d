// Package credential keeps a request from being served by an outdated copy of what admitted it.
//
// A front-end admits a request by its copies of the account's keys, of a container's, a table's or a queue's
// access rules, and of the CORS rules. Each is a Credential of the request. Every command carries their versions, and a
// range rejects a version below its minimum, which a change raises before it returns (see catalog.BeginRevocation).
// The credential is then looked up again, and the command is resent if the request is still allowed.
//
// Invariants:
//  1. A command carries the version of each of its request's credentials whose scope covers its key.
//  2. A credential is confirmed only by an owner that was asked after the request arrived.
//  3. Neither rests on a clock. Only the expiry of a signature does, and it is checked again whenever the
//     deadline clock has jumped far enough to have passed it.
package credential

import (
	"context"
	"errors"
	"sync"
	"time"

	"strake/internal/object/access"
	"strake/internal/partition"
	"strake/internal/rpc"
)

// Version names the copy of a credential that admits a request.
type Version struct {
	// Scope is nil if there is no copy yet. No command goes by such a version.
	Scope  *access.Scope
	Number uint64

	// LapsesAt is the reading of clock.Deadline.Jumped from which a signature may have expired. It is zero for never.
	LapsesAt time.Duration
}

func (v Version) guard() partition.Guard {
	return partition.Guard{Scope: v.Scope.Name, Version: v.Number}
}

func (v Version) hasLapsed(jumped time.Duration) bool { return v.LapsesAt != 0 && jumped >= v.LapsesAt }

// Source decides again whether a credential admits its request.
type Source interface {
	// LookUp returns the version that admits the request now, or why none does. With fresh, it goes
	// by a copy that was asked for after the call began. One credential's calls never overlap.
	LookUp(ctx context.Context, old Version, fresh bool) (Version, error)
}

// Credential is one thing that a request's admission rests on. Any goroutine may use it.
type Credential struct {
	Source Source

	// Optional says that it only adds to the answer, as CORS rules do. Commands carry it until it is
	// confirmed or has been looked up again, and its failure does not fail the request.
	Optional bool

	// Anonymous says that the request has shown no key, so its account is not charged for its empty reads.
	Anonymous bool

	admittedBy [1]partition.Guard // It never changes, so most commands can refer to it.

	mu        sync.Mutex
	lookingUp *lookUp // The one under way, if any.
	version   Version
	confirmed bool
	withdrawn bool   // It is optional, and could not be looked up.
	lastKey   []byte // Of the latest read that it was accepted with.
}

// lookUp is one call of a credential's Source.
type lookUp struct {
	done chan struct{}
	err  error
}

var errSlowLookUp = rpc.Errorf(rpc.Unavailable, "the request's credentials are still being looked up")

func (c *Credential) current() (v Version, confirmed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.version, c.confirmed
}

// carried returns the version that the request's commands are to carry, if any.
func (c *Credential) carried() (Version, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.version, !c.Optional || !c.confirmed && !c.withdrawn
}

func (c *Credential) appendGuard(guards []partition.Guard, v Version) []partition.Guard {
	if len(guards) == 0 && c.admittedBy[0] == v.guard() {
		return c.admittedBy[:]
	}
	return append(guards, v.guard())
}

// Renew looks the credential up at its owner, and fails if it no longer admits the request.
func (c *Credential) Renew(ctx context.Context) error { return c.lookUp(ctx, true, nil) }

// Recheck is Renew by the front-end's latest copy.
func (c *Credential) Recheck(ctx context.Context) error { return c.lookUp(ctx, false, nil) }

// lookUp waits for any call of the Source that is under way, and shares its failure. It then
// makes one of its own, unless a version was rejected and the credential has another by now.
func (c *Credential) lookUp(ctx context.Context, fresh bool, rejected *Version) error {
	for {
		c.mu.Lock()
		old, other := c.version, c.lookingUp
		superseded := rejected != nil && old != *rejected
		if other == nil && !superseded {
			c.lookingUp = &lookUp{done: make(chan struct{})}
		}
		c.mu.Unlock()
		switch {
		case superseded:
			return nil
		case other == nil:
			return c.askSource(ctx, old, fresh)
		}
		select {
		case <-other.done:
			if other.err != nil {
				return other.err
			}
		case <-ctx.Done():
			return errSlowLookUp
		}
	}
}

// askSource is for whoever has set lookingUp.
func (c *Credential) askSource(ctx context.Context, old Version, fresh bool) error {
	version, err := old, errSlowLookUp // For the others, if the Source panics.
	defer func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if err == nil {
			c.version, c.confirmed = version, c.confirmed || fresh && (version.Scope != nil || c.Optional)
		} else {
			c.withdrawn = c.Optional
		}
		c.lookingUp.err = err
		close(c.lookingUp.done)
		c.lookingUp = nil
	}()
	version, err = c.Source.LookUp(ctx, old, fresh)
	return err
}

// renewRejected is Renew for a command that was not applied, and has its failure say so.
// The commands that were rejected together share one look-up.
func (c *Credential) renewRejected(ctx context.Context, rejected Version) error {
	err := c.lookUp(ctx, true, &rejected)
	if err == nil || c.Optional {
		return nil
	}
	return errors.Join(rpc.Errorf(rpc.Unavailable, "the request's credentials are not accepted"), err)
}
