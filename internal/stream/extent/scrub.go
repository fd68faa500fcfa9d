package extent

import (
	"maps"
	"slices"
	"time"

	"strake/internal/admission"
	"strake/internal/stream"
)

const (
	// This says how often everything is read, and is no protection for the disk: the scheduler is that.
	scrubBytesPerSecond = 4 << 20
	scrubFileCostBytes  = 64 << 10 // What opening a replica counts as.
	firstScrubAfter     = 30 * time.Second
	restBetweenScrubs   = time.Minute

	// A log with more pieces than this is busy, and so about to be deleted; reading
	// it would mean reading most of the journal.
	maxScrubbedPieces = 1024
)

func scrubTime(bytes int64) time.Duration {
	return time.Duration(bytes) * time.Second / scrubBytesPerSecond
}

// scrub reads every replica, slowly and for ever, to find damage before a reader does.
func (s *store) scrub() {
	for rest := firstScrubAfter; s.sleep(rest); rest = restBetweenScrubs {
		s.mu.Lock()
		ids := slices.Collect(maps.Keys(s.replicas))
		s.mu.Unlock()
		// Each run begins somewhere else, so a node that restarts often still covers everything.
		slices.Sort(ids)
		start := s.node.Boot % uint64(max(1, len(ids)))
		for _, id := range slices.Concat(ids[start:], ids[:start]) {
			if !s.worthScrubbing(id) {
				continue
			}
			_, _ = s.check(id, admission.Scrub) // The next pass tries again.
			if !s.sleep(scrubTime(scrubFileCostBytes)) {
				return
			}
		}
	}
}

func (s *store) worthScrubbing(id stream.ExtentID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.replicas[id]
	return r != nil && r.length > 0 && !r.damaged && len(r.pieces) <= maxScrubbedPieces
}
