package admission

import (
	"strings"
	"time"
)

// Stats says what one tenant's work of one class has met with at one resource, since the process
// started. Work that was admitted at once is not counted.
type Stats struct {
	Resource string // "processors", or the name of a Pool.
	Tenant   string
	Class    Class

	Waited, Refused int64
	WaitTime        time.Duration // Of both kinds.
}

type account struct {
	tenant string
	class  Class
}

// ledger is guarded by the lock of the resource that it belongs to.
type ledger map[account]*Stats

func (l *ledger) record(work *Work, waited time.Duration, admitted bool) {
	s := (*l)[account{work.Tenant, work.Class}]
	if s == nil {
		if *l == nil {
			*l = ledger{}
		}
		s = &Stats{Tenant: strings.Clone(work.Tenant), Class: work.Class}
		(*l)[account{s.Tenant, s.Class}] = s
	}
	if s.WaitTime += waited; admitted {
		s.Waited++
	} else {
		s.Refused++
	}
}

func (l ledger) appendTo(all []Stats, resource string) []Stats {
	for _, s := range l {
		all = append(all, *s)
		all[len(all)-1].Resource = resource
	}
	return all
}

// Stats returns the counts of the processors and of every Pool, in no order.
func (c *Controller) Stats() []Stats {
	c.mu.Lock()
	all, pools := c.ledger.appendTo(nil, "processors"), c.pools
	c.mu.Unlock()
	for _, p := range pools {
		p.mu.Lock()
		all = p.ledger.appendTo(all, p.name)
		p.mu.Unlock()
	}
	return all
}
