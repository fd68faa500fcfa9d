package client

import (
	"os"
	"time"
)

// These choose between designs that are being compared. See journal/slow-replicas.md.
var (
	// With STRAKE_LATE=switch a log seals a late extent and never returns to it, in place of a hedge.
	switchWhenLate = os.Getenv("STRAKE_LATE") == "switch"

	// minHedgeDelay is the least that the last replica may lag the second before it is late.
	minHedgeDelay = durationFromEnv("STRAKE_HEDGE", 5*time.Millisecond)

	// minLease is about the longest that a takeover waits for an owner that has just died.
	minLease = durationFromEnv("STRAKE_LEASE", 100*time.Millisecond)
)

func durationFromEnv(name string, otherwise time.Duration) time.Duration {
	if d, err := time.ParseDuration(os.Getenv(name)); err == nil {
		return d
	}
	return otherwise
}
