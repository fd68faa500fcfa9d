package importer

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/frontend/rest"
	"strake/internal/object/access"
	"strake/internal/object/catalog"
	"strake/internal/object/queue"
	"strake/internal/tools/importer/source"
)

type queueService struct{ *Pass }

func (queueService) kind() rest.Kind { return rest.Queue }

func (s queueService) local(name string) queue.Name {
	return queue.Name{Account: s.Account, Queue: name}
}

func (s queueService) create(ctx context.Context, name string) error {
	if err := rest.CheckName(name); err != nil {
		return err
	}
	return persist(ctx, func(ctx context.Context) error {
		_, _, err := s.queues.Create(ctx, s.local(name), nil)
		return err
	})
}

func (s queueService) inspect(ctx context.Context, name string) (*settings, error) {
	return obtain(ctx, func(ctx context.Context) (*settings, error) {
		d, err := s.queues.Inspect(ctx, s.local(name))
		if err != nil {
			return nil, unless("QueueNotFound", err)
		}
		return &settings{claim: catalog.ImportClaim{ID: d.Incarnation}, empty: d.Messages == 0, metadata: d.Metadata, rules: d.Access}, nil
	})
}

func (s queueService) take(ctx context.Context, c *collection, step queue.ImportStep, p queue.Properties) error {
	return persist(ctx, func(ctx context.Context) error {
		return s.queues.ImportSettings(ctx, s.local(c.Name), c.here.claim.ID, step, p)
	})
}

func (s queueService) stake(ctx context.Context, c *collection, _ uint64) (uint64, error) {
	return c.here.claim.ID, s.reclaim(ctx, c)
}

func (s queueService) reclaim(ctx context.Context, c *collection) error {
	return s.take(ctx, c, queue.ClaimSettings, queue.Properties{})
}

// enter has nothing to do, since finishCheck can compare all of a queue's settings at once.
func (queueService) enter(context.Context, *collection, bool) error { return nil }

func (s queueService) finishCheck(ctx context.Context, c *collection) error {
	return s.take(ctx, c, queue.ReleaseIfSame, queue.Properties{Metadata: c.here.metadata, Access: c.here.rules})
}

func (s queueService) release(ctx context.Context, c *collection, _ []string) error {
	return s.take(ctx, c, queue.ReleaseSettings, queue.Properties{})
}

func (s queueService) setRules(ctx context.Context, c *collection, rules access.Rules) error {
	return s.take(ctx, c, queue.ImportAccess, queue.Properties{Access: rules})
}

func (s queueService) fill(ctx context.Context, c *collection) error {
	s.copyMetadata(ctx, c, func(ctx context.Context, metadata []byte) error {
		return s.take(ctx, c, queue.ImportMetadata, queue.Properties{Metadata: metadata})
	})
	count, err := s.Source.CountMessages(ctx, c.Name)
	switch {
	case err != nil || count == 0:
		return err
	case s.MoveMessages:
		return s.move(ctx, c, count)
	case s.Verify:
		return obstacle(fmt.Sprintf("the source still has about %d messages; --move-queues moves them once they are visible", count))
	}
	return nil
}

// move stops at about the count, so that it ends even while messages keep coming.
func (s queueService) move(ctx context.Context, c *collection, count int) error {
	turn, err := s.ledger.takeTurn(ctx, c)
	for err == nil && count > 0 {
		var messages []source.Message
		if messages, err = s.Source.Receive(ctx, c.Name); err != nil || len(messages) == 0 {
			break
		}
		if err = s.moveReceived(ctx, c.Name, messages); err == nil {
			err = turn.renew(ctx)
		}
		count -= len(messages)
	}
	if err != nil {
		return err
	}
	return turn.end(ctx)
}

// moveReceived puts one after another, which keeps their order.
func (s queueService) moveReceived(ctx context.Context, name string, messages []source.Message) error {
	var deletes errgroup.Group
	for _, m := range messages {
		timeToLive := max(time.Second, m.TimeLeft())
		if timeToLive > math.MaxInt32*time.Second {
			timeToLive = queue.Forever
		}
		err := s.mend(ctx, func(ctx context.Context) error {
			_, err := s.queues.Put(ctx, s.local(name), []byte(m.Text), 0, timeToLive)
			return err
		})
		if err != nil {
			return cmp.Or(err, deletes.Wait())
		}
		s.Counts.Bytes.Add(int64(len(m.Text)))
		deletes.Go(func() error { return s.Source.DeleteMessage(ctx, name, &m) })
	}
	return deletes.Wait()
}
