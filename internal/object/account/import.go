package account

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"strake/internal/object/catalog"
)

// WithoutKeys returns the account as a backup has it. That has no grants either, since any may be revoked before it is restored.
func (a Account) WithoutKeys() Account {
	a.Keys, a.Assignments, a.DelegationSecret, a.Events = nil, nil, nil, a.Events.withoutURLs()
	a.Link, a.Memberships, a.RefusedKeys = nil, nil, nil
	return a
}

// Import gives an account the settings that it had in a backup. It never takes a key from a backup, which
// cannot know whether that has been replaced since. Nor does it keep a key that the nodes' configuration has
// seeded, which may have been replaced in the cluster that was lost. The account gets the supplied keys, or else
// keeps the others of its row, or else gets those that the registry was configured with, or fresh ones.
//
// One restore gives the settings once, and the supplied keys once, so that no later run of it undoes an operator's change.
// The row itself remembers that, since a recovery may take it back to before them.
func (g Registry) Import(ctx context.Context, a Account, supplied []Account, restore string) error {
	_, err := g.change(ctx, a.Name, func(s Snapshot) (r record, err error) {
		r, _ = s.find(a.Name)
		if (r.Name == "" || r.Deleted != 0) && !includes(g.Configured, a.Name) { // It has no access from before a loss.
			r.Confirmed = s.LeastVersion()
		}
		r.Name, r.Amends, r.Deleted = a.Name, r.awaitsSeed() && includes(g.Configured, a.Name), 0
		if r.ImportedBy != restore {
			r.importSettings(a, s)
		}
		for slot := 0; slot < KeyCount && err == nil && r.KeyedBy != restore; slot++ {
			err = g.importKey(&r, slot, keyAmong(supplied, a.Name, slot))
		}
		r.ImportedBy = restore
		if includes(supplied, a.Name) {
			r.KeyedBy = restore
		}
		return r, err
	})
	if err != nil {
		return err
	}
	return g.enforce(ctx, a.Name, catalog.Containers, catalog.Tables)
}

func (r *record) importSettings(a Account, s Snapshot) {
	r.Quota, r.Protection, r.Rules, r.Events = a.Quota, a.Protection, a.Rules, a.Events
	r.RowRules = slices.Clone(a.RowRules)
	for i := range r.RowRules { // Run time differs between clusters.
		r.RowRules[i].Offset = s.Offset()
	}
	r.holdRules() // Any may have been removed since the backup.
	r.RefusesKeys = r.RefusesKeys || a.RefusesKeys
}

func (g Registry) importKey(r *record, slot int, supplied []byte) error {
	if r.Seeded[slot] {
		r.Keys[slot], r.Seeded[slot] = nil, false
	}
	for _, key := range [][]byte{supplied, r.Keys[slot], keyAmong(g.Configured, r.Name, slot)} {
		if len(key) > 0 {
			r.Keys[slot] = key
			return nil
		}
	}
	return g.renew(r, slot)
}

// CheckSupplied refuses keys that an operator may not give to Import.
func (g Registry) CheckSupplied(supplied Account) error {
	if len(keyAmong(g.Configured, supplied.Name, 0)) > 0 {
		return fmt.Errorf("%s is the cluster's own account, which keeps the keys that it has", supplied.Name)
	}
	return nil
}

// CheckNotReplaced fails if the front-ends accept a key of the account that their own configuration gave it, and the
// registry was configured with another. That happens when a key was replaced and the cluster was then lost.
func (g Registry) CheckNotReplaced(ctx context.Context, name string) error {
	s, err := Load(ctx, g.Executor, Snapshot{})
	r, _ := s.find(name)
	for slot := 0; slot < KeyCount && err == nil; slot++ {
		described, served := keyAmong(g.Configured, name, slot), keyAmong(g.Served, name, slot)
		if r.Seeded[slot] {
			served = r.Keys[slot]
		} else if !r.awaitsSeed() || len(r.Keys[slot]) > 0 {
			continue
		}
		if len(described) > 0 && len(served) > 0 && !bytes.Equal(described, served) {
			return fmt.Errorf("the cluster accepts a key%d of %s that has been replaced, as its description shows; replace it here too", slot+1, name)
		}
	}
	return err
}
