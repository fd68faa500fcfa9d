package events

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"strake/internal/base"
	"strake/internal/object/blob"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wire"
)

// spoolsAtOnce bounds the copies of one batch that are in memory.
const spoolsAtOnce = 8

// forwarded is a change on its way to a spool.
type forwarded struct {
	entry  partition.Entry
	stored []byte // As the spool keeps it.
}

// forward takes the changes of one account's blobs to their spools. If it fails, they all come again. So a spool
// that has failed is tried first, and the others are not sent the same changes for as long as it is down.
func (s *Service) forward(ctx context.Context, entries []partition.Entry) (int, error) {
	account, changes := string(keys.Tenant(entries[0].Key)), map[Spool][]forwarded{}
	for _, entry := range entries {
		a, err := blob.ParseAnnouncement(entry)
		if err != nil {
			return 0, err
		}
		stored, _ := a.ChangeRecord.MarshalBinary() // It cannot fail.
		for _, destination := range a.Destinations {
			changes[Spool{account, destination}] = append(changes[Spool{account, destination}], forwarded{entry, stored})
		}
	}
	for spool := range changes {
		if _, failed := s.failedSpools.Load(spool); failed {
			if err := s.spool(ctx, spool, changes[spool]); err != nil {
				return 0, err
			}
			delete(changes, spool)
		}
	}
	var sending errgroup.Group
	sending.SetLimit(spoolsAtOnce)
	for spool, stored := range changes {
		sending.Go(func() error { return s.spool(ctx, spool, stored) })
	}
	if err := sending.Wait(); err != nil {
		return 0, err
	}
	return len(entries), nil
}

func (s *Service) spool(ctx context.Context, to Spool, changes []forwarded) error {
	horizon, err := s.offer(ctx, to, changes, 0)
	if horizon != 0 {
		if changes, err = s.withoutDeleted(ctx, changes, horizon); err == nil {
			horizon, err = s.offer(ctx, to, changes, horizon)
		}
	}
	if err == nil && horizon != 0 {
		err = errors.New("the spool's horizon has risen meanwhile")
	}
	if err != nil {
		s.failedSpools.Store(to, true)
	} else {
		s.failedSpools.Delete(to)
	}
	return err
}

// offer returns zero if the spool has taken the changes, and else the horizon as of which they must be checked.
func (s *Service) offer(ctx context.Context, to Spool, changes []forwarded, checkedAsOf base.Ticks) (horizon base.Ticks, _ error) {
	var body []byte
	for _, c := range changes {
		body = wire.AppendBytes(body, c.stored)
	}
	reply, err := s.config.Executor.Execute(ctx, spoolCommand, partition.Request{Key: to.Boundary(), Args: wire.AppendInt(nil, int64(checkedAsOf)), Body: body})
	r := wire.NewReader(reply)
	return base.Ticks(r.Int()), err
}
