package credential

import (
	"slices"
	"sync"
	"sync/atomic"
)

// Set is the credentials of one request. Any goroutine may use it, and the zero Set is empty.
type Set struct {
	parent *Set
	used   atomic.Bool

	mu          sync.Mutex
	credentials []*Credential // Elements are never changed, so a reader needs the lock only to copy the slice.
	first       [2]*Credential
}

// Add records that a version of a credential has admitted the request.
func (s *Set) Add(c *Credential, version Version) {
	c.version = version
	if version.Scope != nil {
		c.admittedBy[0] = version.guard()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.credentials == nil {
		s.credentials = s.first[:0]
	}
	s.credentials = append(s.credentials, c)
}

// All returns the credentials. The slice is read-only.
func (s *Set) All() []*Credential {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.credentials
}

// Clear empties the set, for a request that is about to be admitted again.
func (s *Set) Clear() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.credentials = slices.Clip(s.credentials[:0])
}

// ForPart returns the set of one part of a batch, which starts with the batch's own credentials.
func (s *Set) ForPart() *Set { return &Set{parent: s, credentials: slices.Clip(s.All())} }

// Used reports whether a command has been sent for the request, or for a part of it.
func (s *Set) Used() bool { return s.used.Load() }

func (s *Set) noteUse() {
	for ; s != nil; s = s.parent {
		s.used.Store(true)
	}
}
