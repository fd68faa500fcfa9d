package account

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// maxReplaced bounds an account's list of replaced keys.
const maxReplaced = 256

// Replaced lists digests of the keys that an account no longer has, so that no restore brings one back.
type Replaced []uint64

func digestOf(key []byte) uint64 {
	sum := sha256.Sum256(key)
	return binary.BigEndian.Uint64(sum[:])
}

func (r Replaced) has(key []byte) bool { return len(key) > 0 && slices.Contains(r, digestOf(key)) }

// with never forgets the earliest, since those stay in the nodes' configuration.
func (r Replaced) with(digests ...uint64) Replaced {
	r = slices.Clone(r)
	for _, digest := range digests {
		if !slices.Contains(r, digest) {
			r = append(r, digest)
		}
	}
	if excess := len(r) - maxReplaced; excess > 0 {
		r = slices.Delete(r, maxReplaced/2, maxReplaced/2+excess)
	}
	return r
}

func (a Account) key(slot int) []byte {
	if slot < len(a.Keys) {
		return a.Keys[slot]
	}
	return nil
}

// WithKeysOf returns the account with the keys of a later copy, if that has replaced any of these.
// Otherwise the copy has the same keys, or is of another account with the same name.
func (a Account) WithKeysOf(later Account) Account {
	if slices.ContainsFunc(a.Keys, later.Replaced.has) {
		a.Keys, a.Replaced = later.Keys, later.Replaced
	}
	return a
}

// ownKey is the one that a row has, or else the configured one.
func (g Registry) ownKey(r *record, slot int) []byte {
	if i := slices.IndexFunc(g.Configured, func(a Account) bool { return a.Name == r.Name }); i >= 0 && len(r.Keys[slot]) == 0 {
		return g.Configured[i].key(slot)
	}
	return r.Keys[slot]
}

// rotate replaces a key, and remembers that it has.
func (g Registry) rotate(r *record, slot int) error {
	if old := g.ownKey(r, slot); len(old) > 0 {
		r.Replaced = r.Replaced.with(digestOf(old))
	}
	return g.renew(r, slot)
}

// Import gives an account the keys and settings that it had in a backup. One that is configured keeps its own
// keys. They are stored in its row, since the nodes' configuration may still have those that they replaced.
func (g Registry) Import(ctx context.Context, a Account) error {
	_, err := g.change(ctx, a.Name, func(s Snapshot) (r record, err error) {
		r, _ = s.find(a.Name)
		r.Name, r.Amends, r.Deleted = a.Name, includes(g.Configured, a.Name), 0
		r.Quota, r.Protection, r.Rules, r.Replaced = a.Quota, a.Protection, a.Rules, r.Replaced.with(a.Replaced...)
		for slot := 0; slot < KeyCount && err == nil; slot++ {
			err = g.importKey(&r, slot, a)
		}
		return r, err
	})
	if err != nil {
		return err
	}
	return g.Enforce(ctx, a.Name)
}

// importKey makes a fresh key if the backup's is the emulator's, has been replaced, or was not known.
func (g Registry) importKey(r *record, slot int, a Account) error {
	if own := g.ownKey(r, slot); (r.Amends || len(own) > 0) && !r.Replaced.has(own) {
		r.Keys[slot] = own
		return nil
	}
	if r.Keys[slot] = a.key(slot); len(a.Keys) == 0 || r.Replaced.has(r.Keys[slot]) || bytes.Equal(r.Keys[slot], Development().Keys[0]) {
		return g.renew(r, slot)
	}
	return nil
}
