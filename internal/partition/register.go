package partition

import (
	"iter"
	"strings"
)

// Register is state that every range keeps for each of some names, most often its tenants'. A value only moves forward, in the
// order of its encoding. Splits inherit it, and a merge keeps the later one. No backup holds it, and no second site gets it.
//
// It is stored as a minimum version that guards no request, whose scope is the register's prefix and the name.
type Register[T any] struct {
	prefix string
	encode func(T) uint64
	decode func(uint64) T // Zero stands for a value that has never been raised.
}

// NewRegister declares one. The prefix starts with "$" and ends with "/", and is stored.
func NewRegister[T any](prefix string, encode func(T) uint64, decode func(uint64) T) Register[T] {
	return Register[T]{prefix, encode, decode}
}

// NewNumberRegister declares one of numbers that are never negative.
func NewNumberRegister[T ~int64 | ~uint64](prefix string) Register[T] {
	return NewRegister(prefix, func(n T) uint64 { return uint64(n) }, func(version uint64) T { return T(version) })
}

// Get returns a name's value in one range.
func (r Register[T]) Get(in MinVersions, name string) T { return r.decode(in.Of(r.Scope(name))) }

// Raise sets a name's value in the range of tx, unless it has a later one. It takes the place of Tx.RaiseMinVersion.
func (r Register[T]) Raise(tx Tx, name string, value T) { tx.RaiseMinVersion(r.Guard(name, value)) }

// Guard is the minimum version that stores a value.
func (r Register[T]) Guard(name string, value T) Guard { return Guard{r.Scope(name), r.encode(value)} }

// Scope is that of a name's minimum version.
func (r Register[T]) Scope(name string) string { return r.prefix + name }

// Has reports whether a minimum version is one of the register's.
func (r Register[T]) Has(minimum Guard) bool { return strings.HasPrefix(minimum.Scope, r.prefix) }

// Collect picks the register's values out of all of a range's minimum versions. Keep may be nil.
func (r Register[T]) Collect(versions iter.Seq2[string, uint64], keep func(T) bool) map[string]T {
	byName := map[string]T{}
	for scope, version := range versions {
		if name, ok := strings.CutPrefix(scope, r.prefix); ok && (keep == nil || keep(r.decode(version))) {
			byName[name] = r.decode(version)
		}
	}
	return byName
}
