package catalog

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync/atomic"

	"strake/internal/partition"
	"strake/internal/rpc"
)

// maxPlaces bounds the cache.
const maxPlaces = 1 << 16

type placeKey struct{ account, name string }

// Place is where one generation of a name keeps its rows. It may be out of
// date: only a command run through it, even one that is refused, proves that
// the name still exists.
type Place struct {
	Name       string // As it was created.
	Generation uint64
	Prefix     []byte // See Service.Prefix.
	Settings   uint64 // The least version of the account's settings that a command may carry. See Enforce.
	Policy     []byte // The entry's.

	claim        *ImportClaim
	claimInForce atomic.Bool // No range takes a write that goes by an earlier one.

	catalog *Catalog
	account string
	scope   string
	version atomic.Uint64 // Of the catalog, at some time when this generation was in it and had no closure.
}

// With calls use with the name's place, and again if it fails with rpc.Stale
// because the name has been deleted and created anew, or its policy or the account's settings have changed.
func (c *Catalog) With(ctx context.Context, account, name string, use func(*Place) error) error {
	for range maxAttempts {
		place, err := c.Resolve(ctx, account, name)
		if err == nil {
			err = use(place)
		}
		if rpc.CodeOf(err) != rpc.Stale {
			return err
		}
	}
	return errChurn
}

// Resolve returns the name's place, from the cache if it is there. A cached
// place never expires, so requests don't wait while the catalog fails over.
func (c *Catalog) Resolve(ctx context.Context, account, name string) (*Place, error) {
	if place := c.cached(account, name); place != nil {
		return place, nil
	}
	return c.Refresh(ctx, account, name)
}

func (c *Catalog) cached(account, name string) *Place {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.places[placeKey{account, strings.ToLower(name)}]
}

// RangeStart is partition.RangeStart for a key under the name's prefix. It sends nothing, so a name that is not cached counts as one range.
func (c *Catalog) RangeStart(account, name string, relative []byte) []byte {
	place := c.cached(account, name)
	if place == nil {
		return c.service.Prefix(account, name, 0)
	}
	return partition.RangeStart(c.executor, slices.Concat(place.Prefix, relative))
}

// Refresh returns the name's place as it is now. It suits a request that could
// not start again, such as one that streams its body.
func (c *Catalog) Refresh(ctx context.Context, account, name string) (*Place, error) {
	a, err := c.lookUpOpen(ctx, account, name)
	if err != nil {
		return nil, err
	}
	if err := c.checkClaim(a.entry.Claim); err != nil {
		return nil, err
	}
	account = strings.Clone(account) // It may be a small part of a large request.
	place := &Place{
		Name: a.entry.Name, Generation: a.entry.Generation, Prefix: c.service.Prefix(account, name, a.entry.Generation),
		Settings: a.settings, Policy: bytes.Clone(a.entry.Policy), claim: a.entry.Claim, catalog: c, account: account, scope: c.service.Scope(account),
	}
	place.version.Store(a.version)

	c.mu.Lock()
	defer c.mu.Unlock()
	for victim := range c.places {
		if len(c.places) < maxPlaces {
			break
		}
		delete(c.places, victim)
	}
	c.places[placeKey{account, strings.ToLower(place.Name)}] = place
	return place, nil
}

func (c *Catalog) forget(account, name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.places, placeKey{account, strings.ToLower(name)})
}

// Execute implements partition.Executor for keys under Prefix, and supplies the
// request's Guard. If the name has been deleted it fails as the catalog does, or
// with rpc.Stale if the name is in use again, or Settings, Policy or the Claim is out of date.
func (p *Place) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	for range maxAttempts {
		request.Guard = partition.Guard{Scope: p.scope, Version: p.version.Load()}
		reply, err := p.catalog.executor.Execute(ctx, command, request)
		if rpc.CodeOf(err) != rpc.Stale {
			return reply, err
		}
		request.Recycle = nil // An attempt that the router gave up on may still be reading it.
		// A range may hold all its names to one minimum version, so the one deleted may be another.
		current, lookUpErr := p.catalog.Refresh(ctx, p.account, p.Name)
		if lookUpErr != nil {
			return nil, lookUpErr
		}
		if current.Generation != p.Generation || current.Settings != p.Settings || !bytes.Equal(current.Policy, p.Policy) || !current.claim.equals(p.claim) {
			return nil, err
		}
		p.version.Store(current.version.Load())
	}
	return nil, errChurn
}
