package httpd

import (
	"slices"
	"sync"
	"time"

	"strake/internal/admission"
	"strake/internal/partition/credit"
)

// gate lets long uploads begin one after another. If a crowd all began at once, each would get a small
// share of the memory, the processors and the owners, and none might end before its client gave up.
//
// An upload is charged for the chunk that it is about to read, and for those that are on their way to their owner. So the gate is
// shut only while this side is the slower one. See journal/whole-uploads.md.
type gate struct {
	size    int64
	started time.Time

	mu      sync.Mutex
	held    int64
	shares  map[shareID]*share
	waiting []*pass
	turns   credit.KeptTurns // Of the uploads that were refused, by blob.
}

// The levels at which a gate is shared. Within a tenant, each range has a line for each size of upload.
const (
	ofTenant = iota
	ofLine
	ofBlob

	levels
)

type shareID struct {
	level  int
	tenant string
	size   admission.SizeClass
	hash   uint64
}

// share is what the uploads of one tenant, line or blob have been charged.
type share struct {
	id     shareID
	held   int64
	passes int
}

// pass is one upload's standing with a gate.
type pass struct {
	shares   [levels]*share
	since    time.Duration // When it first came, if this is a retry.
	held     int64         // All that it has been charged.
	promised int64         // For the chunk that it is about to read.
	admitted chan struct{} // Nil unless it has had to wait.
}

func newGate(size int64) *gate {
	return &gate{size: size, started: time.Now(), shares: map[shareID]*share{}, turns: credit.KeptTurns{}}
}

// enter queues an upload whose chunks have work.Cost bytes, unless it may begin at once. Either way it must leave.
func (g *gate) enter(p *pass, work admission.Work) {
	g.mu.Lock()
	defer g.mu.Unlock()
	ids := [levels]shareID{{ofTenant, work.Tenant, 0, 0}, {ofLine, work.Tenant, work.Size, work.Group}, {ofBlob, work.Tenant, 0, work.Flow}}
	for level, id := range ids {
		if g.shares[id] == nil {
			g.shares[id] = &share{id: id}
		}
		p.shares[level] = g.shares[id]
		p.shares[level].passes++
	}
	p.since, p.promised = g.turns.Resume(work.Flow, time.Since(g.started)), work.Cost
	if len(g.waiting) == 0 && g.fits(p) {
		g.count(p, p.promised)
		return
	}
	p.admitted = make(chan struct{})
	g.waiting = append(g.waiting, p)
	g.admit()
}

// fits lets a tenant or a line that holds little pass a gate which others have shut, so a stalled range delays only itself.
func (g *gate) fits(p *pass) bool {
	little := g.size / 4
	return g.held < g.size || p.shares[ofTenant].held < little || p.shares[ofLine].held < little && g.held < 2*g.size
}

// precedes puts first whoever holds least, and of those the oldest.
func (p *pass) precedes(other *pass) bool {
	for level, own := range p.shares {
		if others := other.shares[level]; own.held != others.held {
			return own.held < others.held
		}
	}
	return p.since < other.since
}

func (g *gate) admit() {
	for len(g.waiting) > 0 {
		first := 0
		for i, p := range g.waiting {
			if p.precedes(g.waiting[first]) {
				first = i
			}
		}
		p := g.waiting[first]
		if !g.fits(p) {
			return
		}
		g.waiting = slices.Delete(g.waiting, first, first+1)
		g.count(p, p.promised)
		close(p.admitted)
	}
}

func (g *gate) count(p *pass, bytes int64) {
	g.held += bytes
	p.held += bytes
	for _, s := range p.shares {
		s.held += bytes
	}
}

// charge adds to what an admitted upload holds, and never waits. Bytes may be negative.
func (g *gate) charge(p *pass, bytes int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.count(p, bytes)
	if bytes < 0 {
		g.admit()
	}
}

// breakPromise stops charging an admitted upload for what it has yet to read. It may be called again, even after leave.
func (g *gate) breakPromise(p *pass) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.count(p, -p.promised)
	p.promised = 0
	g.admit()
}

// leave ends an upload, and returns all that it holds. One that was refused keeps its turn for a retry.
func (g *gate) leave(p *pass, refused bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if i := slices.Index(g.waiting, p); i >= 0 {
		g.waiting = slices.Delete(g.waiting, i, i+1)
	}
	g.count(p, -p.held)
	p.promised = 0
	for _, s := range p.shares {
		s.passes--
		if s.passes == 0 {
			delete(g.shares, s.id)
		}
	}
	if now := time.Since(g.started); refused {
		g.turns.ForgetOld(now)
		g.turns.Keep(p.shares[ofBlob].id.hash, p.since, now)
	}
	g.admit()
}
