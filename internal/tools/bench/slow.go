package bench

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// SlowAfter is the wait beyond which a request is recorded by itself.
	SlowAfter = time.Second

	maxSlowest  = 100 // In each second, so that one bad spell hides no other.
	maxAttempts = 8   // Of a request with more, the first ones and the last are kept.
)

// SlowRequest is a request that took over SlowAfter, or the slowest of its second. If it needed several calls, it has the attempts of all and the name of the last.
type SlowRequest struct {
	Due      time.Time     `json:"due"`
	Took     time.Duration `json:"took_ns"`
	Class    string        `json:"class"`
	Name     string        `json:"name"` // The method and the path, and the key if that is not in the path.
	Attempts []Attempt     `json:"attempts"`
	Omitted  int           `json:"omitted_attempts,omitempty"` // They came before the last.
}

// Attempt is one try at a slow request.
type Attempt struct {
	After    time.Duration `json:"after_ns"` // From when the request was due until this began.
	Frontend string        `json:"frontend"`
	Result   string        `json:"result"` // The status, or why there was none.
}

func (r SlowRequest) String() string {
	var attempts []string
	for i, a := range r.Attempts {
		if i == len(r.Attempts)-1 && r.Omitted > 0 {
			attempts = append(attempts, fmt.Sprint(r.Omitted, " more"))
		}
		attempts = append(attempts, fmt.Sprintf("+%d ms %s %s", a.After.Milliseconds(), a.Frontend, a.Result))
	}
	return fmt.Sprintf("%d ms, %s, %s: %s", r.Took.Milliseconds(), r.Class, r.Name, strings.Join(attempts, "; "))
}

// trail is what a caller notes of every request, with no allocation and no reading of the clock.
type trail struct {
	method, key string
	path        []byte
	attempts    []attempt
	omitted     int
}

type attempt struct {
	sent   time.Time
	to     *listener
	status int
	err    error
}

func (t *trail) clear() { t.attempts, t.omitted = t.attempts[:0], 0 }

func (t *trail) add(a attempt) {
	if len(t.attempts) == maxAttempts {
		t.attempts, t.omitted = t.attempts[:maxAttempts-1], t.omitted+1
	}
	t.attempts = append(t.attempts, a)
}

func (t *trail) describe(c class, due, now time.Time) SlowRequest {
	r := SlowRequest{Due: due, Took: now.Sub(due), Class: classes[c].name, Name: strings.TrimSpace(t.method + " " + string(t.path) + " " + t.key), Omitted: t.omitted}
	for _, a := range t.attempts {
		result := strconv.Itoa(a.status)
		if a.err != nil {
			result = strconv.Quote(a.err.Error()) // It may hold what a server sent.
		}
		r.Attempts = append(r.Attempts, Attempt{a.sent.Sub(due), a.to.host, result})
	}
	return r
}

// slowRequests are those of one second.
type slowRequests struct {
	mu      sync.Mutex
	count   int64
	slowest []SlowRequest
	longest atomic.Int64 // The first of slowest took this long.
}

// addSlow describes only what it keeps, since an overloaded cluster makes every request slow.
func (s *slowRequests) addSlow(t *trail, c class, due, now time.Time) {
	took := now.Sub(due)
	if took <= min(SlowAfter, time.Duration(s.longest.Load())) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if took > SlowAfter {
		s.count++
	}
	if at, _ := slices.BinarySearchFunc(s.slowest, SlowRequest{Took: took}, slowerFirst); at < maxSlowest {
		s.slowest = slices.Insert(s.slowest, at, t.describe(c, due, now))[:keptOf(s.count)]
		s.longest.Store(int64(s.slowest[0].Took))
	}
}

// keptOf is how many requests a second describes, if so many took over SlowAfter.
func keptOf(slow int64) int { return int(min(max(slow, 1), maxSlowest)) }

func (s *slowRequests) slow() (count int64, slowest []SlowRequest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.count, slices.Clone(s.slowest)
}

func slowerFirst(a, b SlowRequest) int { return cmp.Compare(b.Took, a.Took) }

func slowestOf(requests []SlowRequest, most int) []SlowRequest {
	slices.SortStableFunc(requests, slowerFirst)
	return requests[:min(most, len(requests))]
}

// WriteSlowest lists at most that many of the slow requests that were due from one second until another.
func (s *Stage) WriteSlowest(w io.Writer, from, to, most int) {
	var count int64
	var kept []SlowRequest
	for _, second := range s.span(from, to) {
		count, kept = count+second.Slow, append(kept, second.Slowest...)
	}
	if count > 0 {
		fmt.Fprintf(w, "%d requests took over %v. The slowest, with their attempts:\n", count, SlowAfter)
	}
	for _, r := range slowestOf(kept, min(most, int(count))) {
		fmt.Fprintf(w, "  due at %.2f s, %v\n", r.Due.Sub(s.Started).Seconds(), r)
	}
}
