// Package lobby holds the connections of strangers: those that have yet to show a credential.
//
// Anybody could use up a plain limit on connections, and so keep honest callers out. A lobby has a
// limit of its own, and when it is full the connection that has been in it longest is closed to
// make room for the new one.
//
// Invariants:
//  1. A connection that has left the lobby is never closed by it.
//  2. A new connection has a moment in which to show its credential, however many follow it.
package lobby

import (
	"container/list"
	"io"
	"sync"
	"time"
)

const (
	// A connection is not closed for its first grace, so that a burst of honest ones is not turned
	// away. An eviction suggests an attack, with honest callers queueing behind it in the kernel.
	// So for waryFor after one, connections get only briefGrace.
	grace      = time.Second
	briefGrace = grace / 4
	waryFor    = 2 * grace

	pollInterval = 10 * time.Millisecond
)

// Lobby is a list of connections, in order of arrival.
type Lobby struct {
	limit int

	mu        sync.Mutex
	oldest    list.List // Of *Place.
	evictedAt time.Time
}

// Place is a connection's standing in a lobby, whose lock guards it.
type Place struct {
	conn    io.Closer
	element *list.Element
	since   time.Time
}

// New makes a lobby with room for limit connections.
func New(limit int) *Lobby { return &Lobby{limit: limit} }

// Enter puts conn last in line. Its Close must not block.
func (l *Lobby) Enter(p *Place, conn io.Closer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.remove(p)
	*p = Place{conn, l.oldest.PushBack(p), time.Now()}
}

// Leave takes a connection out, if it is in.
func (l *Lobby) Leave(p *Place) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.remove(p)
}

func (l *Lobby) remove(p *Place) {
	if p.element != nil {
		l.oldest.Remove(p.element)
		p.element = nil
	}
}

// MakeRoom returns once there is room for one more.
func (l *Lobby) MakeRoom() {
	for l.full() {
		if !l.Evict() {
			time.Sleep(pollInterval)
		}
	}
}

func (l *Lobby) full() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.oldest.Len() >= l.limit
}

// Evict closes the oldest connection, and reports false if none has had its time.
func (l *Lobby) Evict() bool {
	victim := l.takeOverdue()
	if victim != nil {
		victim.Close()
	}
	return victim != nil
}

func (l *Lobby) takeOverdue() io.Closer {
	l.mu.Lock()
	defer l.mu.Unlock()
	allowed := grace
	if time.Since(l.evictedAt) < waryFor {
		allowed = briefGrace
	}
	first := l.oldest.Front()
	if first == nil || time.Since(first.Value.(*Place).since) < allowed {
		return nil
	}
	p := first.Value.(*Place)
	l.remove(p)
	l.evictedAt = time.Now()
	return p.conn
}
