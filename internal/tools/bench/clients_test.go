package bench

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

type steps struct {
	workload
	each func(*caller)
}

func (s steps) step(c *caller) outcome {
	s.each(c)
	return outcome{}
}

func TestEveryRequestIsStartedOnceAndNeverEarly(t *testing.T) {
	const rate, requests = 20_000, 1000
	for _, clients := range []int{3, requests} {
		var started, busy atomic.Int64
		start := time.Now()
		r := &runner{ctx: t.Context(), options: Options{Shards: 1}, workload: steps{each: func(c *caller) {
			if early := dueAfter(int(started.Add(1))-1, rate, 0) - time.Since(start); early > 0 {
				t.Errorf("a request was %v early", early)
			}
			if inFlight := busy.Add(1); inFlight > int64(clients) {
				t.Errorf("%d clients have %d requests in flight", clients, inFlight)
			}
			c.loopHandle.Sleep(200 * time.Microsecond)
			busy.Add(-1)
		}}}
		var group sync.WaitGroup
		record := newRecorder(start, time.Minute)
		r.offer(&group, record, Plan{Rate: rate, Clients: clients}, start, start.Add(dueAfter(requests, rate, 0)))
		group.Wait()
		if started.Load() != requests || record.completed.Load() != requests {
			t.Errorf("%d clients started %d requests and completed %d", clients, started.Load(), record.completed.Load())
		}
	}
}
