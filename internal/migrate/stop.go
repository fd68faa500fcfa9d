package migrate

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/coordinator"
	"strake/internal/format"
	"strake/internal/rpc"
	"strake/internal/wait"
)

// A node that has been raised tells the others, which stops every node of the earlier release for good. So silence is no
// reason to go on: it may be a cut link, or a release that has yet to start after a power cut. A node that waits therefore
// listens on its own port, and says so to those that ask. Once most coordinators do, the earlier release can have no leader.

const (
	askTimeout = time.Second
	askPause   = 50 * time.Millisecond
)

// askWhoWaits is answered only by a node that is in AwaitStop, with its ID.
var askWhoWaits = rpc.Procedure[rpc.None, string]{ID: 0x06f1, Name: "migrate.who-waits"}

// CheckNotRunning fails if the coordinators that answer all have a format for which IsNeeded. It tells them nothing.
func CheckNotRunning(ctx context.Context, endpoint *rpc.Endpoint, members []coordinator.Member) error {
	if running, _ := askCoordinators(ctx, endpoint, "", members); IsNeeded(running) {
		return errRunning(running)
	}
	return nil
}

func errRunning(running format.Version) error {
	return fmt.Errorf("the cluster is running at format %d, from which it cannot be upgraded node by node; nothing was changed: "+
		"stop every node, and then start them all with this version, as docs/operations/upgrade.md describes", running)
}

// AwaitStop returns once the node with that ID may raise its labels, and fails if the earlier release answers.
// The endpoint must have no address, since 0.8.0 takes a node's frames as news of a finalize. It is left listening on bind.
// After each round of questions that settles nothing, waiting is told which coordinators were silent.
func AwaitStop(ctx context.Context, endpoint *rpc.Endpoint, bind, id string, known coordinator.Membership, waiting func(silent []string)) error {
	var told atomic.Bool // For a node whose every known coordinator has been replaced.
	coordinator.TellMembership.Serve(endpoint, func(_ context.Context, heard coordinator.Membership) (coordinator.Membership, error) {
		told.CompareAndSwap(false, heard.Format >= to)
		return coordinator.Membership{}, rpc.Errorf(rpc.Unavailable, "%s is starting", id)
	})
	askWhoWaits.Serve(endpoint, func(context.Context, rpc.None) (string, error) { return id, nil })
	if err := endpoint.Listen(bind); err != nil {
		return err
	}
	for {
		running, silent := askCoordinators(ctx, endpoint, id, known.Members)
		switch {
		case running >= to || told.Load():
			return nil
		case running != 0:
			return errRunning(running)
		case len(known.Members)-len(silent) >= known.Quorum():
			return nil
		}
		waiting(silent)
		if err := wait.Sleep(ctx, askPause); err != nil {
			return err
		}
	}
}

// askCoordinators returns the latest format at which any is running, and those that are not known to be in AwaitStop.
func askCoordinators(ctx context.Context, endpoint *rpc.Endpoint, self string, members []coordinator.Member) (running format.Version, silent []string) {
	formats, silent := make([]format.Version, len(members)), make([]string, len(members))
	var asking sync.WaitGroup
	for i, member := range members {
		if member.ID == self {
			continue
		}
		asking.Go(func() {
			peer := endpoint.Peer(member.Addr) // The release with format 2 takes no call that names it.
			if condition, err := coordinator.Hello.CallWithin(ctx, askTimeout, peer, coordinator.Membership{}); err == nil {
				formats[i] = condition.Membership.Format
			} else if id, _ := askWhoWaits.CallWithin(ctx, askTimeout, peer, rpc.None{}); id == member.ID {
				return
			}
			silent[i] = member.ID
		})
	}
	asking.Wait()
	return slices.Max(formats), slices.DeleteFunc(silent, func(id string) bool { return id == "" })
}
