// Package replication has the link between an account's two sites, and the states through which it goes.
//
// Package account stores a link in the account's row, and package site changes it and sends the data.
package replication

import (
	"context"
	"crypto/subtle"
	"slices"
	"time"

	"strake/internal/object/access"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// Link ties an account to the same account at another site.
type Link struct {
	Site partition.SiteRole `cbor:"Standing"`

	// Seeding says that the secondary still lacks some of what the account held when the link was made.
	Seeding bool `cbor:"Seeding"`
	// Deposed says that this site was the primary, and that the other has been promoted without its consent. It is also set while the site is being wiped.
	Deposed bool `cbor:"Deposed"`

	// LeastVersion is this site's partition.Tx.LeastVersion when the link was made, or when a promotion accepted its losses.
	LeastVersion uint64 `cbor:"LeastVersion"`
	// SealsRecorded says that this site had format 10 by then, so that every forced seal since has raised that number.
	SealsRecorded bool `cbor:"SealsRecorded,omitempty"`

	Secret    []byte   `cbor:"Secret"`    // Both sites show it to the other. It is empty once the link has been ended.
	Peers     []string `cbor:"Peers"`     // The account's Blob endpoints at the other site.
	Authority []byte   `cbor:"Authority"` // The certificates, in PEM, by which to trust those. If empty, the machine's are used.

	// ConfiguredKeys are those in the configuration of the primary's front-ends, until format 9. See account.NoteConfiguredKeys.
	ConfiguredKeys [][]byte `cbor:"ConfiguredKeys"`

	SpareSecret []byte   `cbor:"SpareSecret,omitempty"` // It is accepted too, while Secret is being replaced.
	Ended       bool     `cbor:"Ended,omitempty"`       // The other site has told this one, as its secondary, that the link is over.
	RevokedKeys []string `cbor:"RevokedKeys,omitempty"` // Those of the certificates of the other site's removed nodes.
	Untold      *Removal `cbor:"Untold,omitempty"`      // This site's removed nodes, until the other has heard of them.

	FormerKeys []uint64 `cbor:"FormerKeys,omitempty"` // Only 0.8.0 uses them.

	// These outlast the link.
	Lineage     string         `cbor:"Lineage"`   // It is the same at all sites that have been linked, directly or through others.
	Outranked   [][]byte       `cbor:"Outranked"` // The secrets of the latest links that ended with this site's promotion.
	Skew        partition.Skew `cbor:"Skew,omitzero"`
	EndedAt     int64          `cbor:"EndedAt,omitempty"`     // When this site last ended one or was promoted, in Unix nanoseconds by the operator's clock.
	EndedSecret []byte         `cbor:"EndedSecret,omitempty"` // That link's, or that of a later one in which it was deposed.
	Past        Past           `cbor:"Past,omitempty"`
	Partings    []Parting      `cbor:"Partings,omitempty"` // The latest comes first.
	WipedIn     uint32         `cbor:"WipedIn,omitempty"`  // The term in which a link last deleted the account's rows at this site.
}

// Removal names nodes that have been shut out of a site.
type Removal struct {
	Endpoints []string `cbor:"Endpoints"`
	Keys      []string `cbor:"Keys"` // As certs.KeyID gives them.
}

// Past says how a site's last link ended, while it has no other. The numbers are stored.
type Past uint8

// Pasts. Zero stands for any other, and for an unknown one.
const (
	WasPrimary  Past = 1 // It ended the link itself, without having been deposed.
	WasDeposed  Past = 2
	WasPromoted Past = 3 // It took over, and had not been told that the link was ended.
)

// Parting is a link that this site has ended, and whose other site has yet to hear of that.
type Parting struct {
	Term     uint32 `cbor:"Term"`     // This site's, afterwards.
	Promoted bool   `cbor:"Promoted"` // It ended with this site's promotion.

	// These are as in Link.
	Secret      []byte   `cbor:"Secret"`
	Peers       []string `cbor:"Peers"`
	Authority   []byte   `cbor:"Authority"`
	RevokedKeys []string `cbor:"RevokedKeys"`
}

// maxEnded bounds what a site remembers of the links that are over.
const maxEnded = 8

// Next returns what outlasts the link, with another role.
func (l *Link) Next(siteRole partition.SiteRole) Link {
	return Link{Site: siteRole, Lineage: l.Lineage, Outranked: l.Outranked, Skew: l.Skew, EndedAt: l.EndedAt, EndedSecret: l.EndedSecret, Past: l.Past, Partings: l.Partings, WipedIn: l.WipedIn}
}

// AfterDeletion returns what a later account of the same name inherits. That is a copy of nothing, so it has no lineage. The link may be nil.
func (l *Link) AfterDeletion() *Link {
	if l == nil {
		return nil
	}
	return &Link{Site: l.Site, Outranked: l.Outranked, Skew: l.Skew, Partings: l.Partings, WipedIn: l.WipedIn}
}

// Part has the other site told that the link ends in a term.
func (l *Link) Part(term uint32, promoted bool) {
	l.EndedAt, l.EndedSecret = time.Now().UnixNano(), l.Secret
	l.Partings = prepend(Parting{term, promoted, l.Secret, l.Peers, l.Authority, l.RevokedKeys}, l.Partings)
}

// Outrank has this site answer the other that it has taken over, whatever becomes of the link.
func (l *Link) Outrank() {
	for _, secret := range [][]byte{l.SpareSecret, l.Secret} {
		if len(secret) > 0 && !l.Outranks(secret) {
			l.Outranked = prepend(secret, l.Outranked)
		}
	}
}

func prepend[T any](latest T, earlier []T) []T {
	return append([]T{latest}, earlier[:min(len(earlier), maxEnded-1)]...)
}

func isAmong(secret []byte, secrets ...[]byte) bool {
	return len(secret) > 0 && slices.ContainsFunc(secrets, func(one []byte) bool { return subtle.ConstantTimeCompare(one, secret) == 1 })
}

// Accepts reports whether the secret is that of the link, which may be nil.
func (l *Link) Accepts(secret []byte) bool {
	return l != nil && isAmong(secret, l.Secret, l.SpareSecret)
}

// Outranks reports whether this site has taken over from the one that has the secret. The link may be nil.
func (l *Link) Outranks(secret []byte) bool { return l != nil && isAmong(secret, l.Outranked...) }

// Replicates reports whether the account has a second site. The link may be nil.
func (l *Link) Replicates() bool {
	return l != nil && l.Site.Role != partition.Alone && !l.Deposed && !l.Ended
}

// PredatesLoss reports whether a site with that least version may have lost rows or bytes since the link was made.
func (l *Link) PredatesLoss(leastVersion uint64) bool { return leastVersion > l.LeastVersion }

// IsPartial reports whether another site is wiping or filling the account here, so that it may lack any part.
func (l *Link) IsPartial() bool { return l.Seeding && !l.Site.Role.TakesWrites() }

// ServesClients reports whether a request may use the account's own name here, or else its secondary one.
func (l *Link) ServesClients(secondary bool) bool {
	switch l.State() {
	case Unlinked, Promoted, Seeding, Primary, Draining, Stopped:
		return true
	case Secondary, TakingOver, Seizing:
		return secondary
	}
	return false
}

// PutInForce has all of an account's ranges go by the link's skew, and only then by its role, which may let timers start.
func (l *Link) PutInForce(ctx context.Context, executor partition.Executor, name string) error {
	if l.Skew != (partition.Skew{}) {
		for _, within := range []keys.Interval{blob.RenameKeys(), access.AccountKeys(name)} {
			if err := catalog.RaiseMinVersion(ctx, executor, partition.Skews.Guard(name, l.Skew), within); err != nil {
				return err
			}
		}
	}
	return catalog.RaiseMinVersion(ctx, executor, partition.SiteRoles.Guard(name, l.Site), access.AccountKeys(name))
}
