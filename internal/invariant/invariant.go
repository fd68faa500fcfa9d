// Package invariant stops a process that has found its own state to be impossible.
//
// An invariant is a fact about this process's own memory that only a bug can make false. Whatever a
// disk, a peer or a client can cause is an ordinary error instead. The cluster survives a stopped
// node, whereas one that went on could acknowledge what it has not stored.
//
// A cheap check is always made:
//
//	if acknowledged > sent {
//		invariant.Broken("%d bytes are acknowledged, of %d sent", acknowledged, sent)
//	}
//
// A costly one goes under "if invariant.Costly", and the compiler removes it from ordinary builds.
package invariant

import "fmt"

// violation is the value with which Broken panics.
type violation string

func (v violation) Error() string { return "broken invariant: " + string(v) }

// Broken panics. The message should give the values that disagree.
func Broken(format string, args ...any) { panic(violation(fmt.Sprintf(format, args...))) }

// Repanic panics again if what was recovered came from Broken. Code that contains the panics of
// one request calls it, since a broken invariant is not confined to that request.
func Repanic(recovered any) {
	if v, ok := recovered.(violation); ok {
		panic(v)
	}
}
