package server

import (
	"math"
	"time"
)

const (
	// A server takes in as many large requests as it has lately finished in outflowSpan, which is
	// well within their callers' patience. It always has room for minLargeBytes, from which that grows.
	outflowSpan   = 2 * time.Second
	minLargeBytes = 48 << 20
)

// outflow measures how quickly large requests are finished. Memory alone is no bound for them: a
// server with much of it and a slow link would finish each only after its caller had left.
type outflow struct {
	bytes float64 // Finished, with the older counting for less.
	asOf  time.Duration
}

func (o *outflow) add(bytes int) { o.bytes += float64(bytes) }

func (o *outflow) age(now time.Duration) {
	if now > o.asOf {
		o.bytes *= math.Exp(-float64(now-o.asOf) / float64(outflowSpan))
		o.asOf = now
	}
}

// room is how many bytes of large requests the server should have in hand at most.
func (o *outflow) room(now time.Duration) int64 {
	o.age(now)
	return max(minLargeBytes, int64(o.bytes))
}
