package account

import (
	"fmt"

	"strake/internal/oidc"
	"strake/internal/partition"
)

// A cluster that has accepted a loss of data cannot know what it has forgotten, and that may be the withdrawal of a key, a grant
// or a policy. Every such loss first raises partition.Tx.LeastVersion. So each row has the least version at which an operator last
// confirmed its access, and while that is lower than the present one the account is closed: it admits nobody.
//
// A loss needs no write to close an account, and a row that goes back takes its confirmation with it. No range runs a command
// that a copy from before the loss has admitted, since that copy's version is below the least.

// everyAccount names the record whose confirmation holds for all the others, and for accounts that have no row yet.
const everyAccount = "$access"

// LeastVersion is partition.Tx.LeastVersion when the rows were read. Their version counts on from there.
func (s Snapshot) LeastVersion() uint64 {
	return s.Version / partition.LossStride * partition.LossStride
}

// IsClosed reports whether the cluster has accepted a loss since the account's access was last confirmed.
func (s Snapshot) IsClosed(name string) bool {
	if s.LeastVersion() == 0 {
		return false
	}
	r, _ := s.find(name)
	return !s.accepts(max(s.confirmationOf(r), s.confirmedForAll()))
}

// accepts reports whether a confirmation still holds.
func (s Snapshot) accepts(confirmed uint64) bool {
	d := s.decided
	return confirmed >= s.LeastVersion() || d.LeastVersion == s.LeastVersion() && (d.Choice == Keep || confirmed >= d.Since)
}

// Given returns the snapshot with those accounts open whose access the decision keeps. The rows may be unable to say so
// for a long time, since a cluster with two racks serves reads and takes no write.
func (s Snapshot) Given(d Decision) Snapshot {
	s.decided = d
	return s
}

// Closed returns the names of the closed ones among the Accounts, in order.
func (s Snapshot) Closed(configured []Account) (names []string) {
	if s.accepts(s.confirmedForAll()) {
		return nil
	}
	open := map[string]bool{}
	for _, r := range s.records {
		open[r.Name] = s.accepts(s.confirmationOf(r))
	}
	for _, a := range s.Accounts(configured) {
		if !open[a.Name] {
			names = append(names, a.Name)
		}
	}
	return names
}

// CheckOpen fails for a closed account, whose keys and grants must reach no other site.
func (s Snapshot) CheckOpen(name string) error {
	if s.IsClosed(name) {
		return fmt.Errorf("the account %s is closed since a loss of data; see strake account reopen --help", name)
	}
	return nil
}

// TrustedIssuers is Issuers, but has none while those may include one that was removed before a loss.
func (s Snapshot) TrustedIssuers() []oidc.Issuer {
	if s.IsClosed(issuersRecord) {
		return nil
	}
	return s.Issuers()
}

func (s Snapshot) confirmedForAll() uint64 {
	r, found := s.find(everyAccount)
	if !found && s.predatesConfirmations() {
		return s.LeastVersion()
	}
	return r.Confirmed
}

// confirm always raises the number, which is how a site that takes no writes knows to allow the change.
func (s Snapshot) confirm(r record, after Choice) record {
	r.Confirmed, r.KeptAt, r.RenewedAt = max(r.Confirmed, s.LeastVersion())+1, s.LeastVersion(), 0
	if after == Renew {
		r.KeptAt, r.RenewedAt = 0, s.LeastVersion()
	}
	return r
}

// SortByReopening says of open accounts which have had their access renewed since the last loss. One that has been made since is neither.
// A leader of 0.9.0 leaves no mark. Its confirmation counts as a renewal only if d, which it has carried out, allows for nothing else.
func (s Snapshot) SortByReopening(names []string, d Decision) (renewed, kept []string) {
	least := s.LeastVersion()
	for _, name := range names {
		switch r, _ := s.find(name); {
		case least == 0 || r.Confirmed < least || r.KeptAt == least:
			kept = append(kept, name)
		case r.Confirmed == least:
		case r.RenewedAt == least || d == Decision{least, least, Renew}:
			renewed = append(renewed, name)
		default:
			kept = append(kept, name)
		}
	}
	return renewed, kept
}
