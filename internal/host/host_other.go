//go:build !linux

package host

// PrepareHeap does nothing on this system.
func PrepareHeap(int64) {}

// ShortenTimeSlices does nothing on this system.
func ShortenTimeSlices() {}

// Overloaded cannot tell on this system, and its function always reports false.
func Overloaded() func() bool { return func() bool { return false } }
