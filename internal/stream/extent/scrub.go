package extent

import (
	"maps"
	"slices"
	"time"

	"strake/internal/stream"
)

const (
	scrubBytesPerSecond = 4 << 20
	scrubFileCostBytes  = 64 << 10 // What opening a replica counts as.
	firstScrubAfter     = 30 * time.Second
	restBetweenScrubs   = time.Minute

	// A log with more pieces than this is busy, and so about to be deleted; reading
	// it would mean reading most of the journal.
	maxScrubbedPieces = 1024
)

// scrub reads every replica, slowly and for ever, to find damage before a reader does.
func (n *Node) scrub() {
	for rest := firstScrubAfter; n.sleep(rest); rest = restBetweenScrubs {
		n.mu.Lock()
		ids := slices.Collect(maps.Keys(n.replicas))
		n.mu.Unlock()
		// Each run begins somewhere else, so a node that restarts often still covers everything.
		slices.Sort(ids)
		start := n.config.Boot % uint64(max(1, len(ids)))
		for _, id := range slices.Concat(ids[start:], ids[:start]) {
			if !n.worthScrubbing(id) {
				continue
			}
			_, _ = n.check(id, scrubBytesPerSecond) // The next pass tries again.
			if !n.sleep(time.Second * scrubFileCostBytes / scrubBytesPerSecond) {
				return
			}
		}
	}
}

func (n *Node) worthScrubbing(id stream.ExtentID) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	r := n.replicas[id]
	return r != nil && r.length > 0 && !r.damaged && len(r.pieces) <= maxScrubbedPieces
}
