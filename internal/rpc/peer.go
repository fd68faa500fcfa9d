package rpc

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/buffer"
	"strake/internal/wait"
)

const (
	dialTimeout = 2 * time.Second
	// redialPause keeps a stream of calls to a dead peer from becoming a stream of dials.
	redialPause = 50 * time.Millisecond

	// A link with calls in flight is checked every watchInterval. A silent one is
	// pinged and then dropped, because after a cut TCP's own back-off would keep
	// it silent long after the network has healed.
	watchInterval = 100 * time.Millisecond
	pingAfter     = time.Second
	dropAfter     = 4 * time.Second
)

// Reply is the answer to a request. Body is valid only during the callback.
type Reply struct {
	Body  []byte
	owned bool
}

// Keep returns the body in memory that is the caller's to change or recycle.
func (r Reply) Keep() []byte { return keep(r.Body, r.owned) }

// Done receives the outcome of a request. It must not block.
type Done func(Reply, error)

// Peer is another endpoint, or this one: calls to oneself skip the network.
type Peer struct {
	endpoint *Endpoint
	addr     string
	links    [laneCount]atomic.Pointer[link]
}

// Peer returns the peer at addr. It connects when first used.
func (e *Endpoint) Peer(addr string) *Peer {
	peer, ok := e.peers.Load(addr)
	if !ok {
		peer, _ = e.peers.LoadOrStore(addr, &Peer{endpoint: e, addr: addr})
	}
	return peer.(*Peer)
}

// Addr is the peer's address.
func (p *Peer) Addr() string { return p.addr }

// Local reports whether the peer is the calling endpoint itself.
func (p *Peer) Local() bool { return p.addr == p.endpoint.addr }

// Send starts a request made of head followed by body, and never blocks. Head
// is copied; body must not change unless the request succeeds. Done runs exactly once, perhaps
// before Send returns, so hold no lock while sending. A peer that has gone
// silent fails the request; one that is merely slow does not, so callers keep
// their own deadlines.
func (p *Peer) Send(method Method, head, body []byte, done Done) {
	switch size := len(head) + len(body); {
	case size > MaxBodyBytes:
		done(Reply{}, Errorf(Invalid, "%s: a request of %d bytes is over the limit", method.Name, size))
	case p.endpoint.ctx.Err() != nil:
		done(Reply{}, Errorf(Unreachable, "%s: this node is shutting down", method.Name))
	case p.Local():
		request := buffer.Join(head, body)
		p.endpoint.dispatch(method.ID, Call{local: done, owned: request}, request)
	default:
		if err := p.link(method.Lane).send(method.ID, head, body, done); err != nil {
			done(Reply{}, err)
		}
	}
}

// Call is Send, waiting for the answer or for ctx to end.
func (p *Peer) Call(ctx context.Context, method Method, head, body []byte) ([]byte, error) {
	type outcome struct {
		body []byte
		err  error
	}
	answered := make(chan outcome, 1)
	p.Send(method, head, body, func(reply Reply, err error) { answered <- outcome{reply.Keep(), err} })
	select {
	case o := <-answered:
		return o.body, o.err
	case <-ctx.Done():
		return nil, Errorf(Unknown, "%s to %s: %v", method.Name, p.addr, context.Cause(ctx))
	}
}

func (p *Peer) link(lane Lane) *link {
	for {
		current := p.links[lane].Load()
		if current != nil && !current.replaceable.Load() {
			return current
		}
		fresh := &link{peer: p, out: newOutbox(), pending: map[uint64]Done{}}
		if p.links[lane].CompareAndSwap(current, fresh) {
			go fresh.run()
			return fresh
		}
	}
}

// link is the calling end of one connection, from its dial to its failure.
type link struct {
	peer        *Peer
	out         *outbox
	replaceable atomic.Bool

	mu       sync.Mutex
	pending  map[uint64]Done
	lastID   uint64
	broken   error
	hangUp   func() error // Nil until connected.
	watching bool
	silence  time.Duration // Counted in ticks, so that our own pauses do not add to it.
}

func (l *link) send(method uint16, head, body []byte, done Done) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.broken != nil {
		return Errorf(Unreachable, "%s: %v", l.peer.addr, l.broken)
	}
	if l.out.full() {
		return Errorf(Busy, "too much is already queued for %s", l.peer.addr)
	}
	l.lastID++
	l.pending[l.lastID] = done
	l.out.push(l.lastID, method, head, body, false)
	if !l.watching {
		l.watching, l.silence = true, 0
		time.AfterFunc(watchInterval, l.watch)
	}
	return nil
}

func (l *link) run() {
	endpoint := l.peer.endpoint
	defer l.replaceable.Store(true)
	ctx, cancel := context.WithTimeout(endpoint.ctx, dialTimeout)
	conn, err := endpoint.network.Dial(ctx, l.peer.addr)
	cancel()
	if err == nil {
		defer conn.Close()
		defer context.AfterFunc(endpoint.ctx, func() { conn.Close() })()
		err = greet(conn, endpoint.Identity())
	}
	if err != nil {
		l.fail(Unreachable, err)
		_ = wait.Sleep(endpoint.ctx, redialPause)
		return
	}
	l.mu.Lock()
	l.hangUp, l.silence = conn.Close, 0
	l.mu.Unlock()
	go l.out.drainTo(conn)
	l.fail(Unknown, readFrames(conn, l.receive))
}

func (l *link) receive(f frame) {
	l.mu.Lock()
	done := l.pending[f.id]
	delete(l.pending, f.id)
	l.silence = 0
	l.mu.Unlock()
	switch {
	case done == nil: // The answer to a ping.
	case f.tag == 0:
		done(Reply{f.body, f.bodyOwned}, nil)
	default:
		done(Reply{}, &Error{Code(f.tag), string(f.body)})
	}
}

func (l *link) watch() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.pending) == 0 {
		l.watching = false
		return
	}
	l.silence += watchInterval
	if l.silence >= dropAfter && l.hangUp != nil {
		go l.hangUp() // Closing a TLS connection writes to it.
		return
	}
	if l.silence%pingAfter == 0 {
		l.out.push(0, pingTag, nil, nil, false)
	}
	time.AfterFunc(watchInterval, l.watch)
}

func (l *link) fail(code Code, cause error) {
	l.mu.Lock()
	pending := l.pending
	l.pending, l.broken = nil, cause
	l.mu.Unlock()
	l.out.close()
	err := Errorf(code, "%s: %v", l.peer.addr, cause)
	for _, done := range pending {
		done(Reply{}, err)
	}
}

// Silence is how long calls on lane have been waiting without any answer at all.
func (p *Peer) Silence(lane Lane) time.Duration {
	l := p.links[lane].Load()
	if l == nil {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.silence
}
