package blob

import (
	"fmt"
	"slices"
	"testing"

	"strake/internal/object/access"
	"strake/test/known"
	"strake/test/must"
)

func (f *fixture) sweepLeaves(want ...string) {
	f.Helper()
	_, _, err := f.ref.Container.Sweep(f.Context(), Rule{BlobAge: keep}, nil)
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

// Python's reader passes over the feed's files until it meets the one in its token, and goes on from there.
func TestAReaderThatHasFallenBehindTheFeedGoesOn(t *testing.T) {
	const token = "log/1"
	f := newFixture(t)
	f.ref.Container.Name = FeedContainer
	f.ok(f.ref.Container.Create(t.Context(), nil, access.Private))
	for _, name := range []string{token, "log/2", "log/3"} {
		f.store.Advance(keep)
		f.ref.Name = name
		f.write(name)
	}
	_, _, err := f.ref.Container.Sweep(t.Context(), Rule{BlobAge: keep}, nil)
	f.ok(nil, err)
	var listed []string
	f.ok(f.ref.Container.List(t.Context(), &Listing{Limit: sweepBatch}, func(e *Entry) { listed = append(listed, string(e.Name)) }))
	if !slices.Contains(listed, "log/3") {
		t.Fatalf("the feed has only %q", listed)
	}
	var symptom error
	if !slices.Contains(listed, token) {
		symptom = fmt.Errorf("a reader that looks for %s passes over all of %q, with no error", token, listed)
	}
	known.Bug(t, "feed-reader-stranded", symptom)
}
