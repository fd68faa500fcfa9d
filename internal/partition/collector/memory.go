package collector

import "golang.org/x/sync/semaphore"

const (
	// The scans that run at once share this part of a server's memory, and its one evacuation has that part.
	scansDivisor, evacuationDivisor = 8, 32

	// A scan has one step of its own, so that it never waits for another. It draws the rest a step at a time.
	scanStepBytes = 512 << 10

	// moveBytes is what one move takes, with its share of the planning.
	moveBytes = 160

	// minMoves is far more than the blocks of one append, so that every round has room for some whole ones.
	minMoves = 8192
)

// Memory is what the collectors of one server share. Less of it costs more passes over the rows, and changes no result.
type Memory struct {
	scans    *semaphore.Weighted
	maxMoves int
}

// ShareOf returns the collectors' part of a server's memory. The zero Memory is the least.
func ShareOf(serverBytes int64) Memory {
	return Memory{semaphore.NewWeighted(serverBytes / scansDivisor), int(serverBytes / evacuationDivisor / moveBytes)}
}

// allowance is the memory of one scan.
type allowance struct {
	from       Memory
	drawnBytes int64
}

// covers draws more if that is needed, and free.
func (a *allowance) covers(bytes int) bool {
	for int64(bytes) > scanStepBytes+a.drawnBytes {
		if a.from.scans == nil || !a.from.scans.TryAcquire(scanStepBytes) {
			return false
		}
		a.drawnBytes += scanStepBytes
	}
	return true
}

func (a *allowance) release() {
	if a.drawnBytes > 0 {
		a.from.scans.Release(a.drawnBytes)
		a.drawnBytes = 0
	}
}
