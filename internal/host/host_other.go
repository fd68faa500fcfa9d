//go:build !linux

package host

// PrepareHeap does nothing on this system.
func PrepareHeap(int64) {}

// ShortenTimeSlices does nothing on this system.
func ShortenTimeSlices() {}
