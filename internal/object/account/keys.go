package account

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"strake/internal/format"
)

const (
	// KeyCount is the number of keys, so that clients can use one while another is replaced.
	KeyCount = 2

	keyBytes = 64

	// maxFormerKeys bounds a row's list of former keys. Files mostly name the first or the latest, so the middle goes.
	maxFormerKeys = 256
)

// KeyName is what operators call a key, counting from 0.
func KeyName(slot int) string { return fmt.Sprint("key", slot+1) }

// fingerprint names a credential, and does not reveal it.
type fingerprint uint64

func fingerprintOf(parts ...any) fingerprint {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", parts))
	return fingerprint(binary.BigEndian.Uint64(sum[:]))
}

func keyFingerprint(slot int, key []byte) fingerprint { return fingerprintOf(KeyName(slot), key) }

func hasKey(keys [][]byte, key []byte) bool {
	return slices.ContainsFunc(keys, func(k []byte) bool { return bytes.Equal(k, key) })
}

// keyAmong returns nil if no account has that name, or it has no such key.
func keyAmong(accounts []Account, name string, slot int) []byte {
	i := slices.IndexFunc(accounts, func(a Account) bool { return a.Name == name })
	if i < 0 || slot >= len(accounts[i].Keys) {
		return nil
	}
	return accounts[i].Keys[slot]
}

func freshKey() []byte {
	key := make([]byte, keyBytes)
	rand.Read(key)
	return key
}

// Rotate replaces one of an account's keys, counting from 0, with a fresh one. The other stays good. The old key admits
// nothing once Rotate has succeeded. If it fails with catalog.ErrNotInForce, it still returns the account with the new key.
func (g Registry) Rotate(ctx context.Context, name string, slot int) (Account, error) {
	return g.SetKey(ctx, name, slot, nil)
}

// ErrKeyUsed refuses a key that the account has had, or that is its other key.
var ErrKeyUsed = errors.New("the account has had this key before, and one that has been replaced must not come back")

// SetKey is Rotate with a key that the operator has chosen, or with a fresh one if that is nil. It may fail with ErrKeyUsed.
func (g Registry) SetKey(ctx context.Context, name string, slot int, key []byte) (Account, error) {
	return g.setKey(ctx, name, slot, key, false)
}

// ReuseKey is SetKey for an operator who knows that the account may have had the key, and wants it back.
func (g Registry) ReuseKey(ctx context.Context, name string, slot int, key []byte) (Account, error) {
	return g.setKey(ctx, name, slot, key, true)
}

func (g Registry) setKey(ctx context.Context, name string, slot int, key []byte, mayBeUsed bool) (Account, error) {
	if slot < 0 || slot >= KeyCount {
		return Account{}, fmt.Errorf("an account has only %d keys", KeyCount)
	}
	return g.change(ctx, name, func(s Snapshot) (record, error) {
		r, err := g.ownRecord(s, name)
		if err != nil {
			return r, err
		}
		if key != nil && !mayBeUsed && !bytes.Equal(key, r.Keys[slot]) && r.knows(key) {
			return r, ErrKeyUsed
		}
		err = g.replaceKey(s, &r, slot, key)
		return r, err
	})
}

// replaceKey makes a fresh key if it is given none.
func (g Registry) replaceKey(s Snapshot, r *record, slot int, key []byte) (err error) {
	r.Keys[slot], r.Seeded[slot] = key, false
	if key == nil {
		err = g.renew(r, slot)
	}
	if s.Format() < format.V9 {
		r.KeyEdits[slot] = keyEdits{Rotated: keyFingerprint(slot, r.Keys[slot])}
	}
	return err
}

func (g Registry) renew(r *record, slot int) error {
	r.Keys[slot] = make([]byte, keyBytes)
	_, err := io.ReadFull(g.Random, r.Keys[slot])
	return err
}

// HasHadKey reports whether the key is one of the account's, or has been. That is known from format 9.
func (s Snapshot) HasHadKey(name string, key []byte) bool {
	r, _ := s.find(name)
	return r.knows(key)
}

// knows reports whether the key is one of the record's, or has been.
func (r record) knows(key []byte) bool {
	for slot := range KeyCount {
		if slices.Contains(r.FormerKeys, keyFingerprint(slot, key)) {
			return true
		}
	}
	return hasKey(r.Keys[:], key)
}

func (r *record) addFormerKeys(keys ...fingerprint) {
	r.FormerKeys = slices.Clone(r.FormerKeys)
	for _, key := range keys {
		if !slices.Contains(r.FormerKeys, key) {
			r.FormerKeys = append(r.FormerKeys, key)
		}
	}
	if excess := len(r.FormerKeys) - maxFormerKeys; excess > 0 {
		r.FormerKeys = slices.Delete(r.FormerKeys, maxFormerKeys/2, maxFormerKeys/2+excess)
	}
}

// rememberKeysOf comes before r is stored in place of old. The former keys of a name outlast its account.
func (r *record) rememberKeysOf(old record, in format.Version) {
	if in < format.V9 {
		return
	}
	added := r.FormerKeys
	r.FormerKeys = old.FormerKeys
	r.addFormerKeys(added...)
	for slot, key := range old.Keys {
		if len(key) > 0 && !bytes.Equal(key, r.Keys[slot]) {
			r.addFormerKeys(keyFingerprint(slot, key))
			r.Seeded[slot] = false
		}
	}
}
