package backup

import (
	"context"
	"slices"
	"sync"

	"strake/internal/coordinator"
	"strake/internal/rpc"
)

// The coordinators list the backups that the cluster has begun in each place. Nothing else tells it from a copy
// of itself that has the same addresses. As a row, the list would stop backups whenever writes are refused.
const begunRecords coordinator.Records[[]string] = "backups/" // By the place's ID.

// recentBackups are remembered though the place does not list them, as it may yet.
const recentBackups = 64

// NoteBackup answers, in order, with the IDs of the backups that the cluster has begun in a place. It can be repeated.
var NoteBackup = rpc.Procedure[BackupNote, []string]{ID: 0x0621, Name: "accounts.note-backup"}

// BackupNote is the argument of NoteBackup.
type BackupNote struct {
	Place  string   `cbor:"Place"`
	Begun  string   `cbor:"Begun"`  // With none, nothing is changed.
	Listed []string `cbor:"Listed"` // All that the place has, in order.
}

// RegisterService answers for a Register on a coordinator, through any number of terms.
type RegisterService struct {
	leaderState coordinator.LeaderState[Register]
}

// NewRegisterService registers the procedure.
func NewRegisterService(endpoint *rpc.Endpoint) *RegisterService {
	s := new(RegisterService)
	coordinator.Serve(endpoint, &s.leaderState, NoteBackup, (*Register).noteBackup)
	return s
}

// Register has those lists. Until it leads it is a coordinator.Follower.
type Register struct {
	service *RegisterService
	term    coordinator.Term

	mu      sync.Mutex
	backups map[string][]string // By place. A list is replaced, never changed.
}

// Standby returns a register with no state.
func (s *RegisterService) Standby() *Register {
	return &Register{service: s, backups: map[string][]string{}}
}

// Apply implements coordinator.Follower.
func (r *Register) Apply(op coordinator.Op) error { return begunRecords.Apply(op, r.backups) }

// Lead has the register answer until term ends.
func (r *Register) Lead(term coordinator.Term) {
	r.term = term
	r.service.leaderState.Occupy(term, r)
}

// noteBackup does not wait for the mirror. A backup that a rebuild forgets is only kept for longer.
func (r *Register) noteBackup(ctx context.Context, note BackupNote) ([]string, error) {
	r.mu.Lock()
	ids := r.backups[note.Place]
	if note.Begun != "" {
		ids = note.applyTo(ids)
		r.backups[note.Place] = ids
		r.term.Submit(begunRecords.Of(note.Place).Set(ids))
	}
	r.mu.Unlock()
	return ids, r.term.Sync(ctx)
}

func (n BackupNote) applyTo(ids []string) []string {
	kept := []string{n.Begun}
	for i, id := range ids {
		if _, listed := slices.BinarySearch(n.Listed, id); listed || i >= len(ids)-recentBackups {
			kept = append(kept, id)
		}
	}
	slices.Sort(kept)
	return slices.Compact(kept)
}
