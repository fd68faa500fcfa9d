package manager

import "time"

// minReplayBytesPerSecond is the rate at which a replay counts as progress all the time. It halves with each of the
// range's recent failures, since another server would have to begin the replay again.
const minReplayBytesPerSecond = 4 << 20

// replayProgress is how an open or a release is getting on.
type replayProgress struct {
	awaitsOrder bool // The owner has yet to be told, so no time is held against it.
	bytes       int64
	earned      time.Duration // How much of the time since it began is not held against it.
}

// observeReplay lets progress make up for time that has passed, and never for time to come.
func (r *entry) observeReplay(bytes int64, now time.Time) {
	if bytes <= r.replay.bytes {
		return
	}
	worth := time.Duration(float64(bytes-r.replay.bytes) / minReplayBytesPerSecond * float64(time.Second))
	r.replay.bytes, r.replay.earned = bytes, min(r.replay.earned+r.stretched(worth), now.Sub(r.since))
}

// observeRelease takes any progress as enough, since the owner itself bounds the time of a release.
func (r *entry) observeRelease(progress int64, now time.Time) {
	if progress > r.replay.bytes {
		r.replay.bytes, r.replay.earned = progress, now.Sub(r.since)
	}
}
