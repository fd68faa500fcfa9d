// Package mirror keeps a copy of the managers' state on the extent nodes, from which the
// coordinators can be rebuilt if they lose all their disks.
//
// The leader appends each committed change, and now and then a snapshot, to a replica on one node in
// each of four racks (replicas.go, snapshots.go). These are ordinary log extents, so they share the syncs and
// the checksums of a node's journal. But their IDs lie apart, and the managers have no record of
// them: each entry says what it is, and Read finds them by asking every node (read.go).
//
// Invariants:
//  1. Only committed changes are mirrored, so copies never disagree, whichever leader wrote them.
//  2. A Sync returns once replicas in a quorum of racks have every change that it covers. It does not
//     wait if too few racks are up for a quorum, nor for longer than syncPatience.
//  3. A replica is never repaired. It is replaced by one that starts at the present change, and
//     a new snapshot follows.
//  4. Earlier replicas are deleted only when later ones hold a snapshot and every change since.
package mirror

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
	"strake/internal/wire"
)

const (
	tickInterval = 250 * time.Millisecond
	noteInterval = 500 * time.Millisecond

	// syncPatience keeps the managers working while no node can write, as when every disk is full.
	syncPatience = time.Second

	// maxQueuedBytes of entries wait for replicas. Later changes stay with the coordinators meanwhile.
	maxQueuedBytes = 8 << 20

	recordKey = "mirror"
)

// record is what one term tells the next.
type record struct {
	Reserved      stream.ExtentID // No replica has this ID, or a higher one.
	Through       uint64          // The mirror could rebuild the state as of this change, unless it is 0.
	SnapshotBytes int
}

// Standby follows the mirror's own record, and is a coordinator.Follower.
type Standby struct{ record record }

// Apply implements coordinator.Follower.
func (s *Standby) Apply(op coordinator.Op) error {
	if op.Key != recordKey {
		return nil
	}
	if err := wire.Unmarshal(op.Value, &s.record); err != nil {
		return fmt.Errorf("record %q: %w", op.Key, err)
	}
	return nil
}

// Config is what a Mirror needs.
type Config struct {
	Endpoint *rpc.Endpoint
	Log      *slog.Logger

	// Nodes lists those that may hold a replica, in a slice that is the caller's to change.
	Nodes func() []coordinator.Member
}

// Mirror is a coordinator.Term whose Sync also waits for the extent nodes.
type Mirror struct {
	coordinator.Term
	config    Config
	committed wait.Signal // There are changes to queue.
	troubled  wait.Signal // There are too few replicas, or a Sync is held up.

	placing wait.Slots // Held while replicas are chosen.
	random  *rand.Rand
	nextID  stream.ExtentID

	mu        sync.Mutex
	record    record
	progress  chan struct{} // Closed, and replaced, whenever the queue or its replicas change.
	replicas  []*replica
	quorum    int // Of racks.
	lastBegun time.Time
	shunned   map[string]time.Time // By node ID, until when.
	queue

	queued   uint64 // The last change that has entered the queue,
	mirrored uint64 // the last that is durable,
	excused  uint64 // and the last that a Sync has given up waiting for.
	snapshots
}

// Lead returns the term that the managers should use. Its Sync needs Run.
func (s *Standby) Lead(term coordinator.Term, config Config) *Mirror {
	m := &Mirror{
		Term: term, config: config, committed: wait.NewSignal(), troubled: wait.NewSignal(),
		placing: wait.NewSlots(1), random: rand.New(rand.NewPCG(uint64(term.Epoch()), 0)),
		record: s.record, quorum: leastQuorum, progress: make(chan struct{}), shunned: map[string]time.Time{},
	}
	// A forced recovery may have taken the state back, so the changes in the mirror no longer lead up to it.
	if first := stream.FirstMirrorID + stream.ExtentID(term.Epoch().Floor()); m.record.Reserved <= first {
		m.record.Reserved, m.record.Through = first, 0
	}
	m.nextID, m.queued, m.mirrored, m.shortSince = m.record.Reserved, m.record.Through, m.record.Through, time.Now()
	if m.record.Through == 0 {
		m.skipLocked()
	}
	return m
}

// Run works until the term ends.
func (m *Mirror) Run() {
	go m.keepReplicas()
	go m.keepSnapshots()
	go func() {
		for range wait.Beats(m.Context(), noteInterval) {
			m.noteProgress()
		}
	}()
	for ctx := m.Context(); ctx.Err() == nil; wait.Within(ctx, m.committed, tickInterval) {
		m.queueChanges()
	}
}

// Sync implements coordinator.Term.
func (m *Mirror) Sync(ctx context.Context) error {
	if err := m.Term.Sync(ctx); err != nil {
		return err
	}
	wanted := m.Committed()
	m.committed.Notify()
	width := m.width()
	if width < Width {
		m.troubled.Notify()
	}
	for began := time.Now(); time.Since(began) < syncPatience; m.troubled.Notify() {
		if width < leastQuorum && len(racksOf(m.config.Nodes())) < leastQuorum || m.awaitChange(ctx, wanted) {
			return nil
		}
		if ctx.Err() != nil || m.Context().Err() != nil {
			return rpc.Errorf(rpc.Unknown, "change %d has yet to reach the extent nodes", wanted)
		}
	}
	m.config.Log.Warn("going on with a change that the extent nodes have yet to mirror", "change", wanted)
	m.change(func() { m.excused = max(m.excused, wanted) })
	return nil
}

// awaitChange waits only for as long as a replica may hold the others up.
func (m *Mirror) awaitChange(ctx context.Context, sequence uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, blockingAfter)
	defer cancel()
	return m.await(ctx, func() bool { return sequence <= max(m.mirrored, m.excused) })
}

// queueChanges reads the committed changes back, which at first includes those that the last term may not have mirrored.
func (m *Mirror) queueChanges() {
	ctx := m.Context()
	for m.queued < m.Committed() && m.await(ctx, func() bool { return m.queuedBytes < maxQueuedBytes }) {
		ops, err := m.Change(ctx, m.queued+1)
		if ctx.Err() != nil { // A skip would pass the change off as mirrored.
			return
		}
		m.change(func() {
			if err != nil {
				m.config.Log.Info("the mirror has missed a change, and needs a new snapshot", "error", err)
				m.skipLocked()
				return
			}
			m.queued++
			m.push(entry{Kind: changeEntry, Sequence: m.queued, Ops: ops})
			m.changeBytes += len(ops) + entryOverheadBytes
		})
	}
}

// skipLocked goes on from the present change, and leaves those before it to the next snapshot.
func (m *Mirror) skipLocked() {
	m.queued = m.Committed()
	m.mirrored, m.gapEnd = m.queued, m.queued+1
}

// noteProgress spares the next term from sending everything again. The note is itself a change, which needs no note.
func (m *Mirror) noteProgress() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.gapEnd == 0 && m.mirrored > m.record.Through+1 {
		m.record.Through = m.mirrored
		m.submitRecordLocked()
	}
}

func (m *Mirror) submitRecordLocked() {
	m.Submit(coordinator.Op{Key: recordKey, Value: wire.Marshal(m.record)})
}

// change runs step under the lock, and wakes whoever awaits it.
func (m *Mirror) change(step func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	step()
	m.advanceLocked()
	close(m.progress)
	m.progress = make(chan struct{})
}

// await calls holds under the lock until it does, or ctx or the term ends.
func (m *Mirror) await(ctx context.Context, holds func() bool) bool {
	for {
		m.mu.Lock()
		done, progress := holds(), m.progress
		m.mu.Unlock()
		if done {
			return true
		}
		select {
		case <-progress:
		case <-ctx.Done():
			return false
		case <-m.Context().Done():
			return false
		}
	}
}
