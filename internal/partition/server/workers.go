package server

import "sync"

// maxIdleWorkers bounds the goroutines kept for reuse.
const maxIdleWorkers = 256

// workers runs each job on a goroutine of its own, since a job may block on a
// latch or an extent. Reusing them saves growing a stack and a tx for each job.
// The gate bounds how many there are.
type workers struct {
	mu        sync.Mutex
	idle      []chan *job // The most recently used is last.
	dismissed bool
}

func (w *workers) start(j *job) {
	w.mu.Lock()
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

func (w *workers) work(j *job) {
	inbox := make(chan *job, 1)
	tx := newTx()
	for ; j != nil; j = <-inbox {
		j.run(tx)
		if !w.rest(inbox) {
			return
		}
	}
}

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
