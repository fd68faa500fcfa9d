package server

import (
	"strake/internal/invariant"
	"strake/internal/partition/attempts"
	"strake/internal/partition/server/rangetime"
)

// This file has the commit pipeline's side of checkpoints: starting from one, and saying what the next one covers.

// restore starts the pipeline, the clock and the minimum versions from a checkpoint, whose tables are in the tree.
// It replaces whatever a standby has restored and replayed.
func (p *commitPipeline) restore(from *checkpointRecord, tree memtable) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.memtable = tree
	p.applied, p.durable, p.frozen, p.flushed = from.Logged, from.Logged, from.Logged, from.Logged
	p.clock.Restore(rangetime.Moment{Run: from.Clock, Offset: from.Offset}, from.Stored)
	p.versions.restoreLocked(from)
	p.outbox.Restore(from.Outbox)
	p.attempts = attempts.Open(p.life.assignment, from.Attempts, p.readClock().Uptime)
	p.unflushed.bytes = 0
	clear(p.discards)
	p.flushWanted.Clear()
}

// replay applies the next record that the checkpoint does not cover.
func (p *commitPipeline) replay(record *record) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if record.attempt != 0 {
		p.attempts.Inherit(record.attempt, record.reply)
	}
	p.clock.Replay(record.at)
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

// freeze sets the active memtable aside. Whatever is in a table is visible to reads,
// so the caller must not flush it until durable has given nil.
func (p *commitPipeline) freeze() (durable <-chan error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.memtable.Freeze()
	p.attempts.Freeze()
	p.outbox.Freeze()
	p.frozen = p.applied
	p.unflushed.bytes, p.unflushed.frozenBytes = 0, p.unflushed.frozenBytes+p.unflushed.bytes
	p.flushWanted.Clear() // Whatever asked for a checkpoint until now gets this one.
	return p.whenDurableLocked()
}

// markFlushed notes that all that was frozen is in tables.
func (p *commitPipeline) markFlushed() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.frozen > p.durable {
		invariant.Broken("range %d has flushed record %d, and only %d are durable", p.life.assignment.Range, p.frozen, p.durable)
	}
	p.flushed, p.unflushed.frozenBytes = p.frozen, 0
	p.attempts.Flush()
	p.outbox.MarkFlushed()
}

// nextCheckpoint returns all of a checkpoint record but the manifest of its tables.
func (p *commitPipeline) nextCheckpoint() checkpointRecord {
	p.mu.Lock()
	defer p.mu.Unlock()
	next := checkpointRecord{Format: checkpointFormat, Logged: p.flushed, NextExpiry: rangetime.TicksOf(p.blobs.NextExpiry()), Attempts: p.attempts.Flushed()}
	latest := p.clock.Latest()
	next.Clock, next.Offset, next.Stored = latest.Run, latest.Offset, p.clock.LastStored()
	p.versions.saveLocked(&next)
	next.Outbox = p.outbox.InTables()
	return next
}

// markCheckpointed notes that a record from nextCheckpoint has been committed.
func (p *commitPipeline) markCheckpointed(committed *checkpointRecord) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.discards.forgetThrough(committed.Logged)
	p.versions.noteCheckpoint(committed.Logged)
}

// unflushedWrites describes the part of the log that no table covers.
func (p *commitPipeline) unflushedWrites() unflushedWrites {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.unflushed
}

func (p *commitPipeline) lastDurable() uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.durable
}
