package blob

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

const keep = time.Hour

// write makes the blob of one block for each letter, so that a long text needs segments.
func (f *fixture) write(text string) Receipt {
	f.Helper()
	var choices []BlockChoice
	for i := range text {
		id := PositionID(int64(i))
		f.ok(nil, f.ref.PutBlock(f.Context(), id, Body{Last: []byte(text[i : i+1])}, Conditions{}))
		choices = append(choices, BlockChoice{id, Latest})
	}
	receipt, err := f.ref.PutBlockList(f.Context(), choices, Attributes{}, Conditions{})
	f.ok(receipt, err)
	return receipt
}

// entries lists all that is kept of the blob.
func (f *fixture) entries() (entries []Entry) {
	listing := &Listing{Limit: 1 << 20, Snapshots: true, Versions: true, Deleted: true}
	for progress := Paused; progress != Done; {
		var err error
		progress, err = f.ref.Container.List(f.Context(), listing, func(e *Entry) { entries = append(entries, *e) })
		f.ok(nil, err)
	}
	return entries
}

// expectHistory compares each entry's kind and size, with a minus for one that is soft-deleted.
func (f *fixture) expectHistory(want string) {
	f.Helper()
	var got []string
	for _, e := range f.entries() {
		kind := "blob"
		if e.Snapshot != 0 {
			kind = "snapshot"
		} else if e.Superseded != 0 {
			kind = "version"
		}
		got = append(got, fmt.Sprintf("%s%s%d", map[bool]string{true: "-"}[e.Deleted != 0], kind, e.Size))
	}
	if strings.Join(got, " ") != want {
		f.Fatalf("the blob has %q, want %q", got, want)
	}
}

func (f *fixture) version(id Ticks) Ref {
	return Ref{Container: f.ref.Container, Name: f.ref.Name, Version: id}
}

func (f *fixture) refused(err, want error) {
	f.Helper()
	if codeOf(err) != codeOf(want) {
		f.Fatalf("got %v, want %v", err, want)
	}
}

func TestSoftDeleteKeepsOverwritesAndDeletesForTheirTime(t *testing.T) {
	f := newFixture(t)
	f.ref.Container.Protection = Protection{KeepBlobs: keep}
	f.write("a")
	f.write("bb")
	f.ok(nil, f.ref.Delete(t.Context(), &Deletion{}))
	f.expectHistory("-snapshot1 -blob2")
	f.refused(f.ref.Delete(t.Context(), &Deletion{}), errNotFound)

	f.ok(nil, f.ref.Undelete(t.Context()))
	f.collectAfter(2 * keep)
	f.expectHistory("snapshot1 blob2")
	f.expectContent("bb")

	f.ok(nil, f.ref.Delete(t.Context(), &Deletion{Sweep: WithSnapshots}))
	f.ref.Container.Protection = Protection{} // What was kept stays so.
	f.ok(f.put(Creation{Type: BlockBlob, Conditions: Conditions{IfNoneMatch: "*"}}))
	f.collectAfter(keep - time.Second)
	f.expectHistory("-snapshot1 -snapshot2 blob0")
	f.collectAfter(time.Second)
	f.expectHistory("blob0")
}

func TestADeleteDoesNotReadThroughWhatWasOverwritten(t *testing.T) {
	const overwrites = 500
	f := newFixture(t)
	f.ref.Container.Protection = Protection{KeepBlobs: keep}
	for i := range overwrites {
		f.ok(f.put(Creation{Type: BlockBlob}))
		if i == overwrites-2 {
			f.ok(f.ref.Snapshot(t.Context(), nil, Conditions{}))
		}
	}
	f.store.TakeWork()
	f.refused(f.ref.Delete(t.Context(), &Deletion{}), errSnapshots)
	f.ok(nil, f.ref.Delete(t.Context(), &Deletion{Sweep: OnlySnapshots}))
	f.ok(nil, f.ref.Delete(t.Context(), &Deletion{}))
	if work := f.store.TakeWork(); work.Walked+work.Gets > overwrites/10 {
		t.Errorf("three deletes took %+v", work)
	}

	f.ok(nil, f.ref.Undelete(t.Context()))
	f.refused(f.ref.Delete(t.Context(), &Deletion{}), errSnapshots)
	f.ref.Container.Protection = Protection{}
	f.ok(nil, f.ref.Delete(t.Context(), &Deletion{Sweep: WithSnapshots}))
	f.expectRows(0)
}

func TestAnUndeleteReadsALongHistoryInParts(t *testing.T) {
	f := newFixture(t)
	f.ref.Container.Protection = Protection{Versioning: true, KeepBlobs: keep}
	var last Receipt
	for range maxUndeleteRows + 1 {
		last, _ = f.put(Creation{Type: BlockBlob})
	}
	f.ok(f.put(Creation{Type: BlockBlob}))
	f.ok(nil, f.version(last.Version).Delete(t.Context(), &Deletion{}))
	f.store.TakeWork()
	f.ok(nil, f.ref.Undelete(t.Context()))
	if work := f.store.TakeWork(); work.Commands < 2 {
		t.Errorf("it took %+v", work)
	}
	f.ok(f.version(last.Version).Read(t.Context(), 0, Range{}, Conditions{}))
}

func TestVersionsOutliveTheBlobAndTheSetting(t *testing.T) {
	f := newFixture(t)
	before := f.write("a")
	f.ref.Container.Protection = Protection{Versioning: true}
	second := f.write("bb")
	f.refused(f.version(second.Version).Delete(t.Context(), &Deletion{}), errCurrentVersion)
	f.ok(f.ref.SetMetadata(t.Context(), nil, Conditions{}))
	f.expectHistory("version1 version2 blob2")

	f.ref.Container.Protection = Protection{}
	f.write("ccc")
	f.write("dddd")
	f.ok(nil, f.ref.Delete(t.Context(), &Deletion{}))
	f.expectHistory("version1 version2 version2")
	if content, err := f.version(before.Modified).Read(t.Context(), 0, Range{}, Conditions{}); err != nil || string(content.Data) != "a" {
		t.Errorf("what was written before versioning reads as %+v, %v", content, err)
	}
}

func TestARuleExpiresOnlyWhatIsOldAndFree(t *testing.T) {
	f := newFixture(t)
	f.ref.Container.Protection = Protection{Versioning: true}
	sweep := func(rule Rule) {
		_, _, err := f.ref.Container.Sweep(t.Context(), rule, nil)
		f.ok(nil, err)
	}
	f.write("a")
	f.store.Advance(keep)
	f.write("bb")
	sweep(Rule{BlobAge: keep, VersionAge: keep})
	f.expectHistory("version1 blob2") // The version is old, but has only just been replaced.

	f.store.Advance(keep)
	sweep(Rule{Prefix: "other", BlobAge: keep, VersionAge: keep})
	f.expectHistory("version1 blob2")
	f.ok(f.ref.Lease(t.Context(), LeaseRequest{Action: Acquire, Proposed: "id"}, Conditions{}))
	sweep(Rule{BlobAge: keep, VersionAge: keep})
	f.expectHistory("blob2")
	f.ok(f.ref.Lease(t.Context(), LeaseRequest{Action: Release, ID: "id"}, Conditions{}))
	sweep(Rule{BlobAge: keep})
	f.expectHistory("version2")
}

func TestUndeleteRestoresMoreThanOneCommandCan(t *testing.T) {
	f := newFixture(t)
	f.ref.Container.Protection = Protection{KeepBlobs: keep}
	const overwrites = 2500
	for range overwrites {
		f.ok(f.put(Creation{Type: BlockBlob, Body: Body{Last: make([]byte, maxInlineBytes)}}))
	}
	f.ok(nil, f.ref.Undelete(t.Context()))
	f.collectAfter(keep)
	f.expectRows(1 + 2*(overwrites-1)) // The blob, and two for each live snapshot.
}

// Each text is one letter repeated, and a letter has a length of its own. So a head that has lost
// or shares its segments shows when it is read, and one that leaves them behind shows at the end.
func TestEveryHeadKeepsItsOwnSegmentsUnderAnyProtection(t *testing.T) {
	for seed := range uint64(20) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		for range 40 {
			f.changeAtRandom(random)
			f.readEveryHead()
		}
		f.ref.Container.Protection = Protection{}
		_ = f.ref.Delete(t.Context(), &Deletion{Sweep: WithSnapshots})
		f.collectAfter(keep)
		for _, e := range f.entries() {
			f.ok(nil, f.version(e.Version).Delete(t.Context(), &Deletion{Snapshot: e.Snapshot}))
		}
		f.expectRows(0)
	}
}

func TestADeleteIsRefusedExactlyWhileASnapshotIsLive(t *testing.T) {
	for seed := range uint64(20) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 1))
		for range 100 {
			f.changeAtRandom(random)
			live := slices.ContainsFunc(f.entries(), func(e Entry) bool { return e.Snapshot != 0 && e.Deleted == 0 })
			if _, err := f.ref.Stat(t.Context(), 0, Conditions{}); err != nil {
				f.refused(err, errNotFound)
			} else if _, err := f.ref.Movable(t.Context(), MoveOptions{}); live {
				f.refused(err, errSnapshots)
			} else {
				f.ok(nil, err)
			}
		}
	}
}

// changeAtRandom ignores refusals, such as those of a blob that is missing.
func (f *fixture) changeAtRandom(random *rand.Rand) {
	ctx, entries := f.Context(), append(f.entries(), Entry{})
	e := entries[random.IntN(len(entries))]
	switch random.IntN(10) {
	case 0:
		f.ref.Container.Protection = Protection{Versioning: random.IntN(2) == 0, KeepBlobs: keep * time.Duration(random.IntN(2))}
	case 1, 2:
		letter := random.IntN(26)
		f.write(strings.Repeat(string(rune('a'+letter)), maxTailPieces+1+letter))
	case 3:
		_, _ = f.ref.Snapshot(ctx, nil, Conditions{})
	case 4:
		_, _ = f.ref.SetMetadata(ctx, nil, Conditions{})
	case 5:
		_ = f.ref.Delete(ctx, &Deletion{Sweep: Sweep(random.IntN(3))})
	case 6:
		_ = f.version(e.Version).Delete(ctx, &Deletion{Snapshot: e.Snapshot})
	case 7:
		f.ref.Container.Protection.PermanentDelete = true
		_ = f.version(e.Version).Purge(ctx, e.Snapshot, Conditions{})
	case 8:
		_ = f.ref.Undelete(ctx)
	case 9:
		f.collectAfter(keep / 2)
	}
}

func (f *fixture) readEveryHead() {
	for _, e := range f.entries() {
		last, err := f.version(e.Version).Read(f.Context(), e.Snapshot, Range{e.Size - 1, e.Size}, Conditions{})
		if e.Deleted != 0 {
			f.refused(err, errNotFound)
		} else if f.ok(last, err); int64(last.Data[0]-'a') != e.Size-int64(maxTailPieces)-1 {
			f.Fatalf("%+v ends in %q", e, last.Data)
		}
	}
}

func TestAFlushLeavesAVersionAsItWas(t *testing.T) {
	for _, text := range []string{"hello", strings.Repeat("in segments ", 100)} {
		f := newFixture(t)
		f.ref.Container.Protection.Versioning = true
		old, size := f.write(text), int64(len(text))
		f.ok(nil, f.ref.PutBlock(t.Context(), PositionID(size), Body{Last: []byte("!")}, Conditions{}))
		_, err := f.ref.Flush(t.Context(), &Flush{Length: size + 2})
		f.refused(err, errFlushPosition)
		flushed, err := f.ref.Flush(t.Context(), &Flush{Length: size + 1})
		f.ok(flushed, err)
		f.expectHistory(fmt.Sprintf("version%d blob%d", size, size+1))
		for id, want := range map[Ticks]string{old.Version: text, flushed.Version: text + "!"} {
			content, err := f.version(id).Read(t.Context(), 0, Range{}, Conditions{})
			if f.ok(content, err); content.Size != int64(len(want)) || !content.Served() && sizeOf(content.Pieces) != content.Size {
				t.Errorf("a version has %d bytes in %d pieces, want %d", content.Size, len(content.Pieces), len(want))
			}
		}
	}
}

func TestADeleteSaysWhetherItsBlobIsKept(t *testing.T) {
	for name, tc := range map[string]struct {
		atWrite, atDelete Protection
		kept              bool
	}{
		"no protection":            {},
		"soft delete":              {atDelete: Protection{KeepBlobs: keep}, kept: true},
		"versioning":               {atDelete: Protection{Versioning: true}, kept: true},
		"versioning is turned off": {atWrite: Protection{Versioning: true}, kept: true},
	} {
		f := newFixture(t)
		f.ref.Container.Protection = tc.atWrite
		f.write("a")
		f.ref.Container.Protection = tc.atDelete
		kept, err := f.ref.DeleteAndTell(t.Context(), &Deletion{})
		if f.ok(kept, err); kept != tc.kept || kept != (len(f.entries()) > 0) {
			t.Errorf("%s: it is said to be kept: %t", name, kept)
		}
	}
}

func TestAPurgeThatTheAccountDoesNotAllowIsRefused(t *testing.T) {
	f := newFixture(t)
	f.ref.Container.Protection = Protection{KeepBlobs: keep}
	f.write("kept")
	f.ok(f.ref.Snapshot(f.Context(), nil, Conditions{}))
	f.ok(nil, f.ref.Delete(f.Context(), &Deletion{Sweep: WithSnapshots}))
	for _, e := range f.entries() {
		if e.Snapshot != 0 {
			f.refused(f.ref.Purge(f.Context(), e.Snapshot, Conditions{}), errNoPermanentDelete)
			return
		}
	}
	t.Error("no snapshot was kept")
}

func TestUncommittedBlocksBelongToNoEarlierVersion(t *testing.T) {
	f := newFixture(t)
	f.ref.Container.Protection = Protection{Versioning: true}
	earlier, current := f.write("a").Version, f.write("bb").Version
	f.ok(nil, f.ref.PutBlock(t.Context(), PositionID(0), Body{Last: []byte("c")}, Conditions{}))
	for version, want := range map[Ticks]int{earlier: 0, current: 1} {
		if list, err := f.version(version).BlockList(t.Context(), 0, Latest, Conditions{}); err != nil || len(list.Uncommitted) != want {
			t.Errorf("got %+v, %v; want %d uncommitted blocks", list, err, want)
		}
	}
	_, err := f.version(earlier-1).BlockList(t.Context(), 0, Latest, Conditions{})
	f.refused(err, errNotFound)
}

func TestUncommittedBlocksAreNotSaidToBeKept(t *testing.T) {
	f := newFixture(t)
	f.ref.Container.Protection = Protection{KeepBlobs: keep}
	f.ok(nil, f.ref.PutBlock(t.Context(), []byte("id"), Body{Last: []byte("a")}, Conditions{}))
	kept, err := f.ref.DeleteAndTell(t.Context(), &Deletion{})
	if f.ok(kept, err); kept {
		t.Error("they are said to be kept")
	}
	f.expectRows(0)
}
