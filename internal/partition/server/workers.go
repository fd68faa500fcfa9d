package server

import (
	"runtime"
	"sync"
	"time"

	"strake/internal/stream/client"
)

const (
	// maxIdleWorkers bounds the goroutines kept for reuse.
	maxIdleWorkers = 256

	// maxStarting bounds the jobs that wait in Go's run queue. The node's front-end,
	// its extents and its heartbeats wait there too, at each of their steps. So once there
	// is a line, and the queue would stay full, only a few for each processor are let in.
	maxStarting          = 128
	lineJobsPerProcessor = 6

	// A job that has spent maxLineWait in line is refused. The gate counts jobs, and on a
	// starved server that many take so long that it would work only for callers that have left.
	maxLineWait = 2 * time.Second
)

// workers runs each job on a goroutine of its own, since a job may block on a
// latch or an extent. Reusing them saves growing a stack and a tx for each job.
// The gate bounds how many there are.
//
// While there is a line some job is starting, and so begin is sure to be called
// again soon. That is what moves the line, and sends the convoy off.
type workers struct {
	maxFromLine int

	mu        sync.Mutex
	idle      []chan *job // The most recently used is last.
	starting  int         // Jobs that have a goroutine, and have yet to begin.
	line      line
	convoy    convoy
	departsAt time.Duration
	dismissed bool
}

// start never blocks.
func (w *workers) start(j *job) {
	w.mu.Lock()
	if w.starting >= maxStarting || w.line.first() != nil {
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
func (w *workers) begin(s *Server, now time.Duration) {
	w.mu.Lock()
	if w.starting > w.maxFromLine || w.line.first() == nil {
		w.starting--
		w.mu.Unlock()
		return
	}
	next := w.line.take()
	waited := now - next.arrived
	next.waitedInLine, next.inConvoy = true, waited >= longWait
	var leaving convoy
	due := now >= w.departsAt || w.line.first() == nil
	if due {
		leaving, w.convoy, w.departsAt = w.convoy, convoy{}, now+convoyInterval
	}
	w.assignAndUnlock(next)
	if due {
		s.config.Streams.NoteQueueing(waited)
		leaving.depart()
	}
}

// joinConvoy is convoy.add, and reports false if there is no more company to wait for.
func (w *workers) joinConvoy(answer *job, log *client.Log) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.line.first() == nil {
		return false
	}
	w.convoy.add(answer, log)
	return true
}

// A server is swamped when its jobs wait this long for a processor.
const swampedWait = 100 * time.Millisecond

func (s *Server) isSwamped() bool { return s.workers.queueing(s.clock.uptime()) > swampedWait }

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
		r, onRamp := j.r, j.onRamp
		now := r.server.clock.uptime()
		w.begin(r.server, now)
		j.run(tx, now)
		if onRamp {
			r.leaveRamp()
		}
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
