package account

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/object/access"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/test/must"
)

// The leader stalls with its first deletes on their way, and the operator changes the account meanwhile.
func TestAStalledLeaderDeletesNothingByWhatHasBeenChanged(t *testing.T) {
	const blobs, deleteCommand = 30, "blob.delete-idle"
	rule, removal := blob.Rule{Container: "scans", BlobAge: time.Hour}, blob.Rule{Container: "scans"}
	setRule := func(ctx context.Context, g Registry, rule blob.Rule) error {
		_, err := g.SetRule(ctx, "acme", rule)
		return err
	}
	for name, tc := range map[string]struct {
		change        func(*testing.T, Registry)
		live, deleted int
	}{
		"the rule is removed": {live: blobs, change: func(t *testing.T, g Registry) { expect(t, setRule(t.Context(), g, removal), "") }},
		"its age is raised": {live: blobs, change: func(t *testing.T, g Registry) {
			expect(t, setRule(t.Context(), g, blob.Rule{Container: "scans", BlobAge: MaxKeep}), "")
		}},
		"a removal fails halfway and is repeated": {live: blobs, change: func(t *testing.T, g Registry) {
			halfway := g
			halfway.Executor = failing{g.Executor, "catalog.evict"}
			expect(t, setRule(t.Context(), halfway, removal), "may not be in force")
			expect(t, setRule(t.Context(), g, removal), "no rule")
		}},
		"soft delete is switched on": {deleted: blobs, change: func(t *testing.T, g Registry) {
			must.Get(g.Protect(t.Context(), "acme", func(p *blob.Protection) { p.KeepBlobs = MaxKeep }))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store, g := newRegistry()
				ctx, scans := t.Context(), blob.Container{Catalog: catalog.New(catalog.Containers, store), Account: "acme", Name: "scans"}
				must.Get(g.Create(ctx, "acme"))
				must.Get(scans.Create(ctx, nil, access.Private))
				for i := range blobs {
					must.Get(blob.Ref{Container: scans, Name: fmt.Sprint(i)}.Put(ctx, &blob.Creation{}))
				}
				store.Split(keys.Boundary(must.Get(blob.Locate(ctx, store, "acme", "scans", "2"))))
				expect(t, setRule(ctx, g, rule), "")
				store.Advance(2 * rule.BlobAge)

				stalled, woken := make(chan struct{}), make(chan struct{})
				stall := sync.OnceFunc(func() { close(stalled) })
				store.Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
					if command.Name == deleteCommand {
						stall()
						<-woken
					}
					return run()
				}
				go Lifecycle{Executor: store, Log: slog.New(slog.DiscardHandler)}.Run(ctx)
				<-stalled
				func() { defer close(woken); tc.change(t, g) }()
				time.Sleep(time.Minute)

				live, all := count(t, scans, &blob.Listing{}), count(t, scans, &blob.Listing{Deleted: true})
				if live != tc.live || all-live != tc.deleted {
					t.Errorf("%d blobs are left and %d can be undeleted, want %d and %d", live, all-live, tc.live, tc.deleted)
				}
			})
		})
	}
}

func count(t *testing.T, container blob.Container, listing *blob.Listing) (entries int) {
	for more := true; more; more = len(listing.From) > 0 {
		listing.Limit = 100
		must.Get(container.List(t.Context(), listing, func(*blob.Entry) { entries++ }))
	}
	return entries
}

// failing is an executor that cannot run one command.
type failing struct {
	partition.Executor
	command string
}

func (f failing) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if command.Name == f.command {
		return nil, rpc.Errorf(rpc.Unavailable, "the link is cut")
	}
	return f.Executor.Execute(ctx, command, request)
}
