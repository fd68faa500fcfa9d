package server

import (
	"runtime"
	"sync"
	"time"
)

const (
	// maxIdleWorkers bounds the goroutines kept for reuse.
	maxIdleWorkers = 256

	// maxStarting bounds the jobs that wait in Go's run queue. Heartbeats, appends and
	// handovers wait there too, at each of their steps, and must not wait for thousands.
	maxStarting = 128
)

// workers runs each job on a goroutine of its own, since a job may block on a
// latch or an extent. Reusing them saves growing a stack and a tx for each job.
// The gate bounds how many there are.
type workers struct {
	mu        sync.Mutex
	idle      []chan *job // The most recently used is last.
	starting  int         // Jobs that have a goroutine, and have yet to begin.
	line      line        // Jobs beyond maxStarting.
	dismissed bool
}

// start never blocks.
func (w *workers) start(j *job) {
	w.mu.Lock()
	if w.starting >= maxStarting {
		w.line.add(j)
		w.mu.Unlock()
		return
	}
	w.starting++
	w.assignAndUnlock(j)
}

func (w *workers) assignAndUnlock(j *job) {
	if len(w.idle) == 0 {
		w.mu.Unlock()
		go w.work(j)
		return
	}
	inbox := w.idle[len(w.idle)-1]
	w.idle = w.idle[:len(w.idle)-1]
	w.mu.Unlock()
	inbox <- j
}

// begin passes a starting job's place to the next in line.
func (w *workers) begin() {
	w.mu.Lock()
	next := w.line.take()
	if next == nil {
		w.starting--
		w.mu.Unlock()
		return
	}
	next.waitedInLine = true
	w.assignAndUnlock(next)
}

// queueing is how long the job at the head of the line has been here.
func (w *workers) queueing(now time.Duration) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if j := w.line.first(); j != nil {
		return now - j.arrived
	}
	return 0
}

func (w *workers) work(j *job) {
	inbox := make(chan *job, 1)
	tx := newTx()
	for ; j != nil; j = <-inbox {
		if j.waitedInLine {
			runtime.Gosched() // Go runs a goroutine that was just woken first, so the line would keep the processor.
		}
		w.begin()
		j.run(tx)
		if !w.rest(inbox) {
			return
		}
	}
}

// rest offers a worker for reuse, and reports false if it should end instead.
func (w *workers) rest(inbox chan *job) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.dismissed || len(w.idle) >= maxIdleWorkers {
		return false
	}
	w.idle = append(w.idle, inbox)
	return true
}

func (w *workers) dismiss() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, inbox := range w.idle {
		close(inbox)
	}
	w.idle, w.dismissed = nil, true
}
