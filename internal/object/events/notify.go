package events

import (
	"context"
	"encoding/base64"
	"fmt"

	"strake/internal/object/account"
	"strake/internal/object/queue"
	"strake/internal/partition"
)

// maxDeliveryBytes bounds the JSON of one command or one request to a webhook, as Event Grid does the latter.
const maxDeliveryBytes = 1_000_000

// notify delivers some of the first entries in a subscription's spool.
func (s *Service) notify(ctx context.Context, entries []partition.Entry) (int, error) {
	spool, changes, err := parseSpooled(entries)
	if err != nil {
		return 0, err
	}
	settings, err := s.settingsOf(ctx, spool.Account)
	if err == account.ErrPartial {
		return s.drop(spool, len(entries)), nil
	} else if err != nil {
		return 0, err
	}
	subscription, found := settings.Find(account.SubscriptionName(spool.Destination))
	if !found || subscription.Destination() != spool.Destination {
		return s.drop(spool, len(entries)), nil
	}
	if subscription.Queue == "" {
		changes = changes[:min(len(changes), subscription.Batch)]
	}
	var encoded [][]byte
	for i, total := 0, 0; i < len(changes); i++ {
		one := describe(spool.Account, settings.Endpoint, &changes[i]).forEventGrid()
		total += len(one) + len(",")
		if total > maxDeliveryBytes {
			break
		}
		encoded = append(encoded, one)
	}
	if subscription.Queue == "" {
		waited := s.accounts.Load().AsOf().Sub(entries[0].Stamp().Time())
		return s.callWebhook(ctx, spool.Account, subscription, encoded, waited)
	}
	if err := s.enqueue(ctx, queue.Name{Account: spool.Account, Queue: subscription.Queue}, encoded); err != nil {
		return 0, err
	}
	s.delivered.Add(int64(len(encoded)))
	return len(encoded), nil
}

// enqueue adds a message for each event. They never expire, since that would be a silent gap.
func (s *Service) enqueue(ctx context.Context, name queue.Name, encoded [][]byte) error {
	texts := make([][]byte, len(encoded))
	for i, one := range encoded {
		texts[i] = base64.StdEncoding.AppendEncode(nil, one)
	}
	err := queue.Client{Executor: s.config.Executor}.Deliver(ctx, name, texts)
	if isRefusal(err, "QueueNotFound") {
		return fmt.Errorf("the queue %s does not exist", name.Queue)
	}
	return err
}
