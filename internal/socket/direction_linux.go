package socket

import (
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/loop"
	"strake/internal/wait"
)

// direction is the waiting state of a connection's reader, or of its writer.
type direction struct {
	turn    sync.Mutex
	ready   atomic.Bool // A system call is worth trying.
	closed  atomic.Bool
	trying  atomic.Bool // The caller is a Stream that must not wait.
	blocked atomic.Bool // A goroutine waits for wake, or is about to.

	// Who is told when that changes.
	wake wait.Signal
	task atomic.Pointer[loop.Task]

	beforeWaiting func() (waited bool) // See Suspender. It may be nil.

	expired  atomic.Bool
	timerMu  sync.Mutex
	deadline time.Time
	timer    loop.Task
}

func (d *direction) init() {
	d.wake = wait.NewSignal()
	d.timer.Init(loop.Shared(), loop.Work, d)
}

func (d *direction) notify() {
	if !d.ready.Load() {
		d.ready.Store(true)
		d.rouse()
	}
}

func (d *direction) rouse() {
	if d.blocked.Load() {
		d.wake.Notify()
	}
	if task := d.task.Load(); task != nil {
		task.Wake()
	}
}

// await returns once d is ready, and makes it not so: an event that comes during
// the system call that follows is then not lost.
func (d *direction) await(mayWait bool) error {
	for {
		switch {
		case d.closed.Load():
			return net.ErrClosed
		case mayWait && d.expired.Load():
			return os.ErrDeadlineExceeded
		case d.ready.Load() && d.ready.Swap(false):
			return nil
		case !mayWait:
			return errWouldWait
		}
		if d.beforeWaiting != nil && d.beforeWaiting() {
			continue
		}
		// This stores blocked and then loads the state, while those who rouse it do the reverse. So one of them sees the other.
		d.blocked.Store(true)
		if !d.ready.Load() && !d.closed.Load() && !d.expired.Load() {
			<-d.wake
		}
		d.blocked.Store(false)
	}
}

func (d *direction) setDeadline(t time.Time) error {
	d.timerMu.Lock()
	defer d.timerMu.Unlock()
	postponed := !d.deadline.IsZero() && !t.Before(d.deadline) && !d.expired.Load() // The timer is set, and will find it.
	d.deadline = t
	if !postponed {
		d.checkDeadlineLocked()
	}
	return nil
}

// Run is the timer's. A deadline is moved far more often than it is met, so it may find a later one.
func (d *direction) Run(time.Time) {
	d.timerMu.Lock()
	defer d.timerMu.Unlock()
	d.checkDeadlineLocked()
}

func (d *direction) checkDeadlineLocked() {
	switch {
	case d.deadline.IsZero() || d.closed.Load():
		d.expired.Store(false)
	case time.Until(d.deadline) > 0:
		d.expired.Store(false)
		d.timer.WakeBy(d.deadline)
	default:
		d.expired.Store(true)
		d.rouse()
	}
}

func (d *direction) close() {
	d.timerMu.Lock()
	d.closed.Store(true)
	d.timer.StopTimer()
	d.timerMu.Unlock()
	d.rouse()
}
