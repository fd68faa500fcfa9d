package server

import (
	"container/list"
	"sync"
	"time"

	"strake/internal/rpc"
)

// witnessPatience is how long the oldest write waits if no clock in another rack can be read.
const witnessPatience = 100 * time.Millisecond

var errPaused = rpc.Errorf(rpc.Expired, "the machine of the range's owner has been paused")

// arrivals are the clients' writes that a range is running.
//
// Their deadlines are times on this server's clock, which may have stood still with all the others of its machine. So a
// write runs only once clocks in two other racks have been read since it came. If they show a pause, all deadlines
// from before are void. The machine may be paused again after that, but whatever arrives next reads them too. So no
// overdue write takes its place behind a later request. Ahead of them all, it is as if it had been in time.
//
// By the same token the oldest may go ahead with fewer witnesses, as one must, or the log would never find out that a
// replica is gone. It may itself be the later request, so no other follows it until two racks have been heard.
// An oldest that is held back for that reason has the range log an empty record in its place.
type arrivals struct {
	mu      sync.Mutex
	running list.List // Of their numbers, oldest first.

	last      uint64
	logged    uint64 // The highest that may have taken its place.
	witnessed uint64 // Two racks have been heard since this one came.
}

func (a *arrivals) enter() *list.Element {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.last++
	return a.running.PushBack(a.last)
}

func (a *arrivals) leave(write *list.Element, logged bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if number := a.running.Remove(write).(uint64); logged {
		a.logged = max(a.logged, number)
	}
}

func (a *arrivals) noteWitnessed(write *list.Element) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.witnessed = max(a.witnessed, write.Value.(uint64))
}

func (a *arrivals) standing(write *list.Element) (oldest, heldBack bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.running.Front() == write, a.logged > a.witnessed
}

// awaitWitnesses comes before the command of a client's write.
func (j *job) awaitWitnesses(write *list.Element) (err error) {
	r, began, triedLog := j.r, j.r.server.clock.uptime(), false
	r.log.AwaitWitnesses(func(racks int) (enough bool) {
		now := r.server.clock.uptime()
		if err = r.checkReady(j); j.expired(now) {
			err = errExpired
		}
		oldest, heldBack := r.arrivals.standing(write)
		impatient := now-began >= witnessPatience
		if oldest && heldBack && impatient && !triedLog {
			triedLog = true
			r.logTime()
		}
		return err != nil || oldest && !heldBack && (racks > 0 || impatient)
	}, func() { r.arrivals.noteWitnessed(write) })
	return err
}
