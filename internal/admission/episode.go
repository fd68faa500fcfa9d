package admission

import "time"

// episodeMemory is how long trouble must have been absent to be over.
const episodeMemory = time.Second

// episode is a stretch of time in which some trouble keeps being seen. The zero episode is over.
type episode struct{ began, lastSeen time.Time }

func (e *episode) isOver(now time.Time) bool { return now.Sub(e.lastSeen) >= episodeMemory }

// extend notes that the trouble has been seen, which begins a new episode if the last is over.
func (e *episode) extend(now time.Time) {
	if e.isOver(now) {
		e.began = now
	}
	e.lastSeen = now
}
