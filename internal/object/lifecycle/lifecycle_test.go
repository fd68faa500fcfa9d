package lifecycle

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/coordinator"
	"strake/internal/object/access"
	"strake/internal/object/account"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/object/objecttest"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/wait"
	"strake/test/must"
)

// The leader stalls with its first deletes on their way, and the operator changes the account meanwhile.
func TestAStalledLeaderDeletesNothingByWhatHasBeenChanged(t *testing.T) {
	const blobs, deleteCommand = 30, "blob.delete-idle"
	rule, removal := blob.Rule{Container: "scans", BlobAge: time.Hour}, blob.Rule{Container: "scans"}
	setRule := func(ctx context.Context, g account.Registry, rule blob.Rule) error {
		_, err := g.SetRule(ctx, "acme", rule)
		return err
	}
	for name, tc := range map[string]struct {
		change        func(*testing.T, account.Registry)
		live, deleted int
	}{
		"the rule is removed": {live: blobs, change: func(t *testing.T, g account.Registry) { expect(t, setRule(t.Context(), g, removal), "") }},
		"its age is raised": {live: blobs, change: func(t *testing.T, g account.Registry) {
			expect(t, setRule(t.Context(), g, blob.Rule{Container: "scans", BlobAge: account.MaxKeep}), "")
		}},
		"a removal fails halfway and is repeated": {live: blobs, change: func(t *testing.T, g account.Registry) {
			halfway := g
			halfway.Executor = failing{g.Executor, "catalog.evict"}
			expect(t, setRule(t.Context(), halfway, removal), "may not be in force")
			expect(t, setRule(t.Context(), g, removal), "no rule")
		}},
		"soft delete is switched on": {deleted: blobs, change: func(t *testing.T, g account.Registry) {
			must.Get(g.Protect(t.Context(), "acme", func(p *blob.Protection) { p.KeepBlobs = account.MaxKeep }))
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
					if strings.HasPrefix(command.Name, deleteCommand) { // Alone, or in a group.
						stall()
						<-woken
					}
					return run()
				}
				go Runner{Executor: store, Log: slog.New(slog.DiscardHandler)}.Run(ctx)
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

// withOldBlobs gives a container so many ranges of blobs that are older than its rule.
func withOldBlobs(t *testing.T, ranges, blobsInEach int, test func(*testing.T, *objecttest.Store, blob.Container)) {
	synctest.Test(t, func(t *testing.T) {
		store, g := newRegistry()
		ctx, scans := t.Context(), blob.Container{Catalog: catalog.New(catalog.Containers, store), Account: "acme", Name: "scans"}
		must.Get(g.Create(ctx, "acme"))
		must.Get(scans.Create(ctx, nil, access.Private))
		for r := range ranges {
			store.Split(must.Get(blob.Locate(ctx, store, "acme", "scans", fmt.Sprintf("%02d", r))))
			for i := range blobsInEach {
				must.Get(blob.Ref{Container: scans, Name: fmt.Sprintf("%02d/%d", r, i)}.Put(ctx, &blob.Creation{}))
			}
		}
		must.Get(g.SetRule(ctx, "acme", blob.Rule{Container: "scans", BlobAge: time.Hour}))
		store.Advance(2 * time.Hour)
		test(t, store, scans)
	})
}

func TestARuleDeletesFasterWithMoreServers(t *testing.T) {
	const ranges, blobsInEach, commandTime = 8, 1000, 100 * time.Millisecond
	for servers, commands := range map[int]time.Duration{1: 60, 8: 12} {
		withOldBlobs(t, ranges, blobsInEach, func(t *testing.T, store *objecttest.Store, scans blob.Container) {
			must.Get(blob.Ref{Container: scans, Name: "03/7"}.Snapshot(t.Context(), nil, blob.Conditions{}))
			must.Get(blob.Ref{Container: scans, Name: "05/7"}.Put(t.Context(), &blob.Creation{}))
			slow := delaying{objecttest.Mapped{Store: store}, commandTime}
			go Runner{Executor: slow, Servers: func(context.Context) int { return servers }, Log: slog.New(slog.DiscardHandler)}.Run(t.Context())
			time.Sleep(reviewInterval + commands*commandTime)
			if left := count(t, scans, &blob.Listing{}); left != 2 {
				t.Errorf("with %d servers, %d blobs are left after the time of %d commands", servers, left, commands)
			}
		})
	}
}

// delaying takes so long for each of a rule's commands.
type delaying struct {
	objecttest.Mapped
	delay time.Duration
}

func (d delaying) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if strings.HasPrefix(command.Name, "blob.") {
		if err := wait.Sleep(ctx, d.delay); err != nil {
			return nil, err
		}
	}
	return d.Mapped.Execute(ctx, command, request)
}

func TestANewLeaderGoesOnWhereAPassHadGot(t *testing.T) {
	const ranges = 40
	withOldBlobs(t, ranges, 1, func(t *testing.T, store *objecttest.Store, scans blob.Container) {
		var listings atomic.Int32
		store.Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
			if command.Name == "blob.list-due" {
				listings.Add(1)
			}
			return run()
		}
		lead := func(from *Bookmarks, term time.Duration) (next *Bookmarks) {
			next = NewBookmarks()
			maps.Copy(next.places, from.places)
			from.Lead(func(ops ...coordinator.Op) { must.Succeed(t, next.Apply(ops[0])) })
			ctx, end := context.WithTimeout(t.Context(), term)
			defer end()
			Runner{Executor: delaying{objecttest.Mapped{Store: store}, time.Second}, Bookmarks: from, Log: slog.New(slog.DiscardHandler)}.Run(ctx)
			synctest.Wait()
			return next
		}
		stored := lead(NewBookmarks(), time.Minute)
		stored = lead(stored, time.Minute)
		if left := count(t, scans, &blob.Listing{}); left != 0 || listings.Load() > ranges+10 || len(stored.places) > 0 {
			t.Errorf("%d listings of %d ranges have left %d blobs, and %d bookmarks", listings.Load(), ranges, left, len(stored.places))
		}
	})
}

func newRegistry() (*objecttest.Store, account.Registry) {
	store := objecttest.NewStore()
	return store, account.Registry{Executor: store, Random: rand.Reader}
}

func expect(t *testing.T, err error, want string) {
	t.Helper()
	if want == "" && err != nil || want != "" && (err == nil || !strings.Contains(err.Error(), want)) {
		t.Fatalf("got %v, want %q", err, want)
	}
}
