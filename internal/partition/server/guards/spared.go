package guards

import (
	"bytes"
	"maps"

	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// maxSparedEntries bounds what each change copies.
const maxSparedEntries = 256

// spared lets requests pass a minimum version that was raised only for the sake of other resources. All of an account's
// containers share one minimum, so a stream of deletes could otherwise overtake each look-up that a slow write makes.
//
// It is not stored, and forgetting it is safe: the scope's minimum then applies to all. It never changes, and nil spares nothing.
type spared map[sparedKey]uint64

// sparedKey with no resource has the minimum for all of a scope's resources. Each later rise is under its resource.
type sparedKey struct{ scope, resource string }

// ResourceIn returns the container or the table of a scope in which a key lies, or nil.
func ResourceIn(scope string, key []byte) []byte {
	resource := keys.Resource(key)
	if len(resource) == len(key) || key[len(resource)] != '/' || string(resource[:bytes.LastIndexByte(resource, '/')]) != scope {
		return nil
	}
	return resource
}

// admits is for a guard that is below its scope's minimum.
func (s spared) admits(guard partition.Guard, key []byte) bool {
	forAll, known := s[sparedKey{guard.Scope, ""}]
	resource := ResourceIn(guard.Scope, key)
	return known && resource != nil && guard.Version >= max(forAll, s[sparedKey{guard.Scope, string(resource)}])
}

// after returns what is spared once a minimum that stood at before has been raised for a resource, or for all if that is empty.
func (s spared) after(minimum partition.Guard, resource string, before uint64) spared {
	all, one := sparedKey{minimum.Scope, ""}, sparedKey{minimum.Scope, resource}
	_, known := s[all]
	if !known && resource == "" || minimum.Version <= s[one] {
		return s
	}
	next := spared{}
	if len(s) < maxSparedEntries {
		maps.Copy(next, s)
	}
	if _, kept := next[all]; !kept {
		next[all] = before
	}
	next[one] = max(next[one], minimum.Version)
	return next
}
