package account

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"strake/internal/format"
	"strake/internal/object/access"
	"strake/internal/object/catalog"
)

// Membership is what 0.8.0 has noted of a user delegation key's holder and one group. It counts until format 9.
type Membership struct {
	Issuer string `cbor:"Issuer"`
	Holder string `cbor:"Holder"`
	Group  string `cbor:"Group"`
	Left   bool   `cbor:"Left"`
	AsOf   int64  `cbor:"AsOf"`
	Until  int64  `cbor:"Until"`
}

// Grant adds an assignment, or gives its DelegateFor to the same one that the account has. That is in force on return.
func (g Registry) Grant(ctx context.Context, name string, assignment access.Assignment) (Account, error) {
	return g.change(ctx, name, func(s Snapshot) (record, error) {
		r, accountErr := g.ownRecord(s, name)
		i, issuerErr := s.findIssuer(assignment.Issuer)
		same := slices.IndexFunc(r.Assignments, assignment.SameGrant)
		switch err := cmp.Or(accountErr, issuerErr); {
		case err != nil:
			return r, err
		case assignment.DelegateFor != 0 && s.Format() < format.V9:
			return r, errors.New("a grant can outlast a token only from format 9: run strake upgrade finalize first")
		case r.hasGrantsOf(assignment.Issuer) && r.meansAnother(s.Issuers()[i]):
			return r, fmt.Errorf("the account %s has grants from its other site, where %s names another issuer; give this one another name", name, assignment.Issuer)
		case same >= 0: // An earlier attempt may have shortened it, and then failed to put that in force.
			r.Assignments = slices.Clone(r.Assignments)
			r.Assignments[same] = assignment
			return r, catalog.FinishRevocation(ctx, g.Executor, KeyScope(name))
		}
		if err := Grants.Check(len(r.Assignments) + 1); err != nil {
			return r, err
		}
		if issuer := s.Issuers()[i]; r.meansAnother(issuer) {
			r = r.replacingGrantor(Grantor{issuer.Name, issuer.URL, rand.Uint64()})
		}
		r.Assignments = append(slices.Clip(r.Assignments), assignment)
		if len(r.DelegationSecret) > 0 {
			return r, nil
		}
		err := g.renewDelegationSecret(&r)
		return r, err
	})
}

// Revoke removes an assignment. It admits nothing once that has succeeded, neither by a token nor by a user delegation signature.
func (g Registry) Revoke(ctx context.Context, name string, assignment access.Assignment) (Account, error) {
	if err := g.Settle(ctx); err != nil {
		return Account{}, err
	}
	return g.change(ctx, name, func(s Snapshot) (record, error) {
		r, _ := s.find(name)
		if err := r.checkIsOwn(); err != nil {
			return r, err
		}
		if !slices.ContainsFunc(r.Assignments, assignment.SameGrant) { // An earlier attempt may have been stored, and then failed to be put in force.
			return r, cmp.Or(catalog.FinishRevocation(ctx, g.Executor, KeyScope(name)), fmt.Errorf("the account %s has no such grant", name))
		}
		r.Assignments = slices.DeleteFunc(slices.Clone(r.Assignments), assignment.SameGrant)
		return r, nil
	})
}

// withoutGrantsOf returns the record with no assignment to any of an issuer's subjects.
func (r record) withoutGrantsOf(issuer string) record {
	r.Assignments = slices.DeleteFunc(slices.Clone(r.Assignments), func(a access.Assignment) bool { return a.Issuer == issuer })
	return r
}

func (r record) hasGrantsOf(issuer string) bool {
	return slices.ContainsFunc(r.Assignments, func(a access.Assignment) bool { return a.Issuer == issuer })
}

// RefuseKeys has an account refuse its shared keys and the signatures made with them, or take them again. That is in force on return.
func (g Registry) RefuseKeys(ctx context.Context, name string, refuse bool) (Account, error) {
	changed, err := g.amend(ctx, name, func(r *record, _ time.Time) error {
		r.RefusesKeys = refuse
		return nil
	})
	if err != nil {
		return Account{}, err
	}
	return changed, catalog.FinishRevocation(ctx, g.Executor, KeyScope(name)) // An earlier attempt may have stored the same.
}

// RevokeDelegationKeys ends all of an account's user delegation keys, and so the signatures made with them.
func (g Registry) RevokeDelegationKeys(ctx context.Context, name string) error {
	_, err := g.amend(ctx, name, func(r *record, _ time.Time) error { return g.renewDelegationSecret(r) })
	return err
}

func (g Registry) renewDelegationSecret(r *record) error {
	r.DelegationSecret = make([]byte, keyBytes)
	_, err := io.ReadFull(g.Random, r.DelegationSecret)
	return err
}
