package coordinator

import (
	"context"
	"slices"
	"sync"
	"time"

	"strake/internal/rpc"
	"strake/internal/wait"
)

const (
	// IntroduceInterval is how often an extent node calls each coordinator, and how long it waits for an answer.
	IntroduceInterval = 2 * time.Second

	// listenFor is how long a coordinator must have listened to have been called by all.
	listenFor = IntroduceInterval + time.Second
)

// Extent nodes keep telling every coordinator who they are, even one that has lost its disk. So a
// rebuild finds those that run, though every list that it can read may be older than they are.
// That can be so for nodes that joined at format 6, or after a write-off of disks that have come back all the same.
var (
	// introduce tells a coordinator of the caller, and answers as askIfLeading does, since a node has both to do with every coordinator.
	introduce = rpc.Procedure[rpc.Node, Epoch]{ID: 0x01f0, Name: "coordinator.introduce-and-ask"}

	// Callers asks a coordinator who has called since it started. One that has just done so first gives them time to.
	Callers = rpc.Procedure[rpc.None, []rpc.Node]{ID: 0x010b, Name: "coordinator.callers"}
)

// ServeCallers serves introductions and Callers.
func ServeCallers(endpoint *rpc.Endpoint) {
	var callers sync.Map                  // ID to rpc.Node.
	firstCall := sync.OnceValue(time.Now) // The port may open long after this.
	introduce.Serve(endpoint, func(ctx context.Context, caller rpc.Node) (Epoch, error) {
		firstCall()
		callers.Store(caller.ID, caller)
		return askIfLeading.Call(ctx, endpoint.Peer(endpoint.Addr()), rpc.None{})
	})
	Callers.Serve(endpoint, func(ctx context.Context, _ rpc.None) (all []rpc.Node, err error) {
		if err := wait.Sleep(ctx, listenFor-time.Since(firstCall())); err != nil {
			return nil, err
		}
		for _, caller := range callers.Range {
			all = append(all, caller.(rpc.Node))
		}
		return all, nil
	})
}

// IntroduceToAll begins a round of introductions, which is due in each IntroduceInterval. A sparing round reaches only the leader
// and one other in turn, for as long as that leader keeps answering. No rebuild can lack a caller then, since the leader knows them all.
func (l *Leader) IntroduceToAll(ctx context.Context, self rpc.Node, members []Member, sparing bool) {
	addr, round := l.Addr(), int(l.rounds.Add(1))
	var spared []Member
	leading := slices.IndexFunc(members, func(m Member) bool { return m.Addr == addr })
	sparing = l.leaderAnswered.Swap(false) && sparing && leading >= 0
	for i, member := range members {
		switch {
		case i == leading:
		case sparing && i != round%len(members):
			spared = append(spared, member)
		default:
			go l.Introduce(ctx, self, member)
		}
	}
	if leading < 0 {
		return
	}
	go func() {
		if l.Introduce(ctx, self, members[leading]) {
			l.leaderAnswered.Store(true)
			return
		}
		for _, member := range spared {
			go l.Introduce(ctx, self, member)
		}
	}()
}

// Introduce tells a coordinator of this node, and learns whether that one leads.
// It replaces the Leader's own checks for an IntroduceInterval. A failure is left to the next call.
func (l *Leader) Introduce(ctx context.Context, self rpc.Node, coordinator Member) (leads bool) {
	l.mu.Lock()
	l.introducedAt = time.Now()
	l.mu.Unlock()
	epoch, err := introduce.CallWithin(ctx, IntroduceInterval, coordinator.Peer(l.endpoint), self)
	if err == nil {
		l.note(l.endpoint.Peer(coordinator.Addr), epoch)
	}
	return err == nil
}

func (l *Leader) isIntroducing() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Since(l.introducedAt) < listenFor
}
