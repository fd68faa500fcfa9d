package blob

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/object/access"
	"strake/internal/object/catalog"
	"strake/internal/object/tagindex"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/test/must"
)

// tagged is a container whose blobs have tags.
type tagged struct {
	*fixture
	Container
}

func newTagged(t *testing.T) tagged {
	f := newFixture(t)
	c := f.ref.Container
	c.Name = "tagged"
	f.ok(c.Create(t.Context(), nil, access.Private))
	return tagged{f, c}
}

// newUnindexed returns a container as format 6 made it, or as a restore does.
func newUnindexed(t *testing.T) tagged {
	f := newFixture(t)
	c := f.ref.Container
	c.Name = "tagged"
	f.ok(c.CreateUnindexed(t.Context()))
	return tagged{f, c}
}

func tagsOf(pairs ...string) (tags []Tag) {
	for pair := range slices.Chunk(pairs, 2) {
		tags = append(tags, Tag{pair[0], pair[1]})
	}
	return tags
}

func (f tagged) blob(name string) Ref { return Ref{Container: f.Container, Name: name} }

func (f tagged) tag(name string, pairs ...string) {
	f.Helper()
	f.ok(f.blob(name).Put(f.Context(), &Creation{Type: BlockBlob, Attributes: Attributes{Tags: tagsOf(pairs...)}}))
}

// prefix also brings the cached policy up to date.
func (f tagged) prefix() []byte {
	return must.Get(f.Catalog.Refresh(f.Context(), f.Account, f.Container.Name)).Prefix
}

func (f tagged) entries() int { return f.store.Count(string(catalog.IndexPrefix(f.prefix()))) }

// find makes one request for each page.
func (f tagged) find(where string, pageSize int) (names []string, last *Search) {
	l := &Listing{Where: where}
	for progress := Full; progress != Done; {
		if progress == Full {
			last, l.Limit = &Search{Container: f.Container, Filter: must.Get(ParseTagSearch(where))}, pageSize
		}
		progress = must.Get(last.List(f.Context(), l, func(e *Entry) { names = append(names, string(e.Name)) }))
	}
	return names, last
}

func (f tagged) expectFound(where string, want ...string) {
	f.Helper()
	if got, s := f.find(where, 1000); !slices.Equal(got, want) || s.lacksIndex {
		f.Fatalf("%s finds %q, want %q; it had to scan: %t", where, got, want, s.lacksIndex)
	}
}

func (f tagged) scan(where string) (names []string) {
	for l, progress := (&Listing{Where: where, Limit: 1 << 30}), Paused; progress != Done; {
		progress = must.Get(f.List(f.Context(), l, func(e *Entry) { names = append(names, string(e.Name)) }))
	}
	return names
}

func (f tagged) indexer() *Indexer { return NewIndexer(f.store, slog.New(slog.DiscardHandler)) }

func (f tagged) tend() { f.ok(nil, f.indexer().tend(f.Context(), f.Account, takeNow)) }

func (f tagged) retireDead() {
	f.store.Advance(tagindex.WriteWindow)
	for left := tagindex.Everything; !left.Empty(); {
		left = must.Get(f.collectEntries(f.Context(), left))
	}
}

func (f tagged) expireRetired(after time.Duration) {
	f.store.Advance(after)
	expire := func(tx partition.Tx, key []byte) error {
		if tagindex.IsEntry(key) {
			return tagindex.Expire(tx, key)
		}
		return Expire(tx, key)
	}
	f.ok(nil, f.store.Collect(expire, func() bool { return false }))
}

// interrupting runs work, and other before the command with that number, counted from one. It reports whether there was such a command.
func (f tagged) interrupting(number int, work, other func()) bool {
	var count atomic.Int64
	f.store.Intercept = func(_ *partition.Command, run func() ([]byte, error)) ([]byte, error) {
		if count.Add(1) == int64(number) {
			other()
		}
		return run()
	}
	work()
	f.store.Intercept = nil
	return count.Load() >= int64(number)
}

func TestASearchFindsWhatAScanDoes(t *testing.T) {
	values, operators := []string{"", " ", "a", "a ", "a.", "aa", "b"}, []string{"=", "=", "<", "<=", ">", ">="}
	for seed := range uint64(4) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newTagged(t)
		f.Protection = Protection{KeepBlobs: time.Hour, Versioning: seed%4 == 0}
		pick := func(from []string) string { return from[random.IntN(len(from))] }
		padding := strings.Repeat("x", int(seed%2)*1000) // Long names fill a lookup.
		name := func() string {
			return fmt.Sprint(pick([]string{"", "\x00", "\x1f", "\xff"}), random.IntN(200), padding)
		}
		for i := range 1500 {
			switch b, pairs := f.blob(name()), []string{"t", pick(values), "t ", pick(values)}; random.IntN(8) {
			case 0:
				_ = b.Delete(t.Context(), &Deletion{}) // It may be missing.
			case 1:
				_ = b.Undelete(t.Context())
			case 2:
				_ = b.SetTags(t.Context(), 0, tagsOf(pairs[:2*random.IntN(3)]...), Conditions{})
			default:
				f.tag(b.Name, pairs...)
			}
			if i%300 == 0 {
				f.store.Split(append(f.prefix(), fmt.Sprint(i/7)...))
				f.store.Split(append(catalog.IndexPrefix(f.prefix()), tagindex.NewEntry("t", pick(values), fmt.Append(nil, i/7))...))
				f.retireDead()
				f.expireRetired(time.Duration(random.IntN(2)) * time.Minute)
			}
		}
		for range 40 {
			var terms []string
			for range 1 + random.IntN(3) {
				terms = append(terms, fmt.Sprintf(`"%s" %s '%s'`, pick([]string{"t", "t "}), pick(operators), pick(values)))
			}
			where := strings.Join(terms, " AND ")
			if got, _ := f.find(where, 20+random.IntN(200)); !slices.Equal(got, f.scan(where)) {
				t.Fatalf("seed %d: %s finds %d blobs, and a scan %d", seed, where, len(got), len(f.scan(where)))
			}
		}
	}
}

func TestASearchReadsLittleOfWhatDoesNotMatch(t *testing.T) {
	const blobs = 6000
	f := newTagged(t)
	for i := range blobs {
		f.tag(fmt.Sprintf("%05d", i), "kind", "scan", "number", fmt.Sprintf("%05d", i))
	}
	for where, most := range map[string]int{
		"number = '05000'":                      10,
		"number > '04999' AND number < '05001'": 10,
		"kind = 'scan' AND number = '05000'":    blobs / 4,
		"kind >= 'scan' AND kind <= 'scan' AND number > '04999' AND number < '05001'": blobs / 4,
	} {
		f.store.TakeWork()
		f.expectFound(where, "05000")
		if work := f.store.TakeWork(); work.Gets+work.Walked > most {
			t.Errorf("%s took %+v", where, work)
		}
	}
}

func TestDeadEntriesGoAndSoDoThoseOfADeletedContainer(t *testing.T) {
	f := newTagged(t)
	for _, name := range []string{"kept", "deleted", "retagged", "overwritten"} {
		f.tag(name, "a", "1")
	}
	f.ok(nil, f.blob("deleted").Delete(t.Context(), &Deletion{}))
	f.ok(nil, f.blob("retagged").SetTags(t.Context(), 0, tagsOf("a", "2"), Conditions{}))
	f.tag("overwritten")
	if err := f.blob("missing").SetTags(t.Context(), 0, tagsOf("a", "1"), Conditions{}); err == nil {
		t.Fatal("a missing blob was tagged")
	}
	f.expectFound("a = '1'", "kept")
	f.store.Advance(tagindex.WriteWindow)
	f.tend()
	f.expireRetired(tagindex.RetiredLife)
	if got := f.entries(); got != 2 {
		t.Errorf("%d entries are left, want 2", got)
	}
	f.expectFound("a >= '1'", "kept", "retagged")
	f.ok(nil, f.Delete(t.Context(), Conditions{}))
	if got := f.store.Count("account/blob/tagged/"); got != 0 {
		t.Errorf("the container's delete has left %d rows", got)
	}
}

func TestACollectionRacesAWriteAndLosesNoEntry(t *testing.T) {
	for name, order := range map[string]func(f tagged, write func()) (work, other func()){
		"the write stalls":      func(f tagged, write func()) (_, _ func()) { return write, f.retireDead },
		"the collection stalls": func(f tagged, write func()) (_, _ func()) { return f.retireDead, write },
	} {
		t.Run(name, func(t *testing.T) {
			for step, more := 1, true; more; step++ {
				f := newTagged(t)
				f.tag("blob", "a", "1")
				f.tag("blob")
				work, other := order(f, func() { f.tag("blob", "a", "1") })
				if more = f.interrupting(step, work, other); more {
					f.expireRetired(time.Hour)
					f.expectFound("a = '1'", "blob")
				}
			}
		})
	}
}

func TestAnEntryIsDeadOnlyOnceItsBlobsOwnerHasPassedTheDeadline(t *testing.T) {
	f := newTagged(t)
	f.tag("blob", "a", "1")
	f.tag("blob")
	f.store.Advance(tagindex.WriteWindow)
	place := must.Get(f.Catalog.Refresh(t.Context(), f.Account, "tagged"))
	lapsed := must.Get(TagIndex{}.at(place).ListLapsed(t.Context(), tagindex.Everything))
	if dead := must.Get(findDead(t.Context(), place, lapsed)); len(dead) != 1 || f.store.DependedOn.Load() != lapsed.Latest.Time().UnixNano() {
		t.Errorf("%q are dead, by an answer that depends on %d", dead, f.store.DependedOn.Load())
	}
	f.store.Advance(-time.Second) // The blob's owner is behind the index's.
	if dead := must.Get(findDead(t.Context(), place, lapsed)); len(dead) != 0 {
		t.Errorf("%q are dead while a write may still come", dead)
	}
}

func TestASearchFindsABlobWhoseValueMovesBehindIt(t *testing.T) {
	for _, stall := range []time.Duration{0, time.Hour} {
		for step, more := 1, true; more; step++ {
			f := newTagged(t)
			f.store.Split(append(catalog.IndexPrefix(f.prefix()), tagindex.NewEntry("a", "5", nil)...))
			for _, boundary := range "abcdefgh" { // The scan is slow to come to the blob.
				f.store.Split(append(f.prefix(), byte(boundary)))
			}
			f.tag("z", "a", "9")
			f.store.Advance(tagindex.WriteWindow)
			more = f.interrupting(step, func() { f.expectFound("a > '0'", "z") }, func() {
				f.tag("z", "a", "1")
				f.tend()
				f.expireRetired(stall)
			})
		}
	}
}

func TestABuildMissesNoWriteThatRacesIt(t *testing.T) {
	for name, order := range map[string]func(write, build func()) (work, other func()){
		"the write stalls": func(write, build func()) (_, _ func()) { return write, build },
		"the build stalls": func(write, build func()) (_, _ func()) { return build, write },
	} {
		t.Run(name, func(t *testing.T) {
			for step, more := 1, true; more; step++ {
				f := newUnindexed(t)
				f.store.Split(f.prefix())
				f.store.Split(append(f.prefix(), "n"...))
				f.tag("m", "a", "1")
				f.tag("z", "a", "1")
				if f.entries() != 0 {
					t.Fatal("a container without an index has entries")
				}
				work, other := order(func() { f.tag("b", "a", "1") }, f.tend)
				if more = f.interrupting(step, work, other); more {
					f.prefix()
					f.expectFound("a = '1'", "b", "m", "z")
				}
			}
		})
	}
}

func TestABuildCountsOnlyForTheContainerThatItRead(t *testing.T) {
	for step, more := 1, true; more; step++ {
		f := newUnindexed(t)
		more = f.interrupting(step, func() { _ = f.indexer().tend(t.Context(), f.Account, takeNow) }, func() {
			f.ok(nil, f.Delete(t.Context(), Conditions{}))
			f.ok(f.Create(t.Context(), nil, access.Private))
			f.tag("new", "a", "1")
			f.ok(f.beginBuild(t.Context(), indexBuild{}))
		})
		f.prefix()
		if got, _ := f.find("a = '1'", 10); more && len(got) != 1 {
			t.Errorf("after a new container at step %d, the search finds %q", step, got)
		}
	}
}

func TestAnIndexIsBuiltAgainAfterAForcedRecovery(t *testing.T) {
	f := newTagged(t)
	f.tag("blob", "a", "1")
	f.store.LeastVersion.Store(1 << 32)
	lose := func(key []byte, row partition.Row, _ time.Duration) ([]byte, partition.Row, error) {
		if tagindex.IsEntry(key) {
			key = []byte("lost")
		}
		return key, row, nil
	}
	f.ok(nil, f.store.Rewrite(0, lose))
	if got, _ := f.find("a = '1'", 10); len(got) != 1 {
		t.Errorf("before the build the search finds %q", got)
	}
	f.tend()
	f.expectFound("a = '1'", "blob")
}

func TestAnInterruptedBuildGoesOnWhereItWas(t *testing.T) {
	f := newUnindexed(t)
	for _, name := range []string{"a", "b", "c", "d"} {
		f.tag(name, "a", "1")
		f.store.Split(append(f.prefix(), name+"~"...))
	}
	lists, broken := 0, true
	f.store.Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
		if command == listCommand && broken && lists == 3 {
			return nil, rpc.Errorf(rpc.Unavailable, "the range is lost")
		} else if command == listCommand {
			lists++
		}
		return run()
	}
	if f.indexer().tend(t.Context(), f.Account, takeNow) == nil {
		t.Fatal("the build has not failed")
	}
	broken = false
	if f.tend(); lists != 5 {
		t.Errorf("five ranges were listed %d times", lists)
	}
	f.prefix()
	f.expectFound("a = '1'", "a", "b", "c", "d")
}

func TestAWriteWhoseEntriesAreInDoubtIsNotApplied(t *testing.T) {
	f := newTagged(t)
	f.store.Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
		if command.Name == "tags.add" {
			return nil, rpc.Errorf(rpc.Unknown, "no answer")
		}
		return run()
	}
	_, err := f.blob("blob").Put(t.Context(), &Creation{Type: BlockBlob, Attributes: Attributes{Tags: tagsOf("a", "1")}})
	if !rpc.NotApplied(err) || len(f.scan("a = '1'")) > 0 {
		t.Errorf("the put returned %v", err)
	}
}

func TestAnIndexerWorksUnaskedAndSoonerForASearch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newUnindexed(t)
		x := NewIndexer(f.store, slog.New(slog.DiscardHandler))
		go x.Run(t.Context(), func() []string { return []string{f.Account} })
		for i := range 2 * minExcess {
			f.tag(fmt.Sprint(i), "a", "1")
		}
		if time.Sleep(3 * indexerInterval / 2); f.entries() != 2*minExcess {
			t.Fatalf("the index has %d entries", f.entries())
		}
		for i := range 2 * minExcess {
			f.tag(fmt.Sprint(i))
		}
		f.store.Advance(tagindex.WriteWindow) // That is too soon for another turn.
		_, search := f.find("a = '1'", 10)
		x.Notice(search)
		time.Sleep(time.Second)
		if f.expireRetired(tagindex.RetiredLife); f.entries() != 0 {
			t.Errorf("%d dead entries are left", f.entries())
		}
	})
}

func TestATurnIsStoredAsItWas(t *testing.T) {
	stored := encode(&indexTurn{1, 2, indexBuild{"a", 3, 4, []byte("b")}, "c", []byte("d"), 5})
	if want := "\x01\x02\x01a\x03\x04\x01b\x01c\x01d\x05"; string(stored) != want {
		t.Errorf("the bytes are %q, want %q", stored, want)
	}
}

func TestASearchAtASecondaryFindsABlobWhoseEntryHasYetToArrive(t *testing.T) {
	f := newTagged(t)
	f.tag("note", "state", "late")
	f.ok(nil, f.store.Rewrite(0, func(key []byte, row partition.Row, _ time.Duration) ([]byte, partition.Row, error) {
		if tagindex.IsEntry(key) {
			key = []byte("elsewhere")
		}
		return key, row, nil
	}))
	const where = "state='late'"
	f.expectFound(where)
	s, found := &Search{Container: f.Container, Filter: must.Get(ParseTagSearch(where)), OnlyScans: true}, 0
	f.ok(s.List(f.Context(), &Listing{Where: where, Limit: 10}, func(*Entry) { found++ }))
	if found != 1 || !must.Get(s.MayFind(f.Context())) {
		t.Errorf("it finds %d blobs", found)
	}
}
