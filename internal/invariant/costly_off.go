//go:build !invariants && !race

package invariant

// Costly says whether checks that are too slow for production are made. The build tag "invariants"
// turns them on, and so does the race detector.
const Costly = false
