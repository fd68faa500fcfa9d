package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

// RewriteOutdated returns once every extent has the newest data key. Each owner rewrites one range at a time. Ranges
// may move or split meanwhile, so it goes round until none is left, or it has got no further for a long time.
func RewriteOutdated(ctx context.Context, c *Client) error {
	const pause, timeout = time.Second, 3 * time.Minute // Dropped extents may be kept for a minute.
	var failure error
	for least, movedAt := int64(-1), time.Now(); ; {
		state, err := stream.DescribeEncryption.Call(ctx, c.Leader, rpc.None{})
		switch {
		case err == nil && state.OutdatedExtents == 0:
			return nil
		case err == nil && (least < 0 || state.OutdatedExtents < least):
			least, movedAt = state.OutdatedExtents, time.Now()
		case time.Since(movedAt) > timeout:
			return fmt.Errorf("%d extents are left: %w", least, cmp.Or(err, failure, errors.New("a backup or a download keeps them")))
		}
		failure = rekeyRanges(ctx, c, state)
		if rpc.CodeOf(failure) == rpc.Full {
			return failure
		}
		if err := wait.Sleep(ctx, pause); err != nil {
			return err
		}
	}
}

func rekeyRanges(ctx context.Context, c *Client, state stream.Encryption) error {
	status, err := partition.Status.Call(ctx, c.Leader, rpc.None{})
	if err != nil {
		return err
	}
	byOwner := map[rpc.Node][]partition.RangeStatus{}
	for _, r := range status.Ranges {
		if _, outdated := slices.BinarySearch(state.OutdatedSets, stream.SetID(r.ID)); outdated {
			byOwner[r.Owner] = append(byOwner[r.Owner], r)
		}
	}
	var owners errgroup.Group
	for owner, ranges := range byOwner {
		owners.Go(func() (failure error) {
			for _, r := range ranges {
				err := rpc.Errorf(rpc.Unavailable, "it has no owner at present")
				if owner.Addr != "" {
					_, err = partition.Rekey.Call(ctx, owner.Peer(c.Endpoint), partition.RekeyRequest{Assignment: r.Assignment(), Key: state.DataKey})
				}
				if err != nil {
					failure = fmt.Errorf("range %d: %w", r.ID, err)
				}
			}
			return failure
		})
	}
	return owners.Wait()
}

// exposedKeys is a notice if some coordinator's master key lies on a disk of its data.
func exposedKeys(s *Status) []Cause {
	var files []string
	for _, n := range s.Nodes {
		if n.exposedKey != "" {
			files = append(files, n.exposedKey+" on "+n.ID)
		}
	}
	if len(files) == 0 {
		return nil
	}
	const harm = " Whoever has such a disk and a storage node's can read the data."
	return []Cause{{
		Code: "master-key-exposed", Level: Healthy,
		Text: sentence(files, "The master key lies on a data disk, in %s."+harm, "The master key lies on data disks, in %s."+harm),
		Next: "Finalize any upgrade, and run `strake encryption rotate`, which gives each coordinator only a share. If master_key names a file of your own, move that off the disk first.",
	}}
}
