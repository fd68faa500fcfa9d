package account

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"strake/internal/object/access"
	"strake/internal/object/catalog"
	"strake/internal/oidc"
	"strake/internal/partition"
)

const (
	// issuersRecord names the record that lists the trusted issuers. No account can have that name. Lying
	// among the accounts, it shares their version, so a change can depend on both.
	issuersRecord = "$issuers"

	maxIssuers = 16
)

// Issuers returns those that the cluster trusts. The slice is read-only.
func (s Snapshot) Issuers() []oidc.Issuer {
	r, _ := s.find(issuersRecord)
	return r.Issuers
}

func (s Snapshot) findIssuer(name string) (int, error) {
	i := slices.IndexFunc(s.Issuers(), func(i oidc.Issuer) bool { return i.Name == name })
	if i < 0 {
		return i, fmt.Errorf("there is no issuer %s", name)
	}
	return i, nil
}

func recordOfIssuers(issuers []oidc.Issuer) record {
	return record{Name: issuersRecord, Amends: true, Issuers: issuers} // A record that amends makes no account.
}

// Trust adds an issuer, or replaces the keys of the one that has its name, its URL and its audience.
// Once it has succeeded, no token of a key that it has replaced admits anything.
func (g Registry) Trust(ctx context.Context, issuer oidc.Issuer) error {
	if err := issuer.Check(); err != nil {
		return err
	}
	_, err := g.change(ctx, issuersRecord, func(s Snapshot) (record, error) {
		if len(s.TrustedIssuers()) < len(s.Issuers()) {
			return record{}, errors.New("the issuers are from before a loss of data; reopen the accounts first, as strake status says")
		}
		var others []oidc.Issuer
		issuer.Generation = rand.Uint64() // It must differ from those at other sites too.
		for _, old := range s.Issuers() {
			if err := issuer.CheckBeside(old); err != nil {
				return record{}, err
			} else if old.Name != issuer.Name {
				others = append(others, old)
			} else {
				issuer.Generation = old.Generation
			}
		}
		if len(others) >= maxIssuers {
			return record{}, fmt.Errorf("a cluster can trust only %d issuers", maxIssuers)
		}
		r := recordOfIssuers(append(others, issuer))
		r.Confirmed = s.LeastVersion()
		return r, nil
	})
	if err != nil {
		return err
	}
	// This is done even if no key has gone, since an earlier call may have stored the same ones and then been interrupted.
	if err := g.EnforceIssuer(ctx, issuer.Name); err != nil {
		return fmt.Errorf("the keys are stored, but those that they replace may still be accepted; run this again: %w", err)
	}
	return nil
}

// EnforceIssuer has the owners of each account in which an issuer's subjects have roles refuse the front-ends that lack its present keys.
func (g Registry) EnforceIssuer(ctx context.Context, name string) error {
	const accountsAtOnce = 8
	s, err := Load(ctx, g.Executor, Snapshot{})
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(accountsAtOnce)
	for _, r := range s.records {
		if scope := KeyScope(r.Name); slices.ContainsFunc(r.Assignments, func(a access.Assignment) bool { return a.Issuer == name }) {
			group.Go(func() error {
				return catalog.RaiseMinVersion(ctx, g.Executor, partition.Guard{Scope: scope.Name, Version: s.Version}, scope.Within)
			})
		}
	}
	return errors.Join(group.Wait(), catalog.ResumeRevocations(ctx, g.Executor, []byte(partitionKey)))
}

var errUnchanged = errors.New("there is nothing to change")

// FetchKeys stores the keys that an issuer publishes now, unless the operator supplied them. They are
// fetched after the rows are read, so an earlier fetch never replaces a later one.
func (g Registry) FetchKeys(ctx context.Context, name string) error {
	_, err := g.change(ctx, issuersRecord, func(s Snapshot) (record, error) {
		issuers := slices.Clone(s.Issuers())
		i, err := s.findIssuer(name)
		if err == nil && issuers[i].KeysURL != "" {
			issuers[i], err = issuers[i].Discover(ctx)
		}
		if err == nil && slices.Equal(issuers, s.Issuers()) {
			err = errUnchanged
		}
		return recordOfIssuers(issuers), err
	})
	if err == errUnchanged {
		return nil
	}
	return err
}

// Distrust removes an issuer. It first revokes the roles of all its subjects, so none of its
// tokens admits anything once it has succeeded, and a later issuer of that name inherits nothing.
func (g Registry) Distrust(ctx context.Context, name string) error {
	_, err := g.change(ctx, issuersRecord, func(s Snapshot) (record, error) {
		i, err := s.findIssuer(name)
		for _, r := range s.records {
			if err == nil && r.refersTo(s.Issuers()[i]) { // Revoking them overtakes this change, which then begins again.
				_, err = g.change(ctx, r.Name, func(s Snapshot) (record, error) {
					latest, _ := s.find(r.Name)
					if len(latest.Grantors) > 0 { // The primary's next message brings them back, for an issuer of that URL only.
						latest.followAgain()
					}
					return latest.withoutGrantsOf(name).replacingGrantor(Grantor{Name: name}), nil
				})
			}
		}
		if err == nil {
			err = catalog.ResumeRevocations(ctx, g.Executor, []byte(partitionKey))
		}
		if err != nil {
			return record{}, err
		}
		return recordOfIssuers(slices.Delete(slices.Clone(s.Issuers()), i, i+1)), nil
	})
	return err
}
