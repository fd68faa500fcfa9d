// Package balancer decides how ranges should split, merge and move so that load
// is spread over the servers. It does no I/O and reads no clock: each decision
// is a function of a Snapshot.
//
// Everything is measured against a server's share, so the same rules fit three
// servers and a thousand. Shares are in proportion to what each server can carry.
// They divide the load among only as many servers as it needs, because requests
// that meet at a server share its wake-ups, system calls and syncs.
//
// Invariants:
//  1. A plan names each range at most once, and never one that is Busy.
//  2. Split points are boundaries, in order, strictly inside their range.
//  3. A move for a server's share leaves both of its servers lighter than the heavier one was.
//  4. In a quiet cluster load causes neither splits nor moves, unless requests queue.
//  5. A server that is Barred gets no keys that it did not have.
package balancer

import (
	"time"

	"strake/internal/partition/keys"
)

// NoServer stands for an owner that is not among a Snapshot's servers.
const NoServer = -1

// Snapshot is the cluster at one instant.
type Snapshot struct {
	Servers []Server // Ranges name them by index.
	Ranges  []Range  // In key order.

	// Full means that most servers have no processor to spare, or have queues.
	Full bool

	// Debt is the Cost of the actions so far, less the time that has passed. It is not negative.
	Debt time.Duration
}

// Server is what the balancer knows of a server.
type Server struct {
	Capacity   float64 // From a Gauge.
	Barred     bool    // It may be relieved of ranges, but is given none.
	Overloaded bool    // It has lately failed to keep up, and so may report less than is asked of it.

	Stolen       float64 // How much more of its time its machine usually loses to its host than the median one does.
	Lapse        float64 // It is 1 when requests have just queued on its machine with no rise in load, and then falls to 0.
	Machine      string  // Servers that have the same share their processors and their link.
	Queueing     bool    // Requests stand in a queue there.
	Exhausted    bool    // It has no processor time to spare.
	Expecting    bool    // A change that is under way will give it a range.
	Cold         bool    // Routers may have no connection to it.
	LoadHasRisen bool    // It is asked for clearly more than it was before requests began to queue.

	Incoming Demand // Of the ranges that changes under way will bring it.

	ServesClients bool  // Its node is a front-end too.
	Replicas      []int // The other servers whose nodes hold its logs.
}

// handicap is what counts against a server when one is chosen, as a part of its machine's time. One that
// has been emptied because it was slow would otherwise be the first choice.
func (s Server) handicap() float64 {
	const lapseWeight = 0.15
	return s.Stolen + lapseWeight*s.Lapse
}

// Range is what the balancer knows of a range.
type Range struct {
	Bounds keys.Interval
	Server int
	Busy   bool          // It is changing hands, or is not known to serve.
	Age    time.Duration // Since it began to serve where it is.

	Demand    Demand          // From a Meter.
	Surging   bool            // From the same.
	MayPass   bool            // Likewise.
	Latest    float64         // Requests a second, as last reported.
	Peak      float64         // The most requests a second over the last few minutes.
	Samples   [][]byte        // Boundaries of recent requests, oldest first; nil if not fresh.
	Scans     []keys.Interval // What those covered that were short scans of several partition keys.
	RowBytes  int64
	BlobBytes int64
	RootShare float64 // At 1 it has so many tables that it refuses rows.

	Queue          Queue
	Steady         bool          // It is asked for no more than usual, so a rise at its server is another range's.
	SinceQueue     time.Duration // Since one last stood.
	HasFledOften   bool          // It has lately left several slow servers in a row, so it may be the cause of its queue.
	HasKeptUp      bool          // It has been served with no queue since it last left one, and since its load last rose.
	BytesPerSecond float64       // As last reported.
	RecentPeak     float64       // The most requests a second over the last few seconds.
	Saturates      float64       // So many requests a second to these keys have saturated a server, or it is zero.

	NoMerge     bool // An operator chose its bounds or its server.
	NoMove      bool // An operator chose its server, so only a gross overload moves it.
	NoSizeSplit bool // It was lately found to have no middle.
}

// Kind is what an Action does.
type Kind uint8

// Kinds of action.
const (
	Split Kind = iota + 1
	Merge      // With the next range.
	Move
)

// Action is one change to make.
type Action struct {
	Kind   Kind
	Range  int      // An index into Snapshot.Ranges.
	At     [][]byte // Where to split; nil for the middle of the rows.
	Parts  []Part   // The ranges that result, in key order.
	Reason string
	Urgent bool // The load is far beyond what a passing disturbance could explain.

	Cost time.Duration // Zero unless it is optional.

	// Relieves means that requests queue at the range's server, so each moment adds to their wait.
	Relieves bool
	// Saturates is the Range.Saturates of the parts, if a split has found that out.
	Saturates float64
}

// Part is a range that an Action makes.
type Part struct {
	Server   int
	Fraction float64 // The part of the action's demand that it is expected to draw.
}

// Plan is what to do next.
type Plan struct {
	Actions []Action

	// SampleAbove is the demand at which a range is worth sampling, because it may
	// have to be split. A range need only reach it in one of the two measures.
	SampleAbove Demand

	// SampleQueues means that some server has room for the load of one with a queue, whose ranges are then worth sampling.
	SampleQueues bool

	// Ebbing means that load is falling fast, so that the averages will disagree for a while.
	Ebbing bool
}

// Policy holds the choices that trade speed and evenness against churn. Loads
// are in shares.
type Policy struct {
	// A share is this part of what a server can carry, or more if the cluster has no room
	// for that. The rest is for a surge, and for the ranges of a server that fails.
	Fill float64
	// But the load is divided at least this many ways, so that one failure stops only a part of it,
	MinServers int
	// and among at least this part of all servers, since a link may carry far less than the processors could,
	MinFraction float64
	// unless that would make a share less than this.
	MinShare Demand

	SplitAbove float64 // A range with more load than this is split,
	PartLoad   float64 // into parts of about this much,
	MaxParts   int     // but no more than this many at once.
	MergeBelow float64 // Neighbours whose peaks add up to less are merged.
	Overloaded float64 // A server with more gives ranges away.
	Underused  float64 // A server with less is given ranges.

	// Inertia widens the limits for a range or a server that has been left alone for
	// a while. Without it, chance would now and then tip over one that ended up just
	// inside them.
	Inertia float64
}

// DefaultPolicy is the one that did best in simulation.
func DefaultPolicy() Policy {
	return Policy{
		Fill: 0.25, MinServers: 10, MinFraction: 0.125, MinShare: Demand{Requests: 500, Load: 0.05},
		SplitAbove: 0.5, PartLoad: 0.25, MaxParts: 48, MergeBelow: 0.15, Overloaded: 1.12, Underused: 0.7, Inertia: 0.12,
	}
}

// Decide returns the next steps towards a balanced cluster, the most urgent first.
func (p Policy) Decide(snapshot Snapshot) Plan {
	if len(snapshot.Servers) == 0 {
		return Plan{SampleAbove: unreachableDemand}
	}
	d := &decision{Policy: p, scale: p.newScale(snapshot), full: snapshot.Full, debt: snapshot.Debt, taken: make([]bool, len(snapshot.Ranges))}
	d.slots = maxRunning(len(snapshot.Servers))
	for i, r := range snapshot.Ranges {
		d.taken[i] = r.Busy || r.Server == NoServer
		if r.Busy && r.Server != NoServer {
			d.slots--
		}
	}
	plan := Plan{SampleAbove: unreachableDemand, Ebbing: d.ebbing}
	d.spreadPiles()
	plan.SampleQueues = d.relieveSaturated()
	d.evenOutParts()
	if !d.quiet && !d.ebbing && len(snapshot.Servers) > 1 {
		plan.SampleAbove = d.demandOf(p.SplitAbove)
		d.splitByLoad()
		d.moveByLoad()
		d.gather()
	}
	d.splitBySize()
	// A load that keeps moving is always ebbing where it was. A full cluster lets it leave twice as many ranges behind.
	if surplus := d.surplus(); !d.full && (!d.ebbing || surplus > 0) || surplus > rangesPerServer*len(d.servers) {
		d.mergeCold()
	}
	plan.Actions = d.actions
	return plan
}

// maxRunning bounds the ranges that may be changing at once.
func maxRunning(servers int) int { return 4 + servers/2 }

// inertiaAfter is how long a range must be left alone for Inertia to apply.
const inertiaAfter = 15 * time.Second

// slack is how far past a limit a weight must be to be acted on, given how long
// ago its range, or any on its server, last changed hands.
func (d *decision) slack(limit float64, age time.Duration) float64 {
	if age < inertiaAfter {
		return d.noise(limit)
	}
	return d.noise(limit) + d.Inertia
}

// decision is a plan in the making. Its scale shows the loads as they will be.
type decision struct {
	Policy
	*scale
	taken   []bool // By range: no action may name it.
	full    bool
	debt    time.Duration
	slots   int // How many more changes may be under way.
	actions []Action
}

// isWorthRelieving is false for most servers of a full cluster. Each change there takes processor time from
// requests, and more ranges make smaller batches, while no other server could serve what has been moved.
//
// While servers can be spared, a share is a small part of what one can carry. Changes for a little more
// would only follow their measured speeds. In a large cluster that can spare most,
// they would also scatter the keys of clients that load one after another.
func (d *decision) isWorthRelieving(server int) bool {
	const grossLoad = 1.75
	switch count := float64(len(d.servers)); {
	case d.mayPass[server] && 2*d.needed < count && d.MinFraction*count > float64(d.MinServers):
		return d.loads[server] > urgentLoad
	case d.full:
		return d.loads[server] > grossLoad
	}
	return !d.sparse || d.loads[server] > pressingLoad
}

func (d *decision) add(action Action) {
	d.actions = append(d.actions, action)
	d.taken[action.Range] = true
	if action.Kind == Merge {
		d.taken[action.Range+1] = true
	}
	d.slots--
	d.debt += action.Cost
}
