package host

import (
	"runtime"
	_ "unsafe" // For linkname.
)

// YieldInPlace lets the goroutines run that wait for the caller's own processor, and begins a new time slice for it. Unlike
// runtime.Gosched it wakes no thread, which might take the caller to another core, or be put on the caller's.
func YieldInPlace() {
	if plain {
		runtime.Gosched()
	} else {
		goyield()
	}
}

// The runtime has promised to keep this as it is: see go.dev/issue/67401.
//
//go:linkname goyield runtime.goyield
func goyield()
