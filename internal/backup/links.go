package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"strake/internal/base"
	"strake/internal/object/account"
	"strake/internal/object/catalog"
	"strake/internal/object/replication"
	"strake/internal/object/site"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/wait"
)

// This file has what backups and restores do about accounts that have a second site.

func (c Cluster) loadAccounts(ctx context.Context) (accounts account.Snapshot, err error) {
	err = persist(ctx, func(ctx context.Context) (err error) {
		accounts, err = account.Load(ctx, c.Accounts.Executor, account.Snapshot{})
		return err
	})
	return accounts, err
}

// stayedWhole reports whether a site had all of an account at every moment between two readings of its link.
// A wipe begins a new term as the secondary, and it takes another before the site is written to.
func stayedWhole(before, after replication.Link) bool {
	terms := after.Site.Term - before.Site.Term
	return !before.IsPartial() && !after.IsPartial() && (terms == 0 || terms == 1 && after.Site.Role.TakesWrites())
}

// leaveOutPartial follows the snapshots. It drops the accounts that a link may have been wiping or filling since before them.
func (c Cluster) leaveOutPartial(ctx context.Context, before account.Snapshot, m *manifest) error {
	after, err := c.loadAccounts(ctx)
	if err != nil {
		return err
	}
	m.Accounts = slices.DeleteFunc(m.Accounts, func(a accountState) bool {
		name := a.Account.Name
		whole := stayedWhole(before.LinkOf(name), after.LinkOf(name))
		if !whole {
			m.addFlaw(name, leftOut)
		}
		return !whole
	})
	return nil
}

// targets are the accounts that the restore writes to.
func (p plan) targets() (names []string) {
	for _, a := range p.accounts {
		names = append(names, a.Name)
	}
	for _, n := range p.names {
		names = append(names, n.account)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// checkLinks refuses to go on in an account that takes no writes here, or that a link may have wiped since its names were staged.
// Until they are, it notes the links' terms.
func (r *restore) checkLinks(ctx context.Context) error {
	accounts, err := r.loadAccounts(ctx)
	if err != nil {
		return err
	}
	terms := map[string]uint32{}
	for _, name := range r.targets() {
		link := accounts.LinkOf(name)
		siteRole := link.Site
		if !siteRole.Role.TakesWrites() {
			return fmt.Errorf("this site is not the primary of %s, so restore at the one that is", name)
		}
		if r.state.Generations != nil && siteRole.Term != r.state.Terms[name] {
			if err := r.checkNotWiped(ctx, name, link); err != nil {
				return err
			}
		}
		terms[name] = siteRole.Term
	}
	r.state.Terms = terms
	return nil
}

func (r *restore) checkNotWiped(ctx context.Context, name string, link replication.Link) (err error) {
	intact := link.WipedIn <= r.state.Terms[name]
	if !r.state.HadFormat8 {
		intact, err = r.hasStagedName(ctx, name)
	}
	if err != nil || intact {
		return err
	}
	return fmt.Errorf("%s has been linked to another site since this restore began, and what it had loaded may have been wiped: give it up by removing %s", name, r.StateFile)
}

// hasStagedName is the only evidence against a wipe for a restore that began before format 8.
func (r *restore) hasStagedName(ctx context.Context, account string) (bool, error) {
	for i, staging := range r.stagings() {
		if staging.Account != account {
			continue
		}
		err := persist(ctx, func(ctx context.Context) error {
			_, _, err := catalog.New(r.names[i].service, r.Accounts.Executor).FindStaged(ctx, staging)
			return err
		})
		if err != catalog.ErrNotStaged {
			return err == nil, err
		}
	}
	return false, nil
}

// awaitSecondaries keeps a name from reaching an account's other site ahead of its rows, which other ranges send.
func (r *restore) awaitSecondaries(ctx context.Context) error {
	accounts, err := r.loadAccounts(ctx)
	if err != nil {
		return err
	}
	for _, name := range r.targets() {
		if link := accounts.LinkOf(name); !link.Replicates() {
			continue
		}
		r.Progress.begin("waiting for the other site", 0)
		if err := r.awaitSecondary(ctx, name); err != nil {
			return fmt.Errorf("what has been loaded into %s stays hidden until its other site has it: %w; mend the link or end it, and run this again", name, err)
		}
	}
	return nil
}

// awaitSecondary goes on for as long as the link makes progress.
func (r *restore) awaitSecondary(ctx context.Context, account string) error {
	var goal site.Watermark
	fewest := int64(math.MaxInt64) // Of the changes that have waited since the watermark last rose.
	for left := base.Ticks(math.MaxInt64); left > 0; {
		err := persist(ctx, func(ctx context.Context) error {
			mark, err := site.Replicated(ctx, r.Accounts.Executor, account)
			if err != nil {
				return err
			}
			if goal == nil {
				goal = mark
			}
			if mark.ShortOf(goal) >= left {
				return r.checkDraining(ctx, account, &fewest)
			}
			left, fewest = mark.ShortOf(goal), math.MaxInt64
			return nil
		})
		if err := cmp.Or(err, wait.Sleep(ctx, retryPause)); err != nil {
			return err
		}
	}
	return nil
}

// checkDraining is for a link whose watermark stands still, as it does during one large change, or a backlog that goes
// out in the order of its keys. That link is at work if none of its deliveries fails, or if fewer changes wait than before.
func (c Cluster) checkDraining(ctx context.Context, account string, fewest *int64) error {
	status, err := partition.Status.Call(ctx, c.Leader, rpc.None{})
	if err != nil {
		return err
	}
	var lanes, waiting int64
	var failure string
	for _, b := range status.Backlogs {
		if b.Channel == partition.ReplicaChannel && b.Lane == account && b.Role == partition.Alone { // One with a role describes no lane.
			lanes, waiting, failure = lanes+1, waiting+b.Entries, cmp.Or(failure, b.Failure)
		}
	}
	switch {
	case lanes == 0:
		return errors.New("nothing is being sent to that site")
	case failure != "" && waiting >= *fewest:
		return fmt.Errorf("deliveries to that site keep failing: %s", failure)
	}
	*fewest = min(*fewest, waiting)
	return nil
}
