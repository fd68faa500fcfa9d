package server

import (
	"strake/internal/invariant"
	"strake/internal/partition/attempts"
	"strake/internal/partition/server/maintenance"
	"strake/internal/partition/server/rangetime"
	"strake/internal/partition/server/records"
	"strake/internal/wire"
)

// This file has the commit pipeline's side of checkpoints: starting from one, and saying what the next one covers.

// restore starts the pipeline, the clock and the minimum versions from a checkpoint, whose tables are in the tree.
// It replaces whatever a standby has restored and replayed.
func (p *commitPipeline) restore(from *records.Checkpoint, tree memtable) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.memtable = tree
	p.applied, p.durable, p.frozen, p.flushed = from.Logged, from.Logged, from.Logged, from.Logged
	p.clock.Restore(rangetime.Moment{Run: from.Clock, Offset: from.Offset}, from.Stored)
	p.versions.RestoreLocked(from)
	p.outbox.Restore(from.Outbox)
	p.attempts = attempts.Open(p.life.assignment, from.Attempts, p.readClock().Uptime)
	p.unflushed.Bytes = 0
	clear(p.discards)
	p.flushWanted.Clear()
}

// replay applies the next record that the checkpoint does not cover.
func (p *commitPipeline) replay(record *records.Record) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if record.Attempt != 0 {
		p.attempts.Inherit(record.Attempt, record.Reply)
	}
	p.clock.Replay(record.At)
	return p.applyLocked(record)
}

// endReplay makes all that was replayed visible, and takes the log that continues from there.
func (p *commitPipeline) endReplay(log recordLog, blobs blobWatcher) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.log, p.blobs = log, blobs
	p.durable, p.inherited = p.applied, p.applied
	p.memtable.SetDurable(p.durable)
	p.outbox.EndReplay(p.clock.Latest().Timestamp())
}

// appliedAttempts is partition.Yielded.Attempts.
func (p *commitPipeline) appliedAttempts() []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	return wire.Marshal(p.attempts.Applied())
}

// inheritFromSplit follows the replay of a shared log. It takes the last owner's appliedAttempts, or nil.
func (p *commitPipeline) inheritFromSplit(encoded []byte) {
	applied := new(attempts.Horizon)
	if wire.Unmarshal(encoded, applied) != nil {
		applied = nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.attempts.InheritFromSplit(applied)
}

// Freeze sets the active memtable aside. Whatever is in a table is visible to reads,
// so the caller must not flush it until durable has given nil.
func (p *commitPipeline) Freeze() (durable <-chan error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.memtable.Freeze()
	p.attempts.Freeze()
	p.outbox.Freeze()
	p.frozen = p.applied
	p.unflushed.Bytes, p.unflushed.FrozenBytes = 0, p.unflushed.FrozenBytes+p.unflushed.Bytes
	p.flushWanted.Clear() // Whatever asked for a checkpoint until now gets this one.
	return p.whenDurableLocked()
}

// MarkFlushed notes that all that was frozen is in tables.
func (p *commitPipeline) MarkFlushed() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.frozen > p.durable {
		invariant.Broken("range %d has flushed record %d, and only %d are durable", p.life.assignment.Range, p.frozen, p.durable)
	}
	p.flushed, p.unflushed.FrozenBytes = p.frozen, 0
	p.attempts.Flush()
	p.outbox.MarkFlushed()
}

// NextCheckpoint returns all of a checkpoint record but the manifest of its tables.
func (p *commitPipeline) NextCheckpoint() records.Checkpoint {
	p.mu.Lock()
	defer p.mu.Unlock()
	next := records.Checkpoint{Format: records.CheckpointFormat, Logged: p.flushed, NextExpiry: rangetime.TicksOf(p.blobs.NextExpiry()), Attempts: p.attempts.Flushed()}
	latest := p.clock.Latest()
	next.Clock, next.Offset, next.Stored = latest.Run, latest.Offset, p.clock.LastStored()
	p.versions.SaveLocked(&next)
	next.Outbox = p.outbox.InTables()
	return next
}

// MarkCheckpointed notes that a record from NextCheckpoint has been committed.
func (p *commitPipeline) MarkCheckpointed(committed *records.Checkpoint) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.discards.forgetThrough(committed.Logged)
	p.versions.NoteCheckpoint(committed.Logged)
}

// Unflushed describes the part of the log that no table covers.
func (p *commitPipeline) Unflushed() maintenance.Unflushed {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.unflushed
}

func (p *commitPipeline) lastDurable() uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.durable
}

func (p *commitPipeline) LastFrozenRecord() uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.frozen
}
