//go:build race

package buffer

// spoil overwrites a buffer that has been given up, so that tests notice anyone
// who still uses it. The race detector watches copy, but not clear.
func spoil(b []byte) { copy(b, zeros[:]) }

var zeros [maxBytes]byte
