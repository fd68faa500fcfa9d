package dashboard

import (
	"context"
	"slices"
	"sync"
	"time"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/rpc"
)

const notesRecord coordinator.Record[notes] = "dashboard/notebook"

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
func (n *Notebook) Apply(op coordinator.Op) error { return notesRecord.Apply(op, &n.notes) }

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
	term.Submit(notesRecord.Set(n.notes))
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
	if rules := r.rules.Load(); rules != nil {
		told.HeldRules, told.StalledRules = rules.Held, rules.Stalled
	}
	for name, limit := range r.knownAccounts().Limits {
		if limit.Full {
			told.FullAccounts = append(told.FullAccounts, name)
		}
	}
	slices.Sort(told.FullAccounts)
	return told, nil
}
