package coordinator

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/rpc"
	"strake/internal/wait"
)

const (
	// suspectAfter is how long a call may go unanswered before the caller asks
	// whether someone else leads now.
	suspectAfter   = 400 * time.Millisecond
	searchInterval = 100 * time.Millisecond

	// probeTimeout outlasts the round trip to a very slow leader, and the dial before it. Nobody waits for a probe.
	probeTimeout = 6 * time.Second

	// A call that over this many others have overtaken is being held on purpose.
	overtakers = 1

	// A leader whose disk hangs goes on answering after another has been elected,
	// so even one that seems well is checked this often.
	recheckInterval = 2 * time.Second
)

var askIfLeading = rpc.Procedure[rpc.None, Epoch]{ID: 0x0101, Name: "coordinator.leading", AnyFormat: true}

var errDeposed = errors.New("another coordinator leads now")

// Leader is an rpc.Caller that reaches whichever coordinator leads.
type Leader struct {
	endpoint      *rpc.Endpoint
	hasHeartbeats atomic.Bool // Some Pacer keeps calling, and so will notice a leader that has fallen silent.

	rounds         atomic.Int64 // Of introductions.
	leaderAnswered atomic.Bool  // In the latest of them.

	mu           sync.Mutex
	coordinators []string
	known        *sighting
	searchedAt   time.Time
	introducedAt time.Time
}

// sighting is the belief that peer leads. Its context ends when a better one comes.
type sighting struct {
	peer   *rpc.Peer // Nil before any leader has been seen.
	epoch  Epoch
	ctx    context.Context
	depose context.CancelFunc

	answers atomic.Uint64
	asked   atomic.Bool // Whether it still leads. A second question would only wait behind that, and add to what slows it.
}

func newSighting(peer *rpc.Peer, epoch Epoch) *sighting {
	ctx, depose := context.WithCancel(context.Background())
	return &sighting{peer: peer, epoch: epoch, ctx: ctx, depose: depose}
}

// NewLeader looks for the leader among the coordinators at the given addresses.
func NewLeader(endpoint *rpc.Endpoint, coordinators []string) *Leader {
	return &Leader{endpoint: endpoint, coordinators: coordinators, known: newSighting(nil, 0)}
}

// SetCoordinators changes where to look, after a coordinator has been replaced.
func (l *Leader) SetCoordinators(coordinators []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.coordinators = coordinators
}

// Addr is the address of the latest leader seen, or empty if there has been none.
func (l *Leader) Addr() string {
	if peer := l.sighting().peer; peer != nil {
		return peer.Addr()
	}
	return ""
}

// NextChange returns a channel that is closed once a later leader, or a later term, has been seen.
func (l *Leader) NextChange() <-chan struct{} { return l.sighting().ctx.Done() }

// Call waits for a leader and delivers the request to it at most once. It
// gives up with code Unknown if that leader is replaced before it answers.
func (l *Leader) Call(ctx context.Context, method rpc.Method, head, body []byte) ([]byte, error) {
	if !l.isIntroducing() {
		l.search(recheckInterval)
	}
	for {
		known := l.sighting()
		if known.peer != nil {
			reply, err := l.attempt(ctx, known, method, head, body)
			if code := rpc.CodeOf(err); code != rpc.NotLeader && code != rpc.Unreachable {
				return reply, err
			}
		}
		l.search(searchInterval)
		select {
		case <-known.ctx.Done():
		case <-time.After(searchInterval):
		case <-ctx.Done():
			return nil, rpc.Errorf(rpc.Unreachable, "%s: no coordinator leads; is a majority of them running?", method.Name)
		}
	}
}

// find searches until it has seen the given term or a later one. It reports false if ctx ends first.
func (l *Leader) find(ctx context.Context, term Epoch) bool {
	for ctx.Err() == nil {
		known := l.sighting()
		if known.epoch >= term {
			return true
		}
		l.search(searchInterval)
		wait.Within(ctx, known.ctx.Done(), searchInterval)
	}
	return false
}

func (l *Leader) sighting() *sighting {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.known
}

func (l *Leader) attempt(ctx context.Context, known *sighting, method rpc.Method, head, body []byte) ([]byte, error) {
	type outcome struct {
		body []byte
		err  error
	}
	answered := make(chan outcome, 1)
	known.peer.Send(method, head, body, func(reply rpc.Reply, err error) { answered <- outcome{reply.Keep(), err} })
	answersBefore := known.answers.Load()
	suspicion := time.NewTimer(suspectAfter)
	defer suspicion.Stop()
	for {
		select {
		case o := <-answered:
			known.answers.Add(1)
			return o.body, o.err
		case <-known.ctx.Done():
			return nil, rpc.Errorf(rpc.Unknown, "%s: %v", method.Name, errDeposed)
		case <-ctx.Done():
			return nil, rpc.Errorf(rpc.Unknown, "%s: %v", method.Name, context.Cause(ctx))
		case <-suspicion.C:
			if l.hasHeartbeats.Load() && known.answers.Load() > answersBefore+overtakers {
				continue // It is a long poll, and the timer is left stopped.
			}
			// A long poll is no cause for a search while the leader answers other calls,
			// so a quiet leader is first given one to answer.
			if silence := known.peer.Silence(method.Lane); silence > suspectAfter {
				l.search(searchInterval)
			} else if silence >= suspectAfter-searchInterval {
				go l.probe(known.peer)
			}
			suspicion.Reset(searchInterval)
		}
	}
}

// search asks every coordinator whether it leads, unless that was done within
// the interval. It does not wait for answers.
func (l *Leader) search(interval time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.searchedAt) < interval {
		return
	}
	l.searchedAt = time.Now()
	for _, addr := range l.coordinators {
		go l.probe(l.endpoint.Peer(addr))
	}
}

func (l *Leader) probe(peer *rpc.Peer) {
	if known := l.sighting(); peer == known.peer {
		if known.asked.Swap(true) {
			return
		}
		defer known.asked.Store(false)
	}
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	epoch, err := askIfLeading.Call(ctx, peer, rpc.None{})
	if err == nil {
		l.note(peer, epoch)
	}
}

// note takes a coordinator's word that it leads.
func (l *Leader) note(peer *rpc.Peer, epoch Epoch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if epoch > l.known.epoch && !epoch.Rivals(l.known.epoch) {
		l.known.depose()
		l.known = newSighting(peer, epoch)
	}
}
