package bench

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"
)

const (
	apiVersion = "2021-12-02"

	retryPause, crowdRetryPause = 20 * time.Millisecond, 100 * time.Millisecond

	giveUpAfter = 60 * time.Second
	// smallBodyBytes is the most that is copied to go out with the headers.
	smallBodyBytes = 16 << 10
)

var errUnsent = errors.New("the generator fell too far behind to send it")

// wrongAnswer is an answer that no correct server could have given.
type wrongAnswer struct{ error }

func wrong(format string, args ...any) error { return wrongAnswer{fmt.Errorf(format, args...)} }

// caller makes one request at a time.
type caller struct {
	*runner
	waiter
	random   *rand.Rand
	source   rand.PCG
	response response

	// Buffers that workloads build requests in.
	path, body []byte
	query      []parameter

	// uncertain means that an earlier attempt at the last request may have been applied.
	uncertain    bool
	trail        trail
	firstAttempt [1]attempt // The usual memory of the trail.
}

func (r *runner) newCaller() *caller {
	c := &caller{runner: r}
	c.source.Seed(rand.Uint64(), rand.Uint64())
	c.random, c.trail.attempts = rand.New(&c.source), c.firstAttempt[:0]
	return c
}

// call sends a request until it gets an answer other than a server error, and
// returns that status. The answer is in c.response.
func (c *caller) call(q request) (status int, err error) {
	c.settle()
	c.trail.method, c.trail.path, c.trail.key = q.method, q.path, q.key
	began, crowd, pause := time.Now(), c.crowd.Load(), retryPause
	if crowd != nil {
		pause = crowdRetryPause
	}
	for now := began; now.Sub(began) < giveUpAfter && c.ctx.Err() == nil; now = time.Now() {
		f := c.chooseFrontend(now)
		l := f.listeners[q.service]
		f.inFlight.Add(1)
		var sent bool
		sent, err = l.exchange(c, &q, now, crowd != nil)
		f.inFlight.Add(-1)
		if err != nil && c.freeDescriptor(err) {
			continue
		}
		status = c.response.status
		c.trail.add(attempt{now, l, status, err})
		if errors.Is(err, errNoConnection) {
			continue
		}
		if crowd != nil && err == nil {
			crowd.add(status, now)
		}
		if err == nil && status < http.StatusInternalServerError {
			f.markSound()
			f.answers.Add(1)
			return status, nil
		}
		c.retries.Add(1)
		if err != nil {
			c.doubt(sent)
			f.avoid()
		} else {
			c.doubt(status != http.StatusServiceUnavailable)
			err = fmt.Errorf("%d %s", status, c.response.header("x-ms-error-code"))
		}
		c.loopHandle.Sleep(pause)
	}
	return 0, fmt.Errorf("%s %s: gave up: %w", q.method, q.path, errors.Join(err, c.ctx.Err()))
}

func (c *caller) doubt(mayHaveApplied bool) {
	if mayHaveApplied && !c.uncertain {
		c.uncertain = true
		c.unsettled.Add(1)
	}
}

// settle forgets the last request, once the workload has taken note of it.
func (c *caller) settle() {
	if c.uncertain {
		c.uncertain = false
		c.unsettled.Add(-1)
	}
}

// step makes one of the workload's requests.
func (c *caller) step() outcome {
	c.trail.clear()
	defer c.settle()
	defer c.response.release()
	return c.workload.step(c)
}

// expect is call, for a request with one right status. After an uncertain
// attempt, ifRepeated is right too.
func (c *caller) expect(q request, want, ifRepeated int) error {
	status, err := c.call(q)
	if err == nil && status != want && (status != ifRepeated || !c.uncertain) {
		err = c.unexpected(q)
	}
	return err
}

func (c *caller) unexpected(q request) error {
	return wrong("%s %s: status %d: %.300s", q.method, q.path, c.response.status, c.response.body)
}

// chooseFrontend takes turns, passing over any that seem to be in trouble, as a
// load balancer would.
func (c *caller) chooseFrontend(now time.Time) *frontend {
	n := uint64(len(c.frontends))
	f := c.frontends[c.turn.Add(1)%n]
	for range n {
		other := c.frontends[c.random.Uint64N(n)]
		crowded := other.isSound() && f.inFlight.Load() > max(minOverloadLoad, overloadFactor*other.inFlight.Load())
		if !crowded && f.admits(now, c.options.AttemptTimeout) {
			return f
		}
		f = other
	}
	for i := c.random.Uint64N(n); !f.isSound() && i < 2*n; i++ {
		f = c.frontends[i%n]
	}
	return f
}
