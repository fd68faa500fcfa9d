//go:build !linux

package host

// PreferHugePages does nothing on this system.
func PreferHugePages(int64) {}

// CalmMonitor does nothing on this system.
func CalmMonitor() {}

// ShortenTimeSlices does nothing on this system.
func ShortenTimeSlices() {}
