package importer

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"strake/internal/object/access"
	"strake/internal/object/catalog"
	"strake/internal/object/queue"
)

// A claim has two halves. The collection has its ID, and keeps track of what clients change. The ledger then
// says, under that ID, that the collection was empty, and which source it is for.

const (
	errNotEmpty  = obstacle("it is not empty here, and no import has filled it")
	errChanged   = obstacle("a client has changed it here; --overwrite undoes that")
	errDeleted   = obstacle("a client has deleted or cleared it here; --overwrite imports it again")
	errUntracked = obstacle("an earlier release began its import, and kept no track of what clients change; --overwrite goes on, and undoes any such change")
	errOvertaken = obstacle("its import has finished meanwhile, or a client has made it anew")
	errChecked   = obstacle("a final pass is comparing it, and no other may write to it meanwhile")
	errDisturbed = obstacle("another pass has been at work on it during the check; let that end, and run this again")
)

// explained reports an owner's refusal to overwrite clients' data as a conflict.
func explained(err error) error {
	switch {
	case refusedWith(err, catalog.ErrTaken.Code), refusedWith(err, queue.ErrClientsSettings.Code):
		return errChanged
	case refusedWith(err, catalog.ErrFinished.Code), refusedWith(err, catalog.ErrUnclaimed.Code):
		return errOvertaken
	case refusedWith(err, catalog.ErrChecked.Code):
		return errChecked
	case refusedWith(err, queue.ErrSettingsDiffer.Code):
		return errDisturbed
	}
	return err
}

// readLedger returns the claims on all that have had the collection's name, and notes what has finished.
func (p *Pass) readLedger(ctx context.Context, c *collection) ([]claim, error) {
	claims, err := p.ledger.claims(ctx, claimsOn(c))
	c.finished, c.foreign = nil, slices.DeleteFunc(slices.Clone(claims), func(k claim) bool { return k.endpoint == p.Source.Endpoint(c.service.kind()) })
	for _, earlier := range p.own(c, claims) { // What clients have deleted since must not come back either.
		c.finished = append(c.finished, earlier.finished...)
	}
	return claims, err
}

// own returns the claims that are for this pass's source.
func (p *Pass) own(c *collection, claims []claim) []claim {
	return slices.DeleteFunc(slices.Clone(claims), func(k claim) bool { return k.endpoint != p.Source.Endpoint(c.service.kind()) })
}

// claim finds or makes the collection's claim. Another pass may be doing the same.
func (p *Pass) claim(ctx context.Context, c *collection, claims []claim) error {
	mayBegin := p.Overwrite || len(p.own(c, claims)) == 0
	if mayBegin {
		if err := c.service.create(ctx, c.Name); err != nil {
			return err
		}
	}
	err := c.inspect(ctx)
	switch _, untracked := find(claims, c.here.generation); {
	case err != nil || c.isIn(claims):
	case untracked && c.here.claim.ID == 0 && p.Overwrite: // Format 7 named a claim by the generation.
		c.here.claim.ID, err = c.service.stake(ctx, c, c.here.generation)
	case untracked && c.here.claim.ID == 0:
		err = errUntracked
	case c.here.empty && mayBegin:
		err = p.begin(ctx, c)
	case c.here.empty:
		err = errDeleted
	}
	if err != nil {
		return err
	}
	return p.confirm(ctx, c)
}

func (c *collection) inspect(ctx context.Context) error {
	here, err := c.service.inspect(ctx, c.Name)
	if err != nil || here == nil {
		return cmp.Or[error](err, errDeleted)
	}
	c.here = *here
	return nil
}

func (c *collection) isIn(claims []claim) bool {
	_, found := find(claims, c.here.claim.ID)
	return found
}

func find(claims []claim, id uint64) (_ claim, found bool) {
	for _, k := range claims {
		if k.id == id && id != 0 && k.endpoint != "" {
			return k, true
		}
	}
	return claim{}, false
}

// begin looks again once clients' writes are being tracked, so that none passes for the import's.
func (p *Pass) begin(ctx context.Context, c *collection) error {
	const aboveAnyGeneration = 1 << 63
	id, err := c.service.stake(ctx, c, rand.Uint64()|aboveAnyGeneration)
	if err == nil {
		err = c.inspect(ctx)
	}
	if err != nil || !c.here.empty || c.here.claim.ID != id {
		return err
	}
	return p.ledger.claim(ctx, c, p.Source.Endpoint(c.service.kind()))
}

// confirm reads the ledger after the collection, since another pass writes it before it fills that.
func (p *Pass) confirm(ctx context.Context, c *collection) error {
	claims, err := p.readLedger(ctx, c)
	switch current, found := find(claims, c.here.claim.ID); {
	case err != nil || !c.covers(c.prefix):
		return err
	case found && current.endpoint != p.Source.Endpoint(c.service.kind()):
		return obstacle("it is being imported from " + current.endpoint)
	case found:
		return nil
	}
	for _, outdated := range p.own(c, claims) { // The operator hears of it now, and may delete the collection to have it imported.
		if err == nil && len(outdated.finished) == 0 {
			err = p.ledger.remove(ctx, c, outdated.id, claimRow)
		}
	}
	return cmp.Or[error](err, errNotEmpty)
}

// enter comes before a pass compares a collection. A check then reads the settings again, since they stay as they are only from now on.
func (c *collection) enter(ctx context.Context, checks bool) error {
	id := c.here.claim.ID
	if err := c.service.enter(ctx, c, checks); err != nil || !checks {
		return err
	}
	if err := c.inspect(ctx); err != nil || c.here.claim.ID == id {
		return err
	}
	return errOvertaken
}

// release applies to whatever has the collection's name now.
func (c *collection) release(ctx context.Context, prefixes []string) error {
	present := *c
	err := present.inspect(ctx)
	if err == nil && present.here.claim.ID != 0 && !present.isIn(c.foreign) {
		err = c.service.release(ctx, &present, prefixes)
	}
	if is[obstacle](err) { // No pass can write to it.
		return nil
	}
	return err
}

// entries is the part of a service that containers and tables share. Their claims are in the catalog.
type entries struct {
	names   *catalog.Catalog
	account string
	passID  uint64
}

// describe returns nil if there is no such name. The entry is read last, so that it has the claim of any pass that has filled it.
func (e entries) describe(ctx context.Context, name string, isEmpty func() (bool, error)) (*settings, catalog.Entry, error) {
	empty, emptyErr := isEmpty()
	entry, err := obtain(ctx, func(ctx context.Context) (catalog.Entry, error) { return e.names.Get(ctx, e.account, name) })
	if err := cmp.Or(emptyErr, err); err != nil {
		return nil, entry, unless(catalog.Tables.NotFound, unless(catalog.Containers.NotFound, err))
	}
	here := &settings{generation: entry.Generation, claim: *cmp.Or(entry.Claim, new(catalog.ImportClaim)), empty: empty, rules: entry.Access}
	here.setByClient = here.claim.Settled != entry.Modified.UnixNano()
	return here, entry, nil
}

// of returns a catalog that writes only what the collection's claim allows.
func (e entries) of(c *collection) *catalog.Catalog {
	return e.names.ForImport(c.here.claim.ID, e.passID)
}

func (e entries) amend(ctx context.Context, c *collection, edit func(*catalog.Entry) error) error {
	return persist(ctx, func(ctx context.Context) error {
		_, err := e.of(c).Amend(ctx, e.account, c.Name, edit)
		return err
	})
}

func (e entries) stake(ctx context.Context, c *collection, id uint64) (staked uint64, err error) {
	err = e.amend(ctx, c, func(entry *catalog.Entry) error {
		if entry.Generation != c.here.generation {
			return errOvertaken
		}
		entry.Claim = cmp.Or(entry.Claim, &catalog.ImportClaim{ID: id, Settled: entry.Modified.UnixNano()})
		staked = entry.Claim.ID
		return nil
	})
	return staked, err
}

func (e entries) reclaim(ctx context.Context, c *collection) error {
	return e.amend(ctx, c, func(entry *catalog.Entry) error {
		entry.Claim.Reclaim(c.prefix)
		if len(entry.Claim.Finished) == 0 {
			entry.Claim.Settled = entry.Modified.UnixNano()
		}
		return nil
	})
}

func (e entries) enter(ctx context.Context, c *collection, checks bool) error {
	return e.amend(ctx, c, func(entry *catalog.Entry) error {
		if checks {
			entry.Claim.BeginCheck(c.prefix, e.passID)
		} else {
			entry.Claim.EndChecks(c.prefix)
		}
		return nil
	})
}

func (e entries) finishCheck(ctx context.Context, c *collection) error {
	return e.amend(ctx, c, func(entry *catalog.Entry) error {
		if !entry.Claim.FinishCheck(c.prefix, e.passID) {
			return errDisturbed
		}
		return nil
	})
}

func (e entries) release(ctx context.Context, c *collection, prefixes []string) error {
	err := e.amend(ctx, c, func(entry *catalog.Entry) error {
		for _, prefix := range prefixes {
			entry.Claim.Finish(prefix)
		}
		return nil
	})
	if err != nil || !slices.Contains(prefixes, "") {
		return err
	}
	return e.amend(ctx, c, func(entry *catalog.Entry) error { // That is in force now, so clients need not make sure of it.
		entry.Claim = nil
		return nil
	})
}

// set changes the collection's settings, unless they are the clients'.
func (e entries) set(ctx context.Context, c *collection, edit func(*catalog.Entry) error) error {
	return e.amend(ctx, c, func(entry *catalog.Entry) error {
		switch {
		case len(entry.Claim.Finished) > 0:
			return errOvertaken
		case entry.Claim.Settled != entry.Modified.UnixNano():
			return errChanged
		}
		return edit(entry)
	})
}

func (e entries) setRules(ctx context.Context, c *collection, rules access.Rules) error {
	return e.set(ctx, c, func(entry *catalog.Entry) error {
		entry.Access = rules
		return nil
	})
}
