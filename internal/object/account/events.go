package account

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"strake/internal/object/access"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/partition"
)

// DefaultBatch is how many events a webhook gets in one request, unless its subscription says otherwise.
const DefaultBatch = 100

// Events says who hears of the changes to an account's blobs.
type Events struct {
	Subscriptions []Subscription `cbor:"Subscriptions,omitempty"`
	ChangeFeed    bool           `cbor:"ChangeFeed,omitempty"`
	KeepFeed      time.Duration  `cbor:"KeepFeed,omitempty"` // Zero keeps the feed's files for good.

	// Endpoint starts the URL of each event's blob. It is not taken from requests, whose senders could then lead consumers anywhere.
	Endpoint string `cbor:"Endpoint,omitempty"`
}

// Subscription announces the blobs that are created and deleted in a container, and whose names have a prefix.
type Subscription struct {
	Name      string `cbor:"Name"`
	Container string `cbor:"Container"`
	Prefix    string `cbor:"Prefix"`

	// It has a queue of the same account, or else a webhook. After a restore from a backup, that has no URL.
	Queue   string `cbor:"Queue"`
	Webhook string `cbor:"Webhook"`
	Batch   int    `cbor:"Batch"` // The most events in one request to the webhook.

	// Generation tells it from the subscriptions of its name that have been removed.
	Generation string `cbor:"Generation,omitempty"`
}

const generationMark, generationBytes = "!", 12

// Destination is the name by which its events know it.
func (s Subscription) Destination() string {
	return strings.TrimSuffix(s.Name+generationMark+s.Generation, generationMark)
}

// SubscriptionName returns the Name in a Destination.
func SubscriptionName(destination string) string {
	name, _, _ := strings.Cut(destination, generationMark)
	return name
}

// DeadLetterQueue gets the events that the webhook would not take.
func (s Subscription) DeadLetterQueue() string { return s.Name + "-deadletter" }

// Find returns the subscription of that name.
func (e Events) Find(name string) (Subscription, bool) {
	if i := slices.IndexFunc(e.Subscriptions, func(s Subscription) bool { return s.Name == name }); i >= 0 {
		return e.Subscriptions[i], true
	}
	return Subscription{}, false
}

// Watches are what the account's blob commands must carry.
func (e Events) Watches() (watches []blob.Watch) {
	for _, s := range e.Subscriptions {
		watches = append(watches, blob.Watch{Destination: s.Destination(), Container: s.Container, Prefix: s.Prefix})
	}
	if e.ChangeFeed {
		watches = append(watches, blob.Watch{Destination: blob.FeedContainer, Everything: true})
	}
	return watches
}

// feedRules leave the manifests, by which a reader that has fallen behind finds its place.
func (e Events) feedRules() []blob.Rule {
	if e.KeepFeed == 0 {
		return nil
	}
	return []blob.Rule{{Container: blob.FeedContainer, Prefix: "log/", BlobAge: e.KeepFeed}}
}

// withoutURLs is for backups. A webhook's URL may hold a secret, and a trial restore must not call the original's webhooks.
func (e Events) withoutURLs() Events {
	e.Subscriptions = slices.Clone(e.Subscriptions)
	for i := range e.Subscriptions {
		e.Subscriptions[i].Webhook = ""
	}
	return e
}

func (e Events) others(name string) []Subscription {
	return slices.DeleteFunc(slices.Clone(e.Subscriptions), func(s Subscription) bool { return s.Name == name })
}

// EventsOf returns nothing for an account that does not exist. Whoever would deliver them asks JobsOf.
func (s Snapshot) EventsOf(account string) Events {
	r, _ := s.find(account)
	return r.Events
}

// Subscribe adds a subscription, in place of any of the same name, whose undelivered events it inherits.
// Every change that commits after the return has its event. The endpoint is for Events.Endpoint.
func (g Registry) Subscribe(ctx context.Context, name, endpoint string, s Subscription) (Account, error) {
	if s.Queue == "" {
		s.Batch = cmp.Or(s.Batch, DefaultBatch)
	}
	return g.amendInForce(ctx, name, func(r *record, _ time.Time) error {
		old, replaces := r.Events.Find(s.Name)
		s.Generation = old.Generation
		if !replaces {
			s.Generation = rand.Text()[:generationBytes]
		}
		r.Events.Subscriptions, r.Events.Endpoint = append(r.Events.others(s.Name), s), endpoint
		return Subscriptions.Check(len(r.Events.Subscriptions))
	})
}

// Unsubscribe removes a subscription, and with it the events that are yet to be delivered.
func (g Registry) Unsubscribe(ctx context.Context, name, subscription string) (Account, error) {
	if err := g.Settle(ctx); err != nil {
		return Account{}, err
	}
	return g.amendInForce(ctx, name, func(r *record, _ time.Time) error {
		if _, found := r.Events.Find(subscription); !found { // An earlier removal may have been stored, and then failed to be put in force.
			return cmp.Or(g.Enforce(ctx, name), fmt.Errorf("the account %s has no subscription %q", name, subscription))
		}
		r.Events.Subscriptions = r.Events.others(subscription)
		return nil
	})
}

// SetChangeFeed starts or stops an account's change feed, and says how long its files are kept. Stopping it leaves those that it has.
func (g Registry) SetChangeFeed(ctx context.Context, name, endpoint string, on bool, keep time.Duration) (Account, error) {
	changed, err := g.amendInForce(ctx, name, func(r *record, _ time.Time) error {
		r.Events.ChangeFeed, r.Events.KeepFeed, r.Events.Endpoint = on, keep, endpoint
		return nil
	})
	if err != nil || !on {
		return changed, err
	}
	// This comes last, since the container can be deleted until the feed is on. Events wait for it.
	container := blob.Container{Catalog: catalog.New(catalog.Containers, g.Executor), Account: name, Name: blob.FeedContainer}
	_, err = container.Create(ctx, nil, access.Rules{}.Public)
	if refusal, refused := errors.AsType[*partition.Refusal](err); refused && refusal.Code == catalog.Containers.Exists {
		err = nil
	}
	return changed, err
}
