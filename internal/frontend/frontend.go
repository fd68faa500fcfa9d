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
	"strings"

	"golang.org/x/sync/errgroup"

	"strake/internal/frontend/auth"
	"strake/internal/frontend/blob"
	"strake/internal/frontend/properties"
	"strake/internal/frontend/queue"
	"strake/internal/frontend/rest"
	"strake/internal/frontend/table"
	"strake/internal/object/access"
	"strake/internal/object/account"
	"strake/internal/object/catalog"
	objectqueue "strake/internal/object/queue"
	"strake/internal/partition"
	"strake/internal/rpc"
)

// Config is what a front-end needs.
type Config struct {
	Executor partition.Executor
	Streams  blob.Streams
	Accounts []account.Account // Those from the node's configuration.
	TLS      *tls.Config       // Nil for plain HTTP.

	// MemoryBytes sizes the room for connections and bodies, which has a floor.
	MemoryBytes int64

	// BlobHosts are the host:port of the cluster's Blob endpoints, which the source of a copy may name.
	BlobHosts []string

	Log *slog.Logger
}

// Listeners are where the services are served.
type Listeners struct{ Blob, Queue, Table net.Listener }

// Frontend serves the three services.
type Frontend struct {
	config   Config
	server   *rest.Server
	auth     *auth.Authorizer
	catalogs map[rest.Kind]*catalog.Catalog
}

// New makes a front-end.
func New(config Config) *Frontend {
	f := new(Frontend)
	config.Executor = withinQuota{readsNeverApply{config.Executor}, f}
	*f = Frontend{config: config, server: rest.NewServer(config.TLS, config.MemoryBytes, config.Log), catalogs: map[rest.Kind]*catalog.Catalog{
		rest.Blob:  catalog.New(catalog.Containers, config.Executor),
		rest.Table: catalog.New(catalog.Tables, config.Executor),
	}}
	f.auth = auth.New(auth.Config{
		Executor: config.Executor, Accounts: config.Accounts, Rules: f.rules, Log: config.Log,
	})
	return f
}

// Serve answers requests until ctx ends, and then closes the listeners.
func (f *Frontend) Serve(ctx context.Context, listeners Listeners) error {
	group, ctx := errgroup.WithContext(ctx)
	serve := func(listener net.Listener, service rest.Service) {
		group.Go(func() error { return f.server.Serve(ctx, f.withCommonParts(service), listener) })
	}
	serve(listeners.Blob, blob.New(blob.Config{
		Auth: f.auth, Catalog: f.catalogs[rest.Blob], Streams: f.config.Streams, Hosts: f.config.BlobHosts,
	}))
	serve(listeners.Queue, queue.New(queue.Config{Auth: f.auth, Executor: f.config.Executor}))
	serve(listeners.Table, table.New(table.Config{Auth: f.auth, Catalog: f.catalogs[rest.Table]}))
	group.Go(func() error { f.auth.Run(ctx); return nil })
	group.Go(func() error { f.resumeDeletes(ctx); return nil })
	return group.Wait()
}

// Ready reports whether the front-end can authenticate requests.
func (f *Frontend) Ready() bool { return f.auth.Ready() }

// Stats returns each service's counts.
func (f *Frontend) Stats() map[rest.Kind]rest.Stats { return f.server.Stats() }

// withCommonParts adds to a service what is the same in all three.
func (f *Frontend) withCommonParts(service rest.Service) rest.Service {
	common, own := properties.New(service.Kind, f.config.Executor, f.auth), service.Handle
	service.Finish = common.AddCORSHeaders
	service.Handle = func(w *rest.Response, r *rest.Request) error {
		if properties.Addresses(r) {
			return common.Handle(w, r)
		}
		err := own(w, r)
		if err == nil && changesRules(r) { // Through this front-end, the change shows at once.
			name, _, _ := strings.Cut(r.Path, "/")
			f.auth.Forget(r, name)
		}
		return err
	}
	return service
}

// changesRules reports whether a request may change who is let into a container, a table or a queue.
func changesRules(r *rest.Request) bool {
	return (r.Method == http.MethodPut || r.Method == http.MethodDelete) && (r.Query("comp") == "acl" || r.Query("restype") == "container")
}

func (f *Frontend) rules(ctx context.Context, resource auth.Resource) (rules access.Rules, err error) {
	if resource.Service == rest.Queue {
		var p objectqueue.Properties
		p, _, err = objectqueue.Client{Executor: f.config.Executor}.Describe(ctx, objectqueue.Name{Account: resource.Account, Queue: resource.Name})
		rules = p.Access
	} else {
		var entry catalog.Entry
		entry, err = f.catalogs[resource.Service].Get(ctx, resource.Account, resource.Name)
		rules = entry.Access
	}
	if rest.CodeOf(err) != "" { // The only refusal is that it does not exist.
		return access.Rules{}, nil
	}
	return rules, err
}

// readsNeverApply reports a read whose answer was lost as not applied, which it cannot have been.
type readsNeverApply struct{ partition.Executor }

func (e readsNeverApply) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	reply, err := e.Executor.Execute(ctx, command, request)
	if err != nil && command.Effect == partition.Reads && rpc.CodeOf(err) == rpc.Unknown && rest.CodeOf(err) == "" {
		return nil, rpc.Errorf(rpc.Unavailable, "%s: %v", command.Name, err)
	}
	return reply, err
}
