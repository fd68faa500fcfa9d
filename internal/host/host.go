// Package host asks the operating system and Go's runtime for things that make a
// busy process cheaper, and says how long the process has to wait for processors. It can also start a process afresh.
//
// Invariants:
//  1. Where a request is refused, the process is merely slower, or ends at a crash.
//  2. Block and BlockOn give what the same system call would without them.
package host

var plain bool

// UsePlainRuntime switches off all that relies on the internals of Go's runtime for speed: giving up a processor
// before a disk call, keeping one through a short wait, preparing the heap, yielding in place, looking into closures, and the exit port. Call it at the start, before anything else here.
func UsePlainRuntime() { plain = true }

// IsPlainRuntime reports whether UsePlainRuntime has been called.
func IsPlainRuntime() bool { return plain }
