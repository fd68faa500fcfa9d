package dashboard

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/wire"
)

const (
	notebookKey    = "dashboard/notebook"
	notebookFormat = 1
)

// notes are what one leader leaves for the next to show. Nothing else depends on them.
type notes struct {
	Leader     string       `cbor:"Leader"`
	Events     []Event      `cbor:"Events"` // Of the coordinators, oldest first. The list is replaced, never changed.
	LastBackup admin.Backup `cbor:"LastBackup"`
}

// Notebook keeps the notes. Until its term begins it is a coordinator.Follower.
type Notebook struct {
	mu    sync.Mutex
	notes notes
}

// Apply implements coordinator.Follower.
func (n *Notebook) Apply(op coordinator.Op) error {
	if op.Key != notebookKey {
		return nil
	}
	n.notes = notes{}
	if op.Value != nil && (len(op.Value) == 0 || op.Value[0] != notebookFormat || wire.Unmarshal(op.Value[1:], &n.notes) != nil) {
		return fmt.Errorf("%s is in a format that this version does not know", op.Key)
	}
	return nil
}

func (n *Notebook) read() notes {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.notes
}

// write changes the notes.
func (n *Notebook) write(term coordinator.Term, change func(*notes)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change(&n.notes)
	term.Submit(coordinator.Op{Key: notebookKey, Value: append([]byte{notebookFormat}, wire.Marshal(n.notes)...)})
}

func (r *Recorder) noteBackup(ctx context.Context, backup admin.GoodBackup) (rpc.None, error) {
	now := time.Now()
	r.notebook.write(r.term, func(n *notes) {
		// A date in the future is from a clock that was wrong, and must not hide every later backup.
		if began := now.Add(-backup.Took); !began.Before(n.LastBackup.Began) || n.LastBackup.Began.After(now) {
			n.LastBackup = admin.Backup{ID: backup.ID, Began: began}
		}
	})
	return rpc.None{}, r.term.Sync(ctx)
}

func (r *Recorder) tellNotes(context.Context, rpc.None) (admin.Notes, error) {
	told := admin.Notes{LastBackup: r.notebook.read().LastBackup}
	if closed := r.closed.Load(); closed != nil {
		told.ClosedAccounts = *closed
	}
	for name, limit := range r.knownAccounts().Limits {
		if limit.Full {
			told.FullAccounts = append(told.FullAccounts, name)
		}
	}
	slices.Sort(told.FullAccounts)
	return told, nil
}
