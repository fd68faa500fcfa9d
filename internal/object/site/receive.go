package site

import (
	"bytes"
	"context"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sync/errgroup"

	"strake/internal/format"
	"strake/internal/object/account"
	"strake/internal/object/catalog"
	"strake/internal/object/replication"
	"strake/internal/object/settings"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/wire"
)

// Receiver takes the other site's messages at a front-end.
type Receiver struct {
	Accounts account.Registry
	Format   *format.Gate

	// Reload returns the link as it is now.
	Reload func() (*replication.Link, error)

	// Settled has the accounts that this process has seen with no range ahead. Only an outage puts one ahead again.
	Settled *sync.Map
}

// Receive takes a message whose sender has shown a secret of the link, which may be an old copy. It is safe to repeat.
func (v Receiver) Receive(ctx context.Context, name string, link *replication.Link, secret, message []byte) (err error) {
	r := wire.NewReader(message)
	kind, term, needs := r.Byte(), uint32(r.Uint()), format.Version(0)
	if kind == formatMessage {
		needs, kind = format.Version(r.Byte()), r.Byte()
	}
	var date []byte
	if kind == datedMessage {
		kind, date = itemsMessage, wire.AppendInt(nil, r.Int())
	}
	content := r.Rest()
	take := func() error {
		switch {
		case kind == partingMessage && link.Accepts(secret):
			return v.part(ctx, name, *link, term, bytes.Equal(content, wire.AppendBool(nil, true)))
		case link.Outranks(secret):
			return ErrSuperseded
		case !link.Accepts(secret):
			return ErrNoSuchLink
		case kind == removalMessage:
			return v.dropRemoved(ctx, name, *link, content)
		case link.Site.Term > term && link.Site.Role != partition.Secondary:
			return ErrSuperseded
		case kind == itemsMessage && len(content) == 0:
			return nil
		case needs < format.V8:
			return errSenderTooOld
		case !v.Format.AtLeast(needs):
			return errFormatBehind
		case kind == itemsMessage:
			return v.takeItems(ctx, name, *link, term, date, content)
		case kind == accountMessage:
			return v.follow(ctx, name, term, content)
		case kind == clockMessage:
			return followClock(ctx, v.Accounts, name, term, v.withLead(ctx, name, content))
		}
		return wire.ErrMalformed
	}
	if kind == itemsMessage && len(content) > 0 { // The ranges say whether the copy is too old.
		if err := take(); !is(err, errOtherTerm) {
			return err
		}
	}
	if link, err = v.Reload(); err != nil {
		return err
	}
	return take()
}

func (v Receiver) takeItems(ctx context.Context, name string, link replication.Link, term uint32, date, content []byte) error {
	items, err := parseItems(content, name)
	if err != nil {
		return err
	}
	if err := v.noteProtection(ctx, items); err != nil {
		return err
	}
	args := wire.AppendUint(wire.AppendUint(nil, uint64(term)), link.LeastVersion)
	return v.apply(ctx, name, term, append(wire.AppendUint(args, link.Site.Version()), date...), items)
}

func (v Receiver) follow(ctx context.Context, name string, term uint32, content []byte) error {
	var update accountUpdate
	if err := wire.Unmarshal(content, &update); err != nil {
		return err
	}
	update.Account.Name = name
	if err := update.apply(ctx, v.Accounts, term); err != nil {
		return err
	}
	if update.LastSync == 0 {
		return nil
	}
	return checkIsPast(ctx, v.Accounts.Executor, name, update.LastSync)
}

// part hears that the other site has ended the link. If both have been promoted, the one with the later term prevails.
func (v Receiver) part(ctx context.Context, name string, link replication.Link, term uint32, promoted bool) (err error) {
	here := Site{Accounts: v.Accounts}
	switch state := link.State(); {
	case state.Is(replication.Seizing, replication.Promoted) && (!promoted || term < link.Site.Term):
		return ErrSuperseded
	case state == replication.Seizing:
		return errNotYet
	case promoted && (state.Sends() || state.Is(replication.TakingOver, replication.Promoted)):
		_, err = here.change(ctx, name, link, depose)
	case state.Is(replication.Filling, replication.Secondary) && !link.Ended:
		_, err = here.change(ctx, name, link, func(l *replication.Link) { l.Site, l.Ended = l.Site.Then(partition.Secondary), true })
	default:
		return here.enforce(ctx, name, link)
	}
	return err
}

// dropRemoved hears of the other site's removed nodes. It only ever takes addresses away, so nobody who has the secret can draw the account to one of theirs.
func (v Receiver) dropRemoved(ctx context.Context, name string, link replication.Link, content []byte) error {
	var removal replication.Removal
	if err := wire.Unmarshal(content, &removal); err != nil {
		return err
	}
	_, err := Site{Accounts: v.Accounts}.change(ctx, name, link, func(l *replication.Link) {
		l.Peers = slices.DeleteFunc(slices.Clone(l.Peers), func(peer string) bool { return slices.Contains(removal.Endpoints, peer) })
		l.RevokedKeys = union(l.RevokedKeys, removal.Keys)
	})
	return err
}

func (v Receiver) apply(ctx context.Context, name string, term uint32, args []byte, items []item) error {
	const commandsAtOnce = 16
	slices.SortStableFunc(items, func(a, b item) int { return bytes.Compare(a.Key, b.Key) })
	starts := partition.Boundaries(v.Accounts.Executor, keys.Interval{Start: items[0].Key, End: items[len(items)-1].Key})
	var applying errgroup.Group
	applying.SetLimit(commandsAtOnce)
	for left := items; len(left) > 0; {
		share := firstShare(left, starts)
		applying.Go(func() error { return v.applyShare(ctx, linkName(name, term), args, share) })
		left = left[len(share):]
	}
	if err := applying.Wait(); err != nil {
		return err
	}
	var following errgroup.Group
	following.SetLimit(commandsAtOnce)
	for _, i := range items {
		if service, inCatalog := catalogOf(i.boundary()); inCatalog {
			following.Go(func() error { return followCatalog(ctx, catalog.New(service, v.Accounts.Executor), name, i.Value) })
		} else if isSettings(i.boundary()) {
			following.Go(func() error { return settings.EnforceCORS(ctx, v.Accounts.Executor, name) })
		}
	}
	return following.Wait()
}

// firstShare returns the items for one command: whole partition keys, of one range if the starts are right. A command
// gets few chunks, so that several can work side by side.
func firstShare(items []item, starts [][]byte) []item {
	const maxChunks = 4
	var within keys.Interval
	if next := sort.Search(len(starts), func(n int) bool { return bytes.Compare(starts[n], items[0].Key) > 0 }); next < len(starts) {
		within.End = starts[next]
	}
	taken := 0
	for chunks := 0; taken < len(items) && chunks < maxChunks && within.EndsAfter(items[taken].Key); {
		for _, i := range firstChain(items[taken:]) {
			taken, chunks = taken+1, chunks+len(i.chunks)
		}
	}
	return items[:taken]
}

func (v Receiver) applyShare(ctx context.Context, link string, args []byte, items []item) error {
	for len(items) > 0 {
		end, err := applyMindingRenewal(ctx, v.Accounts.Executor, link, partition.Request{Key: items[0].boundary(), Args: args, Body: appendItems(nil, items)})
		if rpc.CodeOf(err) == rpc.Invalid { // It will fail again, and the primary's status should say why.
			return &partition.Refusal{Code: codeCannotApply, Detail: err.Error()}
		} else if err != nil {
			return err
		}
		items = items[sort.Search(len(items), func(n int) bool { return !keys.Interval{End: end}.EndsAfter(items[n].Key) }):]
	}
	return nil
}

func followCatalog(ctx context.Context, names *catalog.Catalog, account string, encoded []byte) error {
	replica, err := partition.ParseReplica(encoded)
	for _, w := range replica.Writes {
		if err == nil {
			err = names.FollowRow(ctx, account, w.Row, w.Kind == partition.DeleteRow)
		}
	}
	return err
}
