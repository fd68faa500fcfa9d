package site

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"strake/internal/base"
	"strake/internal/object/account"
	"strake/internal/object/catalog"
	"strake/internal/object/events"
	"strake/internal/object/queue"
	"strake/internal/object/replication"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/wait"
)

// maxDrain is how long a planned failover lets clients wait for the outboxes to empty, before it is called off.
const maxDrain = 20 * time.Second

// FailOver makes the secondary the primary, and the primary its secondary. Nothing is lost.
func (p Pair) FailOver(ctx context.Context) error {
	from, to, err := p.links(ctx)
	switch first, second, sameTerm := from.State(), to.State(), from.Site.Term == to.Site.Term; {
	case err != nil:
		return err
	case !to.Accepts(from.Secret):
		return fmt.Errorf("the two sites do not replicate %s between them", p.Account)
	case from.Seeding || to.Seeding:
		return fmt.Errorf("the secondary of %s is still being seeded", p.Account)
	case first.Sends() && second == replication.Secondary && sameTerm:
		from, err = p.demote(ctx, from, to)
	case first == replication.Secondary && second == replication.Primary && sameTerm:
		return p.To.enforce(ctx, p.Account, to)
	case first == replication.Secondary && (second == replication.TakingOver && sameTerm || second == replication.Secondary && to.Site.Term+1 == from.Site.Term):
		err = p.From.enforce(ctx, p.Account, from)
	case first == replication.Secondary && second.Sends():
		return errors.New("a failover in the other direction was interrupted; run that again, or call it off with strake site resume at the second site")
	case first.Is(replication.Secondary, replication.TakingOver) && second == replication.Secondary:
		return errors.New("a failover in the other direction was interrupted; run that again first")
	default:
		return fmt.Errorf("the two sites do not replicate %s between them: the first is %s, and the second %s", p.Account, first, second)
	}
	if err != nil {
		return err
	}
	err = p.To.promote(ctx, p.Account, to, from.Site.Term, partition.Primary)
	if err == errLossMeanwhile {
		err = errMayLackWrites
	}
	if isLoss(err) {
		return fmt.Errorf("the second site does not take over, since %w; the first has given way with all the data, so run strake site promote there, and then link the account again with --discard", err)
	}
	return err
}

func isLoss(err error) bool {
	return err == errMayLackWrites || errors.Is(err, ErrBytesLost)
}

// demote stops the primary's writes, waits until the secondary has them all, and makes the primary a secondary in the next term.
func (p Pair) demote(ctx context.Context, from, to replication.Link) (_ replication.Link, err error) {
	if err := p.checkFit(ctx, from); err != nil {
		return from, err
	}
	if err := p.checkCanFailOver(ctx, from); err != nil {
		return from, err
	}
	draining, cancel := context.WithTimeout(ctx, maxDrain)
	defer cancel()
	for _, stage := range []struct {
		role     partition.Role
		channels []partition.Channel
		what     string
	}{
		{partition.Draining, events.Channels(), "blob events are still waiting"},
		{partition.Frozen, []partition.Channel{partition.ReplicaChannel}, "the secondary has not caught up"},
	} {
		if from, err = p.From.move(ctx, p.Account, from, from.Site.Then(stage.role)); err != nil {
			return from, err
		}
		if cause := p.From.awaitEmpty(draining, p.Account, stage.channels); cause != nil {
			return from, p.callOff(ctx, from, fmt.Errorf("%s: %w", stage.what, cause))
		}
	}
	if err := cmp.Or(p.copyAccount(ctx, to), p.copyClock(ctx, to.Site.Term)); err != nil {
		return from, err
	}
	if err := p.checkFit(ctx, from); err != nil {
		return from, err
	}
	return p.handOver(ctx, from)
}

// callOff returns the cause, once the primary takes writes again.
func (p Pair) callOff(ctx context.Context, from replication.Link, cause error) error {
	if from.State() == replication.Primary {
		return cause
	}
	if _, err := p.From.move(ctx, p.Account, from, from.Site.Then(partition.Primary)); err != nil {
		return err
	}
	return fmt.Errorf("the failover has been called off, and the primary takes writes again: %w", cause)
}

const lossSinceLink = "has had a rebuild of its coordinators, a forced recovery or a forced seal since the link was made"

var (
	errPrimaryHasLost = errors.New("the primary " + lossSinceLink + ", so the secondary may have the only copy of some writes; promote it, or copy those back before you link the account again")
	errMayLackWrites  = errors.New("it " + lossSinceLink + ", and may lack writes of any age")
)

// checkFit comes first, and again just before the primary gives way. It calls the failover off if the secondary is not fit to take over.
func (p Pair) checkFit(ctx context.Context, from replication.Link) error {
	first, second, err := p.loadBoth(ctx)
	if err != nil {
		return err
	}
	primary, secondary := first.LinkOf(p.Account), second.LinkOf(p.Account)
	primaryHasLost := primary.PredatesLoss(first.LeastVersion())
	switch {
	case secondary.PredatesLoss(second.LeastVersion()):
		return p.refuseSecondary(ctx, from, primaryHasLost, errors.New("the secondary "+lossSinceLink+", so it may lack writes"), "")
	case primaryHasLost: // It is left as it is, since the other may be the better one to take writes.
		return errors.Join(errPrimaryHasLost, first.CheckOpen(p.Account))
	case first.IsClosed(p.Account):
		return first.CheckOpen(p.Account)
	}
	if cause := cmp.Or(checkFormats(first.Format(), second.Format()), checkFormats(second.Format(), first.Format())); cause != nil {
		return p.callOff(ctx, from, cause)
	}
	if err := p.To.checkHasBytes(ctx, p.Account); errors.Is(err, ErrBytesLost) {
		return p.refuseSecondary(ctx, from, false, fmt.Errorf("at the secondary, %w", err), "bring back any of its nodes that are down, or else ")
	} else if err != nil {
		return err
	}
	return p.checkNoLead(ctx)
}

// refuseSecondary advises discarding a secondary that has lost data only if the primary is known to have lost none.
func (p Pair) refuseSecondary(ctx context.Context, from replication.Link, primaryHasLost bool, loss error, firstTry string) error {
	cause := p.callOff(ctx, from, loss) // First, since the look at the primary may take long.
	if !errors.Is(cause, loss) {
		return cause
	}
	doubt := errors.New("it " + lossSinceLink)
	if !primaryHasLost {
		doubt = p.From.checkHasBytes(ctx, p.Account)
	}
	if doubt != nil {
		return fmt.Errorf("%w; nor is the primary sure to be whole: %v; %s", cause, doubt, keepBoth)
	}
	return fmt.Errorf("%w; %sunlink the account at the primary, and link it again with --discard", cause, firstTry)
}

const keepBoth = "each site may have the only copy of something, so discard neither until you have copied that"

func (s Site) checkHasBytes(ctx context.Context, name string) error {
	if s.AcceptDataLoss || s.Audit == nil {
		return nil
	}
	return s.Audit.check(ctx, s.Accounts.Executor, name)
}

// checkCanFailOver spares clients a failover that would only be called off.
func (p Pair) checkCanFailOver(ctx context.Context, from replication.Link) error {
	first, err := account.Load(ctx, p.From.Accounts.Executor, account.Snapshot{})
	if err != nil {
		return err
	}
	if err := account.CheckKeysAgree(ctx, p.From.Frontends, first, p.Account); err != nil {
		return err
	}
	if len(p.From.Frontends) > 0 {
		if err := account.NoteConfiguredKeys(ctx, p.From.Accounts.Executor, func() []rpc.Caller { return p.From.Frontends }, first, p.Account); err != nil {
			return err
		}
	}
	if from.State() != replication.Primary { // Its clients wait already.
		return nil
	}
	mark, err := takeWatermark(ctx, p.From.Accounts.Executor, p.Account, allChannels()...)
	if lag := time.Duration(mark.lag()) * base.Tick; lag > maxDrain/2 {
		return fmt.Errorf("the secondary, or a destination of blob events, is %s behind; strake status says why", lag.Round(time.Second))
	}
	return err
}

// promote first has every range stop applying the replicas of the last term.
func (s Site) promote(ctx context.Context, name string, link replication.Link, term uint32, role partition.Role) error {
	accounts, err := account.Load(ctx, s.Accounts.Executor, account.Snapshot{})
	if err != nil {
		return err
	} else if now := accounts.LinkOf(name); now.PredatesLoss(accounts.LeastVersion()) && !s.AcceptDataLoss {
		return errMayLackWrites
	} else if err := s.checkHasBytes(ctx, name); err != nil {
		return err
	}
	var lead time.Duration
	if role == partition.Alone {
		lead, err = Lead(ctx, s.Accounts.Executor, name)
	}
	if err != nil {
		return err
	}
	link, err = s.change(ctx, name, link, func(l *replication.Link) {
		// The skew allows a little lead over the primary, and may not allow for that of a range yet. Timers would end early by both.
		if l.State() != replication.Seizing {
			l.Skew = l.Skew.Then(l.Skew.By - lead - maxClockLead)
		}
		if role == partition.Alone && l.State() != replication.Seizing {
			l.Outrank()
			l.Part(term, true)
		}
		l.Site, l.LeastVersion = partition.SiteRole{Term: term, Role: partition.Frozen}, max(l.LeastVersion, accounts.LeastVersion())
	})
	if err != nil {
		return err
	}
	if err := passStamps(ctx, s.Accounts.Executor, name); err != nil {
		return err
	}
	if role == partition.Alone {
		if err := s.allowForLoss(ctx, name, link.Site); err != nil {
			return err
		}
		if err := s.confirmAccess(ctx, name, link); err != nil {
			return err
		}
	}
	// The second time keeps a lease that the old primary has shown as over from coming back.
	if err := cmp.Or(s.Accounts.EnforceAll(ctx, name), wait.Sleep(ctx, max(maxEarly, maxRunTimeApart))); err != nil {
		return err
	}
	if err := s.checkHasBytes(ctx, name); err != nil {
		return err
	}
	_, err = s.move(ctx, name, link, link.Site.Then(role))
	return err
}

// confirmAccess comes while the site is Seizing, since it has missed whatever the primary withdrew after the Last Sync Time.
func (s Site) confirmAccess(ctx context.Context, name string, link replication.Link) error {
	choice := account.Keep
	if s.RenewAccess {
		choice = account.Renew
	}
	return s.Accounts.ConfirmForPromotion(ctx, name, choice, func(now replication.Link) error {
		if now.Site != link.Site {
			return errLinkChanged
		}
		return nil
	})
}

// allowForLoss mends what spans partition keys, each of which may have lost more or less of its history.
func (s Site) allowForLoss(ctx context.Context, name string, siteRole partition.SiteRole) error {
	executor := s.Accounts.Executor
	err := cmp.Or(catalog.New(catalog.Containers, executor).Leap(ctx, name), catalog.New(catalog.Tables, executor).Leap(ctx, name))
	for left := catalog.Containers.EntryKeys(name); err == nil && !isOver(left); {
		left.Start, err = visitRows(ctx, executor, left, distrustIndexesCommand, nil)
	}
	if err != nil {
		return err
	}
	return cmp.Or(queue.Client{Executor: executor}.Leap(ctx, name), events.TakeCopies(ctx, executor, name, siteRole), takeRenameCopies(ctx, executor, name))
}

// Seize promotes the secondary without the primary. Writes after the Last Sync Time may be lost. The primary freezes once either site reaches the other.
func (s Site) Seize(ctx context.Context, name string) error {
	return decidedAnew(func() error { return s.seize(ctx, name) })
}

func (s Site) seize(ctx context.Context, name string) error {
	link, err := s.link(ctx, name)
	if err != nil {
		return err
	}
	switch link.State() {
	case replication.Wiping, replication.Filling:
		return fmt.Errorf("this site has only part of %s, since it is still being seeded", name)
	case replication.Secondary, replication.Detached:
		err = s.promote(ctx, name, link, link.Site.Term+1, partition.Alone)
	case replication.TakingOver, replication.Seizing:
		err = s.promote(ctx, name, link, link.Site.Term, partition.Alone)
	case replication.Promoted:
		return s.enforce(ctx, name, link)
	default:
		return fmt.Errorf("this site is not the secondary of %s, but %s", name, link.State())
	}
	if isLoss(err) {
		return fmt.Errorf("this site does not take over, since %w; if the other lives, make that the primary and link the account again, and else give --accept-data-loss", err)
	}
	return err
}

// Resume has a primary take writes again, after a planned failover that was interrupted before the primary had given way.
func (s Site) Resume(ctx context.Context, name string) error {
	return decidedAnew(func() error { return s.resume(ctx, name) })
}

func (s Site) resume(ctx context.Context, name string) error {
	link, err := s.link(ctx, name)
	if err != nil {
		return err
	}
	if !link.State().Sends() {
		return fmt.Errorf("this site is not the primary of %s, but %s", name, link.State())
	}
	_, err = s.move(ctx, name, link, link.Site.Then(partition.Primary))
	return err
}

// depose is for a site that has learnt that the other has been promoted over it.
func depose(l *replication.Link) {
	l.Site, l.Deposed = l.Site.Then(partition.Frozen), true
	l.Outranked = slices.DeleteFunc(slices.Clone(l.Outranked), l.Accepts)
	l.Partings = slices.DeleteFunc(slices.Clone(l.Partings), func(p replication.Parting) bool { return l.Accepts(p.Secret) })
}

// giveWay follows ErrSuperseded, in answer to a message of the given link. One that was late for a planned failover gets that too, and changes nothing.
func giveWay(ctx context.Context, accounts account.Registry, name string, sent replication.Link) error {
	_, err := changeLink(ctx, accounts, name, func(l *replication.Link) error {
		if l.Site.Term != sent.Site.Term || !l.State().Sends() && l.State() != replication.TakingOver {
			return errLinkChanged
		}
		depose(l)
		return nil
	})
	if err == errLinkChanged {
		return nil
	}
	return err
}
