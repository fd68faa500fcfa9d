package extent

import (
	"log/slog"
	"maps"
	"slices"
	"sync"

	"strake/internal/coordinator"
	"strake/internal/stream"
	"strake/internal/stream/extent/journal"
	"strake/internal/wait"
)

// managerNote stands for the manager's epoch among the notes. No extent has this ID.
const managerNote stream.ExtentID = 0

// replicaTable is the state in memory of the replicas on one disk. It does no I/O: it lists the notes
// that the journal writer must record, and the files that the reclaimer must remove.
type replicaTable struct {
	log *slog.Logger

	// mu guards the fields below and every replica. It also guards the fields of other parts that
	// change together with a replica, and those say so. It is never held across I/O.
	mu       wait.SpinMutex
	replicas map[stream.ExtentID]*replica
	drained  sync.Cond // Broadcast when an unwritable replica has no more appends in flight.

	noted      map[stream.ExtentID]*replica // The replicas that are not yet sealed files, and so need a note.
	staleNotes map[stream.ExtentID]bool     // The notes that the next group commit must write.
	manager    coordinator.Epoch            // The highest epoch that a stream manager has shown.
	inherited  bool                         // Only the node's other disks have been shown any, so the note says none.

	damaged  map[stream.ExtentID]bool
	mended   []*replica // These are no longer damaged, though their files' names may say so.
	mendings uint64     // How many replicas have been mended since the disk was opened.

	generation uint64  // The highest generation in any file's name.
	fileBytes  int64   // The sum of the replicas' fileBytes.
	garbage    []*file // The files that wait to be removed.
	logCache   logCache

	appends, appendedBytes int64 // These count the appends that were synced.
}

func newReplicaTable(log *slog.Logger, logCacheBytes int64) *replicaTable {
	t := &replicaTable{
		log:        log,
		replicas:   map[stream.ExtentID]*replica{},
		noted:      map[stream.ExtentID]*replica{},
		staleNotes: map[stream.ExtentID]bool{},
		damaged:    map[stream.ExtentID]bool{},
		logCache:   logCache{limit: logCacheBytes},
	}
	t.drained.L = &t.mu
	return t
}

func (t *replicaTable) has(id stream.ExtentID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.replicas[id] != nil
}

// ids lists the replicas in order.
func (t *replicaTable) ids() []stream.ExtentID {
	t.mu.Lock()
	ids := slices.Collect(maps.Keys(t.replicas))
	t.mu.Unlock()
	slices.Sort(ids)
	return ids
}

// states lists the replicas in no order.
func (t *replicaTable) states() []stream.ReplicaState {
	t.mu.Lock()
	defer t.mu.Unlock()
	states := make([]stream.ReplicaState, 0, len(t.replicas))
	for _, r := range t.replicas {
		states = append(states, r.state())
	}
	return states
}

// newGenerationLocked returns a number that no file on the disk has in its name.
func (t *replicaTable) newGenerationLocked() uint64 {
	t.generation++
	return t.generation
}

func (t *replicaTable) addLocked(r *replica) {
	r.checkNew(t.replicas[r.id])
	t.replicas[r.id] = r
	t.fileBytes += r.fileBytes
}

func (t *replicaTable) removeLocked(r *replica) {
	r.gone, r.writable, r.pieces = true, false, nil
	t.fileBytes -= r.fileBytes
	t.logCache.forget(&r.cached)
	t.garbage = append(t.garbage, r.file)
	t.forgetLocked(r)
	delete(t.replicas, r.id)
	delete(t.damaged, r.id)
}

// discard deletes a replica of which another disk has a better one.
func (t *replicaTable) discard(id stream.ExtentID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if r := t.replicas[id]; r != nil {
		t.removeLocked(r)
	}
}

// noteLocked has the next group commit record the replica's present state.
func (t *replicaTable) noteLocked(r *replica) {
	t.noted[r.id], t.staleNotes[r.id] = r, true
}

// forgetLocked has the next group commit record that the journal knows nothing of the replica.
func (t *replicaTable) forgetLocked(r *replica) {
	if t.noted[r.id] == r {
		delete(t.noted, r.id)
		t.staleNotes[r.id] = true
	}
}

// ownManagerLocked is zero for a disk that has been empty since a manager last addressed its node.
func (t *replicaTable) ownManagerLocked() coordinator.Epoch {
	if t.inherited {
		return 0
	}
	return t.manager
}

// renewNotesLocked has the next group commit write every note again.
func (t *replicaTable) renewNotesLocked() {
	t.staleNotes[managerNote] = true
	for id := range t.noted {
		t.staleNotes[id] = true
	}
}

// takeNotesLocked adds to a batch the present state of all that has changed since the last call, and returns the IDs.
func (t *replicaTable) takeNotesLocked(batch *journal.Batch) []stream.ExtentID {
	if len(t.staleNotes) == 0 {
		return nil
	}
	ids := slices.Sorted(maps.Keys(t.staleNotes))
	clear(t.staleNotes)
	for _, id := range ids {
		switch r := t.noted[id]; {
		case id == managerNote:
			batch.Add(journal.Record{Type: recordManager, Offset: int64(t.ownManagerLocked())})
		case r == nil:
			batch.Add(journal.Record{Type: recordForget, Extent: uint64(id)})
		default:
			batch.Add(noteRecord(r))
		}
	}
	return ids
}

// concludeLocked accounts for appends that were synced, or else failed. A failure
// must cover every append in flight on their replicas.
func (t *replicaTable) concludeLocked(appends []pendingAppend, err error) {
	for _, a := range appends {
		r := a.replica
		if err == nil {
			r.checkSynced(a.offset, a.size)
			r.length = a.offset + a.size
			t.appends++
			t.appendedBytes += a.size
		} else {
			r.end = r.length
		}
		r.inFlight--
		if r.inFlight == 0 && !r.writable {
			t.drained.Broadcast()
		}
	}
}

// stopAppendsLocked makes replicas unwritable, and waits until their lengths
// are final. It gives up the lock while waiting.
func (t *replicaTable) stopAppendsLocked(ids []stream.ExtentID) {
	t.drainLocked(ids, func() bool { return false })
}

// drainLocked is stopAppendsLocked, but leaves appends in flight if giveUp says so.
func (t *replicaTable) drainLocked(ids []stream.ExtentID, giveUp func() bool) {
	for {
		inFlight := 0
		for _, id := range ids {
			if r := t.replicas[id]; r != nil {
				r.writable = false
				inFlight += r.inFlight
				if r.stopWaiting != nil {
					r.stopWaiting(errFencedWhileWaiting)
				}
			}
		}
		if inFlight == 0 || giveUp() {
			return
		}
		t.drained.Wait()
	}
}

// wakeDrains has every drainLocked ask its giveUp again.
func (t *replicaTable) wakeDrains() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.drained.Broadcast()
}

// setFileBytesLocked records that the file durably holds the replica's first size bytes.
func (t *replicaTable) setFileBytesLocked(r *replica, size int64) {
	if r.gone {
		return
	}
	t.fileBytes += size - r.fileBytes
	r.fileBytes = size
	if moved := countBelow(r.pieces, size); moved > 0 {
		r.pieces = slices.Clone(r.pieces[moved:])
	}
	t.noteLocked(r)
}

// sealLocked fixes the length of a replica that has at least that much.
func (t *replicaTable) sealLocked(r *replica, length int64) {
	r.checkFinal()
	r.sealed, r.length = true, length
	r.pieces = r.pieces[:countBelow(r.pieces, length)]
	t.setFileBytesLocked(r, min(r.fileBytes, length))
}

// damageLocked records that only the first goodBytes of a replica can be trusted, in later runs too.
func (t *replicaTable) damageLocked(r *replica, goodBytes int64, cause error) {
	t.distrustLocked(r, goodBytes, cause)
	if r.gone || r.lost && r.keptBytes <= goodBytes {
		return
	}
	r.lost, r.keptBytes = true, goodBytes
	if t.noted[r.id] == r {
		t.noteLocked(r)
	}
}

// distrustLocked has a replica count as damaged for this run only, since the rest could not be read.
func (t *replicaTable) distrustLocked(r *replica, goodBytes int64, cause error) {
	r.findings++
	if r.gone || r.damaged && r.goodBytes <= goodBytes {
		return
	}
	if !r.damaged {
		t.log.Warn("a replica is damaged, and will be replaced", "extent", r.id, "good_bytes", goodBytes, "error", cause)
	}
	r.damaged, r.goodBytes, r.writable = true, goodBytes, false
	t.damaged[r.id] = true
}

// mendLocked has a sealed file count as good again, since every block of it has been read and is right.
func (t *replicaTable) mendLocked(r *replica) {
	t.log.Info("a replica that was found damaged reads whole again", "extent", r.id)
	r.damaged, r.lost = false, false
	delete(t.damaged, r.id)
	t.mended = append(t.mended, r)
	t.mendings++
}

// markableLocked reports whether r is a sealed file that was found damaged. Its name must say so, since it has no note.
func (t *replicaTable) markableLocked(r *replica) bool {
	return r != nil && r.lost && r.sealed && t.noted[r.id] != r
}

func (t *replicaTable) markableReplicasLocked() (found []*replica) {
	for _, id := range slices.Sorted(maps.Keys(t.damaged)) {
		if r := t.replicas[id]; t.markableLocked(r) {
			found = append(found, r)
		}
	}
	return found
}

// staleMarksLocked says, of each file whose name is wrong, whether it should have the mark of damage.
func (t *replicaTable) staleMarksLocked() map[*replica]bool {
	t.mended = slices.DeleteFunc(t.mended, func(r *replica) bool { return r.gone || !r.marked })
	wanted := map[*replica]bool{}
	for _, r := range append(t.markableReplicasLocked(), t.mended...) {
		if r.marked != r.lost {
			wanted[r] = r.lost
		}
	}
	return wanted
}
