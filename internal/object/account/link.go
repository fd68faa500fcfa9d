package account

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"strake/internal/object/catalog"
	"strake/internal/object/replication"
	"strake/internal/partition"
)

// LinkOf returns the zero Link for an account that has never had one.
func (s Snapshot) LinkOf(account string) replication.Link {
	r, _ := s.find(account)
	return r.link()
}

func (r record) link() replication.Link {
	if r.Link == nil {
		return replication.Link{}
	}
	return *r.Link
}

// Links returns the link of each account that has had one.
func (s Snapshot) Links() map[string]replication.Link {
	links := map[string]replication.Link{}
	for _, r := range s.records {
		if r.Link != nil {
			links[r.Name] = *r.Link
		}
	}
	return links
}

// ChangeLink edits an account's link, and puts its standing in force in every range. If that fails, the leader goes on with it.
func (g Registry) ChangeLink(ctx context.Context, name string, edit func(*replication.Link) error) (replication.Link, error) {
	return g.ChangeLinkAt(ctx, name, func(_ uint64, l *replication.Link) error { return edit(l) })
}

// ChangeLinkAt also tells edit the site's least version. The change is stored only if that is still the same.
func (g Registry) ChangeLinkAt(ctx context.Context, name string, edit func(leastVersion uint64, l *replication.Link) error) (link replication.Link, err error) {
	_, err = g.change(ctx, name, func(s Snapshot) (record, error) {
		r, err := g.recordOf(s, name)
		if err != nil {
			return r, err
		}
		link = r.link()
		r.Link = &link
		err = edit(s.LeastVersion(), &link)
		if link.Site.Role.TakesWrites() { // The other site dates no more of its rows.
			r.Offsets = r.Offsets.EndedAt(s.runTimeOf(r))
		}
		return r, err
	})
	if err != nil {
		return link, err
	}
	// An earlier call may have stored the same link, and then been interrupted.
	if err := catalog.FinishRevocation(ctx, g.Executor, KeyScope(name)); err != nil {
		return link, err
	}
	return link, link.PutInForce(ctx, g.Executor, name)
}

// DropParting follows the other site's answer. The account may have been deleted meanwhile.
func (g Registry) DropParting(ctx context.Context, name string, told replication.Parting) error {
	_, err := g.change(ctx, name, func(s Snapshot) (record, error) {
		r, found := s.find(name)
		if !found {
			return r, fmt.Errorf("there is no account %s", name)
		}
		r.Link = new(r.link())
		r.Link.Partings = slices.DeleteFunc(slices.Clone(r.Link.Partings), func(p replication.Parting) bool { return bytes.Equal(p.Secret, told.Secret) })
		return r, nil
	})
	return err
}

// RegistryFor returns a registry that can change one account which has a row, for a caller that knows no configuration.
func (s Snapshot) RegistryFor(name string, executor partition.Executor) Registry {
	if r, _ := s.find(name); r.Amends {
		return Registry{Executor: executor, Configured: []Account{{Name: name}}}
	}
	return Registry{Executor: executor}
}

// CheckAccountIsEmpty fails if the account has a container, a table or a queue.
func (g Registry) CheckAccountIsEmpty(ctx context.Context, name string) error {
	return g.checkEmpty(ctx, name)
}

// EnforceAll is Enforce for tables too.
func (g Registry) EnforceAll(ctx context.Context, name string) error {
	return g.enforce(ctx, name, catalog.Containers, catalog.Tables)
}
