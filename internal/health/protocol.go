package health

import (
	"time"

	"strake/internal/rpc"
)

var (
	// exchange is a monitor's regular call to the failure detector.
	exchange = rpc.Procedure[report, advice]{ID: 0x0701, Name: "health.report"}

	// probe is answered with the callee's backlog, whether it is cut off, and then
	// as much padding as it was sent. It takes the control lane, so that it does not wait behind
	// the data of a node that is merely popular.
	probe = rpc.Method{ID: 0x0702, Name: "health.probe", Lane: rpc.Control}

	// lookClosely is the failure detector's call to a node's watchers, when anyone's probe of it is late. It carries an alert's subject.
	lookClosely = rpc.Method{ID: 0x0706, Name: "health.look-closely", Lane: rpc.Control}

	// discard is answered with nothing, whatever it carries. See testLink.
	discard = rpc.Method{ID: 0x0707, Name: "health.discard", Lane: rpc.Bulk}

	// SyncProbe is served by extent nodes. They answer with nothing, once they have synced the disk that takes logs.
	SyncProbe = rpc.Method{ID: 0x0704, Name: "health.sync", Lane: rpc.Control}
)

// report is what one process has lately seen of others.
type report struct {
	From       rpc.Node      `cbor:"From"`
	Standing   standing      `cbor:"Standing"` // As it was last told, so that a new failure detector does not forgive it.
	Backlog    time.Duration `cbor:"Backlog"`
	Overloaded bool          `cbor:"Overloaded"` // It has often had no processor to spare in the last few seconds, whatever its backlog.
	Typical    time.Duration `cbor:"Typical"`    // Its probes' mean in the last interval, for the median peer.
	Findings   []finding     `cbor:"Findings"`

	Lost          float64       `cbor:"Lost,omitempty"`    // See starvation.
	Machine       machineRecord `cbor:"Machine,omitzero"`  // As it was last told.
	Carried       int64         `cbor:"Carried,omitempty"` // Bytes a second, by its machine's link.
	Tested        int64         `cbor:"Tested,omitempty"`  // The same in a test that has just ended.
	ServesClients bool          `cbor:"ServesClients,omitempty"`
	Edition       int64         `cbor:"Edition,omitempty"` // Of the standings that it has.
}

// finding is what a caller has seen of one peer.
type finding struct {
	_        struct{} `cbor:",toarray"`
	Addr     string   `cbor:"Addr"`
	Reach    reach    `cbor:"Reach"`
	Bypassed bool     `cbor:"Bypassed"` // See Peer.SetBypassed.

	// Since the last report.
	Slow []slowness      `cbor:"Slow"`
	Late [kindCount]bool `cbor:"Late"` // A call of that kind was late.
}

// reach says whether a peer answers probes at all.
type reach uint8

// The numbers are part of the wire format.
const (
	unprobed reach = 0
	answers  reach = 1
	overdue  reach = 2 // Too late to count in the peer's favour, and too soon to count against it.
	silent   reach = 3
	refuses  reach = 4 // It takes no connections.
)

// slowness is an interval in which a peer was an outlier.
type slowness struct {
	_    struct{} `cbor:",toarray"`
	Kind Kind     `cbor:"Kind"`
	// Its mean, and the median of the other peers' means.
	Took   time.Duration `cbor:"Took"`
	Others time.Duration `cbor:"Others"`
}

// advice answers a report.
type advice struct {
	Watch     []assignment `cbor:"Watch"`
	Nodes     int          `cbor:"Nodes"`     // In the ring.
	Standings []standing   `cbor:"Standings"` // Of the nodes that are not healthy, unless the report had the same Edition.
	Edition   int64        `cbor:"Edition,omitempty"`

	Machine machineRecord `cbor:"Machine,omitzero"`  // The node's own.
	Unready bool          `cbor:"Unready,omitempty"` // Its machine is strained, and enough other front-ends are ready.

	TestLink bool `cbor:"TestLink,omitempty"`

	// Spacing is how many times longer than usual to wait between close probes.
	Spacing int `cbor:"Spacing,omitempty"`

	// Phase is added to the deadline clock to number the intervals, so that not all nodes of a large cluster report at once.
	Phase time.Duration `cbor:"Phase,omitempty"`
}

// standing is the part of a Status that nodes act on.
type standing struct {
	_        struct{} `cbor:",toarray"`
	Addr     string   `cbor:"Addr"`
	State    State    `cbor:"State"`
	Failures int      `cbor:"Failures"`
}

// assignment asks a monitor to probe a peer.
type assignment struct {
	_       struct{}         `cbor:",toarray"`
	Addr    string           `cbor:"Addr"`
	Closely bool             `cbor:"Closely"`
	Tests   [kindCount]uint8 `cbor:"Tests"` // To time an Append too, once in so many intervals.
}
