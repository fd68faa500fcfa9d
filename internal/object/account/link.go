package account

import (
	"bytes"
	"context"
	"crypto/subtle"
	"fmt"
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
	Standing partition.Standing `cbor:"Standing"`

	// Seeding says that the secondary still lacks some of what the account held when the link was made.
	Seeding bool `cbor:"Seeding"`
	// Deposed says that this site was the primary, and that the other has been promoted without its consent. It is also set while the site is being wiped.
	Deposed bool `cbor:"Deposed"`

	// LeastVersion is this site's partition.Tx.LeastVersion when the link was made. If that rises, the site may have forgotten writes.
	LeastVersion uint64 `cbor:"LeastVersion"`

	Secret    []byte   `cbor:"Secret"`    // Both sites show it to the other. It is empty once the link has been ended.
	Peers     []string `cbor:"Peers"`     // The account's Blob endpoints at the other site.
	Authority []byte   `cbor:"Authority"` // The certificates, in PEM, by which to trust those. If empty, the machine's are used.

	// ConfiguredKeys are those in the configuration of the primary's front-ends, until format 9. See NoteConfiguredKeys.
	ConfiguredKeys [][]byte `cbor:"ConfiguredKeys"`

	SpareSecret []byte   `cbor:"SpareSecret,omitempty"` // It is accepted too, while Secret is being replaced.
	Ended       bool     `cbor:"Ended,omitempty"`       // The other site has told this one, as its secondary, that the link is over.
	RevokedKeys []string `cbor:"RevokedKeys,omitempty"` // Those of the certificates of the other site's removed nodes.
	Untold      *Removal `cbor:"Untold,omitempty"`      // This site's removed nodes, until the other has heard of them.

	FormerKeys []fingerprint `cbor:"FormerKeys,omitempty"` // Only 0.8.0 uses them.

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

// Next returns what outlasts the link, with another standing.
func (l *Link) Next(standing partition.Standing) Link {
	return Link{Standing: standing, Lineage: l.Lineage, Outranked: l.Outranked, Skew: l.Skew, EndedAt: l.EndedAt, EndedSecret: l.EndedSecret, Past: l.Past, Partings: l.Partings, WipedIn: l.WipedIn}
}

// afterDeletion returns what a later account of the same name inherits. That is a copy of nothing, so it has no lineage. The link may be nil.
func (l *Link) afterDeletion() *Link {
	if l == nil {
		return nil
	}
	return &Link{Standing: l.Standing, Outranked: l.Outranked, Skew: l.Skew, Partings: l.Partings, WipedIn: l.WipedIn}
}

// Part has the other site told that the link ends in a term.
func (l *Link) Part(term uint32, promoted bool) {
	l.EndedAt, l.EndedSecret = time.Now().UnixNano(), l.Secret
	l.Partings = prepend(Parting{term, promoted, l.Secret, l.Peers, l.Authority, l.RevokedKeys}, l.Partings)
}

// DropParting follows the other site's answer. The account may have been deleted meanwhile.
func (g Registry) DropParting(ctx context.Context, name string, told Parting) error {
	_, err := g.change(ctx, name, func(s Snapshot) (record, error) {
		r, found := s.find(name)
		if !found {
			return r, fmt.Errorf("there is no account %s", name)
		}
		r.Link = new(r.link())
		r.Link.Partings = slices.DeleteFunc(slices.Clone(r.Link.Partings), func(p Parting) bool { return bytes.Equal(p.Secret, told.Secret) })
		return r, nil
	})
	return err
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
	return l != nil && l.Standing.Role != partition.Alone && !l.Deposed && !l.Ended
}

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

// LinkOf returns the zero Link for an account that has never had one.
func (s Snapshot) LinkOf(account string) Link {
	r, _ := s.find(account)
	return r.link()
}

func (r record) link() Link {
	if r.Link == nil {
		return Link{}
	}
	return *r.Link
}

// Links returns the link of each account that has had one.
func (s Snapshot) Links() map[string]Link {
	links := map[string]Link{}
	for _, r := range s.records {
		if r.Link != nil {
			links[r.Name] = *r.Link
		}
	}
	return links
}

// ChangeLink edits an account's link, and puts its standing in force in every range. If that fails, the leader goes on with it.
func (g Registry) ChangeLink(ctx context.Context, name string, edit func(*Link) error) (link Link, err error) {
	_, err = g.change(ctx, name, func(s Snapshot) (record, error) {
		r, err := g.recordOf(s, name)
		if err != nil {
			return r, err
		}
		link = r.link()
		r.Link = &link
		err = edit(&link)
		if link.Standing.Role.TakesWrites() { // The other site dates no more of its rows.
			r.Offsets = r.Offsets.endedAt(s.runTimeOf(r))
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

// PutInForce has all of an account's ranges go by the link's skew, and only then by its standing, which may let timers start.
func (l *Link) PutInForce(ctx context.Context, executor partition.Executor, name string) error {
	if l.Skew != (partition.Skew{}) {
		for _, within := range []keys.Interval{blob.RenameKeys(), access.AccountKeys(name)} {
			if err := catalog.RaiseMinVersion(ctx, executor, l.Skew.Guard(name), within); err != nil {
				return err
			}
		}
	}
	return catalog.RaiseMinVersion(ctx, executor, l.Standing.Guard(name), access.AccountKeys(name))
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
