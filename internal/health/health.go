// Package health tells a slow or unreachable node from a slow cluster, by what the node's callers
// see of it beside what they see of its peers.
//
// It works on two time scales. Each process has a Monitor, which times its calls and probes a few
// peers. Callers act on that at once and alone, in ways that are cheap to get wrong: they hedge a
// read, or move a log. The leading coordinator has a Detector, which weighs the monitors' reports and
// gives the statuses by which ranges are moved, replicas are placed and operators are told.
//
// Invariants:
//  1. Safety never rests on a status. A wrong one costs only time.
//  2. A node is marked as failed only by callers in two racks, each of which finds most other nodes well.
//  3. A fault that many nodes share fails none of them.
//  4. A node is not blamed for a delay that its own backlog explains.
//  5. A node regains trust only by a probation, which doubles each time that it fails again.
//  6. What a process sends and keeps for probing does not grow with the cluster, and what one gets grows little.
//  7. A short silence fails a node only if none of its watchers hears from it, and it has not said that it is saturated.
//  8. At most a fifth of the machines count as strained, and never so many that fewer than three racks remain.
package health

import (
	"time"

	"strake/internal/rpc"
)

// interval is the time over which latencies are averaged and compared.
const interval = 250 * time.Millisecond

// State is how far a node can be relied on.
type State uint8

// States, from the best to the worst. The numbers are part of the wire format.
const (
	Healthy     State = 0
	Recovering  State = 1 // On probation: it keeps its work, and gets more only if no other node can take it.
	SlowDisk    State = 2 // It answers promptly, but its appends are slow. Logs and reads go elsewhere.
	FailSlow    State = 3 // It answers slowly. Its ranges go elsewhere too.
	Unreachable State = 4 // It does not answer, or cannot reach its peers.
)

func (s State) String() string {
	return [...]string{"healthy", "recovering", "slow-disk", "limping", "unreachable"}[min(s, Unreachable)]
}

// Status is what the failure detector holds of a node, and why.
type Status struct {
	Node                 rpc.Node      `cbor:"Node"` // Only Addr is set if the node has never reported to this failure detector.
	State                State         `cbor:"State"`
	Seen                 string        `cbor:"Seen"`                 // What its callers last held against it.
	For                  time.Duration `cbor:"For"`                  // How long it has been in this state.
	Left                 time.Duration `cbor:"Left"`                 // Of its probation, while it is Recovering.
	Overdue              bool          `cbor:"Overdue"`              // Callers in two racks have waited a third of the time that would make it Unreachable.
	ReachableByPeers     bool          `cbor:"Vouched"`              // Its reports have stopped, but it answers callers in two racks. The leader's link may be at fault.
	PartiallyPartitioned bool          `cbor:"HemmedIn"`             // Its links reach too few racks for a write, though the nodes beyond them are well.
	Failures             int           `cbor:"Failures"`             // Since it was last healthy for long.
	Strain               Strain        `cbor:"Strain,omitempty"`     // Of its machine. If the node is otherwise Healthy, Seen, Left and Failures are the machine's.
	Stolen               float64       `cbor:"Stolen,omitempty"`     // How much more of its time its machine usually loses than others do.
	LinkIsFull           bool          `cbor:"LinkIsFull,omitempty"` // It carries most of what a sound link can.
}

// StateForData is the state by which replicas are placed and read. A strained machine is as bad for those as a slow disk.
func (s Status) StateForData() State { return s.State.withStrain(s.Strain) }

func (s State) withStrain(strain Strain) State {
	if strain != Unstrained {
		return max(s, SlowDisk)
	}
	return s
}
