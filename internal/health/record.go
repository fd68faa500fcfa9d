package health

import (
	"time"

	"strake/internal/retry"
)

const (
	// Probation starts at firstProbation, and doubles with each failure until a node has been
	// healthy for maxProbation.
	firstProbation = 5 * time.Second
	maxProbation   = 10 * time.Minute

	// trialTime is the least time for which a node that has been found slow counts as such.
	trialTime = 3 * time.Second

	// A node that is unreachable again within trialTime, this often in a row, is fail-slow in between.
	// So is one behind a link that fills whenever the node is used.
	relapsesToFailSlow = 2
)

// record is a node's history in the failure detector's eyes.
type record struct {
	state       State
	since       time.Time
	seen        string
	failures    int
	relapses    int
	wasFailSlow bool // It was fail-slow when it became unreachable.
}

// diagnosis is the worst that the evidence supports, and what was seen.
type diagnosis struct {
	state State
	seen  string
}

// advance returns the record that follows from a diagnosis. A node is cleared of a state only when it is
// no longer suspected of it, which takes less evidence than the diagnosis did.
func (r record) advance(c diagnosis, suspected State, reporting bool, now time.Time) record {
	switch {
	case c.state > max(r.state, Recovering):
		return r.markFailed(c, now)
	case r.state == Unreachable && c.state < Unreachable && reporting && r.wasFailSlow:
		return r.enter(FailSlow, now)
	case r.state == Unreachable && c.state < Unreachable && reporting:
		return r.enter(Recovering, now)
	case r.state == Unreachable:
	case r.state > Recovering && suspected == Healthy && now.Sub(r.since) >= trialTime:
		return r.enter(Recovering, now)
	case r.state == Recovering && suspected == Healthy && r.probationLeft(now) == 0:
		return r.enter(Healthy, now)
	case r.state == Healthy && now.Sub(r.since) >= maxProbation:
		r.failures = 0
	}
	return r
}

func (r record) markFailed(c diagnosis, now time.Time) record {
	// A node that comes and goes within a moment has failed once.
	if r.state == Healthy || r.state == Recovering && now.Sub(r.since) > findingLife {
		r.failures++
	}
	r.relapses++
	if r.state != Recovering || now.Sub(r.since) >= trialTime {
		r.relapses = 0
	}
	r.wasFailSlow = r.state == FailSlow || r.relapses >= relapsesToFailSlow
	if r.state != FailSlow { // What made it slow says more than a spell of silence does.
		r.seen = c.seen
	}
	return r.enter(c.state, now)
}

func (r record) enter(state State, now time.Time) record {
	r.state, r.since = state, now
	return r
}

func (r record) probationLeft(now time.Time) time.Duration {
	if r.state != Recovering {
		return 0
	}
	return max(0, probation(firstProbation, r.failures)-now.Sub(r.since))
}

// probation is how long a node or a machine must be well before it is trusted again.
func probation(first time.Duration, failures int) time.Duration {
	return retry.Backoff{First: first, Limit: maxProbation}.Pause(failures - 1)
}
