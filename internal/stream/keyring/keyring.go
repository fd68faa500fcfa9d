// Package keyring has the keys above those of extents. The operator's master key wraps the cluster's
// data keys, which the stream manager stores. Each extent's key is derived from one of those.
//
// Invariants:
//  1. No key is stored in the clear, and only coordinators ever have a master key or a data key.
//  2. A wrong master key gives an error, and never a wrong data key.
//  3. No data key is ever dropped, and none changes its number.
//  4. A master key that the ring knows to have been replaced never wraps it again.
package keyring

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"

	"strake/internal/invariant"
	"strake/internal/stream"
	"strake/internal/wire"
)

// DataKey is one of a Ring's. A nil one is that of extents which are not encrypted.
type DataKey struct {
	number  stream.KeyNumber
	wrapped []byte
	plain   []byte // These two are nil until the ring has been opened.
	block   cipher.Block
}

// Number is zero for a nil key.
func (k *DataKey) Number() stream.KeyNumber {
	if k == nil {
		return 0
	}
	return k.number
}

// Derive gives an extent's key. The stamp is random, so a copy of the cluster that uses the ID again gets another key.
func (k *DataKey) Derive(id stream.ExtentID, stamp uint64) stream.Key {
	if k == nil {
		return nil
	}
	const secondHalf = 1 << 63 // No ID has this bit.
	key := make(stream.Key, 0, stream.KeyBytes)
	for _, word := range [...]uint64{uint64(id), stamp, uint64(id) | secondHalf, stamp} {
		key = binary.BigEndian.AppendUint64(key, word)
	}
	k.block.Encrypt(key, key)
	k.block.Encrypt(key[aes.BlockSize:], key[aes.BlockSize:])
	return key
}

func (k *DataKey) use(plain []byte) { k.plain, k.block = plain, newCipher(plain) }

func (k *DataKey) label() []byte { return wire.AppendUint(nil, uint64(k.number)) }

func newCipher(key []byte) cipher.Block {
	block, err := aes.NewCipher(key)
	if err != nil {
		invariant.Broken("a key has %d bytes", len(key))
	}
	return block
}

func randomKey() []byte {
	key := make([]byte, stream.KeyBytes)
	rand.Read(key)
	return key
}

// Ring is a cluster's data keys. The zero Ring has none, and its cluster is not encrypted.
type Ring struct {
	master string     // The ID of the key that wraps them all.
	former []string   // The IDs of those that did. Release 0.9.0 records none, and drops these when it replaces the key.
	keys   []*DataKey // Numbered from 1.
	locked bool       // It has been read, and not opened since.
}

// Master is the ID of the master key that opens the ring, or empty if it has no keys.
func (r *Ring) Master() string { return r.master }

// HasForgotten reports whether the ring has had a master key whose ID it no longer knows.
func (r *Ring) HasForgotten() bool { return len(r.former)+1 < len(r.keys) }

// Newest is the key for new extents.
func (r *Ring) Newest() *DataKey {
	if len(r.keys) == 0 {
		return nil
	}
	return r.keys[len(r.keys)-1]
}

// Numbered finds a key, which is nil for zero.
func (r *Ring) Numbered(number stream.KeyNumber) (*DataKey, error) {
	if number == 0 {
		return nil, nil
	}
	if number > stream.KeyNumber(len(r.keys)) {
		return nil, fmt.Errorf("there is no record of data key %d", number)
	}
	return r.keys[number-1], nil
}

// Rotate wraps an open ring with another master key. It also adds a data key, since the former master key and an old disk would open the others.
func (r *Ring) Rotate(master Master) error {
	if slices.Contains(r.former, master.ID) {
		return fmt.Errorf("the master key %s has been replaced before, and must not come back; put a new key first where the coordinators get theirs", master.ID)
	}
	if r.master != "" {
		r.former = append(r.former, r.master)
	}
	added := &DataKey{number: r.Newest().Number() + 1}
	added.use(randomKey())
	r.master, r.keys = master.ID, append(r.keys, added)
	for _, k := range r.keys {
		k.wrapped = master.wrapper.Seal(nil, nil, k.plain, k.label())
	}
	return nil
}

// Open unwraps the keys, unless that has been done since the ring was last read.
func (r *Ring) Open(masters *Masters) error {
	if !r.locked {
		return nil
	}
	master, err := masters.Find(r.master)
	if err != nil {
		return err
	}
	for _, k := range r.keys {
		plain, err := master.wrapper.Open(nil, nil, k.wrapped, k.label())
		if err != nil {
			return fmt.Errorf("the master key %s does not open data key %d", r.master, k.number)
		}
		k.use(plain)
	}
	r.locked = false
	return nil
}

// AppendTo encodes the wrapped keys.
func (r *Ring) AppendTo(b []byte) []byte {
	b = wire.AppendUint(wire.AppendBytes(b, r.master), uint64(len(r.keys)))
	for _, k := range r.keys {
		b = wire.AppendBytes(b, k.wrapped)
	}
	for _, id := range r.former {
		b = wire.AppendBytes(b, id)
	}
	return b
}

// Read takes what AppendTo wrote of this ring, then or later. Each *DataKey stays valid.
func (r *Ring) Read(from *wire.Reader) {
	r.master, r.locked = from.Text(), true
	for i := range from.Count() {
		if i == len(r.keys) {
			r.keys = append(r.keys, &DataKey{number: stream.KeyNumber(i + 1)})
		}
		r.keys[i].wrapped = append([]byte{}, from.Bytes()...)
	}
	for r.former = nil; from.Len() > 0; {
		r.former = append(r.former, from.Text())
	}
}
