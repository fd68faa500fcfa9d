package extent

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"strake/internal/admission"
)

// rereadInterval is long, since repair replaces a damaged replica far sooner if it can.
const rereadInterval = 5 * time.Minute

// markableLocked reports whether r is a sealed file that was found damaged. Its name must say so, since it has no note.
func (s *store) markableLocked(r *replica) bool {
	return r != nil && r.lost && r.sealed && s.noted[r.id] != r
}

func (s *store) markableReplicasLocked() (found []*replica) {
	for _, id := range slices.Sorted(maps.Keys(s.damaged)) {
		if r := s.replicas[id]; s.markableLocked(r) {
			found = append(found, r)
		}
	}
	return found
}

// markDamage puts the damage of sealed files in their names, and takes it out of those that have been mended.
// Otherwise they would count as good after a restart. A copy that replaces one has a name of its own.
func (s *store) markDamage() (failures error) {
	wanted := s.staleMarks()
	for r, damaged := range wanted {
		err := s.files.rename(r.file, func(name *fileName) { name.damaged = damaged })
		if err != nil && !errors.Is(err, errFileGone) && !errors.Is(err, fs.ErrNotExist) {
			failures = errors.Join(failures, err)
			continue
		}
		s.mu.Lock()
		r.marked = damaged
		s.mu.Unlock()
	}
	if len(wanted) == 0 {
		return nil
	}
	return errors.Join(failures, s.files.syncNames())
}

// staleMarks says, of each file whose name is wrong, whether it should have the mark.
func (s *store) staleMarks() map[*replica]bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mended = slices.DeleteFunc(s.mended, func(r *replica) bool { return r.gone || !r.marked })
	wanted := map[*replica]bool{}
	for _, r := range append(s.markableReplicasLocked(), s.mended...) {
		if r.marked != r.lost && s.failure == nil {
			wanted[r] = r.lost
		}
	}
	return wanted
}

// rereadMarked finds the files whose bad read was a passing fault. One of them may be an extent's last replica.
func (s *store) rereadMarked() {
	for running := true; running; running = s.sleep(rereadInterval) {
		s.mu.Lock()
		marked := s.markableReplicasLocked()
		s.mu.Unlock()
		for _, r := range marked {
			_, _ = s.check(r.id, admission.Repair) // The next round tries again.
		}
	}
}

// mendLocked has a sealed file count as good again, since every block of it has been read and is right.
func (s *store) mendLocked(r *replica) {
	s.log.Info("a replica that was found damaged reads whole again", "extent", r.id)
	r.damaged, r.lost = false, false
	delete(s.damaged, r.id)
	s.mended = append(s.mended, r)
	s.mendings++
}
