package blob

import (
	"strings"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/test/must"
)

const diskPages = 300

// copyEmptyDisk replaces the blob as a copy in steps does that finds nothing but cleared pages. It returns the new version.
func (f *fixture) copyEmptyDisk() Ticks {
	return must.Get(NewTransfer().Commit(f.Context(), f.ref, Properties{Type: PageBlob, Size: diskPages * PageBytes}, Conditions{})).Version
}

// fill writes pages one by one, and returns what the blob should hold if it has no others.
func (f *fixture) fill(letter string, from, to int) string {
	for page := from; page < to; page++ {
		f.writePage(int64(page), letter)
	}
	return strings.Repeat("\x00", from*PageBytes) + strings.Repeat(letter, (to-from)*PageBytes) + strings.Repeat("\x00", (diskPages-to)*PageBytes)
}

// asOf090 gives the live blob and its segments the layout ID 0. They overwrite any that have their keys, as they did in that release.
func (f *fixture) asOf090() {
	var live head
	isLive := func(name []byte) bool { return len(name) == 1 && name[0] == headRow }
	ownRows := map[string]partition.Row{}
	rewrite := func(edit func(key, name []byte, row *partition.Row) []byte) {
		must.Succeed(f, f.store.Rewrite(0, func(key []byte, row partition.Row, _ time.Duration) ([]byte, partition.Row, error) {
			if _, name := keys.Split(key); MayHaveSpans(key) {
				key = edit(key, name, &row)
			}
			return key, row, nil
		}))
	}
	rewrite(func(key, name []byte, row *partition.Row) []byte {
		if isLive(name) {
			tail := must.Get(parseRow(*row, &live))
			zeroed := live
			zeroed.id = 0
			row.Value = appendEncoded([]byte{formatVersion}, &record{&zeroed, tail})
		}
		return key
	})
	moved := func(key, name []byte) ([]byte, bool) {
		if name[0] != segmentRow || Ticks(lastNumber(key[:len(key)-numberBytes])) != live.id {
			return key, false
		}
		return (&rowStore{boundary: keys.Boundary(key)}).key(segmentRow, 0, lastNumber(key)), true
	}
	rewrite(func(key, name []byte, row *partition.Row) []byte {
		if to, isOwn := moved(key, name); isOwn {
			ownRows[string(to)] = *row
		}
		return key
	})
	rewrite(func(key, name []byte, row *partition.Row) []byte {
		key, _ = moved(key, name)
		if own, found := ownRows[string(key)]; found {
			*row = own
		}
		return key
	})
}

func (f *fixture) expectDisk(ref Ref, want string) {
	f.Helper()
	if f.contentOf(ref) != want {
		f.Fatal("the blob has other pages than were written to it")
	}
}

func (f *fixture) deleteAllVersions() {
	f.Helper()
	must.Succeed(f, f.delete())
	for _, e := range f.entries() {
		must.Succeed(f, f.version(e.Version).Delete(f.Context(), &Deletion{}))
	}
	f.expectRows(0)
}

func TestCopiesInStepsThatBringNoPagesDoNotShareThoseWrittenLater(t *testing.T) {
	for _, fromRelease090 := range []bool{false, true} {
		f := newFixture(t)
		f.ref.Container.Protection.Versioning = true
		var versions []Ref
		var contents []string
		for _, letter := range []string{"A", "B"} {
			versions = append(versions, f.version(f.copyEmptyDisk()))
			if fromRelease090 { // It has no segments yet.
				f.asOf090()
			}
			contents = append(contents, f.fill(letter, 0, maxTailPieces+1))
		}
		f.expectDisk(versions[0], contents[0])
		must.Succeed(t, versions[0].Delete(t.Context(), &Deletion{}))
		f.expectDisk(f.ref, contents[1])
		f.deleteAllVersions()
	}
}

func TestVersionsThatShareTheLayoutIDZeroHarmEachOtherNoFurther(t *testing.T) {
	for name, tc := range map[string]struct {
		laterFrom     int // The earlier version has the first pages.
		earlierIsLost bool
	}{
		"the later has overwritten the earlier's segment": {0, true},
		"their segments lie side by side":                 {100, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.ref.Container.Protection.Versioning = true
			earlier, first := f.version(f.copyEmptyDisk()), f.fill("A", 0, maxTailPieces+1)
			f.asOf090()
			f.copyEmptyDisk()
			second := f.fill("B", tc.laterFrom, tc.laterFrom+maxTailPieces+1)
			f.asOf090()

			f.expectDisk(f.ref, second)
			f.writePage(3, "C")
			second = second[:3*PageBytes] + strings.Repeat("C", PageBytes) + second[4*PageBytes:]
			if _, err := earlier.Locate(t.Context(), 0, Conditions{}); !tc.earlierIsLost {
				f.expectDisk(earlier, first)
			} else if err != errIncomplete {
				t.Errorf("a version whose pages were overwritten got %v", err)
			}
			must.Succeed(t, earlier.Delete(t.Context(), &Deletion{}))
			f.expectDisk(f.ref, second)
			f.deleteAllVersions()
		})
	}
}

func TestOneDeleteFreesSeveralHeadsThatHaveTheLayoutIDZero(t *testing.T) {
	f := newFixture(t)
	f.ref.Container.Protection.KeepBlobs = keep
	for _, letter := range []string{"A", "B", "C"} {
		f.copyEmptyDisk()
		f.fill(letter, 0, maxTailPieces+1)
		f.asOf090()
	}
	must.Succeed(t, f.ref.Undelete(t.Context()))
	f.ref.Container.Protection.KeepBlobs = 0
	must.Succeed(t, f.ref.Delete(t.Context(), &Deletion{Sweep: WithSnapshots}))
	f.expectRows(0)
}
