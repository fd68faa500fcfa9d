package bench

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// class is a kind of request with a latency target of its own.
type class int

const (
	classRowRead class = iota
	classRowWrite
	classQueue
	classBatch
	classScan
	classBlobList
	classBlobGet
	classBlobPut
	classUnsent
	classCount
)

// classes gives each class's name and its target for the 99th percentile.
var classes = [classCount]struct {
	name     string
	targetMs float64
}{
	{"row reads", 10}, {"row writes", 15}, {"queue calls", 15}, {"batches", 50}, {"scans", 50},
	{"blob properties and lists", 50}, {"blob gets", 50}, {"blob puts", 50}, {"never sent", 0},
}

const maxExamples = 10

// recorder counts requests by the second in which they were due.
type recorder struct {
	timed     time.Time
	duration  time.Duration
	seconds   []liveSecond
	completed atomic.Int64  // Before the stage's end.
	slots     *slotRecorder // Nil without an Experiment.

	mu            sync.Mutex
	failed, wrong int64
	examples      []string
}

type liveSecond struct {
	rest, hot [classCount]liveHistogram
	liveVitals
	slowRequests
	background *Background // Only watchServers uses it during a stage.
}

func newRecorder(timed time.Time, duration time.Duration) *recorder {
	return &recorder{timed: timed, duration: duration, seconds: make([]liveSecond, (duration+time.Second-1)/time.Second)}
}

// add records a request that has just ended, and returns the time. Errors count
// even during the warm-up.
func (r *recorder) add(o outcome, due time.Time) time.Time {
	now := time.Now()
	if o.err != nil {
		r.addError(o.err)
	} else if ended := now.Sub(r.timed); ended >= 0 && ended < r.duration {
		r.completed.Add(1)
	}
	if r.slots != nil {
		r.slots.add(o, due.Sub(r.timed), now.Sub(r.timed))
	}
	if second := r.secondOf(due); second != nil {
		histograms := &second.rest
		if o.hot {
			histograms = &second.hot
		}
		histograms[o.class][bucketOf(now.Sub(due))].Add(1)
	}
	return now
}

// secondOf returns nil outside the timed part.
func (r *recorder) secondOf(due time.Time) *liveSecond {
	if at := due.Sub(r.timed); at >= 0 && at < r.duration {
		return &r.seconds[at/time.Second]
	}
	return nil
}

// addStart is called only by the schedule.
func (r *recorder) addStart(due time.Time, inFlight int, held bool) {
	second := r.secondOf(due)
	if second == nil {
		return
	}
	if int64(inFlight) > second.inFlight.Load() {
		second.inFlight.Store(int64(inFlight))
	}
	if held {
		second.held.Add(1)
	}
}

// addTrail records how a request that has just ended was sent.
func (r *recorder) addTrail(t *trail, c class, due, ready, now time.Time) {
	second := r.secondOf(due)
	if second == nil || len(t.attempts) == 0 {
		return
	}
	second.late[bucketOf(t.attempts[0].sent.Sub(ready))].Add(1)
	second.addSlow(t, c, due, now)
}

func (r *recorder) addError(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, ok := errors.AsType[wrongAnswer](err); ok {
		r.wrong++
	} else {
		r.failed++
	}
	if len(r.examples) < maxExamples && (!errors.Is(err, errUnsent) || len(r.examples) == 0) {
		r.examples = append(r.examples, err.Error())
	}
}

func (r *recorder) second(i int) (s Second) {
	for c := range classCount {
		s.Rest[c], s.Hot[c] = r.seconds[i].rest[c].snapshot(), r.seconds[i].hot[c].snapshot()
	}
	s.Vitals = r.seconds[i].vitals()
	s.Slow, s.Slowest = r.seconds[i].slow()
	return s
}

// showProgress describes the second before the one that has just ended, most of
// whose requests will by now have been answered.
func (r *recorder) showProgress(w io.Writer, ended int) {
	if ended == 0 {
		return
	}
	second := r.second(ended - 1)
	all, v := gather([]Second{second}, anyRequest), second.Vitals
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintf(w, "%4d s %8d requests/s   p50 %6.2f   p99 %7.2f   worst %8.2f ms   failed %d   wrong %d   stolen %2.0f%%   late %6.2f ms   in flight %d\n",
		ended, all.count(), all.quantile(0.5), all.quantile(0.99), all.quantile(1), r.failed, r.wrong, 100*v.Stolen, v.LateMs(), v.InFlight)
}

func (r *recorder) fill(stage *Stage) {
	stage.Duration, stage.Completed = r.duration, r.completed.Load()
	stage.Failed, stage.Wrong, stage.Examples = r.failed, r.wrong, r.examples
	for i := range r.seconds {
		stage.Seconds = append(stage.Seconds, r.second(i))
		stage.Seconds[i].Background = r.seconds[i].background
	}
}

// attempts times single attempts, by their answers.
type attempts struct {
	began             time.Time
	admitted, refused liveHistogram
	bySecond          []liveHistogram // The admitted, by when they were sent.
}

func (a *attempts) add(status int, sent time.Time) {
	bucket := bucketOf(time.Since(sent))
	if status == http.StatusServiceUnavailable {
		a.refused[bucket].Add(1)
		return
	}
	a.admitted[bucket].Add(1)
	if second := int(sent.Sub(a.began) / time.Second); second < len(a.bySecond) {
		a.bySecond[second][bucket].Add(1)
	}
}

func (a *attempts) fill(stage *Stage) {
	stage.Admitted, stage.Refused = latency("admitted", a.admitted.snapshot()), latency("refused", a.refused.snapshot())
	for i := range a.bySecond {
		stage.AdmittedBySecond = append(stage.AdmittedBySecond, latency("admitted", a.bySecond[i].snapshot()))
	}
}
