package server

import (
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"strake/internal/buffer"
	"strake/internal/partition"
	"strake/internal/rpc"
)

// job is one command on its way through the server.
type job struct {
	r       *Range
	command *partition.Command
	request partition.Request
	arrived time.Duration

	waitedInLine bool // See workers.

	// A job comes from a caller, through the gate, or from the collector.
	call     rpc.Call
	pass     pass
	finished func(error)

	reply   []byte
	refusal *partition.Refusal
}

// answer is a job whose result may be given once a record is durable.
type answer struct {
	job      *job
	sequence uint64
	wrote    bool
}

// receive is where a request enters the server.
func (s *Server) receive(call rpc.Call, body []byte) {
	j, err := s.admit(call, call.Keep(body))
	if err != nil {
		call.Fail(err)
		return
	}
	if j.r.state() != partition.Serving {
		if held, err := j.r.hold(j); held {
			return
		} else if err != nil {
			j.fail(err)
			return
		}
	}
	s.workers.start(j)
}

func (s *Server) admit(call rpc.Call, body []byte) (*job, error) {
	envelope, err := partition.ParseEnvelope(body)
	command := s.commands[envelope.Op]
	if err != nil || command == nil {
		return nil, rpc.Errorf(rpc.Invalid, "malformed or unknown command %#02x", envelope.Op)
	}
	r, err := s.find(envelope.Claim)
	if err != nil {
		return nil, err
	}
	request := envelope.Request
	if !r.bounds.Contains(request.Key) {
		return nil, rpc.Errorf(rpc.NotOwner, "the key is outside range %d", r.claim.Range)
	}
	now := s.clock.uptime()
	pass, err := s.gate.enter(request.Key, len(body), now)
	if err != nil {
		s.counters.shed.Add(1)
		r.load.charge(request.Key, usage{bytes: len(body)}, now)
		return nil, err
	}
	s.counters.commands.Add(1)
	return &job{r: r, command: command, request: request, arrived: now, call: call, pass: pass}, nil
}

// run takes a job as far as it can go without waiting for the log.
func (j *job) run(tx *tx) {
	r := j.r
	now := r.server.clock.uptime()
	if err := r.checkReady(j); err != nil {
		j.fail(err)
		return
	}
	tx.begin(j, now)
	reply, err := tx.runCommand()
	j.reply = reply
	if refusal, ok := errors.AsType[*partition.Refusal](err); ok {
		j.refusal, err = refusal, nil
	}
	if j.finished == nil {
		tx.usage.bytes += len(j.request.Args) + len(j.request.Body) + len(reply)
		r.load.charge(j.request.Key, tx.usage, now)
	}

	waiting := false
	if err == nil {
		waiting, err = r.conclude(j, tx)
	}
	tx.finish()
	if err != nil {
		j.fail(notApplied(err))
	} else if !waiting {
		j.answerIfOwner()
	}
}

func (tx *tx) runCommand() (reply []byte, err error) {
	defer func() {
		// A command changes nothing but its tx, so a bug in one need not stop the
		// node, nor each next owner that the same request is sent to.
		if problem := recover(); problem != nil {
			tx.r.logger.Error("a command panicked", "command", tx.job.command.Name, "panic", problem, "stack", string(debug.Stack()))
			err = rpc.Errorf(rpc.Invalid, "%s: %s", tx.job.command.Name, fmt.Sprint(problem))
		}
	}()
	reply, err = tx.job.command.Run(tx, tx.job.request)
	if tx.failure != nil {
		return nil, tx.failure
	}
	return reply, err
}

// notApplied classifies the failure of a job that has logged nothing.
func notApplied(err error) error {
	if rpc.NotApplied(err) {
		return err
	}
	return rpc.Errorf(rpc.Unavailable, "%v", err)
}

// checkReady turns away a job that could only fail or wait without bound.
func (r *Range) checkReady(j *job) error {
	s := r.server
	switch effect := j.command.Effect; {
	case r.state() != partition.Serving:
		return r.notOwner()
	case !r.floors.Load().admits(j.request.Guard):
		return errBelowFloor
	case effect == partition.Reads:
		return nil
	case effect == partition.Writes && s.config.Streams.Full():
		return rpc.Errorf(rpc.Full, "the cluster is out of disk space")
	case r.log.Stuck():
		return rpc.Errorf(rpc.Unavailable, "range %d cannot reach three racks", r.claim.Range)
	case s.memtableBytes.Load() > s.budget.memtableBytes || r.upkeep.overgrown.Load():
		s.counters.stalled.Add(1)
		s.surveyNow.Notify()
		return rpc.Errorf(rpc.Unavailable, "range %d is waiting for its tables to be written", r.claim.Range)
	}
	return nil
}

var errBelowFloor = rpc.Errorf(rpc.Stale, "the request's guard is below the range's floor")

// conclude logs what a job wrote, and reports whether its answer now waits for
// the log. If so, the job belongs to the log and must not be touched.
func (r *Range) conclude(j *job, tx *tx) (waiting bool, err error) {
	// The floor is checked again because rows may be discarded as soon as it rises.
	if j.command.Effect == partition.Reads {
		if !r.floors.Load().admits(j.request.Guard) {
			return false, errBelowFloor
		}
		return false, nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.state() != partition.Serving:
		return false, r.notOwner()
	case !r.floors.Load().admits(j.request.Guard):
		return false, errBelowFloor
	case j.refusal != nil || !tx.wrote() || j.finished != nil && r.garbage.revives(j.request.Key):
		// The answer rests on the snapshot, which may not be durable yet.
		if tx.seen <= r.durable {
			return false, nil
		}
		r.answers = append(r.answers, answer{j, r.applied, false})
		return true, nil
	}
	if err := r.garbage.admit(tx, r.set); err != nil {
		return false, err
	}
	tx.record.at = tx.now()
	tx.scratch = tx.record.appendHead(tx.scratch[:0])
	sequence := r.log.Append(tx.scratch, tx.record.batch)
	if err := r.apply(sequence, &tx.record, tx.began); err != nil {
		panic(fmt.Sprintf("server: record %d of range %d is in the log but does not apply: %v", sequence, r.claim.Range, err))
	}
	j.request = partition.Request{}
	r.answers = append(r.answers, answer{j, sequence, true})
	return true, nil
}

// apply makes a record part of the latest state, for a command or for replay.
func (r *Range) apply(sequence uint64, record *record, now time.Duration) error {
	if record.floor.Scope != "" {
		raised := r.floors.Load().raised(record.floor)
		r.floors.Store(&raised)
	}
	if err := r.tree.Apply(sequence, record.batch); err != nil {
		return err
	}
	r.applied = sequence
	r.garbage.expect(record.nextExpiry)
	r.server.memtableBytes.Add(int64(len(record.batch)))
	if limit := r.server.budget.flushBytes; r.unflushed.add(int64(len(record.batch)), now, limit) {
		r.upkeep.checkpointWanted.Notify()
	}
	return nil
}

// madeDurable makes records visible to reads, and only then answers for them.
func (r *Range) madeDurable(through uint64) {
	r.mu.Lock()
	if through <= r.durable {
		r.mu.Unlock()
		return
	}
	r.durable = through
	r.tree.SetDurable(through)
	n := 0
	for n < len(r.answers) && r.answers[n].sequence <= through {
		n++
	}
	ready := r.answers[:n]
	r.answers = r.answers[n:]
	r.mu.Unlock()

	for _, a := range ready {
		if a.wrote {
			a.job.succeed()
		} else {
			a.job.answerIfOwner()
		}
	}
	clear(ready)
}

// answerIfOwner gives an answer that no append vouches for. A seal does not stop
// a deposed owner from reading its own memory, so this check comes after the read.
func (j *job) answerIfOwner() {
	if j.r.log.Leased() {
		j.succeed()
		return
	}
	j.r.log.WhenConfirmed(func(err error) {
		if err != nil {
			j.fail(err)
		} else {
			j.succeed()
		}
	})
}

func (j *job) succeed() {
	if j.finished != nil {
		j.finished(nil)
		return
	}
	j.r.server.gate.leave(j.pass)
	switch {
	case j.refusal != nil:
		j.call.Fail(j.refusal.AsError())
	case len(j.reply) >= buffer.MinBytes:
		j.call.Give(j.reply)
	default:
		j.call.Reply(j.reply)
	}
}

func (j *job) fail(err error) {
	if j.finished != nil {
		j.finished(err)
		return
	}
	j.r.server.gate.leave(j.pass)
	j.call.Fail(err)
}
