package blob

import (
	"slices"
	"testing"
	"time"

	"strake/internal/object/access"
	"strake/test/must"
)

func (f *fixture) sweepLeaves(want ...string) {
	f.Helper()
	f.sweepByLeaves(Rule{BlobAge: keep}, want...)
}

func (f *fixture) sweepByLeaves(rule Rule, want ...string) {
	f.Helper()
	_, _, err := f.ref.Container.Sweep(f.Context(), rule, nil)
	f.ok(nil, err)
	var left []string
	f.ok(f.ref.Container.List(f.Context(), &Listing{Limit: sweepBatch}, func(e *Entry) { left = append(left, string(e.Name)) }))
	if !slices.Equal(left, want) {
		f.Fatalf("the rule has left %q, want %q", left, want)
	}
}

func TestARuleLeavesABlobThatHasUncommittedBlocks(t *testing.T) {
	f := newFixture(t)
	f.write("old")
	f.store.Advance(keep)
	f.ok(nil, f.ref.PutBlock(t.Context(), []byte{0}, Body{Last: []byte("new")}, Conditions{}))
	f.sweepLeaves("blob")
	f.collectAfter(stageLife)
	f.sweepLeaves()
}

func TestAFileOfTheFeedIsKeptUntilItsSuccessorIsOld(t *testing.T) {
	f := newFixture(t)
	f.ref.Container.Name = FeedContainer
	f.ok(f.ref.Container.Create(t.Context(), nil, access.Private))
	f.ref.Name = "log/1"
	f.write("first")
	f.store.Advance(2 * keep)
	f.sweepLeaves("log/1")
	f.ref.Name = "log/2"
	f.write("second")
	f.sweepLeaves("log/1", "log/2")
	f.store.Advance(keep)
	f.sweepLeaves("log/2")
}

func TestARuleCoolsWhatItMayNotDelete(t *testing.T) {
	for name, protect := range map[string]func(*fixture){
		"a snapshot": func(f *fixture) { f.ok(f.ref.Snapshot(f.Context(), nil, Conditions{})) },
		"a hold":     func(f *fixture) { f.ok(nil, f.ref.SetLegalHold(f.Context(), 0, Held, Conditions{})) },
		"a lease": func(f *fixture) {
			f.ok(f.ref.Lease(f.Context(), LeaseRequest{Action: Acquire, Proposed: "holder"}, Conditions{}))
		},
	} {
		f := newFixture(t)
		f.write("old")
		protect(f)
		f.store.Advance(keep)
		_, deleted, err := f.ref.Container.Sweep(t.Context(), Rule{BlobAge: keep, CoolAge: keep}, nil)
		if tier := must.Get(f.ref.Stat(t.Context(), 0, Conditions{})).Tier; err != nil || deleted != 0 || tier != Cool {
			t.Errorf("with %s the tier is %q, and %d are deleted: %v", name, tier, deleted, err)
		}
	}
}

// A reader whose file has gone passes over the rest of that hour, so the rest must have expired too.
func TestAnHourOfTheFeedExpiresAsAWhole(t *testing.T) {
	const short = time.Minute
	f := newFixture(t)
	f.ref.Container.Name = FeedContainer
	f.ok(f.ref.Container.Create(t.Context(), nil, access.Private))
	write := func(names ...string) {
		for _, f.ref.Name = range names {
			f.write("a change")
		}
	}
	leaves := func(after time.Duration, want ...string) {
		t.Helper()
		f.store.Advance(after)
		f.sweepByLeaves(Rule{BlobAge: short}, want...)
	}
	write("log/1/0", "log/1/1")
	leaves(2*short, "log/1/0", "log/1/1") // The hour may gain more.
	write("log/1/2", "log/2/0")
	leaves(0, "log/1/0", "log/1/1", "log/1/2", "log/2/0")
	write("log/2/1")
	leaves(2*short, "log/2/0", "log/2/1")
	leaves(feedHour, "log/2/1")
}
