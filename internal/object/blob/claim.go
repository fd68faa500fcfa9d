package blob

import (
	"context"
	"errors"
	"slices"
	"strings"

	"strake/internal/partition"
)

// A rename outlives its intent locks, so it leaves a claim on its source, and on a directory's destination: the ID of its record. A claim
// never lapses, and stops no write. It stops whoever would lock the name, until that has read the record and named the claim.

// maxClaims bounds those on one name. It has several only if several renames, or tries of one, have been interrupted.
const maxClaims = 64

type claims []string

func (ids *claims) code(c *codec) {
	list(c, (*[]string)(ids), func(id *string, c *codec) { text(c, id) })
}

func (ids claims) without(others []string) claims {
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return slices.Contains(others, id) })
}

func (ids claims) refusal() error {
	return &partition.Refusal{Code: Claimed, Detail: strings.Join(ids, " ")}
}

// ClaimsIn returns the claims that a refusal names. The name had no lock then, so none of their renames can begin afterwards.
func ClaimsIn(err error) []string {
	if refusal, refused := errors.AsType[*partition.Refusal](err); refused && refusal.Code == Claimed {
		return strings.Fields(refusal.Detail)
	}
	return nil
}

func (b *rowStore) loadClaims() (ids claims, err error) {
	_, _, err = b.get(b.key(claimRow), &ids)
	return ids, err
}

// changeClaims is for an edit that only adds, or only removes.
func (b *rowStore) changeClaims(edit func(claims) claims) error {
	before, err := b.loadClaims()
	switch after := edit(before); {
	case err != nil || len(after) == len(before):
		return err
	case len(after) > maxClaims:
		return before.refusal()
	case len(after) == 0:
		b.delete(b.key(claimRow))
	default:
		b.put(b.key(claimRow), &after, nil, 0)
	}
	return nil
}

func (b *rowStore) endClaims() error { return b.changeClaims(func(claims) claims { return nil }) }

// Passage names the claims that need not keep a request from a lock.
type Passage struct {
	Standing []string
	Void     []string // Their renames never began, or have ended. The lock removes them.
}

func (p *Passage) code(c *codec) {
	(*claims)(&p.Standing).code(c)
	(*claims)(&p.Void).code(c)
}

func (b *rowStore) admitPastClaims(p Passage) error {
	ids, err := b.loadClaims()
	switch {
	case len(ids.without(p.Standing).without(p.Void)) > 0:
		return ids.refusal()
	case err != nil || len(p.Void) == 0:
		return err
	}
	return b.changeClaims(func(ids claims) claims { return ids.without(p.Void) })
}

// RenameClaims are those on the name of a Ref.
type RenameClaims Ref

// LockPast is IntentLock.Take for a name whose claims have refused that.
func (r RenameClaims) LockPast(ctx context.Context, p Passage) error {
	return Ref(r).call(ctx, lockPastCommand, &lockPastArgs{lockArgs{former: r.formerLockID}, p}, nil, &none{})
}

type lockPastArgs struct {
	lockArgs
	Passage
}

func (a *lockPastArgs) code(c *codec) {
	a.lockArgs.code(c)
	a.Passage.code(c)
}

var lockPastCommand = define(partition.Command{Op: 0xc8, Name: "blob.lock-past", Effect: partition.Deletes},
	func(b *rows, a *lockPastArgs) (none, error) { return none{}, b.takeIntentLock(&a.lockArgs, a.Passage) })

// Add leaves a claim on a name that the caller has locked. The rename's record must have been stored.
// The delete that ends a move removes all of the name's claims.
func (r RenameClaims) Add(ctx context.Context, id string) error {
	return Ref(r).call(ctx, claimCommand, &claimArgs{id: id, stands: true}, nil, &none{})
}

// Remove removes a claim, or all of them if id is empty.
func (r RenameClaims) Remove(ctx context.Context, id string) error {
	return Ref(r).call(ctx, claimCommand, &claimArgs{id: id}, nil, &none{})
}

type claimArgs struct {
	id     string
	stands bool
}

func (a *claimArgs) code(c *codec) {
	text(c, &a.id)
	c.flag(&a.stands)
}

var claimCommand = define(partition.Command{Op: 0xc9, Name: "blob.claim", Effect: partition.Deletes},
	func(b *rows, a *claimArgs) (none, error) {
		b.lock()
		if a.id == "" {
			return none{}, b.endClaims()
		}
		return none{}, b.changeClaims(func(ids claims) claims {
			ids = ids.without([]string{a.id})
			if a.stands {
				ids = append(ids, a.id)
			}
			return ids
		})
	})

// All returns the name's claims, whether or not it is locked.
func (r RenameClaims) All(ctx context.Context) ([]string, error) {
	var ids claims
	err := Ref(r).call(ctx, claimsCommand, &none{}, nil, &ids)
	return ids, err
}

// Has reports whether the name has that claim.
func (r RenameClaims) Has(ctx context.Context, id string) (bool, error) {
	ids, err := r.All(ctx)
	return slices.Contains(ids, id), err
}

var claimsCommand = define(partition.Command{Op: 0xca, Name: "blob.claims", Effect: partition.Reads},
	func(b *rows, _ *none) (claims, error) { return b.loadClaims() })
