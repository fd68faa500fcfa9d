package site

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"strake/internal/object/account"
	"strake/internal/object/replication"
	"strake/internal/partition"
	"strake/internal/wait"
)

// tellingTime is how long a command waits for this site's leader to tell the other site something. The leader goes on trying.
const tellingTime = 3 * syncInterval

// Unlink makes the account at this site one of its own, which replicates nothing and takes no replicas. Those that are yet to be sent are dropped.
// A secondary stops serving once it has been told. If that has not happened by the return, the link has a Parting.
func (s Site) Unlink(ctx context.Context, name string) error {
	var wasSending bool
	_, err := changeLink(ctx, s.Accounts, name, func(l *replication.Link) error {
		switch l.State() {
		case replication.Secondary, replication.Detached:
			return fmt.Errorf("this site is the secondary of %s: promote it first, or give --discard to delete its copy", name)
		case replication.Wiping, replication.Filling:
			return fmt.Errorf("this site has only part of %s: link it again, or give --discard to delete that part", name)
		case replication.TakingOver, replication.Seizing:
			return fmt.Errorf("this site is being promoted for %s: run the interrupted command again first", name)
		}
		wasSending = l.State().Sends()
		end(l)
		return nil
	})
	if err == nil {
		err = s.Accounts.EnforceAll(ctx, name)
	}
	if err == nil && wasSending {
		_, err = s.awaitTold(ctx, func(accounts account.Snapshot) bool { return len(accounts.LinkOf(name).Partings) == 0 })
	}
	return err
}

// Discard is Unlink for a site that has a copy of the account, or part of one. It deletes that, and leaves the account empty.
func (s Site) Discard(ctx context.Context, name string) error {
	return decidedAnew(func() error { return s.discard(ctx, name) })
}

func (s Site) discard(ctx context.Context, name string) error {
	link, err := s.link(ctx, name)
	switch {
	case err != nil:
		return err
	case link.State() == replication.Unlinked && s.Accounts.CheckAccountIsEmpty(ctx, name) == nil:
		return s.enforce(ctx, name, link)
	case !link.State().IsCopy():
		return fmt.Errorf("--discard deletes only a secondary's copy, and this site is %s for %s", link.State(), name)
	}
	link, err = s.wipe(ctx, name, link, link.Site.Term+1)
	if err == nil {
		_, err = s.change(ctx, name, link, func(l *replication.Link) {
			end(l)
			l.Lineage = "" // It is a copy of nothing now.
		})
	}
	return err
}

// end makes a site Unlinked.
func end(l *replication.Link) {
	term := l.Site.Term + 1
	if l.State().Sends() {
		l.Part(term, false)
	} else if l.State() == replication.Deposed {
		l.EndedSecret = l.Secret
	}
	l.Past = pastOf(*l)
	*l = l.Next(partition.SiteRole{Term: term})
}

// pastOf returns the Past that a site has, or would have if its link ended now.
func pastOf(l replication.Link) replication.Past {
	switch state := l.State(); {
	case state.Sends():
		return replication.WasPrimary
	case state == replication.Deposed:
		return replication.WasDeposed
	case state == replication.Promoted && !l.Ended:
		return replication.WasPromoted
	}
	return l.Past
}

// awaitTold returns the accounts once they satisfy told, or after tellingTime.
func (s Site) awaitTold(ctx context.Context, told func(account.Snapshot) bool) (accounts account.Snapshot, err error) {
	for giveUp := time.Now().Add(tellingTime); err == nil; err = wait.Sleep(ctx, pollInterval) {
		accounts, err = account.Load(ctx, s.Accounts.Executor, accounts)
		if err != nil || told(accounts) || time.Now().After(giveUp) {
			break
		}
	}
	return accounts, err
}

// TellOfRemoval has the other site of each account send nothing more to nodes that have been removed from this one.
// It returns the accounts whose other site has not heard yet.
func (s Site) TellOfRemoval(ctx context.Context, removal func(name string) replication.Removal) (untold []string, err error) {
	accounts, err := account.Load(ctx, s.Accounts.Executor, account.Snapshot{})
	for name, link := range accounts.Links() {
		if err != nil || !link.Replicates() {
			continue
		}
		untold = append(untold, name)
		_, err = changeLink(ctx, accounts.RegistryFor(name, s.Accounts.Executor), name, func(l *replication.Link) error {
			earlier, added := cmp.Or(l.Untold, new(replication.Removal)), removal(name)
			l.Untold = &replication.Removal{Endpoints: union(earlier.Endpoints, added.Endpoints), Keys: union(earlier.Keys, added.Keys)}
			return nil
		})
	}
	slices.Sort(untold)
	if err == nil {
		_, err = s.awaitTold(ctx, func(accounts account.Snapshot) bool {
			untold = slices.DeleteFunc(untold, func(name string) bool { return accounts.LinkOf(name).Untold == nil })
			return len(untold) == 0
		})
	}
	return untold, err
}
