// Package format tells every layer which format its cluster stores and sends.
//
// A cluster keeps its format while its nodes are upgraded one by one, so that any of them can go
// back to the previous release. The command "strake upgrade finalize" then raises it for good.
// A node therefore serves at several formats, and package migrate raises earlier ones before it starts.
//
// Invariants:
//  1. A Gate never goes back.
//  2. A Gate rises only after the cluster has been finalized, when every node has a build that
//     reads the new format. Other nodes may not have heard yet.
package format

import (
	"fmt"
	"sync"
	"sync/atomic"
)

// Version numbers all that a cluster stores and sends.
type Version int

// The formats at which a node of this build serves. A new cluster has the newest.
const (
	V8  Version = 8
	V9  Version = 9
	V10 Version = 10

	Oldest Version = 8
	Newest Version = 10
)

// Check fails unless this build can take part in a cluster with that format.
func (v Version) Check() error {
	if v < Oldest || v > Newest {
		return fmt.Errorf("has format %d, which this version of strake cannot open, since its own is %d", v, Newest)
	}
	return nil
}

// Gate is what one process knows of its cluster's format. All roles of a node share one.
// A nil or zero Gate has the newest format.
type Gate struct {
	behind atomic.Int32 // By how many formats.

	rising  sync.Mutex
	reached map[Version]chan struct{} // For each format after the first. It is closed as the gate gets there.
}

// NewGate returns a gate that begins at the given format, or at the nearest that this build serves at.
func NewGate(v Version) *Gate {
	g := &Gate{reached: map[Version]chan struct{}{}}
	g.behind.Store(int32(Newest - Oldest))
	for later := Oldest + 1; later <= Newest; later++ {
		g.reached[later] = make(chan struct{})
	}
	g.Hear(v)
	return g
}

// Version returns the format that this process may write. It costs one atomic load.
func (g *Gate) Version() Version {
	if g == nil {
		return Newest
	}
	return Newest - Version(g.behind.Load())
}

// AtLeast reports whether the cluster is known to have that format or a later one.
func (g *Gate) AtLeast(v Version) bool { return g.Version() >= v }

// Reached returns a channel that is closed once AtLeast(v) is true.
func (g *Gate) Reached(v Version) <-chan struct{} {
	if g.AtLeast(v) {
		done := make(chan struct{})
		close(done)
		return done
	} else if g == nil {
		return nil
	}
	return g.reached[v]
}

// Hear records that the cluster has at least that format. It may be repeated.
func (g *Gate) Hear(v Version) {
	v = min(v, Newest)
	if g.AtLeast(v) {
		return
	}
	g.rising.Lock()
	defer g.rising.Unlock()
	was := g.Version()
	g.behind.Store(int32(Newest - max(was, v)))
	for passed := was + 1; passed <= v; passed++ {
		close(g.reached[passed])
	}
}
