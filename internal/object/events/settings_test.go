package events

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"strake/internal/object/account"
	"strake/internal/object/blob"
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
