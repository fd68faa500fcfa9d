package prefetch

func fetch(from, to uintptr)

func fetchToRead(from, to uintptr)

func goroutine() uintptr

// Goroutine returns the runtime's record of the calling goroutine, which a switch to its stack reads.
func Goroutine() Region {
	const aboutItsSize = 448
	return Region{from: goroutine(), bytes: aboutItsSize}
}
