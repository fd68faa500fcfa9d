package server

import (
	"time"

	"strake/internal/partition"
	"strake/internal/partition/server/maintenance"
	"strake/internal/rpc"
)

// This file decides whether a range can take a job now.

// A large write is rejected while the log is this far behind, since every later write would wait behind it.
const maxLogLag = 1500 * time.Millisecond

// offer reports whether the range has kept a job for later. If it has not, the job may start unless there is an error.
func (r *Range) offer(j *job) (kept bool, err error) {
	kept, err = r.queue.offer(j)
	if kept || err != nil || j.command.Effect == partition.Reads {
		return kept, err
	}
	kept = r.writes.Keep((*pacedWrite)(j))
	if kept {
		r.server.counters.stalled.Add(1)
	}
	return kept, nil
}

// isStalled reports whether a write to a range that serves must be rejected until a flush or a compaction has got further.
func (r *Range) isStalled(j *job) bool {
	if !r.life.isServing() { // It may have no tree yet.
		return false
	}
	bytes := j.request.Size()
	return !r.server.shared.TakesWrite(bytes) || r.writes.Rejects(bytes, !j.isInternal()) || bytes > maintenance.SmallWriteBytes && r.Log.Waited() > maxLogLag
}

// checkReady turns away a job that could only fail or wait without bound.
func (r *Range) checkReady(j *job) error {
	if !r.life.serves(j.command) {
		return r.life.notOwner()
	}
	if err := r.versions.Check(&j.request, false, &j.passed); err != nil {
		return err
	}
	s := r.server
	switch effect := j.command.Effect; {
	case effect == partition.Reads:
		return nil
	case effect == partition.Writes && s.config.Streams.Full():
		return rpc.Errorf(rpc.Full, "the cluster is out of disk space")
	case effect == partition.Writes && r.writes.Full.Load():
		return partition.ErrRangeFull
	case r.Log.Stuck():
		return rpc.Errorf(rpc.Unavailable, "range %d cannot reach three racks", r.assignment.Range)
	case r.isStalled(j):
		s.counters.stalled.Add(1)
		s.shared.TickNow.Notify()
		return rpc.Errorf(rpc.Unavailable, "range %d is waiting for its tables to be written", r.assignment.Range)
	}
	return nil
}

// pacedWrite implements maintenance.Write.
type pacedWrite job

func (w *pacedWrite) Size() int      { return w.request.Size() }
func (w *pacedWrite) Start()         { (*job)(w).start() }
func (w *pacedWrite) Fail(err error) { (*job)(w).fail(err) }
