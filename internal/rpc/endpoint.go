// Package rpc carries requests between nodes.
//
// A node has one Endpoint, which both serves and calls. Handlers and callbacks run on
// the process's loops, and all the frames that a pass has for one peer share a system call.
//
// Invariants:
//  1. A request is delivered at most once; nothing here retries.
//  2. Requests sent on one lane to one peer arrive in order, though some may
//     be lost when a connection breaks.
//  3. A failure has a code other than Unknown only if the handler gave it or
//     the request never left.
//  4. Lanes have separate connections, so control traffic never waits behind data.
//  5. Anonymous callers can neither keep a caller out nor take much memory. A caller that has greeted is trusted.
//  6. A request that names a node is served by no other.
//     Nor is a node's request served by a node of another Branch, but for the methods by which they compare those.
//  7. A handler or a callback runs only after the deadline clock has caught up with that of its frame.
//  8. A caller that does not know the endpoint's format is served only the methods by which it learns that.
package rpc

import (
	"context"
	"log/slog"
	"net"
	"strake/internal/lab"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/admission"
	"strake/internal/clock"
	"strake/internal/format"
	"strake/internal/loop"
	"strake/internal/wait"
)

// Lane picks the connection that a method travels on.
type Lane uint8

// Lanes, from the most urgent to the heaviest.
const (
	Control Lane = iota // Heartbeats, leases, fences and the managers' calls.
	Data                // Small requests and log appends.
	Bulk                // Tables, blob bodies and repair.
	laneCount
)

// Method names something that a peer can be asked to do. IDs are part of the
// wire format: 0x01xx coordinator, 0x02xx extent node, 0x03xx stream manager,
// 0x04xx partition server, 0x05xx partition manager, 0x06xx administration, 0x07xx health.
type Method struct {
	ID   uint16
	Name string
	Lane Lane

	AnyBranch bool // Nodes of another Branch may call it. It must change nothing, and name no extent or epoch.
	AnyFormat bool // A build that does not know the cluster's format may call it. It learns that there, or gets as far as a call whose refusal it prints.
}

// Handler starts on a request. It runs on the connection's reader and must not
// block. The body is valid only until it returns, unless kept with Call.Keep.
type Handler func(call Call, body []byte)

// Endpoint is a node's place on the network.
type Endpoint struct {
	addr    string
	network Network
	loops   *loop.Group
	clock   *clock.Deadline
	log     *slog.Logger
	ctx     context.Context // Ends at Close.
	cancel  context.CancelFunc

	identity atomic.Pointer[Identity]
	name     atomic.Pointer[string]
	format   atomic.Pointer[format.Gate]
	traffic  traffic
	methods  methodTable
	peers    sync.Map // Address to *Peer.
	conns    sync.Map // Each net.Conn that has been greeted, whoever dialled.
	unwanted atomic.Pointer[func(net.Conn) bool]

	branch     atomic.Pointer[Branch]
	metFounded atomic.Bool
}

// NewEndpoint makes the endpoint that others know as addr. A program that only
// calls may leave addr empty.
func NewEndpoint(addr string, network Network, log *slog.Logger) *Endpoint {
	ctx, cancel := context.WithCancel(context.Background())
	return &Endpoint{addr: addr, network: network, loops: network.Loops(), clock: clock.NewDeadline(clock.Source{}), log: log, ctx: ctx, cancel: cancel}
}

// Addr is the address that others know this endpoint by.
func (e *Endpoint) Addr() string { return e.addr }

// Loops returns the loops on which handlers and callbacks run.
func (e *Endpoint) Loops() *loop.Group { return e.loops }

// Traffic counts the bytes that the endpoint has sent, and those that it has received in large frames.
func (e *Endpoint) Traffic() (sent, received int64) {
	return e.traffic.sent.Load(), e.traffic.received.Load()
}

type traffic struct{ sent, received atomic.Int64 }

// A received frame that is shorter than this is not worth an atomic addition.
const minCountedBytes = 4 << 10

// Handle serves method with handler, in place of any earlier one. Until then
// callers are told Unavailable.
func (e *Endpoint) Handle(method Method, handler Handler) { e.methods.set(&served{method, handler}) }

// Listen accepts connections on the local address bind until Close.
func (e *Endpoint) Listen(bind string) error {
	listener, err := e.network.Listen(bind)
	if err != nil {
		return err
	}
	context.AfterFunc(e.ctx, func() { listener.Close() })
	go e.accept(listener)
	return nil
}

// Close breaks every connection and fails every call in flight.
func (e *Endpoint) Close() { e.cancel() }

// HangUp breaks the connections that are unwanted, whoever dialled. Those that have yet to finish
// their greeting are put to the same test when they do.
func (e *Endpoint) HangUp(unwanted func(net.Conn) bool) {
	e.unwanted.Store(&unwanted)
	for key := range e.conns.Range {
		if conn := key.(net.Conn); unwanted(conn) {
			go conn.Close() // Closing a TLS connection writes to it.
		}
	}
}

// track puts conn within the reach of HangUp, and then reports whether it is still wanted.
func (e *Endpoint) track(conn net.Conn) (wanted bool) {
	e.conns.Store(conn, nil)
	unwanted := e.unwanted.Load()
	return unwanted == nil || !(*unwanted)(conn)
}

func (e *Endpoint) accept(listener net.Listener) {
	const pauseAfterError = 50 * time.Millisecond
	limit := min(maxGreetings, admission.GreetingShare.Descriptors())
	greeting := admission.NewConnections(limit, limit)
	for {
		conn, err := listener.Accept()
		if err == nil {
			go e.serve(conn, greeting.Admit(conn).Leave)
		} else if wait.Sleep(e.ctx, pauseAfterError) != nil {
			return
		}
	}
}

// serve answers the requests that arrive on conn until it breaks. It calls
// greeted once the caller has shown whether it is one of ours.
func (e *Endpoint) serve(conn net.Conn, greeted func()) {
	defer conn.Close()
	defer context.AfterFunc(e.ctx, func() { conn.Close() })()
	caller, err := answerGreeting(conn, e.Identity())
	greeted()
	if err != nil {
		e.log.Debug("refused a connection", "from", conn.RemoteAddr(), "error", err)
		return
	}
	defer e.conns.Delete(conn)
	if !e.track(conn) {
		return
	}
	if caller.Incarnation != 0 {
		e.metFounded.Store(true)
	}
	out := new(outbox)
	var named string
	var branch Branch
	known := unannouncedFormat
	fromNode := false
	c := &connection{out: out, traffic: &e.traffic, serves: true, kind: 3}
	c.receive = func(f frame) {
		if e.Identity().admit(caller) != nil { // We have learnt our incarnation since the greeting.
			conn.Close()
			return
		}
		e.observe(&f)
		if !fromNode && f.isFromNode() && e.IsNode() {
			fromNode = true
			out.carry(e.clock)
		}
		call := Call{out: out, id: f.id}
		if f.bodyOwned {
			call.owned = f.body
		}
		switch {
		case f.tag == pingTag:
			call.Reply(nil)
		case f.tag == nameTag:
			named = string(f.body)
		case f.tag == branchTag:
			copy(branch[:], f.body)
		case f.tag == formatTag && len(f.body) > 0:
			known = format.Version(f.body[0])
		case e.isTooOld(known, f.tag&^nameTag):
			call.Fail(e.errTooOld())
		case fromNode && branch != e.ownBranch() && !e.crossesBranches(f.tag&^nameTag):
			call.Fail(Errorf(Unreachable, "the node at %s follows another recovery of the coordinators than its caller", e.addr))
		case f.tag&nameTag != 0 && e.checkName(named) != nil:
			call.Fail(e.checkName(named))
		default:
			lab.Count(int(f.tag &^ nameTag))
			if m := e.methods.find(f.tag &^ nameTag); c.kind < 3+int(m.Lane) && m.ID != 0x20a {
				c.kind = 3 + int(m.Lane)
			}
			e.dispatch(f.tag&^nameTag, call, f.body)
		}
	}
	_ = c.carry(e.loops, conn) // The caller learns of a broken connection by itself.
}

func (e *Endpoint) dispatch(method uint16, call Call, body []byte) {
	if m := e.methods.find(method); m.handler != nil {
		m.handler(call, body)
	} else {
		call.Fail(Errorf(Unavailable, "%s does not serve method %#04x", e.addr, method))
	}
}
