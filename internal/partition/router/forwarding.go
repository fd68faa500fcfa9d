package router

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/wait"
)

// An owner that only some routers cannot reach keeps its ranges, since any other might be as hard to reach
// for somebody. Those routers go by way of another server, for as long as that answers and the owner does not.

const (
	// probeLinkAfter is how long a call waits before the way to its owner is tested.
	probeLinkAfter = 500 * time.Millisecond

	// A way is sound if it brings an owner's clock in this time. Transfers may be ahead on the bulk lane.
	soundWithin     = time.Second
	soundBulkWithin = 3 * time.Second

	probeLinkPause = 500 * time.Millisecond

	// A narrow link seems sound as soon as its load has gone round it.
	soundTestsToReturn = 10

	viasPerSearch = 4
)

var errForwarded = rpc.Errorf(rpc.Unknown, "the way to the range's owner was given up before it answered")

// link is a router's connection with one server.
type link struct {
	peer        *rpc.Peer
	way         atomic.Pointer[way]
	probingLink atomic.Bool
	needsBulk   atomic.Bool // A request has been meant for that lane.
	clock       ownerClock
}

// way leads to a server.
type way struct {
	to, via   *rpc.Peer     // Via is nil if it is direct.
	abandoned chan struct{} // Closed once answers are not worth waiting for.
}

func newWay(to, via *rpc.Peer) *way { return &way{to, via, make(chan struct{})} }

// send is rpc.Peer.Send. Room is as in partition.Request.
func (w *way) send(method rpc.Method, room int, head, body []byte, done rpc.Done) {
	if w.via == nil {
		w.to.Send(method, head, body, done)
	} else {
		partition.Forward(w.via, w.to.Addr(), method, room, head, body, done)
	}
}

func (r *Router) linkTo(addr string) *link {
	peer := r.config.Endpoint.Peer(addr)
	l, ok := r.links.Load(peer)
	if !ok {
		fresh := &link{peer: peer}
		fresh.way.Store(newWay(peer, nil))
		l, _ = r.links.LoadOrStore(peer, fresh)
	}
	return l.(*link)
}

// probeLinkIfSlow is for a call that waits, which stops the timer when it ends.
func (r *Router) probeLinkIfSlow(l *link) *time.Timer {
	return time.AfterFunc(probeLinkAfter, func() { r.probeLink(l) })
}

// probeLink tests the direct way in the background, and keeps a forwarding route going while that is needed.
func (r *Router) probeLink(l *link) {
	if l.peer.Local() || !l.probingLink.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer l.probingLink.Store(false)
		defer r.noteBypass(l, false)
		for soundTests := 0; ; {
			soundTests = r.chooseWay(l, soundTests)
			if wait.Sleep(r.ctx, probeLinkPause) != nil || l.way.Load().via == nil && (soundTests > 0 || !r.ownsARange(l.peer)) {
				return
			}
		}
	}()
}

// chooseWay tests the direct way, and returns how many tests in a row that has now passed.
func (r *Router) chooseWay(l *link, soundTests int) int {
	present, direct := l.way.Load(), newWay(l.peer, nil)
	switch {
	case !r.isSound(l, direct):
		r.stalled.Notify() // The server may have lost its ranges.
		r.noteBypass(l, r.goRound(l) && present.via != nil)
		return 0
	case present.via == nil:
	case r.firstSound(rpc.Data, soundWithin, present) == nil:
		close(l.way.Swap(direct).abandoned)
	case soundTests+1 >= soundTestsToReturn:
		l.way.Store(direct)
	}
	return soundTests + 1
}

func (r *Router) ownsARange(peer *rpc.Peer) bool {
	return slices.ContainsFunc(r.table.Load().routes, func(rt *route) bool { return rt.peer == peer })
}

// isSound tests only the lanes that are in use. Every router tests a saturated owner, which would otherwise get a handshake from each.
func (r *Router) isSound(l *link, w *way) bool {
	return r.firstSound(rpc.Data, soundWithin, w) != nil && (!l.needsBulk.Load() || r.firstSound(rpc.Bulk, soundBulkWithin, w) != nil)
}

// goRound keeps the present forwarding route or finds another, and reports whether there is one.
func (r *Router) goRound(l *link) bool {
	present := l.way.Load()
	if present.via != nil && r.firstSound(rpc.Data, soundWithin, present) != nil {
		return true
	}
	var ways []*way
	for _, via := range r.someServers(viasPerSearch, l.peer) {
		ways = append(ways, newWay(l.peer, via))
	}
	next := r.firstSound(rpc.Data, soundWithin/2, ways...) // An owner that is slow for all gains nothing by a forwarding route.
	if next == nil && present.via == nil {
		return false
	} else if next == nil {
		next = newWay(l.peer, nil)
	}
	l.way.Store(next)
	close(present.abandoned)
	return next.via != nil
}

// firstSound returns the way that is the first to bring its server's clock, or nil if none does in time.
func (r *Router) firstSound(lane rpc.Lane, within time.Duration, ways ...*way) *way {
	method, answered := rpc.Method(partition.ReadClock), make(chan *way, len(ways))
	method.Lane = lane
	for _, w := range ways {
		w.send(method, 0, nil, nil, func(_ rpc.Reply, err error) {
			if err != nil {
				answered <- nil
			} else {
				answered <- w
			}
		})
	}
	ctx, cancel := context.WithTimeout(r.ctx, within)
	defer cancel()
	for range ways {
		select {
		case w := <-answered:
			if w != nil {
				return w
			}
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

// someServers draws servers to go through.
func (r *Router) someServers(n int, except *rpc.Peer) []*rpc.Peer {
	if r.config.NoForwarding != nil && r.config.NoForwarding() {
		return nil
	}
	return r.otherServers(n, except)
}

// otherServers draws up to n of the servers that the router knows, other than except and its own.
func (r *Router) otherServers(n int, except *rpc.Peer) []*rpc.Peer {
	known := map[*rpc.Peer]bool{}
	for _, route := range r.table.Load().routes {
		known[route.peer] = true
	}
	if reserves := r.reserves.Load(); reserves != nil {
		for _, addr := range *reserves {
			known[r.config.Endpoint.Peer(addr)] = true
		}
	}
	var peers []*rpc.Peer
	for peer := range known {
		if peer != nil && peer != except && !peer.Local() {
			peers = append(peers, peer)
		}
	}
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers[:min(n, len(peers))]
}

func (r *Router) noteBypass(l *link, bypassed bool) {
	if r.config.Health != nil {
		r.config.Health.Peer(l.peer.Addr()).SetBypassed(bypassed)
	}
}

// askForMap asks the manager. While requests are stalled it also asks through other servers, since
// a router that cannot reach the manager would never learn where their ranges have gone. But under overload all routers'
// requests stall, and the manager would answer each twice. So one that it has only just answered gives it a moment.
func (r *Router) askForMap(ctx context.Context, request []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answered := make(chan outcome, 2)
	go func() {
		if r.hearsManager.Load() && wait.Sleep(ctx, probeLinkAfter) != nil {
			return
		}
		for wait.For(ctx, r.stalled) {
			for _, via := range r.someServers(1, nil) {
				if update, err := partition.ForwardWatch.CallWithin(ctx, partition.ForwardWatchTimeout, via, request); err == nil {
					r.hearsManager.Store(false)
					answered <- outcome{answer: update}
					return
				}
			}
			_ = wait.Sleep(ctx, pauseAfterError) // The loop sees the end of ctx.
		}
	}()
	go func() {
		update, err := r.config.Leader.Call(ctx, partition.WatchMap, request, nil)
		r.hearsManager.Store(err == nil)
		answered <- outcome{answer: update, err: err}
	}()
	o := <-answered
	return o.answer, o.err
}
