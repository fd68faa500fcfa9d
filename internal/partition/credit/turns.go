package credit

import (
	"maps"
	"time"
)

// The places in a queue of so many uploads are kept, for as long as Azure's SDKs may pause before a retry.
const maxKeptTurns, keptTurnLife = 4096, 2 * time.Minute

// KeptTurns remembers since when uploads have waited that could not be admitted by their deadlines, by partition key.
// A retry goes on from there. At the back of a queue that is longer than a deadline, it could lose any number of times.
type KeptTurns map[uint64]keptTurn

type keptTurn struct{ since, keptAt time.Duration }

// Keep notes that an upload which had waited since then has been refused.
func (t KeptTurns) Keep(key uint64, since, now time.Duration) {
	if len(t) < maxKeptTurns {
		t[key] = keptTurn{since, now}
	}
}

// Resume returns since when an upload counts as waiting, and gives up its kept turn.
func (t KeptTurns) Resume(key uint64, since time.Duration) time.Duration {
	kept, found := t[key]
	if !found {
		return since
	}
	delete(t, key)
	return min(since, kept.since)
}

// ForgetOld drops the turns of uploads that have not come back.
func (t KeptTurns) ForgetOld(now time.Duration) {
	maps.DeleteFunc(t, func(_ uint64, kept keptTurn) bool { return now-kept.keptAt > keptTurnLife })
}
