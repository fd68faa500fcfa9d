package account

import (
	"context"
	"sync"
	"time"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/wait"
)

// A front-end that hears neither the rows nor a leader asks a panel of witnesses: storage nodes, each in a rack of its own.
//
// Invariants:
//  1. No version is stored before a write quorum of the panel has been told of it. Every read quorum meets that one.
//  2. A panel is replaced only once a write quorum of it has been told so, and one of the next knows the highest version.
//  3. A witness is told only what is committed. It keeps that in memory alone, so no old disk can take it back,
//     and after a start it says nothing until a leader has told it all again.
const (
	briefInterval  = 3 * time.Second
	witnessTimeout = 2 * time.Second
)

var (
	askForBrief = rpc.Procedure[bool, brief]{ID: 0x0622, Name: "accounts.brief"}
	tellWitness = rpc.Procedure[mark, rpc.None]{ID: 0x062a, Name: "accounts.tell-witness"}
	askWitness  = rpc.Procedure[mark, rpc.None]{ID: 0x062b, Name: "accounts.ask-witness"}
)

// mark is a version of the rows, and the number of a panel.
type mark struct{ Version, Panel uint64 }

func (m mark) join(other mark) mark {
	return mark{max(m.Version, other.Version), max(m.Panel, other.Panel)}
}

type panel struct {
	Number    uint64
	Witnesses []coordinator.Member
}

func (p panel) writeQuorum() int { return (len(p.Witnesses) + 1) / 2 }
func (p panel) readQuorum() int  { return len(p.Witnesses) - p.writeQuorum() + 1 }

// brief is what the leader tells each node now and then.
type brief struct {
	Mark  mark
	Panel panel
}

// Witness is a node's part in that. It sits on any panel that it is chosen for, and asks the panel for its own front-end.
type Witness struct {
	endpoint *rpc.Endpoint
	leader   rpc.Caller

	mu      sync.Mutex
	highest mark
	briefed bool
	panel   panel
}

// NewWitness registers the procedures. It vouches for nothing until Run.
func NewWitness(endpoint *rpc.Endpoint, leader rpc.Caller) *Witness {
	w := &Witness{endpoint: endpoint, leader: leader}
	tellWitness.Serve(endpoint, func(_ context.Context, told mark) (rpc.None, error) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.highest = w.highest.join(told)
		return rpc.None{}, nil
	})
	askWitness.Serve(endpoint, func(_ context.Context, asked mark) (rpc.None, error) {
		w.mu.Lock()
		defer w.mu.Unlock()
		if !w.briefed || asked.join(w.highest) != asked {
			return rpc.None{}, rpc.Errorf(rpc.Stale, "the accounts or their witnesses may have changed")
		}
		return rpc.None{}, nil
	})
	return w
}

// Run keeps in touch with the leader until ctx ends.
func (w *Witness) Run(ctx context.Context) {
	for first, pause := true, time.Duration(0); wait.Sleep(ctx, pause) == nil; pause = briefInterval {
		b, err := askForBrief.CallWithin(ctx, 2*briefInterval, w.leader, first)
		if err != nil {
			continue
		}
		first = false
		w.mu.Lock()
		if w.highest, w.briefed = w.highest.join(b.Mark), true; b.Panel.Number > w.panel.Number {
			w.panel = b.Panel
		}
		w.mu.Unlock()
	}
}

// Unchanged reports whether the panel shows that, when it was called, no later version had been stored.
func (w *Witness) Unchanged(ctx context.Context, version uint64) bool {
	w.mu.Lock()
	p := w.panel
	w.mu.Unlock()
	return gather(ctx, w.endpoint, askWitness, mark{version, p.Number}, p.Witnesses, p.readQuorum())
}

// gather reports whether the call has succeeded at enough of the witnesses.
func gather(ctx context.Context, endpoint *rpc.Endpoint, call rpc.Procedure[mark, rpc.None], m mark, witnesses []coordinator.Member, enough int) bool {
	outcomes := make(chan error, len(witnesses))
	for _, w := range witnesses {
		go func() { // It goes on once enough others have answered.
			_, err := call.CallWithin(context.WithoutCancel(ctx), witnessTimeout, w.Peer(endpoint), m)
			outcomes <- err
		}()
	}
	for left := len(witnesses); enough > 0 && left >= enough; left-- {
		if <-outcomes == nil {
			enough--
		}
	}
	return enough == 0
}
