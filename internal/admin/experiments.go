package admin

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/experiment"
	"strake/internal/host"
	"strake/internal/rpc"
)

// Only a node that was built for experiments answers these.
var (
	checkSwitches  = rpc.Procedure[[]string, int64]{ID: 0x06e0, Name: "node.check-switches"} // The answer is the node's wall clock.
	followSchedule = rpc.Procedure[experiment.Schedule, []experiment.Usage]{ID: 0x06e1, Name: "node.follow-schedule"}
)

// skewDivisor says by how small a part of a slot the nodes may differ in when they change their switches.
const skewDivisor = 20

// ServeSwitches lets a benchmark set a process's switches.
func ServeSwitches(endpoint *rpc.Endpoint, board *experiment.Board) {
	checkSwitches.Serve(endpoint, func(_ context.Context, names []string) (int64, error) {
		return time.Now().UnixNano(), board.Check(names)
	})
	followSchedule.Serve(endpoint, func(ctx context.Context, schedule experiment.Schedule) ([]experiment.Usage, error) {
		return board.Follow(ctx, schedule, host.ProcessCPU)
	})
}

// CheckSwitches fails unless every node has those switches, and a wall clock that agrees with this machine's.
func CheckSwitches(ctx context.Context, c *Client, names []string, slot time.Duration) error {
	maxScheduleSkew := slot / skewDivisor
	for _, n := range c.Cluster.Nodes {
		asked := time.Now()
		nanos, err := checkSwitches.CallWithin(ctx, probeTimeout, n.Member().Peer(c.Endpoint), names)
		switch told := time.Unix(0, nanos); {
		case rpc.CodeOf(err) == rpc.Unavailable:
			return fmt.Errorf("%s has no switches: run the nodes from a build with -tags experiments", n.ID)
		case err != nil:
			return fmt.Errorf("%s: %w", n.ID, err)
		case asked.Sub(told) > maxScheduleSkew || time.Until(told) > maxScheduleSkew:
			return fmt.Errorf("the clock of %s is more than %v from this machine's, so it would switch at other times; a longer --slot allows more", n.ID, maxScheduleSkew)
		}
	}
	return nil
}

// FollowSchedule has every node follow a schedule, and returns at its end with each node's usage of each slot.
func FollowSchedule(ctx context.Context, c *Client, schedule experiment.Schedule) ([][]experiment.Usage, error) {
	usage := make([][]experiment.Usage, len(c.Cluster.Nodes))
	group, ctx := errgroup.WithContext(ctx)
	for i, n := range c.Cluster.Nodes {
		group.Go(func() (err error) {
			if usage[i], err = followSchedule.Call(ctx, n.Member().Peer(c.Endpoint), schedule); err != nil {
				return fmt.Errorf("%s: %w", n.ID, err)
			}
			return nil
		})
	}
	return usage, group.Wait()
}
