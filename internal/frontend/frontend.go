// Package frontend serves Azure Storage's REST API. It puts the three services
// together with what they share: HTTP, authentication, properties and CORS.
//
// A front-end keeps nothing that it could not look up again, so any request may
// go to any of them.
package frontend

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"

	"golang.org/x/sync/errgroup"

	"strake/internal/accesslog"
	"strake/internal/admission"
	"strake/internal/clock"
	"strake/internal/format"
	"strake/internal/frontend/auth"
	"strake/internal/frontend/blob"
	"strake/internal/frontend/datalake"
	"strake/internal/frontend/httpd"
	"strake/internal/frontend/queue"
	"strake/internal/frontend/rest"
	"strake/internal/frontend/table"
	"strake/internal/object/account"
	objectblob "strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/traffic"
)

// Config is what a front-end needs.
type Config struct {
	Executor  partition.Executor
	Format    *format.Gate    // Nil for the newest.
	Clock     *clock.Deadline // The process's. Nil for one that never jumps.
	Streams   blob.Streams
	Encrypted func() bool       // As in blob.Config.
	Accounts  []account.Account // Those from the node's configuration.
	TLS       *tls.Config       // Nil for plain HTTP.

	CheckAccounts func(context.Context, account.Snapshot) error   // As in auth.Config.
	AskDecision   func(context.Context) (account.Decision, error) // Likewise.

	Admission *admission.Controller

	// MemoryBytes sizes the room for connections and bodies, within limits of its own.
	MemoryBytes int64

	// BlobHosts and AskBlobHosts give the Blob endpoints that the source of a copy may name, as in blob.NewHosts.
	BlobHosts    []string
	AskBlobHosts func(context.Context) ([]string, error)

	TrustedProxies rest.TrustedProxies
	Outside        http.RoundTripper // As in blob.Config.

	AccessLog *accesslog.Log    // May be nil.
	Spans     rest.SpanExporter // May be nil.
	Log       *slog.Logger
}

// Listeners are where the services are served.
type Listeners struct{ Blob, Queue, Table net.Listener }

// Frontend serves the three services.
type Frontend struct {
	config   Config
	router   partition.Executor
	server   *rest.Server
	auth     *auth.Authorizer
	catalogs map[rest.Kind]*catalog.Catalog
	lake     *datalake.Service
	indexer  *objectblob.Indexer
	packer   *objectblob.Packer

	settled sync.Map // As in site.Receiver.
}

// New makes a front-end.
func New(config Config) *Frontend {
	f := &Frontend{config: config, router: config.Executor, server: rest.NewServer(httpd.NewServer(config.TLS, config.MemoryBytes, config.Admission), config.Log)}
	f.server.AccessLog, f.server.TrustedProxies = config.AccessLog, config.TrustedProxies
	executor := &executor{router: config.Executor}
	f.config.Executor = executor
	f.catalogs = map[rest.Kind]*catalog.Catalog{
		rest.Blob:  catalog.New(catalog.Containers, executor),
		rest.Table: catalog.New(catalog.Tables, executor),
	}
	f.auth = auth.New(auth.Config{
		Executor: executor, Accounts: config.Accounts, CheckAccounts: config.CheckAccounts, AskDecision: config.AskDecision, Rules: newRulesReader(executor).read,
		Clock: config.Clock, Log: config.Log,
	})
	executor.auth = f.auth
	f.server.Meter, f.server.Spans = traffic.NewMeter(f.auth.HasSeen), config.Spans
	f.indexer, f.packer = objectblob.NewIndexer(executor, config.Log), objectblob.NewPacker(config.Log)
	f.lake = datalake.New(blob.New(blob.Config{
		Auth: f.auth, Catalog: f.catalogs[rest.Blob], Streams: config.Streams, Encrypted: config.Encrypted, Format: config.Format, Indexer: f.indexer, Packer: f.packer,
		MemoryBytes: config.MemoryBytes, Hosts: blob.NewHosts(config.BlobHosts, config.AskBlobHosts), Outside: config.Outside,
	}), executor)
	return f
}

// Serve answers requests until ctx ends, and then closes the listeners.
func (f *Frontend) Serve(ctx context.Context, listeners Listeners) error {
	group, ctx := errgroup.WithContext(ctx)
	services := f.services()
	for kind, listener := range map[rest.Kind]net.Listener{rest.Blob: listeners.Blob, rest.Queue: listeners.Queue, rest.Table: listeners.Table} {
		group.Go(func() error { return f.server.Serve(ctx, *services[kind], listener) })
	}
	group.Go(func() error { f.auth.Run(ctx); return nil })
	group.Go(func() error { f.resumeInterrupted(ctx); return nil })
	group.Go(func() error { f.indexer.Run(ctx, f.accountsForJobs); return nil })
	group.Go(func() error { f.packer.Run(ctx); return nil })
	group.Go(func() error { f.lake.FinishRenames(ctx, f.config.Log); return nil })
	return group.Wait()
}

// services makes all three, each of which can be reached at the others' ports too.
func (f *Frontend) services() map[rest.Kind]*rest.Service {
	all := map[rest.Kind]*rest.Service{}
	for _, service := range []rest.Service{
		f.lake.REST(),
		queue.New(queue.Config{Auth: f.auth, Executor: f.config.Executor}),
		table.New(table.Config{Auth: f.auth, Catalog: f.catalogs[rest.Table]}),
	} {
		service.Others = all
		all[service.Kind] = new(f.withCommonParts(service))
	}
	return all
}

// Ready reports whether the front-end can authenticate requests.
func (f *Frontend) Ready() bool { return f.auth.Ready() }

// ReloadAccounts returns once the accounts have been read again.
func (f *Frontend) ReloadAccounts(ctx context.Context) error { return f.auth.Refresh(ctx) }

// StoreKeyUse stores when each key last admitted a request here.
func (f *Frontend) StoreKeyUse(ctx context.Context) error { return f.auth.StoreKeyUse(ctx) }

// Stats returns each service's counts.
func (f *Frontend) Stats() map[rest.Kind]traffic.Stats {
	services := map[rest.Kind]traffic.Stats{rest.Blob: {}, rest.Queue: {}, rest.Table: {}}
	for _, row := range f.Meter().Totals().Operations {
		kind := rest.Kind(row.Name.Service)
		row.Stats.Add(new(services[kind]))
		services[kind] = row.Stats
	}
	return services
}

// Meter counts the front-end's requests.
func (f *Frontend) Meter() *traffic.Meter { return f.server.Meter }
