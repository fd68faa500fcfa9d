package events

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"strake/internal/object/account"
	"strake/internal/object/queue"
)

const (
	webhookTimeout = 30 * time.Second // As in Event Grid.

	// An event is given up once it has waited for maxWait, as in Event Grid, and this server has tried for minOutage.
	// The second keeps a step of the calendar, or a cluster that was switched off, from costing events their retries.
	maxWait   = 24 * time.Hour
	minOutage = 10 * time.Minute
)

var errNoURL = errors.New("the webhook's URL has gone with a restore or a renewal of access: subscribe again")

func newWebhookClient(dial func(ctx context.Context, network, address string) (net.Conn, error)) *http.Client {
	const maxHeaderBytes = 64 << 10
	return &http.Client{
		Timeout:       webhookTimeout,
		Transport:     &http.Transport{DialContext: dial, IdleConnTimeout: time.Minute, MaxResponseHeaderBytes: maxHeaderBytes, DisableCompression: true},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// statusError is a webhook's answer, if that is no success.
type statusError int

func (e statusError) Error() string { return fmt.Sprintf("the webhook answered %d", int(e)) }

// isRejection reports whether the same request would never be accepted.
func isRejection(err error) bool {
	return err == statusError(http.StatusBadRequest) || err == statusError(http.StatusRequestEntityTooLarge)
}

// outages remembers since when the webhooks have been failing.
type outages struct {
	mu    sync.Mutex
	known map[Spool]outage
}

type outage struct{ began, lastSeen time.Time }

// note takes the outcome of a request, and returns how long all requests to its webhook have failed.
func (o *outages) note(of Spool, err error) time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(o.known, func(s Spool, k outage) bool { return s == of && err == nil || now.Sub(k.lastSeen) > 2*webhookTimeout })
	if err == nil {
		return 0
	}
	if o.known == nil {
		o.known = map[Spool]outage{}
	}
	o.known[of] = outage{cmp.Or(o.known[of].began, now), now}
	return now.Sub(o.known[of].began)
}

// callWebhook posts events, the first of which has waited so long, and returns how many are done with. If they cannot
// be delivered it halves the batch, until the first half is accepted or the first event has failed alone.
func (s *Service) callWebhook(ctx context.Context, owner string, to account.Subscription, encoded [][]byte, waited time.Duration) (int, error) {
	if to.Webhook == "" {
		return 0, errNoURL
	}
	for ; ; encoded = encoded[:len(encoded)/2] {
		err := s.post(ctx, to, encoded)
		switch failedFor := s.outages.note(Spool{owner, to.Name}, err); {
		case err == nil:
			s.delivered.Add(int64(len(encoded)))
			return len(encoded), nil
		case ctx.Err() != nil || !isRejection(err) && (waited < maxWait || failedFor < minOutage):
			return 0, err
		case len(encoded) == 1:
			return s.deadLetter(ctx, queue.Name{Account: owner, Queue: to.DeadLetterQueue()}, encoded, err)
		}
	}
}

func (s *Service) post(ctx context.Context, to account.Subscription, encoded [][]byte) error {
	body := slices.Concat([]byte("["), bytes.Join(encoded, []byte(",")), []byte("]"))
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, to.Webhook, bytes.NewReader(body))
	if err != nil {
		return withoutURL(err)
	}
	request.Header.Set("Content-Type", "application/json; charset=utf-8")
	request.Header.Set("Aeg-Event-Type", "Notification")
	request.Header.Set("Aeg-Subscription-Name", to.Name)
	request.Header.Set("Aeg-Metadata-Version", "1")
	response, err := s.webhooks.Do(request)
	if err != nil {
		return withoutURL(err)
	}
	defer response.Body.Close()
	const maxDrainedBytes = 64 << 10
	_, _ = io.CopyN(io.Discard, response.Body, maxDrainedBytes) // That only lets the connection be used again.
	if response.StatusCode/100 != 2 {
		return statusError(response.StatusCode)
	}
	return nil
}

// withoutURL keeps a secret in the webhook's path or query out of logs and the status.
func withoutURL(err error) error {
	if failed, ok := errors.AsType[*url.Error](err); ok {
		err = failed.Err
	}
	return fmt.Errorf("calling the webhook: %w", err)
}

func (s *Service) deadLetter(ctx context.Context, name queue.Name, encoded [][]byte, cause error) (int, error) {
	if _, _, err := (queue.Client{Executor: s.config.Executor}).Create(ctx, name, nil); err != nil {
		return 0, errors.Join(cause, err)
	}
	if err := s.enqueue(ctx, name, encoded); err != nil {
		return 0, errors.Join(cause, err)
	}
	s.deadLettered.Add(int64(len(encoded)))
	s.config.Log.Warn("moved an event to a dead-letter queue", "account", name.Account, "queue", name.Queue, "error", cause)
	return len(encoded), nil
}
