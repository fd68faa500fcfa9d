package backup

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"strake/internal/object/account"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// A rename copies a file and then deletes it, within one account. A backup would have neither name if it took the
// new one's range before the copy, and the old one's after the delete. So it reads each range's Moves before its
// first snapshot. If a snapshot has the same, each file that a rename had taken from it was copied before all of them.
// Otherwise that account's blobs are taken again, while its renames wait for a halt.

// reading is a range's Moves, as far as they concern an interval.
type reading struct {
	bounds keys.Interval
	moves  partition.Moves
}

func everything() []keys.Interval { return []keys.Interval{{}} }

func blobsOf(account string) keys.Interval {
	return keys.Prefixed([]byte(catalog.Containers.Scope(account) + "/"))
}

// askRanges reads the Moves for each range's part of each interval, all at once. It returns them in order.
func (s *survey) askRanges(ctx context.Context, within []keys.Interval) (readings []*reading, err error) {
	ranges, err := s.rangeMap(ctx)
	if err != nil {
		return nil, err
	}
	var asking errgroup.Group
	for _, interval := range within {
		first, end := ranges.Overlapping(interval)
		for _, r := range ranges[first:end] {
			read := &reading{bounds: interval.Intersect(r.Bounds)}
			readings = append(readings, read)
			asking.Go(func() (err error) {
				ctx, cancel := context.WithTimeout(ctx, reachTimeout)
				defer cancel()
				read.moves, err = partition.ReadMoves.Call(ctx, r.Owner.Peer(s.endpoint), r.Assignment())
				return err
			})
		}
	}
	return readings, asking.Wait()
}

// readMoves asks again only where it has failed, so that ranges which keep moving cannot stop it.
func (s *survey) readMoves(ctx context.Context, within []keys.Interval) (all []*reading, err error) {
	err = persist(ctx, func(ctx context.Context) error {
		readings, err := s.askRanges(ctx, within)
		if readings != nil {
			within = nil
		}
		for _, read := range readings {
			if read.moves == nil && err != nil {
				within = append(within, read.bounds)
			} else {
				all = append(all, read)
			}
		}
		return err
	})
	return all, err
}

// crossedAmong returns those of the accounts that may lack a file, and must be taken again.
func (c Cluster) crossedAmong(ctx context.Context, s *survey, accounts []string, before []*reading, earlier, m *manifest) (crossed []string, err error) {
	unrecorded, err := c.unrecordedAmong(ctx, s, accounts, before, m)
	if err != nil {
		return nil, err
	}
	for _, name := range accounts {
		if is, err := s.crossed(ctx, before, earlier.account(name), m.account(name)); err != nil {
			return nil, err
		} else if is || slices.Contains(unrecorded, name) {
			crossed = append(crossed, name)
		}
	}
	return crossed, nil
}

// crossed reports whether an account may lack a file that was renamed.
func (s *survey) crossed(ctx context.Context, before []*reading, earlier, now *accountState) (is bool, err error) {
	name, blobs := now.Account.Name, blobsOf(now.Account.Name)
	var after []*reading
	for _, p := range s.pieces {
		if p.Bounds.Overlaps(blobs) {
			after = append(after, &reading{p.Bounds.Intersect(blobs), p.moves})
		}
	}
	same := func(a, b catalog.Entry) bool { return a.Generation == b.Generation && a.Retained == b.Retained }
	if !slices.EqualFunc(earlier.Containers, now.Containers, same) {
		// A file may have gone to a container that is too new to count, or left one that has since been deleted.
		after, err = s.readMoves(ctx, []keys.Interval{blobs})
	} else if len(after) == 1 && earlier.version == now.version { // It is as of one instant, and no container has come and gone.
		return false, nil
	}
	return movedBetween(before, after, name), err
}

func movedBetween(before, after []*reading, name string) bool {
	return slices.ContainsFunc(after, func(a *reading) bool {
		return a.moves[name] > 0 && slices.ContainsFunc(before, func(b *reading) bool { return a.bounds.Overlaps(b.bounds) && a.moves[name] > b.moves[name] })
	})
}

// account adds one if there is none of that name.
func (m *manifest) account(name string) *accountState {
	i := slices.IndexFunc(m.Accounts, func(a accountState) bool { return a.Account.Name == name })
	if i < 0 {
		i, m.Accounts = len(m.Accounts), append(m.Accounts, accountState{Account: account.Account{Name: name}})
	}
	return &m.Accounts[i]
}

// retake does for the accounts' containers what capture has done for everything.
func (c Cluster) retake(ctx context.Context, s *survey, accounts []string, earlier, m *manifest) (before []*reading, err error) {
	list := func(into *manifest) error {
		return persist(ctx, func(ctx context.Context) (err error) {
			for i := 0; i < len(accounts) && err == nil; i++ {
				err = c.readContainers(ctx, into.account(accounts[i]))
			}
			return err
		})
	}
	if before, err = s.readMoves(ctx, everything()); err == nil {
		err = list(earlier)
	}
	if err == nil {
		err = s.take(ctx)
	}
	if err == nil {
		err = list(m)
	}
	if err == nil {
		err = c.noteEnd(ctx, m)
	}
	return before, err
}

func (c Cluster) noteEnd(ctx context.Context, m *manifest) error {
	present, err := c.loadAccounts(ctx)
	m.Ended = present.AsOf().UnixNano()
	return err
}
