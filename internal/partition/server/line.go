package server

import (
	"container/heap"
	"math"
)

// line is a fair queue of the jobs that wait for a processor. A new job is placed behind as many
// jobs as its tenant, its range and its key already have waiting. So an even load is served about
// in order of arrival, but a job overtakes the backlog of another tenant, a hot range or a hot key.
// A job's place never moves back, so none starves.
type line struct {
	waiting byTurn
	served  uint64
	keys    [keyBuckets]uint32
	ranges  [math.MaxUint8 + 1]uint32
	tenants [tenantBuckets]uint32
}

type place struct {
	job  *job
	turn uint64
}

func (l *line) add(j *job) {
	f := j.pass.flow
	l.waiting = append(l.waiting, place{j, l.served + uint64(l.tenants[f.tenant]+l.ranges[f.inRange]+l.keys[f.key])})
	heap.Fix(&l.waiting, len(l.waiting)-1) // As heap.Push, which would allocate.
	l.keys[f.key]++
	l.ranges[f.inRange]++
	l.tenants[f.tenant]++
}

// first returns nil if the line is empty.
func (l *line) first() *job {
	if len(l.waiting) == 0 {
		return nil
	}
	return l.waiting[0].job
}

// take is first, and removes the job.
func (l *line) take() *job {
	j := l.first()
	if j != nil {
		heap.Pop(&l.waiting)
		l.served++
		l.keys[j.pass.key]--
		l.ranges[j.pass.inRange]--
		l.tenants[j.pass.tenant]--
	}
	return j
}

type byTurn []place

func (h byTurn) Len() int           { return len(h) }
func (h byTurn) Less(i, j int) bool { return h[i].turn < h[j].turn }
func (h byTurn) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *byTurn) Push(p any)        { *h = append(*h, p.(place)) }

func (h *byTurn) Pop() any {
	last := len(*h) - 1
	j := (*h)[last].job
	(*h)[last], *h = place{}, (*h)[:last]
	return j
}
