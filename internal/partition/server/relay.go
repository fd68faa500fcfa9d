package server

import "golang.org/x/time/rate"

// An owner may read a blob's bytes and return them with its reply, or may only say where they
// lie, for the front-end to read. The first saves a round trip, and a server does it up to this
// rate for each of its processors. Beyond that the copying is better spread over the front-ends.
// The allowance is not a range's, or each split of a hot one would multiply it.
const relayBytesPerSecond, relayBurstBytes = 24 << 20, 2 << 20

func newRelayLimit(processors int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(processors*relayBytesPerSecond), processors*relayBurstBytes)
}
