package server

import (
	"strake/internal/partition"
	"strake/internal/partition/attempts"
	"strake/internal/rpc"
)

var errUndecided = rpc.Errorf(rpc.Unavailable, "it is too soon to say what becomes of the attempt")

// runResolve is partition.Resolve. Like any read it runs only once the range is served, and by then
// all earlier owners have been fenced off and their records are durable.
func runResolve(t partition.Tx, request partition.Request) ([]byte, error) {
	r := t.(*tx).r
	write, err := partition.ParseInDoubtWrite(request.Args)
	command := r.server.commands[write.Op]
	if err != nil || command == nil {
		return nil, rpc.Errorf(rpc.Invalid, "malformed in-doubt write")
	}
	finding, ok := r.commits.resolve(write)
	if !ok {
		return nil, errUndecided
	}
	if finding.Outcome == partition.Applied && command.Abridgement != nil {
		finding.Reply, ok, err = command.Abridgement.Restore(t, request.Key, finding.Reply)
		if err != nil || !ok {
			return []byte{byte(partition.Forgotten)}, err
		}
	}
	return append([]byte{byte(finding.Outcome)}, finding.Reply...), nil
}

// resolve reports false if it is too soon to say what becomes of the attempt.
func (p *commitPipeline) resolve(write partition.InDoubtWrite) (attempts.Finding, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	finding, ok := p.attempts.Resolve(write, p.readClock().Uptime)
	if finding.Sequence != 0 && finding.Sequence <= p.unanswerable {
		return attempts.Finding{Outcome: partition.Forgotten}, ok
	}
	return finding, ok && finding.Sequence <= p.durable
}

func (p *commitPipeline) TrimAttempts() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.attempts.Trim(p.readClock().Uptime)
}

// replyToLog is what a job's record keeps of its reply.
func (t *tx) replyToLog() []byte {
	j := t.job
	if j.command.Abridgement == nil {
		return j.reply
	}
	t.abridged = j.command.Abridgement.Append(t.abridged[:0], j.reply)
	return t.abridged
}
