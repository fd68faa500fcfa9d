//go:build race

package buffer

// spoil overwrites a buffer that has been given up, so that tests notice anyone
// who still uses it.
func spoil(b []byte) { clear(b) }
