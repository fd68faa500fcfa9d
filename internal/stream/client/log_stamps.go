package client

import (
	"slices"

	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/stamps"
)

// newLogExtent notes which of the extent's nodes a router has to ask: all but this one, which the owner checks itself.
func newLogExtent(allocated *location, home bool) *logExtent {
	e := &logExtent{location: allocated, home: home}
	var ids []string
	for _, r := range e.replicas {
		if !r.peer.Local() {
			ids = append(ids, r.node)
		}
	}
	e.group = stamps.GroupOf(ids)
	e.others = slices.DeleteFunc(slices.Clone(e.extent.Replicas), func(n rpc.Node) bool { return !slices.Contains(ids, n.ID) })
	return e
}

// Proof returns stamps at which an open extent's replicas on other nodes were writable, if those are the nodes that a router
// is asking. If the router hears the same stamps, no takeover had finished when it asked. It never blocks.
func (l *Log) Proof(asked stamps.Group) (proof stamps.Proof, ok bool) {
	l.mu.Lock()
	e := l.provingLocked(asked)
	if e == nil {
		l.mu.Unlock()
		return 0, false
	}
	known := e.stamps
	l.mu.Unlock()
	for i, r := range e.replicas {
		switch {
		case known[i] == 0:
			return 0, false
		case !r.peer.Local():
			proof = proof.With(known[i])
		case localStamp(r.peer) != known[i]:
			return 0, false
		}
	}
	return proof, proof != 0
}

// provingLocked returns an open extent on the nodes that a router is asking, or nil. A takeover fences them all, so any will do.
// A log goes to a spare and back again at every hiccup of a replica, and in a large cluster most routers read less often than that.
func (l *Log) provingLocked(asked stamps.Group) *logExtent {
	switch {
	case l.closed:
		return nil
	case l.tail != nil && !l.tail.retired && l.tail.group == asked:
		return l.tail
	}
	for _, e := range l.open {
		if e.group == asked && !slices.Contains(e.stamps[:], 0) && e.answersPromptly(l.set.client.uptime()) {
			return e
		}
	}
	return nil
}

// localStamp asks the extent node in this process, which answers before the call returns.
func localStamp(self *rpc.Peer) (stamp stamps.Stamp) {
	self.Send(stream.ReadStamp, nil, nil, func(reply rpc.Reply, _ error) { stamp = stamps.Parse(reply.Body) })
	return stamp
}

// ProofNodes lists the nodes whose stamps a router should ask for, or none while one of the tail's may keep it waiting.
// The caller must not change the list.
func (l *Log) ProofNodes() []rpc.Node {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.tail == nil || l.closed || !l.tail.answersPromptly(l.set.client.uptime()) {
		return nil
	}
	return l.tail.others
}
