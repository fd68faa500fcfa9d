package site

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"strake/internal/object/account"
	"strake/internal/object/catalog"
	"strake/internal/object/replication"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wire"
)

// Link starts to replicate the account. With discard, what a second site holds that has been linked with the first is deleted.
// If the sites are linked already, it only tells each where the other is now, and replaces their secret.
//
// A link that was interrupted begins again in a new term, so nothing rests on what the second site has been through.
func (p Pair) Link(ctx context.Context, discard bool) error {
	return decidedAnew(func() error { return p.link(ctx, discard) })
}

func (p Pair) link(ctx context.Context, discard bool) error {
	from, to, err := p.links(ctx)
	switch {
	case err != nil:
		return err
	case from.State().Is(replication.Seeding, replication.Primary) && to.State().Is(replication.Filling, replication.Secondary) && to.Accepts(from.Secret) && from.Site.Term == to.Site.Term:
		return p.renew(ctx, from, to)
	case !from.State().IsAlone():
		return fmt.Errorf("the first site is %s for %s, and must be alone", from.State(), p.Account)
	}
	if err := p.checkCanLink(ctx, from, to, discard); err != nil {
		return err
	}
	// The step keeps any other link that has begun from ending.
	from, err = p.From.change(ctx, p.Account, from, func(l *replication.Link) {
		l.Site, l.Lineage = l.Site.Then(partition.Alone), cmp.Or(l.Lineage, rand.Text())
	})
	if err == nil {
		to, err = p.claim(ctx, from, to, discard)
	}
	if err == nil {
		to, err = p.makeSecondary(ctx, from, to)
	}
	if err != nil {
		return err
	}
	least, sealsRecorded, err := p.From.lossesSoFar(ctx, p.Account)
	if err != nil {
		return err
	}
	_, err = p.From.change(ctx, p.Account, from, func(l *replication.Link) {
		*l = l.Next(partition.SiteRole{Term: to.Site.Term, Role: partition.Primary})
		l.Seeding, l.Secret, l.LeastVersion, l.SealsRecorded, l.Past = true, to.Secret, least, sealsRecorded, 0
		p.To.introduce(l)
	})
	if err != nil {
		return err
	}
	return p.checkHasNotDiverged(ctx)
}

func (s Site) introduce(other *replication.Link) {
	other.Peers, other.Authority, other.RevokedKeys = s.Endpoints, s.Authority, union(other.RevokedKeys, s.RevokedKeys)
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// checkCanLink also gives the second site the account, if it has none.
func (p Pair) checkCanLink(ctx context.Context, from, to replication.Link, discard bool) error {
	first, second, err := p.loadBoth(ctx)
	if err := cmp.Or(err, first.CheckOpen(p.Account), checkFormats(first.Format(), second.Format())); err != nil {
		return err
	}
	if err := account.CheckKeysAgree(ctx, p.From.Frontends, first, p.Account); err != nil {
		return err
	}
	original, exists := first.Find(p.Account, p.From.Accounts.Configured)
	switch present, copyExists := second.Find(p.Account, p.To.Accounts.Configured); {
	case !exists:
		return fmt.Errorf("there is no account %s", p.Account)
	case original.HasEmulatorKey() && !present.HasEmulatorKey():
		return fmt.Errorf("%s has the emulator's key, which everybody knows; replace that first", p.Account)
	case len(to.Secret) > 0 && !to.State().IsCopy() && !from.Outranks(to.Secret):
		return fmt.Errorf("the second site is itself a primary of %s; if the two are the right way round, unlink it there first", p.Account)
	case !copyExists:
		_, err := p.To.Accounts.Create(ctx, p.Account)
		return err
	}
	return p.checkCanWipe(ctx, from, to, discard)
}

// checkCanWipe fails with account.ErrNotEmpty if the second site holds anything that may not be deleted.
func (p Pair) checkCanWipe(ctx context.Context, from, to replication.Link, discard bool) error {
	var objection string
	switch {
	case to.Lineage == "" || to.Lineage != from.Lineage: // What it holds may be the only copy, and under retention.
		objection = "that site has never been linked with the first"
	case !isCopyFor(to, from) && !p.DiscardPrimary:
		objection = "that site may have been the primary last, so --discard does not delete it; if the two are the right way round, give --discard-primary"
	case !discard:
		objection = "give --discard to delete all that"
	default:
		return nil
	}
	err := p.To.Accounts.CheckAccountIsEmpty(ctx, p.Account)
	if errors.Is(err, account.ErrNotEmpty) {
		return fmt.Errorf("at the second site, %w; %s", err, objection)
	}
	if err != nil || discard {
		return err
	}
	return p.To.checkNoRestore(ctx, p.Account)
}

// checkNoRestore is for an account that looks empty, and so can have entries only of names that a restore has staged.
func (s Site) checkNoRestore(ctx context.Context, name string) error {
	for _, service := range []catalog.Service{catalog.Containers, catalog.Tables} {
		if err := catalog.New(service, s.Accounts.Executor).ResumeDeletes(ctx, name); err != nil {
			return err
		}
		entries := service.EntryKeys(name)
		reply, err := s.Accounts.Executor.Execute(ctx, listCommand, partition.Request{Key: entries.Start, Args: entries.End})
		if err != nil {
			return err
		}
		r := wire.NewReader(reply)
		r.Bytes() // Where to go on.
		if r.Len() > 0 {
			return fmt.Errorf("a restore into %s at the second site has not ended: finish it, or give --discard to delete what it has loaded", name)
		}
	}
	return nil
}

// isCopyFor reports whether a site is known to hold no later state of the account than the other of its lineage.
// One that has taken writes is so only by how its last link ended, and only for the other site of that link.
func isCopyFor(l, other replication.Link) bool {
	otherEndedIt := pastOf(other) == replication.WasPrimary && len(l.EndedSecret) > 0 && bytes.Equal(l.EndedSecret, other.EndedSecret)
	switch state, past := l.State(), pastOf(l); {
	case state.IsCopy():
		return true
	case !state.IsAlone() && state != replication.Claimed:
		return other.Outranks(l.Secret)
	case past == replication.WasPromoted:
		return false
	case past == replication.WasPrimary: // The other must have been promoted before this one ended the link.
		return pastOf(other) == replication.WasPromoted && other.Outranks(l.EndedSecret) && other.EndedAt <= l.EndedAt
	case past == replication.WasDeposed:
		return other.Outranks(l.EndedSecret) || otherEndedIt
	}
	return otherEndedIt
}

// claim shuts clients out of the second site. It then repeats the checks that a client, or a link in the other direction, may have overtaken.
func (p Pair) claim(ctx context.Context, from, to replication.Link, discard bool) (replication.Link, error) {
	to, err := p.To.change(ctx, p.Account, to, func(l *replication.Link) {
		if l.State().IsAlone() {
			l.Past = pastOf(*l)
			*l = l.Next(partition.SiteRole{Term: l.Site.Term + 1, Role: partition.Frozen})
			l.Seeding, l.Deposed = true, true
		} else if l.State().Sends() {
			depose(l)
		}
	})
	if err != nil {
		return to, err
	}
	latest, err := p.From.link(ctx, p.Account)
	if err == nil {
		err = checkUnchanged(from, latest)
	}
	if err == nil {
		err = p.checkCanWipe(ctx, latest, to, discard)
	}
	if to.State() == replication.Claimed && (errors.Is(err, errLinkChanged) || errors.Is(err, account.ErrNotEmpty)) {
		_, undoErr := p.To.change(ctx, p.Account, to, end)
		err = errors.Join(err, undoErr)
	}
	return to, err
}

// makeSecondary wipes the second site, and gives it the account's keys and settings.
func (p Pair) makeSecondary(ctx context.Context, from, to replication.Link) (replication.Link, error) {
	least, sealsRecorded, err := p.To.lossesSoFar(ctx, p.Account)
	if err == nil {
		to, err = p.To.wipe(ctx, p.Account, to, max(from.Site.Term, to.Site.Term)+1)
	}
	if err != nil {
		return to, err
	}
	to, err = p.To.change(ctx, p.Account, to, func(l *replication.Link) {
		l.Site, l.Deposed, l.Lineage, l.LeastVersion = l.Site.Then(partition.Secondary), false, from.Lineage, least
		l.SealsRecorded = sealsRecorded
		p.From.introduce(l)
	})
	if err != nil {
		return to, err
	}
	return to, cmp.Or(p.copyAccount(ctx, to), watchForDivergence(ctx, p.To.Accounts.Executor, p.Account, to))
}

// wipe deletes the account's rows in a new term, and leaves the site Wiping.
func (s Site) wipe(ctx context.Context, name string, link replication.Link, term uint32) (replication.Link, error) {
	link, err := s.change(ctx, name, link, func(l *replication.Link) {
		*l = l.Next(partition.SiteRole{Term: term, Role: partition.Frozen})
		l.Seeding, l.Deposed, l.Secret, l.Past, l.WipedIn = true, true, []byte(rand.Text()), 0, term
	})
	if err == nil {
		err = s.awaitEmpty(ctx, name, allChannels()) // Their consumers drop what is left of an earlier term.
	}
	if err != nil {
		return link, err
	}
	executor, args := s.Accounts.Executor, wire.AppendUint(wire.AppendBytes(nil, name), link.Site.Version())
	err = walk(ctx, executor, name, func(ctx context.Context, left keys.Interval) ([]byte, error) {
		return visitRows(ctx, executor, left, wipeCommand, args)
	})
	if err != nil {
		return link, err
	}
	return link, s.Accounts.EnforceAll(ctx, name) // Front-ends forget the names that have gone.
}

// renew is Link for sites that are linked already.
func (p Pair) renew(ctx context.Context, from, to replication.Link) error {
	to, err := p.To.change(ctx, p.Account, to, p.From.introduce)
	if err == nil {
		err = p.copyAccount(ctx, to)
	}
	if err == nil {
		from, err = p.From.change(ctx, p.Account, from, p.To.introduce)
	}
	if err != nil {
		return err
	}
	return cmp.Or(p.replaceSecret(ctx, from, to), p.checkHasNotDiverged(ctx))
}

// checkHasNotDiverged comes last, since even a link that has stopped has a secret to replace.
func (p Pair) checkHasNotDiverged(ctx context.Context) error {
	for _, s := range []Site{p.From, p.To} {
		accounts, err := account.Load(ctx, s.Accounts.Executor, account.Snapshot{})
		if err != nil {
			return err
		}
		if link := accounts.LinkOf(p.Account); link.PredatesLoss(accounts.LeastVersion()) {
			return fmt.Errorf("the sites know each other, but the link replicates nothing, since its %s may have forgotten writes in a recovery; see \"A second site\" in docs/reference/limits.md", link.Site.Role)
		}
	}
	return nil
}

// replaceSecret goes in steps, after each of which each site accepts the secret that the other shows.
func (p Pair) replaceSecret(ctx context.Context, from, to replication.Link) error {
	old, fresh := from.Secret, []byte(rand.Text())
	to, err := p.To.change(ctx, p.Account, to, func(l *replication.Link) { l.Secret, l.SpareSecret = old, fresh })
	if err == nil {
		from, err = p.From.change(ctx, p.Account, from, func(l *replication.Link) { l.Secret, l.SpareSecret = fresh, old })
	}
	if err == nil { // The step has its ranges refuse whatever a front-end has admitted by the old secret.
		_, err = p.To.change(ctx, p.Account, to, func(l *replication.Link) {
			l.Secret, l.SpareSecret, l.Site = fresh, nil, l.Site.Then(partition.Secondary)
		})
	}
	if err == nil {
		_, err = p.From.change(ctx, p.Account, from, func(l *replication.Link) { l.SpareSecret = nil })
	}
	return err
}
