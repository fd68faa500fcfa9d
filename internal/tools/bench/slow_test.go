package bench

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"strake/test/must"
)

func TestASlowRequestIsShownWithItsKeyAndAttempts(t *testing.T) {
	var calls atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if calls.Add(1) <= maxAttempts+1 {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			w.WriteHeader(http.StatusNoContent)
		}
	}))
	defer server.Close()
	r := must.Get(newRunner(t.Context(), Options{Frontends: []Frontend{{server.URL, server.URL, server.URL}}, Shards: 1, AttemptTimeout: time.Minute}))
	defer r.close()
	rows := table{"tracking", sizes{300, 300}, r.noise}
	r.workload = steps{each: func(c *caller) { must.Succeed(t, rows.insert(c, partitionKey{name: "depot7"}, 1)) }}

	c, due := r.newCaller(), time.Now()
	record, stage := newRecorder(due, time.Second), &Stage{Started: due}
	for _, took := range []time.Duration{1500 * time.Millisecond, 1200 * time.Millisecond, SlowAfter} {
		c.step()
		record.addTrail(&c.trail, classRowWrite, due, due, due.Add(took))
	}
	record.fill(stage)
	var text strings.Builder
	stage.WriteSlowest(&text, 0, 1, 5)
	lines, host := strings.Split(strings.TrimSpace(text.String()), "\n"), server.Listener.Addr().String()
	if len(lines) != 3 || !strings.HasPrefix(lines[0], "2 requests") || !strings.Contains(lines[1], "1500 ms, row writes, POST /tracking depot7: +") ||
		strings.Count(lines[1], host+" 503") != maxAttempts-1 || !strings.Contains(lines[1], "; 2 more; ") || !strings.HasSuffix(lines[1], host+" 204") ||
		strings.Count(lines[2], host) != 1 {
		t.Errorf("the report is:\n%s", &text)
	}
}

func TestEachSecondKeepsItsSlowestAndItsVitalsThroughAMerge(t *testing.T) {
	const each = 3 * maxSlowest
	began := time.Unix(1000, 0)
	generator := func(number int) *Report {
		record, stage := newRecorder(began, 2*time.Second), &Stage{Started: began}
		late := time.Duration(number) * 100 * time.Millisecond
		sent := trail{attempts: []attempt{{began.Add(late), new(listener), 0, errors.New("timeout")}}}
		for i := range each {
			record.addStart(began, i+1, i < 10)
			record.addTrail(&sent, classQueue, began, began, began.Add(2*time.Second+time.Duration(2*(i*7%each)+number)))
		}
		record.seconds[0].stolen = 0.5 * float64(number)
		record.fill(stage)
		return &Report{Stages: []*Stage{stage}}
	}
	reports := []*Report{generator(0), generator(1)}
	merged := must.Get(Merge(reports)).Stages[0]
	first := merged.Seconds[0]
	if first.Slow != 2*each || len(first.Slowest) != maxSlowest {
		t.Fatalf("%d of %d slow requests were kept", len(first.Slowest), first.Slow)
	}
	for i, r := range first.Slowest {
		if want := 2*time.Second + time.Duration(2*each-1-i); r.Took != want {
			t.Fatalf("number %d took %v, want %v", i, r.Took, want)
		}
	}
	if v := merged.Vitals(0, 2); v.Stolen != 0.25 || v.Held != 20 || v.InFlight != 2*each || v.LateMs() < 100 || v.LateMs() > 104 {
		t.Errorf("together: %v", v)
	}
	if v := reports[0].Stages[0].Vitals(0, 2); v.Stolen != 0 || v.Held != 10 || v.LateMs() > 1 {
		t.Errorf("after the merge, the first alone: %v", v)
	}
}

func TestAWaitForAFreeClientIsNotTheGeneratorsLateness(t *testing.T) {
	began := time.Unix(1000, 0)
	at := func(ms time.Duration) time.Time { return began.Add(ms * time.Millisecond) }
	r := &runner{ctx: t.Context(), workload: steps{each: func(*caller) {}}}
	s := &schedule{runner: r, record: newRecorder(began, time.Second), plan: Plan{Clients: 3}, clients: 3}
	if s.startRequest(at(100), at(100)) {
		t.Fatal("a request began with every client busy")
	}
	for _, tc := range []struct{ due, now, ready time.Duration }{{100, 500, 500}, {200, 600, 500}, {700, 800, 700}} {
		c := r.newClient(s.record, func(*client, time.Time) {})
		s.idle = []*client{c}
		if !s.startRequest(at(tc.due), at(tc.now)) || !c.ready.Equal(at(tc.ready)) {
			t.Errorf("the request due at %d ms was ready at %v", tc.due, c.ready.Sub(began))
		}
	}
	if v := s.record.seconds[0].vitals(); v.Held != 2 || v.InFlight != 3 {
		t.Errorf("got %v", v)
	}
}
