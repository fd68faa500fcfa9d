//go:build !amd64

package prefetch

func fetch(_, _ uintptr) {}

func frames(*[maxFrames]uint16) (innermost uintptr, count int) { return 0, 0 }

// Goroutine returns the empty Region on this processor.
func Goroutine() Region { return Region{} }
