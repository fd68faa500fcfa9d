package site

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"strake/internal/format"
	"strake/internal/object/account"
	"strake/internal/object/events"
	"strake/internal/object/replication"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/wait"
)

const (
	pollInterval = 100 * time.Millisecond

	// maxRunTimeApart covers how far a secondary may be behind its primary once it has been promoted. See clock.go.
	maxRunTimeApart = 2 * time.Second
)

// Site is one cluster, as an operator reaches it.
type Site struct {
	Accounts    account.Registry
	Endpoints   []string     // Of the account's Blob service, for the other site to use.
	Authority   []byte       // The certificates by which to trust those,
	RevokedKeys []string     // and the keys not to.
	Frontends   []rpc.Caller // If there are any, they are asked for their configured keys before a link or a failover.
	Audit       *Audit       // If there is one, the site does not take over while it lacks the bytes of a blob.

	// AcceptDataLoss lets a secondary be promoted that may have forgotten writes from before the Last Sync Time.
	AcceptDataLoss bool
	// RenewAccess has Seize renew the account's access, which it otherwise keeps. See account.Choice.
	RenewAccess bool
}

// Pair is an account's two sites. Each of its methods, and of a Site's, can be run again after an interruption at any point.
// Each leads the sites from one replication.State to the next, by changeLink.
type Pair struct {
	Account  string
	From, To Site // The primary, and the secondary.

	// DiscardPrimary lets a link discard the second site even if that was the primary last.
	DiscardPrimary bool
}

func (s Site) link(ctx context.Context, name string) (replication.Link, error) {
	if err := s.Accounts.Settle(ctx); err != nil {
		return replication.Link{}, err
	}
	accounts, err := account.Load(ctx, s.Accounts.Executor, account.Snapshot{})
	if err == nil && accounts.Format() < format.V8 {
		err = errors.New("one of the sites has a format below 8; upgrade it first")
	}
	return accounts.LinkOf(name), err
}

func (p Pair) links(ctx context.Context) (from, to replication.Link, err error) {
	from, fromErr := p.From.link(ctx, p.Account)
	to, toErr := p.To.link(ctx, p.Account)
	return from, to, cmp.Or(fromErr, toErr)
}

var (
	errLinkChanged   = errors.New("the link has changed meanwhile; try again")
	errLossMeanwhile = errors.New("a site has had a rebuild of its coordinators, a forced recovery or a forced seal meanwhile; run this again")

	// errHeardOfEnd is the one change of role that the sites make by themselves, at any moment. See decidedAnew.
	errHeardOfEnd = fmt.Errorf("%w", errLinkChanged)
)

// checkUnchanged fails if somebody has changed a link's role or its secrets.
func checkUnchanged(was, now replication.Link) error {
	switch {
	case now.Site == was.Site && bytes.Equal(now.Secret, was.Secret) && bytes.Equal(now.SpareSecret, was.SpareSecret):
		return nil
	case now.State() == replication.Deposed && was.State() != replication.Deposed, now.Ended && !was.Ended:
		return errHeardOfEnd
	}
	return errLinkChanged
}

// decidedAnew runs a command, from its first check again if a site has heard meanwhile that the other has ended their link.
// The command then does what it would have done a moment later. A site hears that once for each link.
func decidedAnew(command func() error) error {
	for {
		if err := command(); !errors.Is(err, errHeardOfEnd) {
			return err
		}
	}
}

// changeLink is the only way in which this package changes a link.
func changeLink(ctx context.Context, accounts account.Registry, name string, edit func(*replication.Link) error) (replication.Link, error) {
	return accounts.ChangeLinkAt(ctx, name, func(least uint64, l *replication.Link) error {
		before := l.State()
		err := edit(l)
		switch after := l.State(); {
		case err != nil:
			return err
		case !before.MayBecome(after):
			return fmt.Errorf("a site that is %s for %s cannot become %s", before, name, after)
		case before.NeedsAllDataFor(after) && l.PredatesLoss(least):
			return errLossMeanwhile
		}
		return nil
	})
}

// change edits a link unless somebody else has changed its role or its secrets.
func (s Site) change(ctx context.Context, name string, from replication.Link, edit func(*replication.Link)) (replication.Link, error) {
	return changeLink(ctx, s.Accounts, name, func(l *replication.Link) error {
		if err := checkUnchanged(from, *l); err != nil {
			return err
		}
		edit(l)
		return nil
	})
}

func (s Site) move(ctx context.Context, name string, from replication.Link, to partition.SiteRole) (replication.Link, error) {
	return s.change(ctx, name, from, func(l *replication.Link) { l.Site = to })
}

// enforce is for a link that an interrupted command may have stored, and not put in force.
func (s Site) enforce(ctx context.Context, name string, link replication.Link) error {
	_, err := s.move(ctx, name, link, link.Site)
	return err
}

func (p Pair) loadBoth(ctx context.Context) (first, second account.Snapshot, err error) {
	first, firstErr := account.Load(ctx, p.From.Accounts.Executor, account.Snapshot{})
	second, secondErr := account.Load(ctx, p.To.Accounts.Executor, account.Snapshot{})
	return first, second, cmp.Or(firstErr, secondErr)
}

// checkFormats refuses a secondary that could take nothing from its primary.
func checkFormats(primary, secondary format.Version) error {
	if secondary < primary {
		return fmt.Errorf("one site has format %d, and the other only %d; finalize the upgrade of both first", primary, secondary)
	}
	return nil
}

// copyAccount also takes the configured keys that the primary's front-ends have yet to note.
func (p Pair) copyAccount(ctx context.Context, to replication.Link) error {
	accounts, err := account.Load(ctx, p.From.Accounts.Executor, account.Snapshot{})
	if err := cmp.Or(err, accounts.CheckOpen(p.Account)); err != nil {
		return err
	}
	shared := accounts.Shared(p.Account)
	configured, _ := accounts.Find(p.Account, p.From.Accounts.Configured)
	for slot, key := range configured.Keys {
		if len(shared.Keys[slot]) == 0 {
			shared.Keys[slot] = key
		}
	}
	from := accounts.LinkOf(p.Account)
	update := accountUpdate{Account: shared, Version: accounts.Version, Seeding: from.Seeding || from.Site.Term < to.Site.Term}
	update.Renewed = accounts.IsRenewedIn(p.Account, to.Site.Term)
	return update.apply(ctx, p.To.Accounts, to.Site.Term)
}

func allChannels() []partition.Channel { return append(events.Channels(), partition.ReplicaChannel) }

// awaitEmpty wants the outboxes empty twice running, since an event may pass from a range that is yet to be asked to one that has been.
func (s Site) awaitEmpty(ctx context.Context, name string, channels []partition.Channel) error {
	for running := 0; running < 2; {
		mark, err := takeWatermark(ctx, s.Accounts.Executor, name, channels...)
		running++
		if err == nil && mark.lag() > 0 {
			running, err = 0, wait.Sleep(ctx, pollInterval)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
