package events

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/object/account"
	"strake/internal/object/blob"
	"strake/internal/object/replication"
	"strake/internal/partition"
	"strake/test/must"
)

func TestOnlyAReplacementInheritsASubscriptionsBacklog(t *testing.T) {
	w := newWorld(t)
	w.subscribe(account.Subscription{Queue: "missing"})
	w.put("spooled")
	waiting := w.spooled(subscriptionChannel)
	w.put("announced")
	must.Get(w.registry.Unsubscribe(t.Context(), owner, "rule"))
	w.subscribe(account.Subscription{Queue: "missing"})
	w.put("new")
	w.subscribe(account.Subscription{Queue: "jobs"})
	w.drain(w.notify, waiting)
	for entry := range slices.Chunk(w.spooled(subscriptionChannel), 1) {
		w.drain(w.notify, entry)
	}
	w.expect(summarize(w.messages("jobs")...), "BlobCreated PutBlob new")
}

// cachedSettings are read again only on demand, as a front-end's are.
type cachedSettings struct {
	*world
	known account.Snapshot
}

func (c cachedSettings) SettingsSince(ctx context.Context, name string, version uint64) (blob.Settings, error) {
	if version > c.known.Version {
		return c.world.SettingsSince(ctx, name, version)
	}
	return c.known.SettingsSince(ctx, name, version)
}

func TestAFeedThatHasJustBeenTurnedOffCanBeDeleted(t *testing.T) {
	w := newWorld(t)
	w.setFeed(true)
	container := w.feedContainer()
	container.Protections = cachedSettings{w, must.Get(account.Load(t.Context(), w.store, account.Snapshot{}))}
	w.setFeed(false)
	must.Succeed(t, container.Delete(t.Context(), blob.Conditions{}))
}

func TestTheFeedHasChangesToSnapshotsAlone(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	must.Get(w.registry.Protect(ctx, owner, func(p *blob.Protection) { p.KeepBlobs, p.PermanentDelete = time.Hour, true }))
	w.put("a")
	a := blob.Ref{Container: w.scans, Name: "a"}
	first := must.Get(a.Snapshot(ctx, nil, blob.Conditions{})).Snapshot
	must.Get(a.Snapshot(ctx, nil, blob.Conditions{}))
	w.setFeed(true)
	w.subscribe(account.Subscription{Queue: "jobs"})
	only := &blob.Deletion{Sweep: blob.OnlySnapshots}
	must.Succeed(t, errors.Join(a.Delete(ctx, only), a.Purge(ctx, first, blob.Conditions{}), a.Undelete(ctx)))
	w.drain(w.publish, w.spooled(FeedChannel))
	w.drain(w.notify, w.spooled(subscriptionChannel))
	w.expect(w.readFeed(), append(slices.Repeat([]string{"BlobDeleted DeleteBlob a"}, 3), "BlobCreated UndeleteBlob a")...)
	w.expect(summarize(w.messages("jobs")...))
}

func TestEventsWaitUntilALossHasBeenAnswered(t *testing.T) {
	for name, begin := range map[string]func(*world) (end func(account.Choice) error){
		"a recovery": func(w *world) func(account.Choice) error {
			least := w.store.LeastVersion.Add(partition.LossStride)
			return func(choice account.Choice) error {
				return w.registry.CarryOut(w.Context(), account.Decision{LeastVersion: least, Since: least, Choice: choice})
			}
		},
		"a promotion": func(w *world) func(account.Choice) error {
			change := func(edit func(*replication.Link)) error {
				_, err := w.registry.ChangeLink(w.Context(), owner, func(l *replication.Link) error { edit(l); return nil })
				return err
			}
			must.Succeed(w, change(func(l *replication.Link) {
				l.Site, l.Secret = partition.SiteRole{Term: 2, Role: partition.Frozen}, []byte("secret")
				l.Outrank()
			}))
			return func(choice account.Choice) error {
				err := w.registry.ConfirmForPromotion(w.Context(), owner, choice, func(replication.Link) error { return nil })
				return errors.Join(err, change(func(l *replication.Link) { l.Site = l.Site.Then(partition.Alone) }))
			}
		},
	} {
		for choice, want := range map[account.Choice]error{account.Keep: nil, account.Renew: errNoURL} {
			w := newWorld(t)
			w.registry.Random = rand.Reader
			must.Succeed(t, account.PresumeConfirmed(t.Context(), w.store))
			var posts atomic.Int32
			hook := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { posts.Add(1) }))
			t.Cleanup(hook.Close)
			w.subscribe(account.Subscription{Webhook: hook.URL})
			w.put("a")
			waiting, end := w.spooled(subscriptionChannel), begin(w)
			if done, err := w.notify(t.Context(), waiting); done > 0 || err == nil || posts.Load() > 0 {
				t.Fatalf("during %s the webhook got %d requests, and %d events left the spool: %v", name, posts.Load(), done, err)
			}
			must.Succeed(t, end(choice))
			if _, err := w.notify(t.Context(), waiting); err != want || (posts.Load() > 0) != (want == nil) {
				t.Errorf("after %s with the choice %d the webhook got %d requests: %v", name, choice, posts.Load(), err)
			}
		}
	}
}
