package server

import (
	"errors"
	"runtime/debug"
	"time"

	"strake/internal/invariant"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/wire"
)

// receive is where a request enters the server.
func (s *Server) receive(call rpc.Call, body []byte) {
	j, err := s.admit(call, call.Keep(body))
	if err != nil {
		call.Fail(err)
		return
	}
	switch held, err := j.r.hold(j); {
	case err != nil:
		j.fail(err)
	case !held:
		j.r.start(j)
	}
}

// newJob makes a job of a request, if this server holds its range.
func (s *Server) newJob(call rpc.Call, body []byte) (*job, error) {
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
	now := s.readClock()
	deadline := envelope.Attempt.Deadline(command.Effect, now)
	if now.Uptime >= deadline {
		return nil, errExpired
	}
	j := spareJobs.Get().(*job)
	*j = job{r: r, command: command, request: request, arrived: now.Uptime, deadline: deadline, call: call, envelope: body}
	return j, nil
}

// admit is newJob, if the gate has room too.
func (s *Server) admit(call rpc.Call, body []byte) (*job, error) {
	j, err := s.newJob(call, body)
	if err != nil {
		return nil, err
	}
	if j.pass, err = s.gate.enter(j.request.Key, len(body), j.arrived); err != nil {
		s.counters.shed.Add(1)
		j.r.load.charge(j.request.Key, usage{bytes: len(body)}, j.arrived)
		return nil, err
	}
	s.counters.commands.Add(1)
	j.pass.inRange = uint8(j.r.claim.Range)
	return j, nil
}

// receiveOffer tells a router whether a large request is worth sending.
func (s *Server) receiveOffer(call rpc.Call, body []byte) {
	if err := s.considerOffer(call, body); err != nil {
		call.Fail(err)
	} else {
		call.Reply(nil)
	}
}

func (s *Server) considerOffer(call rpc.Call, body []byte) error {
	offer := wire.NewReader(body)
	size := min(offer.Uint(), rpc.MaxBodyBytes)
	j, err := s.newJob(call, offer.Rest())
	if err != nil {
		return err
	}
	if err := j.r.checkReady(j); err != nil {
		return err
	}
	return s.gate.promise(j.request.Key, int(size), j.arrived)
}

// run takes a job as far as it can go without waiting for the log.
func (j *job) run(tx *tx, now time.Duration) {
	r := j.r
	if j.waitedInLine && now-j.arrived > maxLineWait {
		r.server.counters.shed.Add(1)
		r.load.charge(j.request.Key, usage{}, now)
		j.fail(errOverloaded)
		return
	}
	if j.expired(now) {
		j.fail(errExpired)
		return
	}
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
	if !j.isOwn() {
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
	} else if !waiting && (!j.inConvoy || !r.server.workers.joinConvoy(j, nil)) {
		j.answerIfOwner()
	}
}

// runCommand calls the command itself. A failure of the tx overrides its answer.
func (tx *tx) runCommand() (reply []byte, err error) {
	defer func() {
		// A command changes nothing but its tx, so a bug in one need not stop the
		// node, nor each next owner that the same request is sent to.
		if problem := recover(); problem != nil {
			invariant.Repanic(problem)
			tx.r.logger.Error("a command panicked", "command", tx.job.command.Name, "panic", problem, "stack", string(debug.Stack()))
			err = rpc.Errorf(rpc.Invalid, "%s: %v", tx.job.command.Name, problem)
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
	case r.belowFloor(j):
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
