package admission

import (
	"slices"
	"strings"
	"sync"
	"time"
)

// Stats says what one tenant's work of one class has met with at one resource, since the process
// started. Work that was admitted at once is not counted.
type Stats struct {
	Resource, Tenant string // The resource is "processors", or the name of a Pool.
	Class            Class
	Waited, Refused  int64
	WaitTime         time.Duration // Of both kinds.
}

// ledger has the counts of a controller and of all its pools.
type ledger struct {
	mu     sync.Mutex
	index  map[Stats]int // By an entry with no counts.
	all    []Stats
	latest [Classes]int // In all. The next record is probably for the same.
}

func (l *ledger) record(resource string, work *Work, waited time.Duration, verdict error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := l.latest[work.Class]
	if i >= len(l.all) || l.all[i].Class != work.Class || l.all[i].Tenant != work.Tenant || l.all[i].Resource != resource {
		i = l.findLocked(Stats{Resource: resource, Tenant: work.Tenant, Class: work.Class})
		l.latest[work.Class] = i
	}
	l.all[i].WaitTime += waited
	if verdict == nil {
		l.all[i].Waited++
	} else {
		l.all[i].Refused++
	}
}

func (l *ledger) findLocked(key Stats) int {
	i, known := l.index[key]
	if !known {
		key.Tenant = strings.Clone(key.Tenant)
		i, l.index[key], l.all = len(l.all), len(l.all), append(l.all, key)
	}
	return i
}

// Stats returns the counts of the processors and of every Pool.
func (c *Controller) Stats() []Stats {
	c.ledger.mu.Lock()
	defer c.ledger.mu.Unlock()
	return slices.Clone(c.ledger.all)
}

// Record counts a wait that some other queue has imposed. The verdict is nil if the work was then admitted.
func (c *Controller) Record(resource string, work *Work, waited time.Duration, verdict error) {
	c.ledger.record(resource, work, waited, verdict)
}
