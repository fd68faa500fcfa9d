package coordinator

// Format 6 had no lineage, and the epochs of its recoveries are still on disks. Two recoveries that knew nothing of each other
// could have one number, so each began at a random place in the first half of its stride. That tells them apart.
const (
	recoveryPlaces = RecoveryStride / 2
	rivalDistance  = 1 << 20 // More terms than any node misses.

	// RecoverySkip is how many numbers a recovery at format 6 skipped at least, if it could not be sure of the last.
	RecoverySkip = 64
)

// AtRandomPlace is the first epoch of a recovery at format 6, given the first that it would have now.
func (e Epoch) AtRandomPlace(random uint64) Epoch { return e + Epoch(random%recoveryPlaces) }

// Rivals reports whether two terms follow different recoveries with the same number, of which one at least was at format 6.
// Neither supersedes the other.
func (e Epoch) Rivals(other Epoch) bool {
	return e.Recovery() > 0 && e.Recovery() == other.Recovery() && max(e, other)-min(e, other) > rivalDistance
}
