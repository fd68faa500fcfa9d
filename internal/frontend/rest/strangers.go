package rest

import (
	"container/list"
	"sync"
	"time"
)

const (
	maxStrangers = 2048
	// strangerGrace is how long a connection is safe from eviction, so that a burst of honest ones is not turned away.
	strangerGrace = time.Second
)

// strangers are the connections that have never carried a valid signature, and are
// not being answered. When there are too many the oldest is closed, so those without
// a key can use up neither a front-end's connections nor its memory.
type strangers struct {
	limit int

	mu     sync.Mutex
	oldest list.List // Of *conn.
}

// standing is a connection's place among the strangers. Their lock guards it.
type standing struct {
	place *list.Element
	since time.Time
}

func (s *strangers) add(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c.standing = standing{s.oldest.PushBack(c), time.Now()}
}

func (s *strangers) remove(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.standing.place != nil {
		s.oldest.Remove(c.standing.place)
		c.standing.place = nil
	}
}

// makeRoom returns once there is room for one more.
func (s *strangers) makeRoom() {
	for {
		s.mu.Lock()
		if s.oldest.Len() < s.limit {
			s.mu.Unlock()
			return
		}
		victim := s.oldest.Front().Value.(*conn)
		grace := strangerGrace - time.Since(victim.standing.since)
		s.mu.Unlock()
		if grace > 0 {
			time.Sleep(min(grace, strangerGrace/100))
		} else {
			s.remove(victim)
			victim.beneath.Close()
		}
	}
}
