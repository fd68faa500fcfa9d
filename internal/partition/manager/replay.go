package manager

import (
	"time"

	"strake/internal/health"
)

// Another server would have to begin a replay again, so one that goes on is left to end.
const (
	// A replay that is slower than this uses up its patience. The rate halves with each of the range's recent failures.
	minReplayBytesPerSecond = 4 << 20

	// A replay fills its server's link, and then so does the flush of three copies of what it has read.
	// That, and the verdict which it causes, are over in this many times as long.
	replayAftermath = 5

	// A log that stays long shows that its flush has filled the link for a while, with no verdict at first. To take
	// the range away for that would throw the flush away, and stop the range for as long as the log takes to replay.
	// A server that falls sick is found out before slowFlushAfter.
	longLogBytes   = 32 << 20
	slowFlushAfter = 3 * time.Second
	flushPatience  = 30 * time.Second
)

// replayProgress is how an open is getting on.
type replayProgress struct {
	bytes  int64
	earned time.Duration // How much of the time since it began is not held against it.
}

// observeReplay lets progress make up for time that has passed, and never for time to come.
func (r *entry) observeReplay(bytes int64, now time.Time) {
	if bytes <= r.replay.bytes {
		return
	}
	worth := time.Duration(float64(bytes-r.replay.bytes) / minReplayBytesPerSecond * float64(time.Second))
	r.replay = replayProgress{bytes, min(r.replay.earned+backOff(worth, r.failures, maxPatience), now.Sub(r.since))}
	r.owner.catchUpUntil(now.Add(replayAftermath * r.replay.earned))
}

// observeLog must come before the report is kept.
func (r *entry) observeLog(bytes int64, now time.Time) {
	if r.report.LogBytes < longLogBytes || bytes < r.report.LogBytes {
		r.longLogSince = now
	} else if lasted := now.Sub(r.longLogSince); lasted >= slowFlushAfter && lasted < flushPatience {
		r.owner.catchUpUntil(now.Add(swampedMemory))
	}
}

func (s *server) catchUpUntil(until time.Time) {
	if until.After(s.catchingUpUntil) {
		s.catchingUpUntil = until
	}
}

// isCatchingUp reports whether a verdict is put down to a replay or a flush, given how long the server's heartbeats have been silent.
func (s *server) isCatchingUp(verdict health.Verdict, silence time.Duration, now time.Time) bool {
	return now.Before(s.catchingUpUntil) && isExcusable(verdict) && silence < overloadedSilence
}
