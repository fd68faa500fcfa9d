package admission

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
)

const (
	sampledCallers = 16 // They fill one cache line.
	sampleEvery    = 16

	// A sample with more tenants than this misses many requests' too.
	fewCallers = 4
)

// callers is a sample of the tenants of a port's last few hundred requests, as hashes.
type callers [sampledCallers]atomic.Uint32

// note counts a request. It reports whether a few tenants make nearly all the requests, and this is not one of them.
func (s *callers) note(tenant uint32) (light bool) {
	seen := make([]uint32, 0, sampledCallers)
	light = true
	for i := 0; light && i < len(s); i++ {
		other := s[i].Load()
		if !slices.Contains(seen, other) {
			seen = append(seen, other)
		}
		light = other != tenant && len(seen) <= fewCallers
	}
	if i := rand.Uint32N(sampledCallers * sampleEvery); i < sampledCallers && s[i].Load() != tenant {
		s[i].Store(tenant)
	}
	return light
}
