package blob

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"strake/test/must"
)

// extend appends each letter as a block of its own, and flushes them together.
func (f *fixture) extend(size int, text string) Receipt {
	f.Helper()
	for i := range text {
		f.ok(nil, f.ref.PutBlock(f.Context(), PositionID(int64(size+i)), Body{Last: []byte(text[i : i+1])}, Conditions{}))
	}
	return must.Get(f.ref.Flush(f.Context(), &Flush{Length: int64(size + len(text))}))
}

// contentOf reads a blob of any number of pieces.
func (f *fixture) contentOf(ref Ref) string {
	content := must.Get(ref.Locate(f.Context(), 0, Conditions{}))
	return string(must.Get(Gather(content.Pieces, Range{To: content.Size}, f.store.ReadBlob)))
}

func TestWhatVersionedFlushesStoreGrowsAsTheyDo(t *testing.T) {
	const flushes = 1000
	f := newFixture(t)
	f.ref.Container.Protection.Versioning = true
	f.write("")
	var written [2]int
	for i := range 2 * flushes {
		f.extend(i, "x")
		written[i/flushes] += f.store.TakeWork().BytesWritten
	}
	if written[1] > written[0]*5/4 {
		t.Errorf("the first %d flushes wrote %d bytes, and the next %d", flushes, written[0], written[1])
	}
}

func TestVersionsThatShareSegmentsKeepTheirBytesAndLeaveNone(t *testing.T) {
	for seed := range uint64(30) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		f.ref.Container.Protection.Versioning = true
		current := ""
		versions := map[Ticks]string{f.write(current).Version: current}
		for step := range 40 {
			previous := slices.DeleteFunc(f.entries(), func(e Entry) bool { return e.Superseded == 0 })
			switch choice := random.IntN(10); {
			case choice < 3 && len(previous) > 0:
				id := previous[random.IntN(len(previous))].Version
				f.ok(nil, f.version(id).Delete(t.Context(), &Deletion{}))
				delete(versions, id)
			case choice == 3:
				current = "anew"
				versions[f.write(current).Version] = current
			case choice == 4:
				versions[must.Get(f.ref.SetMetadata(t.Context(), nil, Conditions{})).Version] = current
			default:
				more := strings.Repeat(string(rune('A'+step)), random.IntN(3*maxTailPieces))
				versions[f.extend(len(current), more).Version] = current + more
				current += more
			}
			for id, want := range versions {
				if got := f.contentOf(f.version(id)); got != want {
					t.Fatalf("seed %d, step %d: a version has %d bytes that are not its %d", seed, step, len(got), len(want))
				}
			}
		}
		f.ok(nil, f.ref.Delete(t.Context(), &Deletion{}))
		for id := range versions {
			f.ok(nil, f.version(id).Delete(t.Context(), &Deletion{}))
		}
		f.expectRows(0)
	}
}

func TestAnOldVersionKeepsNoneOfTheSegmentsThatCameAfterIt(t *testing.T) {
	f, text := newFixture(t), strings.Repeat("x", 2*maxTailPieces)
	f.ref.Container.Protection.Versioning = true
	first := f.write(text).Version
	second := f.extend(len(text), text).Version
	f.ok(nil, f.ref.Delete(t.Context(), &Deletion{}))
	f.ok(nil, f.version(second).Delete(t.Context(), &Deletion{}))
	f.expectRows(3) // The first version, its segment, and the row that says that it shares that.
	if f.contentOf(f.version(first)) != text {
		t.Error("the first version has changed")
	}
}

func TestAPageWriteChangesNoVersion(t *testing.T) {
	pages := int64(2 * maxTailPieces)
	f := newFixture(t)
	f.ref.Container.Protection.Versioning = true
	version := must.Get(f.put(Creation{Type: PageBlob, Size: pages * PageBytes})).Version
	for i := range pages {
		f.writePage(i, "a")
	}
	f.ok(f.ref.SetMetadata(t.Context(), nil, Conditions{}))
	f.writePage(0, "b")
	if strings.Contains(f.contentOf(f.version(version)), "b") {
		t.Error("the version has the later page")
	}
}

func (f *fixture) writePage(index int64, letter string) {
	f.ok(f.ref.PutPages(f.Context(), &PageWrite{Range: Range{index * PageBytes, (index + 1) * PageBytes}, Data: []byte(strings.Repeat(letter, PageBytes))}))
}

// Versioning comes and goes meanwhile, and what has been soft-deleted expires or is undeleted.
func TestSharedSegmentsOutliveSoftDeletesAndSnapshots(t *testing.T) {
	const keep = time.Hour
	for seed := range uint64(12) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 1))
		protection := &f.ref.Container.Protection
		protection.Versioning, protection.KeepBlobs = true, keep
		current := ""
		contents := map[Ticks]string{f.write(current).Modified: current} // By ETag.
		for step := range 50 {
			protection.Versioning = random.IntN(4) > 0
			previous := slices.DeleteFunc(f.entries(), func(e Entry) bool { return e.Superseded == 0 || e.Deleted != 0 })
			switch choice := random.IntN(12); {
			case choice < 3 && len(previous) > 0:
				f.ok(nil, f.version(previous[random.IntN(len(previous))].Version).Delete(t.Context(), &Deletion{}))
			case choice == 3:
				f.ok(nil, f.ref.Undelete(t.Context()))
			case choice == 4:
				f.collectAfter(keep * 2 / 3)
			case choice == 5:
				f.ok(f.ref.Snapshot(t.Context(), nil, Conditions{}))
			case choice == 6:
				f.ok(nil, f.ref.Delete(t.Context(), &Deletion{Sweep: WithSnapshots}))
				current = "anew"
				contents[f.write(current).Modified] = current
			default:
				more := strings.Repeat(string(rune('A'+step)), random.IntN(2*maxTailPieces))
				contents[f.extend(len(current), more).Modified] = current + more
				current += more
			}
			for _, e := range f.entries() {
				if e.Deleted == 0 && e.Snapshot == 0 && f.contentOf(f.version(e.Version)) != contents[e.Modified] {
					t.Fatalf("seed %d, step %d: a version has changed", seed, step)
				}
			}
		}
		f.ok(nil, f.ref.Delete(t.Context(), &Deletion{Sweep: WithSnapshots}))
		for _, e := range f.entries() {
			if e.Deleted == 0 {
				f.ok(nil, f.version(e.Version).Delete(t.Context(), &Deletion{}))
			}
		}
		f.collectAfter(2 * keep)
		f.expectRows(0)
	}
}
