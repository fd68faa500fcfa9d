package server

import (
	"context"
	"time"

	"strake/internal/health"
	"strake/internal/limits"
	"strake/internal/rpc"
	"strake/internal/wait"
)

const (
	releaseLookInterval = 100 * time.Millisecond

	// The pace of a last flush is judged once it has had this long.
	lastFlushTrial = releaseTimeout / 2

	// It is also judged by so many of the latest looks, since a fault may be newer than the flush. On a node that is found slow, that needs no trial.
	recentLooks = int(lastFlushTrial / 2 / releaseLookInterval)
)

// releaseProgress is a count that rises while a closing range gets anywhere, with its log or with its flush.
func (r *Range) releaseProgress() int64 {
	return 1 + int64(r.commits.lastDurable()) + r.maintenance.Checkpoints.StoredBytes.Load()
}

// watchRelease ends a closing range that has made no progress for releaseTimeout, or whose requests can wait no longer.
func (r *Range) watchRelease() {
	began := time.Now()
	progress, progressAt := r.releaseProgress(), began
	for wait.Sleep(r.life.ctx, releaseLookInterval) == nil {
		if latest := r.releaseProgress(); latest > progress {
			progress, progressAt = latest, time.Now()
		}
		if time.Since(progressAt) >= releaseTimeout || time.Since(began) >= limits.Command {
			r.life.end(rpc.Errorf(rpc.Unavailable, "its release took too long"))
		}
	}
}

// flushInTime flushes a range that has stopped serving. It gives up, and reports false, once that would take over releaseTimeout.
func (r *Range) flushInTime() (finished bool, err error) {
	ctx, cancel := context.WithCancel(r.life.ctx)
	defer cancel()
	checkpoints, ended := r.maintenance.Checkpoints, make(chan error, 1)
	began, storedBefore := time.Now(), checkpoints.StoredBytes.Load()
	go func() { ended <- checkpoints.FlushInTurn(ctx) }()
	var history []int64 // What had been stored at each look.
	for logBytes := r.commits.Unflushed().LogBytes(); ; {
		err, finished = wait.Within(context.Background(), ended, releaseLookInterval)
		elapsed, stored := time.Since(began), checkpoints.StoredBytes.Load()-storedBefore
		keepsPace := float64(stored)*releaseTimeout.Seconds() >= float64(logBytes)*elapsed.Seconds()
		history = append(history, stored)
		hasSlowed := hasLostPace(history, logBytes, releaseTimeout-elapsed) && (elapsed >= lastFlushTrial || r.server.config.isFoundSlow())
		if finished || elapsed >= releaseTimeout || elapsed >= lastFlushTrial && !keepsPace || hasSlowed {
			return finished, err
		}
	}
}

func (c *Config) isFoundSlow() bool { return c.Health != nil && c.Health.Own() >= health.FailSlow }

// hasLostPace reports whether a flush would take longer than is left, at the rate of its latest looks.
func hasLostPace(history []int64, logBytes int64, left time.Duration) bool {
	last := len(history) - 1
	if last < recentLooks {
		return false
	}
	perLook := (history[last] - history[last-recentLooks]) / int64(recentLooks)
	return history[last]+perLook*int64(left/releaseLookInterval) < logBytes
}
