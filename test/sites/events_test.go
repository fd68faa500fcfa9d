package sites_test

import (
	"encoding/base64"
	"errors"
	"strings"
	"testing"
	"time"

	"strake/internal/object/account"
	"strake/test/must"
)

func TestTheLastSyncTimePassesNoWriteWhoseEventAPromotionWouldLose(t *testing.T) {
	withPair(t, func(p *pair) {
		ctx, audit := p.Context(), own(p.primary).Queues.NewQueueClient("audit")
		must.Get(audit.Create(ctx, nil))
		must.Get(p.From.Accounts.Subscribe(ctx, p.Account, "https://scans.example", account.Subscription{Name: "audit", Container: "scans", Queue: "audit"}))
		must.Get(audit.Delete(ctx, nil)) // The events wait.
		must.Succeed(p, p.put(own(p.primary), "before-the-link", nil))
		p.link()
		must.Succeed(p, p.put(own(p.primary), "after-the-link", nil))
		p.awaitSync()
		p.cut()
		must.Succeed(p, p.To.Seize(ctx, p.Account))
		audit = own(p.secondary).Queues.NewQueueClient("audit")
		must.Get(audit.Create(ctx, nil))
		var heard string
		for began := time.Now(); !strings.Contains(heard, "before-the-link") || !strings.Contains(heard, "after-the-link"); time.Sleep(100 * time.Millisecond) {
			if time.Since(began) > 30*time.Second {
				p.Fatalf("an event has been lost: %s", heard)
			}
			for _, m := range must.Get(audit.DequeueMessage(ctx, nil)).Messages {
				heard += string(must.Get(base64.StdEncoding.DecodeString(*m.MessageText)))
			}
		}
	})
}

func TestAnEventThatWasDeliveredLateOutlivesAPromotion(t *testing.T) {
	withPair(t, func(p *pair) {
		ctx, audit := p.Context(), own(p.primary).Queues.NewQueueClient("audit")
		must.Get(audit.Create(ctx, nil))
		must.Get(p.From.Accounts.Subscribe(ctx, p.Account, "https://scans.example", account.Subscription{Name: "audit", Container: "scans", Queue: "audit"}))
		p.link()
		must.Get(audit.Delete(ctx, nil)) // The event waits.
		must.Succeed(p, p.put(own(p.primary), "a", nil))
		written := time.Now()
		time.Sleep(15 * time.Second)
		last := must.Get(secondaryName(p.secondary).Blobs.ServiceClient().GetStatistics(ctx, nil)).GeoReplication.LastSyncTime
		if !last.After(written) {
			p.Errorf("the Last Sync Time is %s before the write", written.Sub(*last))
		}
		must.Get(audit.Create(ctx, nil))
		p.primary.Await("the event", func() error {
			if len(must.Get(audit.PeekMessage(ctx, nil)).Messages) == 0 {
				return errors.New("it has not been delivered")
			}
			return nil
		})
		p.awaitSync()
		p.cut()
		must.Succeed(p, p.To.Seize(ctx, p.Account))
		if len(must.Get(own(p.secondary).Queues.NewQueueClient("audit").PeekMessage(ctx, nil)).Messages) == 0 {
			p.Error("the event has been lost")
		}
	})
}
