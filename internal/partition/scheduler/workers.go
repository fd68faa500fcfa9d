package scheduler

import "sync"

// maxIdleWorkers bounds the goroutines kept for reuse.
const maxIdleWorkers = 256

// workers runs each task on a goroutine of its own. Reusing them saves growing a stack for each.
type workers struct {
	mu        sync.Mutex
	idle      []chan Task // The most recently used is last.
	dismissed bool
}

func (w *workers) run(task Task) {
	w.mu.Lock()
	if len(w.idle) == 0 {
		w.mu.Unlock()
		go w.work(task)
		return
	}
	inbox := w.idle[len(w.idle)-1]
	w.idle = w.idle[:len(w.idle)-1]
	w.mu.Unlock()
	inbox <- task
}

func (w *workers) work(task Task) {
	for inbox := make(chan Task, 1); task != nil; task = <-inbox {
		if task.Run(); !w.rest(inbox) {
			return
		}
	}
}

// rest offers a worker for reuse, and reports false if it should end instead.
func (w *workers) rest(inbox chan Task) bool {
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
