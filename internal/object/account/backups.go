package account

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/wire"
)

// The Register also lists the backups that the cluster has begun in each place. Nothing else tells it from a copy
// of itself that has the same addresses. As a row, the list would stop backups whenever writes are refused.
const (
	backupsPrefix = "backups/" // And the place's ID.
	backupsFormat = 1

	// recentBackups are remembered though the place does not list them, as it may yet.
	recentBackups = 64
)

// NoteBackup answers, in order, with the IDs of the backups that the cluster has begun in a place. It can be repeated.
var NoteBackup = rpc.Procedure[BackupNote, []string]{ID: 0x0621, Name: "accounts.note-backup"}

// BackupNote is the argument of NoteBackup.
type BackupNote struct {
	Place  string   `cbor:"Place"`
	Begun  string   `cbor:"Begun"`  // With none, nothing is changed.
	Listed []string `cbor:"Listed"` // All that the place has, in order.
}

// Apply implements coordinator.Follower. It passes over other keys, such as accounts/version, which format 6 has left.
func (r *Register) Apply(op coordinator.Op) error {
	place, ok := strings.CutPrefix(op.Key, backupsPrefix)
	if !ok {
		return nil
	}
	var ids []string
	if len(op.Value) == 0 || op.Value[0] != backupsFormat || wire.Unmarshal(op.Value[1:], &ids) != nil {
		return fmt.Errorf("%s is in a format that this version does not know", op.Key)
	}
	r.backups[place] = ids
	return nil
}

// noteBackup does not wait for the mirror. A backup that a rebuild forgets is only kept for longer.
func (r *Register) noteBackup(ctx context.Context, note BackupNote) ([]string, error) {
	r.mu.Lock()
	ids := r.backups[note.Place]
	if note.Begun != "" {
		ids = note.applyTo(ids)
		r.backups[note.Place] = ids
		r.term.Submit(coordinator.Op{Key: backupsPrefix + note.Place, Value: append([]byte{backupsFormat}, wire.Marshal(ids)...)})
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
