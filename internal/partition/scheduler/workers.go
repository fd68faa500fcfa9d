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
	if last := len(w.idle) - 1; last >= 0 {
		inbox := w.idle[last]
		w.idle = w.idle[:last]
		w.mu.Unlock()
		inbox <- task
		return
	}
	w.mu.Unlock()
	go w.work(task)
}

func (w *workers) work(task Task) {
	for inbox := make(chan Task, 1); task != nil; task = <-inbox {
		task.Run()
		w.rest(inbox)
	}
}

// rest offers a worker for reuse, or else ends it.
func (w *workers) rest(inbox chan Task) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.dismissed || len(w.idle) >= maxIdleWorkers {
		close(inbox)
	} else {
		w.idle = append(w.idle, inbox)
	}
}

func (w *workers) dismiss() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, inbox := range w.idle {
		close(inbox)
	}
	w.idle, w.dismissed = nil, true
}
