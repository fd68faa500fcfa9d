// Package account keeps the storage accounts, their keys and grants, their quotas, what they keep and expire, and the trusted issuers.
//
// Each account is a row, and all lie under one partition key. A command creates
// the row, or a front-end seeds it from its configuration: see seed.go.
//
// Invariants:
//  1. A name holds no "/", so no account's keys lie among another's.
//  2. An account is created only where nothing is stored, and only once every
//     front-end has forgotten an earlier one of that name.
//  3. The emulator's well-known key is good on loopback only, unless the configuration exposes it.
//  4. Once a change that takes a key or a role away has succeeded, no range runs a command that only that admitted.
//  5. A deleted account holds nothing.
//  6. Where an account takes no writes, only its primary changes its keys and settings, unless an operator renews its access.
//  7. After a loss of data an account admits nobody, until an operator has chosen to keep its access or to renew it.
//  8. No background job acts on it until then, and no rule from before the loss until an operator has resumed that.
package account

import (
	"encoding/base64"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"strake/internal/format"
	"strake/internal/object/access"
	"strake/internal/object/blob"
	"strake/internal/object/calendar"
	"strake/internal/object/replication"
	"strake/internal/oidc"
)

// Account is a name and the keys that may sign for it.
type Account struct {
	Name         string   `cbor:"Name"`
	Keys         [][]byte `cbor:"Keys"`         // Up to KeyCount. An empty one is not in use.
	LoopbackOnly bool     `cbor:"LoopbackOnly"` // It has the emulator's key, and that is not exposed.
	Quota        int64    `cbor:"Quota"`        // In bytes; 0 for the default, which follows the cluster's free space.
	Full         bool     `cbor:"Full"`         // It holds more than it may, and may add nothing.

	Protection blob.Protection `cbor:"Protection"`
	Rules      []blob.Rule     `cbor:"Rules"`

	ExposeEmulatorKey bool `cbor:"ExposeEmulatorKey"`

	RowRules         []RowRule           `cbor:"RowRules,omitempty"`
	Assignments      []access.Assignment `cbor:"Assignments,omitempty"`
	RefusesKeys      bool                `cbor:"RefusesKeys,omitempty"`
	DelegationSecret []byte              `cbor:"DelegationSecret,omitempty"` // User delegation keys derive from it.
	Events           Events              `cbor:"Events,omitempty"`
	CopySources      []string            `cbor:"CopySources,omitempty"` // The outside origins that copies may fetch from.
	Link             *replication.Link   `cbor:"Link,omitempty"`

	// RefusedKeys are those of its configuration by which a front-end of 0.8.0 admits nobody. Only its own answer has any.
	RefusedKeys []fingerprint `cbor:"RefusedKeys,omitempty"`

	Grantors []Grantor        `cbor:"Grantors,omitempty"`
	Offsets  calendar.Offsets `cbor:"Offsets,omitempty"` // Of all its rows. Only a backup and the other site are given them.

	Memberships []Membership `cbor:"Memberships,omitempty"`
}

const developmentKey = "Eby8vdM02xNOcqFlqUwJPLlmEtlCDXJ1OUzFT50uSRZ6IFsuFq2UVErCz4I6tq/K1SZFPTOtr/KBHBeksoGMGw=="

// Development returns the account that UseDevelopmentStorage=true stands for.
func Development() Account {
	key, _ := base64.StdEncoding.DecodeString(developmentKey) // It is a constant.
	return Account{Name: "devstoreaccount1", Keys: [][]byte{key}, LoopbackOnly: true}
}

// CheckName refuses a name that Azure would.
func CheckName(name string) error {
	const shortest, longest = 3, 24
	foreign := func(c rune) bool { return (c < 'a' || c > 'z') && (c < '0' || c > '9') }
	if len(name) < shortest || len(name) > longest || strings.ContainsFunc(name, foreign) {
		return fmt.Errorf("the account name %q is not %d to %d lower-case letters and digits", name, shortest, longest)
	}
	return nil
}

// record is an account's row.
type record struct {
	Name    string           `cbor:"Name"`
	Keys    [KeyCount][]byte `cbor:"Keys"`
	Amends  bool             `cbor:"Amends"`  // It is no account yet: it adds to a configured one, and may replace its keys.
	Deleted int64            `cbor:"Deleted"` // When, in Unix seconds of run time; or 0.
	Quota   int64            `cbor:"Quota"`
	Full    bool             `cbor:"Full"`

	Protection blob.Protection `cbor:"Protection"`
	Protected  int64           `cbor:"Protected"` // When that was last set, in Unix nanoseconds of run time.
	Rules      []blob.Rule     `cbor:"Rules"`

	RowRules         []RowRule           `cbor:"RowRules,omitempty"`
	Assignments      []access.Assignment `cbor:"Assignments,omitempty"`
	RefusesKeys      bool                `cbor:"RefusesKeys,omitempty"`
	DelegationSecret []byte              `cbor:"DelegationSecret,omitempty"`
	Events           Events              `cbor:"Events,omitempty"`
	CopySources      []string            `cbor:"CopySources,omitempty"`
	Link             *replication.Link   `cbor:"Link,omitempty"`         // A deleted account keeps its role, as the ranges do.
	FollowedTerm     uint32              `cbor:"FollowedTerm,omitempty"` // These two are the arguments of the last Registry.Follow.
	FollowedVersion  uint64              `cbor:"FollowedVersion,omitempty"`
	Issuers          []oidc.Issuer       `cbor:"Issuers,omitempty"` // Only issuersRecord has any.

	AccessVersion uint64           `cbor:"AccessVersion,omitempty"` // Only 0.8.0 reads it. See accessVersionOf.
	Confirmed     uint64           `cbor:"Corrections,omitempty"`   // See Snapshot.IsClosed. It never falls. 0.8.0 keeps it, and counts small numbers here.
	Grantors      []Grantor        `cbor:"Grantors,omitempty"`
	Offsets       calendar.Offsets `cbor:"Offsets,omitempty"`    // Of the rows that other clusters have written.
	ImportedBy    string           `cbor:"ImportedBy,omitempty"` // The last restore that gave it a backup's settings.
	KeyedBy       string           `cbor:"KeyedBy,omitempty"`    // The last that gave it an operator's keys.

	KeyEdits    [KeyCount]keyEdits `cbor:"KeyEdits,omitzero"`
	Memberships []Membership       `cbor:"Memberships,omitempty"`

	// These need format 9.
	Seeded     [KeyCount]bool `cbor:"Seeded,omitzero"`      // The key is still the one that a configuration gave.
	FormerKeys []fingerprint  `cbor:"FormerKeys,omitempty"` // They admit nobody, and configurations may still name them.

	RenewedTerm uint32 `cbor:"RenewedTerm,omitempty"` // See Snapshot.IsRenewedIn. It too needs format 9.
	HeardTerm   uint32 `cbor:"HeardTerm,omitempty"`   // A secondary has begun to follow a renewal of this term. If 0.9.0 drops it, that begins again.

	// One of these is the least version at which it was last confirmed. They serve only to report how, so an earlier release may drop them.
	KeptAt    uint64 `cbor:"KeptAt,omitempty"`
	RenewedAt uint64 `cbor:"RenewedAt,omitempty"`
}

// withSettings returns an account with all that the record says of it, but for its keys.
func (r record) withSettings(a Account) Account {
	a.Quota, a.Full, a.Protection, a.Rules, a.RowRules = r.Quota, r.Full, r.Protection, r.Rules, r.RowRules
	a.Assignments, a.RefusesKeys, a.DelegationSecret, a.Events = r.Assignments, r.RefusesKeys, r.DelegationSecret, r.Events
	a.CopySources, a.Grantors = r.CopySources, r.Grantors
	a.Link, a.Memberships = r.Link, r.Memberships
	return a
}

// Snapshot is all the rows at one instant.
type Snapshot struct {
	Version     uint64    // Rises with every change.
	now         time.Time // In run time.
	offset      time.Duration
	lead        time.Duration
	present     time.Time
	uncertainty time.Duration
	format      format.Version // Zero if the rows' owner predates format 8.
	records     []record       // In the order of their names.
	decided     Decision       // See Given.
}

// Format is the cluster's as far as the rows' owner knew. An owner that does not say, at another site, has format 7 at most.
func (s Snapshot) Format() format.Version { return max(s.format, 7) }

// Accounts returns the accounts in the order of their names. A configured one counts until its row has been seeded.
func (s Snapshot) Accounts(configured []Account) []Account {
	var accounts []Account
	issuers, exposed := s.Issuers(), map[string]bool{}
	add := func(r record, a Account) {
		a = r.withoutForeignGrants(issuers).withSettings(a)
		a.LoopbackOnly = a.HasEmulatorKey() && !exposed[a.Name]
		accounts = append(accounts, a)
	}
	for _, a := range configured {
		exposed[a.Name] = a.ExposeEmulatorKey
		if r, _ := s.find(a.Name); r.awaitsSeed() {
			if r.Deleted != 0 {
				r = record{}
			}
			keys := r.keysWith(a)
			add(r, Account{Name: a.Name, Keys: keys[:]})
		}
	}
	for _, r := range s.records {
		if !r.Amends && r.Deleted == 0 {
			add(r, Account{Name: r.Name, Keys: r.Keys[:]})
		}
	}
	slices.SortFunc(accounts, func(a, b Account) int { return strings.Compare(a.Name, b.Name) })
	return accounts
}

func (s Snapshot) find(name string) (record, bool) {
	if i, found := s.position(name); found {
		return s.records[i], true
	}
	return record{}, false
}

// position returns where the row of that name is, or would be.
func (s Snapshot) position(name string) (int, bool) {
	return sort.Find(len(s.records), func(i int) int { return strings.Compare(name, s.records[i].Name) })
}

// after returns the version and the rows that storing r has left.
func (s Snapshot) after(r record) Snapshot {
	at, found := s.position(r.Name)
	later := s.records[at:]
	if found {
		later = later[1:]
	}
	return Snapshot{Version: s.Version + 1, records: slices.Concat(s.records[:at], []record{r}, later)}
}

func includes(accounts []Account, name string) bool {
	return slices.ContainsFunc(accounts, func(a Account) bool { return a.Name == name })
}

// Find returns one of the Accounts.
func (s Snapshot) Find(name string, configured []Account) (Account, bool) {
	for _, a := range s.Accounts(configured) {
		if a.Name == name {
			return a, true
		}
	}
	return Account{}, false
}

// HasEmulatorKey reports whether one of the keys is the well-known one.
func (a Account) HasEmulatorKey() bool {
	return hasKey(a.Keys, Development().Keys[0])
}

// RunTime is that of the rows' range when they were read.
func (s Snapshot) RunTime() time.Time { return s.now }

// AsOf is the calendar time of the rows' range when they were read.
func (s Snapshot) AsOf() time.Time { return s.now.Add(s.offset) }

// Offset is how far the cluster's calendar was ahead of run time. After a step back, AsOf is further ahead than that.
func (s Snapshot) Offset() time.Duration { return s.present.Sub(s.now) }

// Lead is the partition.Lead of the rows' range, by which Offset is short for a range that has none.
func (s Snapshot) Lead() time.Duration { return s.lead }

// Present is as partition.Tx gave it when the rows were read.
func (s Snapshot) Present() (now time.Time, uncertainty time.Duration) {
	return s.present, s.uncertainty
}
