// Package liveness tells a manager which nodes are alive, from their heartbeats.
//
// It reads no clock. Silence is counted in the manager's own ticks, and a
// time.Ticker drops the ticks that its reader sleeps through, so a manager that
// was stalled does not wake to find everyone dead.
//
// Invariants:
//  1. A node's state only worsens at a Tick, and only improves at a Beat.
//  2. A node that is merely expected gets Limits.Grace on top of the usual limits.
//
// The verdicts are guesses: they may steer work, but safety must not rest on them.
package liveness

import "time"

// State is how a node appears.
type State uint8

// States, from the best to the worst.
const (
	Up      State = iota // Heard from lately, or expected and still in its grace period.
	Suspect              // Late: give it no new work, but take none away.
	Down                 // Silent for long enough to act on, or never known.
)

func (s State) String() string { return [...]string{"up", "suspect", "down"}[s] }

// Limits says how much silence means what.
type Limits struct {
	Tick         time.Duration // How often the caller calls Tick.
	SuspectAfter time.Duration
	DownAfter    time.Duration
	Grace        time.Duration // Time for an expected node to find a new manager.
}

// Change reports that a node's state has worsened.
type Change[Node comparable] struct {
	Node  Node
	State State
}

// Tracker follows the nodes of one term. It is not safe for concurrent use.
type Tracker[Node comparable] struct {
	limits  Limits
	now     time.Duration // The sum of all ticks.
	records []record[Node]
	index   map[Node]int
}

type record[Node comparable] struct {
	node        Node
	state       State
	heard       bool
	silentSince time.Duration
}

// New makes a tracker that knows no nodes.
func New[Node comparable](limits Limits) *Tracker[Node] {
	return &Tracker[Node]{limits: limits, index: map[Node]int{}}
}

// Expect presumes that a node known from stored state is Up until its grace
// period is over. It has no effect on a node that is tracked already.
func (t *Tracker[Node]) Expect(node Node) {
	if _, tracked := t.index[node]; !tracked {
		t.index[node] = len(t.records)
		t.records = append(t.records, record[Node]{node: node, silentSince: t.now + t.limits.Grace})
	}
}

// Beat records a heartbeat, and returns the state that the node was in before.
func (t *Tracker[Node]) Beat(node Node) State {
	was := t.State(node)
	t.Expect(node)
	t.records[t.index[node]] = record[Node]{node: node, heard: true, silentSince: t.now}
	return was
}

// Forget stops tracking a node.
func (t *Tracker[Node]) Forget(node Node) {
	i, tracked := t.index[node]
	if !tracked {
		return
	}
	last := len(t.records) - 1
	t.records[i] = t.records[last]
	t.index[t.records[i].node] = i
	t.records = t.records[:last]
	delete(t.index, node)
}

// Tick adds Limits.Tick to every node's silence, and returns those that are
// worse for it, in an order that depends only on earlier calls.
func (t *Tracker[Node]) Tick() []Change[Node] {
	t.now += t.limits.Tick
	var changes []Change[Node]
	for i := range t.records {
		r := &t.records[i]
		if state := t.limits.judge(t.now - r.silentSince); state > r.state {
			r.state = state
			changes = append(changes, Change[Node]{r.node, state})
		}
	}
	return changes
}

func (l Limits) judge(silence time.Duration) State {
	switch {
	case silence >= l.DownAfter:
		return Down
	case silence >= l.SuspectAfter:
		return Suspect
	}
	return Up
}

// State is Down for a node that is not tracked.
func (t *Tracker[Node]) State(node Node) State {
	if i, tracked := t.index[node]; tracked {
		return t.records[i].state
	}
	return Down
}

// Heard reports whether the node has sent this tracker a heartbeat.
func (t *Tracker[Node]) Heard(node Node) bool {
	i, tracked := t.index[node]
	return tracked && t.records[i].heard
}

// Silence is the ticked time since the node's last heartbeat, or since the end
// of its grace period. For a node that is not tracked it is the tracker's age.
func (t *Tracker[Node]) Silence(node Node) time.Duration {
	if i, tracked := t.index[node]; tracked {
		return max(0, t.now-t.records[i].silentSince)
	}
	return t.now
}
