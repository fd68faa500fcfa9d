// Package events takes the changes that blob commands announce, and delivers them to queues, to webhooks and to the change feed.
//
// A change passes through two outboxes. The first is the blob's own, where its command has put it. The owner of the blob's
// range forwards it to the spool of each destination, which is the partition key "account/events/destination". The
// spool's command drops repeats, and emits the rest into the spool's outbox. The owner of that range delivers them. So a blob's
// range never waits for anything outside the cluster, and each destination has one sender and a backlog of its own.
//
// Invariants:
//  1. Every change that committed under a watch reaches that watch's spool, which drops a repeat however late it comes. No other change does.
//  2. The changes of one blob first reach a spool, and its destination, in the order in which they committed.
//  3. An event leaves a spool only once its destination or a dead-letter queue has it, or an operator has removed the destination.
//  4. The files of the change feed hold each of its spool's events once, in the spool's order, whoever writes them.
//  5. No segment that begins before the feed's lastConsumable gains a file.
//  6. Events wait in their spools while a loss may have brought back a destination that is yet to be dropped.
package events

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/object/account"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/object/queue"
	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// The outbox channels of spools.
const (
	subscriptionChannel partition.Channel = 2
	FeedChannel         partition.Channel = 3 // Its entries get no copies, since the feed must not repeat them.
)

// Channels are all those in which events wait.
func Channels() []partition.Channel {
	return []partition.Channel{blob.ChangeChannel, subscriptionChannel, FeedChannel}
}

// Drains implements partition.Application.Drains.
func Drains(command *partition.Command, key []byte) bool {
	inAccount := key[len(keys.Tenant(key)):]
	return queue.IsDelivery(command) || command == advanceCursorCommand || bytes.HasPrefix(inAccount, []byte("/blob/"+blob.FeedContainer+"/"))
}

const (
	// linger lets events share their commands. Each of the two outboxes may add this much to an event's delay.
	linger = 100 * time.Millisecond

	// feedInterval lies between two files of a change feed, unless they are full.
	feedInterval = 5 * time.Second

	batchBytes = 512 << 10
)

// Config is what a Service needs.
type Config struct {
	Executor partition.Executor
	Dial     func(ctx context.Context, network, address string) (net.Conn, error) // For webhooks. Nil for TCP.
	Log      *slog.Logger
}

// Service delivers the events of the ranges that one partition server owns.
type Service struct {
	config     Config
	containers *catalog.Catalog
	webhooks   *http.Client
	outages    outages
	accounts   atomic.Pointer[account.Snapshot]

	failedSpools sync.Map // Those that the last command did not reach.

	delivered, deadLettered, dropped atomic.Int64
}

// New makes a service, which works only when its Consumers are called.
func New(config Config) *Service {
	s := &Service{config: config, containers: catalog.New(catalog.Containers, config.Executor), webhooks: newWebhookClient(config.Dial)}
	s.accounts.Store(new(account.Snapshot))
	return s
}

// Run closes the connections to webhooks once ctx has ended.
func (s *Service) Run(ctx context.Context) {
	<-ctx.Done()
	s.webhooks.CloseIdleConnections()
}

// Consumers are for partition.Application.
func (s *Service) Consumers() map[partition.Channel]partition.Consumer {
	return map[partition.Channel]partition.Consumer{
		// With few entries waiting, a checkpoint can name each, and a next owner scans no rows for them.
		blob.ChangeChannel:  {BatchEntries: 1024, BatchBytes: batchBytes, Linger: linger, EnoughEntries: 64, Deliver: s.forward},
		subscriptionChannel: {PerKey: true, BatchEntries: 1024, BatchBytes: batchBytes, Linger: linger, Deliver: s.notify},
		FeedChannel:         {PerKey: true, BatchEntries: 4096, BatchBytes: batchBytes, Linger: feedInterval, Deliver: s.publish},
	}
}

// Stats counts events, from the start of the process.
type Stats struct {
	Delivered    int64 // To queues, webhooks and change feeds, repeats included.
	DeadLettered int64
	Dropped      int64 // Because an operator had removed their destination.
}

// Stats returns the counts so far.
func (s *Service) Stats() Stats {
	return Stats{s.delivered.Load(), s.deadLettered.Load(), s.dropped.Load()}
}

// settingsOf reads an account's settings as they are now, which is cheap unless the accounts have changed.
func (s *Service) settingsOf(ctx context.Context, name string) (account.Events, error) {
	fresh, err := account.Load(ctx, s.config.Executor, *s.accounts.Load())
	if err != nil {
		return account.Events{}, err
	}
	s.accounts.Store(&fresh)
	jobs, err := fresh.JobsOf(name)
	return jobs.Events, err
}

func (s *Service) drop(from Spool, count int) int {
	s.dropped.Add(int64(count))
	s.config.Log.Info("dropped the events of a destination that has been removed", "account", from.Account, "destination", from.Destination, "events", count)
	return count
}
