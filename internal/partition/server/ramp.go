package server

import (
	"sync"
	"sync/atomic"
	"time"
)

// A range that has just opened runs only a few jobs at once for each processor, and
// twice as many after each step, until there is no limit.
const (
	rampJobsPerProcessor = 8
	rampStep             = 50 * time.Millisecond
	rampSteps            = 6
)

// ramp eases a range into service. It may inherit a backlog, and its cache is cold. The
// line is no help with that, since a job that waits for an extent makes way for the next:
// they would all begin, all become ready at once, and put all their uploads on the disks at once.
type ramp struct {
	over atomic.Bool

	mu             sync.Mutex
	limit, running int
	waiting        []*job // Oldest first.
}

// start runs a job for a range that has opened, now or soon.
func (r *Range) start(j *job) {
	if r.ramp.over.Load() {
		r.server.workers.start(j)
	} else {
		r.adjustRamp(func(p *ramp) { p.waiting = append(p.waiting, j) })
	}
}

// raiseRamp takes the given step, and then each of the others in its time.
func (r *Range) raiseRamp(step int) {
	if step == rampSteps || r.ramp.over.Load() {
		r.endRamp()
		return
	}
	r.adjustRamp(func(p *ramp) { p.limit = rampJobsPerProcessor * r.server.processors << step })
	time.AfterFunc(rampStep, func() { r.raiseRamp(step + 1) })
}

// leaveRamp follows each job that was onRamp, once it has run.
func (r *Range) leaveRamp() { r.adjustRamp(func(p *ramp) { p.running-- }) }

func (r *Range) endRamp() { r.adjustRamp(func(p *ramp) { p.over.Store(true) }) }

// adjustRamp makes a change, and starts the jobs for which there is then room.
func (r *Range) adjustRamp(change func(*ramp)) {
	p := &r.ramp
	p.mu.Lock()
	defer p.mu.Unlock()
	for change(p); len(p.waiting) > 0 && (p.running < p.limit || p.over.Load()); p.running++ {
		j := p.waiting[0]
		p.waiting[0], p.waiting = nil, p.waiting[1:]
		j.onRamp, j.arrived = true, r.server.clock.uptime() // Its wait so far says nothing about congestion.
		r.server.workers.start(j)
	}
}
