// Package window keeps a node's background transfers from filling the queue of its network link.
//
// Flushes, compactions, replays and repairs move their bytes in pieces, and share one window of bytes in flight. While
// pieces are in flight, their peers are pinged on the same connections. A ping waits in the same queues as a small
// request but never for a disk, so the window grows until pings take TargetDelay longer than on an empty link (control.go).
//
// Invariants:
//  1. A transfer may always have one piece in flight, so none waits for another and none is starved.
//  2. When other traffic fills the link, flushes keep a third of it.
//  3. A transfer that requests wait for does not yield to the queue of a busy peer (awaited.go).
package window

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/admission"
	"strake/internal/rpc"
)

const (
	pingInterval = 5 * time.Millisecond

	// A piece that is older than this waits for a disk or a peer that hangs, and is not worth more pings.
	maxPingedAge = time.Second

	// The bytes of a call share the link with about this many copies of themselves, or of others.
	copiesOnLink = 3

	// A peer is taken to be no further away than this until it has been slow with next to nothing in flight.
	// The first pings may all wait in a queue, which would otherwise be kept for good.
	presumedRoundTrip = 2 * time.Millisecond

	// A link that has never been seen to be full is taken to carry this much.
	presumedBytesPerSecond = 100 << 20
)

// Window is shared by all the roles of a node. It is safe for concurrent use.
type Window struct {
	endpoint *rpc.Endpoint

	// This repeats what control has found, for callers that must not wait for the lock.
	limitBytesPerSecond atomic.Int64

	mu        sync.Mutex
	control   control
	weights   weights // Of the transfers that have begun and not ended.
	awaited   int64   // How many of those requests wait for.
	peak      peak
	pieces    []*Piece // In flight.
	paths     map[string]*path
	leastBase time.Duration
	usedAt    time.Time
	pinging   bool // A call to ping is due.
}

// path is the way to one peer and back.
type path struct {
	peer     *rpc.Peer
	base     time.Duration // Its round trip with no queue.
	lastPing time.Duration
	pingedAt time.Time // Zero unless a ping is unanswered.
}

// New returns the window for a link of which nothing is known yet.
func New(endpoint *rpc.Endpoint) *Window {
	w := &Window{endpoint: endpoint, control: control{bytes: firstBytes}, paths: map[string]*path{}, leastBase: presumedRoundTrip}
	w.limitBytesPerSecond.Store(presumedBytesPerSecond)
	return w
}

// BytesPerSecond is how much the link is known to carry, which is zero at first. It is kept across quiet periods.
// Unless the link has been seen to be full, it may carry far more.
func (w *Window) BytesPerSecond() (rate int64, seenFull bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return int64(w.control.bytesPerSecond), w.control.seenFull
}

// TransferTime is how long so many bytes may take to cross the link before they seem late. To hedge a call
// any sooner would only send the same bytes again behind themselves.
func (w *Window) TransferTime(bytes int64) time.Duration {
	return time.Duration(bytes) * time.Second / time.Duration(w.limitBytesPerSecond.Load())
}

// RoundTrip is how long pings have lately taken while pieces were in flight.
func (w *Window) RoundTrip() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.control.roundTrip
}

// Transfer is one job's share of a window.
type Transfer struct {
	window *Window

	// The window's lock guards these.
	share        share
	inFlight     int64
	awaitedBytes int64 // Its least allowance while requests wait for it.
}

// Begin starts a transfer, which must be ended.
func (w *Window) Begin(class admission.Class) *Transfer {
	t := &Transfer{window: w}
	t.SetClass(class)
	w.mu.Lock()
	defer w.mu.Unlock()
	if idle := time.Since(w.usedAt); idle >= time.Second && len(w.pieces) == 0 {
		w.control.rest(idle)
		w.usedAt = time.Now()
	}
	return t
}

// SetClass is for work that has become more urgent, or less.
func (t *Transfer) SetClass(class admission.Class) { t.setShare(shareOf(class)) }

// End gives the transfer's share to the others, and forgets its pieces that are still in flight. The transfer may be nil.
func (t *Transfer) End() {
	if t == nil {
		return
	}
	t.setShare(share{})
	w := t.window
	w.mu.Lock()
	defer w.mu.Unlock()
	w.pieces = slices.DeleteFunc(w.pieces, func(p *Piece) bool { return p.transfer == t })
}

func (t *Transfer) setShare(s share) {
	w := t.window
	w.mu.Lock()
	defer w.mu.Unlock()
	w.weights.replace(t.share, s)
	w.awaited += s.awaited() - t.share.awaited()
	t.share = s
}

// Allowance is how many bytes the transfer should now have in flight, counting each copy that crosses the link.
func (t *Transfer) Allowance() int64 {
	w := t.window
	w.mu.Lock()
	defer w.mu.Unlock()
	return max(w.control.allowance(t.share, w.weights), t.share.awaited()*t.awaitedBytes)
}

// Piece is part of a transfer that is in flight.
type Piece struct {
	transfer                   *Transfer
	sample                     sample
	sentAt                     time.Time
	sentBefore, receivedBefore int64 // By the whole node.
	legs                       []leg
	outbound                   bool // Its bytes leave at once, and do not wait for a disk first.
}

// leg is a piece's way to or from one peer.
type leg struct {
	*path
	shortestPing, longestPing time.Duration
	crossed                   bool // A ping that followed an outbound piece has been answered, so no later one waits for that.
}

// Send comes just before a call that moves so many bytes to or from each of the peers. The transfer may be nil.
func (t *Transfer) Send(bytes int64, peers ...*rpc.Peer) *Piece { return t.send(bytes, false, peers) }

// SendOut is Send for a call whose request has the bytes.
func (t *Transfer) SendOut(bytes int64, peers ...*rpc.Peer) *Piece { return t.send(bytes, true, peers) }

func (t *Transfer) send(bytes int64, outbound bool, peers []*rpc.Peer) *Piece {
	if t == nil {
		return nil
	}
	w := t.window
	p := &Piece{transfer: t, sentAt: time.Now(), outbound: outbound}
	p.sentBefore, p.receivedBefore = w.endpoint.Traffic()
	w.mu.Lock()
	connected := true
	for _, peer := range peers {
		if !peer.Local() {
			p.legs = append(p.legs, leg{path: w.pathLocked(peer)})
			connected = connected && peer.Stage(rpc.Bulk) == rpc.Greeted
		}
	}
	if len(p.legs) == 0 || !connected { // A handshake says nothing of the link's queue.
		w.mu.Unlock()
		return nil
	}
	bytes *= int64(len(p.legs))
	t.inFlight += bytes
	p.sample = sample{bytes: bytes, inFlight: t.inFlight, load: t.inFlight * w.weights.total / t.share.weight / (1 + t.share.boost)}
	p.sample.boost = t.share.boost
	if oldest := slices.IndexFunc(w.pieces, func(other *Piece) bool { return other.transfer == t }); oldest >= 0 {
		p.sample.ahead = p.sentAt.Sub(w.pieces[oldest].sentAt)
	}
	w.pieces = append(w.pieces, p)
	starts := !w.pinging
	w.pinging = true
	w.mu.Unlock()
	if starts {
		w.ping() // This one goes ahead of the piece, and so finds the base.
	}
	return p
}

func (w *Window) pathLocked(peer *rpc.Peer) *path {
	if w.paths[peer.Addr()] == nil {
		w.paths[peer.Addr()] = &path{peer: peer, base: w.leastBase} // Its first ping may well wait behind other transfers.
	}
	return w.paths[peer.Addr()]
}

// Done follows the answer to the piece's call, or its failure. The piece may be nil.
func (p *Piece) Done(err error) {
	if p == nil {
		return
	}
	w, now := p.transfer.window, time.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	i := slices.Index(w.pieces, p)
	if i < 0 {
		return
	}
	w.pieces = slices.Delete(w.pieces, i, i+1)
	p.transfer.inFlight -= p.sample.bytes
	if err != nil {
		return
	}
	slowest := slices.MaxFunc(p.legs, func(a, b leg) int { return cmp.Compare(p.roundTrip(a, now)-a.base, p.roundTrip(b, now)-b.base) })
	s := p.sample
	sent, received := w.endpoint.Traffic()
	s.took, s.traffic = now.Sub(p.sentAt), max(s.bytes, sent-p.sentBefore, received-p.receivedBefore)
	s.roundTrip, s.base = p.roundTrip(slowest, now), slowest.base
	if w.control.bytes == MinBytes && s.isQuiet() && slowest.shortestPing > s.base+TargetDelay/2 {
		slowest.base = slowest.shortestPing // The peer is further away than the others.
	}
	w.control.observe(s)
	w.peak.observe(w.control.traffic, now)
	p.transfer.awaitedBytes = w.peak.awaitedBytes(s, w.awaited)
	w.usedAt = now
	if w.control.seenFull {
		w.limitBytesPerSecond.Store(min(max(int64(w.control.bytesPerSecond)/copiesOnLink, MinBytes), presumedBytesPerSecond))
	}
}

// roundTrip is the longest that a ping on the leg has taken while the piece was in flight.
// If there was none it is the one before, since the piece's own time may all be a disk's.
func (p *Piece) roundTrip(l leg, now time.Time) time.Duration {
	longest, took := cmp.Or(l.longestPing, l.lastPing), now.Sub(p.sentAt)
	if !l.pingedAt.IsZero() && !l.crossed {
		longest = max(longest, now.Sub(l.pingedAt))
	}
	return min(longest, took)
}

// ping pings each peer that has a piece in flight, and comes again for as long as there is one.
func (w *Window) ping() {
	var due []*path
	now := time.Now()
	w.mu.Lock()
	w.pinging = false
	for _, p := range w.pieces {
		if now.Sub(p.sentAt) > maxPingedAge {
			continue
		}
		w.pinging = true
		for _, l := range p.legs {
			if l.pingedAt.IsZero() {
				l.pingedAt, due = now, append(due, l.path)
			}
		}
	}
	if w.pinging {
		time.AfterFunc(pingInterval, w.ping)
	}
	w.mu.Unlock()
	for _, path := range due {
		path.peer.Ping(rpc.Bulk, func(_ rpc.Reply, err error) { w.answered(path, err) })
	}
}

func (w *Window) answered(pinged *path, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	pingedAt := pinged.pingedAt
	took := max(time.Since(pingedAt), 1)
	pinged.pingedAt = time.Time{}
	if err != nil {
		return
	}
	pinged.lastPing, pinged.base, w.leastBase = took, min(pinged.base, took), min(w.leastBase, took)
	for _, p := range w.pieces {
		for i := range p.legs {
			if l := &p.legs[i]; l.path == pinged && !l.crossed {
				l.crossed = p.outbound && pingedAt.Sub(p.sentAt) >= pingInterval
				l.shortestPing, l.longestPing = min(cmp.Or(l.shortestPing, took), took), max(l.longestPing, took)
			}
		}
	}
}
