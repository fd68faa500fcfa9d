//go:build !amd64

package prefetch

func fetch(_, _ uintptr) {}

func fetchToRead(_, _ uintptr) {}

// Goroutine returns the empty Region on this processor.
func Goroutine() Region { return Region{} }
