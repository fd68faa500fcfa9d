package scheduler

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// names turns bytes into strings, and does not allocate for those that it has seen lately. It is a
// direct-mapped cache, which costs a fraction of the weak pointers behind package unique.
type names [256]atomic.Pointer[string]

func (n *names) intern(name []byte) string {
	slot := &n[xxhash.Sum64(name)%uint64(len(n))]
	known := slot.Load()
	if known == nil || *known != string(name) {
		known = new(string(name))
		slot.Store(known)
	}
	return *known
}
