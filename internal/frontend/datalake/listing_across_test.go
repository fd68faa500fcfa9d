package datalake

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/format"
	"strake/internal/object/blob"
	"strake/test/must"
)

func (w *world) ref(name string) blob.Ref { return blob.Ref{Container: w.lake, Name: name} }

func (w *world) splitAt(names ...string) {
	for _, name := range names {
		w.store.Split(must.Get(blob.Locate(w.Context(), w.store, w.lake.Account, w.lake.Name, name)))
	}
}

func (w *world) deleteBlob(name string) {
	must.Succeed(w, w.ref(name).Delete(w.Context(), &blob.Deletion{}))
}

// buryFiles leaves so many soft-deleted blobs with a prefix.
func (w *world) buryFiles(prefix string, count int) {
	w.lake.Protection.KeepBlobs = time.Hour
	for i := range count {
		name := fmt.Sprintf("%s%05d", prefix, i)
		w.putBlob(name, "")
		w.deleteBlob(name)
	}
	w.lake.Protection.KeepBlobs = 0
}

// afterEachListing calls do after each command of a listing, and counts those.
func (w *world) afterEachListing(do func(number int64)) (commands *atomic.Int64) {
	commands = new(atomic.Int64)
	w.around.Store(new(func(command string, run func() ([]byte, error)) ([]byte, error) {
		reply, err := run()
		if command == "blob.list" {
			do(commands.Add(1))
		}
		return reply, err
	}))
	return commands
}

// allPages follows a listing to its end.
func (w *world) allPages(query string, limit int) (entries []string) {
	w.Helper()
	for marker, pages := "", 0; pages == 0 || marker != ""; pages++ {
		if pages == 100 {
			w.Fatal("the listing does not end")
		}
		var page []string
		page, marker = w.page(query, marker, limit)
		entries = append(entries, page...)
	}
	return entries
}

// prefixFinders report whether "d/" exists.
var prefixFinders = map[string]func(*world) bool{
	"List Blobs":           listsPrefix(listBlobs+"&delimiter=/", "d/", 10),
	"List Blobs by ones":   listsPrefix(listBlobs+"&delimiter=/", "d/", 1),
	"with snapshots":       listsPrefix(listBlobs+"&delimiter=/&include=snapshots", "d/", 10),
	"with orphan versions": listsPrefix(listBlobs+"&delimiter=/&include=deletedwithversions", "d/", 10),
	"List Paths":           listsPrefix("resource=filesystem&recursive=false", "d", 10),
	"List Paths by ones":   listsPrefix("resource=filesystem&recursive=false", "d", 1),
	"Get Properties": func(w *world) bool {
		a := w.send("HEAD d?action=getStatus", "")
		if a.status != http.StatusOK && a.status != http.StatusNotFound {
			w.Fatalf("it gave %d", a.status)
		}
		return a.succeeded()
	},
}

// listsPrefix expects the blobs "c" and "e" around it.
func listsPrefix(query, entry string, limit int) func(*world) bool {
	return func(w *world) bool {
		entries := w.allPages(query, limit)
		if !slices.Equal(entries, []string{"c", "e"}) && !slices.Equal(entries, []string{"c", entry, "e"}) {
			w.Fatalf("the pages have %q", entries)
		}
		return len(entries) == 3
	}
}

// The prefix's only blob moves from part to part between the commands, and always gains its new name first.
func TestAPrefixThatIsNeverEmptyIsFoundAcrossRanges(t *testing.T) {
	names := []string{"d/a", "d/k", "d/z"}
	for name, finds := range prefixFinders {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(100) {
				inWorld(t, func(w *world) {
					random, at := rand.New(rand.NewPCG(seed, 0)), "d/z"
					w.fill("c", at, "e")
					w.splitAt("d/f", "d/q")
					w.afterEachListing(func(int64) {
						if next := pick(random, names); next != at {
							w.putBlob(next, "")
							w.deleteBlob(at)
							at = next
						}
					})
					if !finds(w) {
						w.Errorf("with seed %d it is missed", seed)
					}
				})
			}
		})
	}
}

func TestAPrefixThatIsNeverEmptyIsFoundAroundManyDeletedBlobs(t *testing.T) {
	inWorld(t, func(w *world) {
		w.buryFiles("d/m", 20_100)
		w.fill("c", "e")
		for name, finds := range prefixFinders {
			for step := int64(1); step <= 4; step++ {
				w.putBlob("d/z", "")
				moved := false
				w.afterEachListing(func(number int64) {
					if number == step {
						w.putBlob("d/a", "")
						w.deleteBlob("d/z")
						moved = true
					}
				})
				if !finds(w) {
					w.Errorf("%s misses it if its blob moves after command %d", name, step)
				}
				w.deleteBlob(map[bool]string{true: "d/a", false: "d/z"}[moved])
			}
		}
	})
}

func TestAnEmptyPrefixIsNotFoundWhateverElseIsWritten(t *testing.T) {
	for _, version := range []format.Version{format.V8, format.V9} {
		for name, finds := range prefixFinders {
			inWorldAt(t, format.NewGate(version), func(w *world) {
				w.fill("c", "e")
				w.splitAt("d/f", "d/q")
				commands := w.afterEachListing(func(int64) {
					w.putBlob("c", "")
					must.Succeed(w, w.ref("d/k").PutBlock(w.Context(), []byte("1"), blob.Body{Last: []byte("x")}, blob.Conditions{}))
				})
				if finds(w) || commands.Load() > 10 {
					w.Errorf("at format %d, %s finds it, or has sent %d commands", version, name, commands.Load())
				}
			})
		}
	}
}

func TestASearchThatNeverSettlesGivesNoAnswer(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill("c", "e")
		w.splitAt("d/f")
		w.afterEachListing(func(int64) {
			w.putBlob("d/a", "")
			w.deleteBlob("d/a")
		})
		w.expect(http.StatusServiceUnavailable, "HEAD d?action=getStatus", "")
		for query, want := range map[string]string{listBlobs + "&delimiter=/": "d/", "resource=filesystem&recursive=false": "d"} {
			first, marker := w.page(query, "", 10)
			if second, again := w.page(query, marker, 10); !slices.Equal(first, []string{"c"}) || second != nil || marker == "" || again != marker {
				w.Errorf("the pages have %q and %q, and go on at %q and %q", first, second, marker, again)
			}
			unsettling := w.around.Swap(nil)
			w.putBlob("d/a", "")
			if rest, _ := w.page(query, marker, 10); !slices.Equal(rest, []string{want, "e"}) {
				w.Errorf("the last page has %q", rest)
			}
			w.deleteBlob("d/a")
			w.around.Store(unsettling)
		}
	})
}

// Each page has time for two commands, and starts at the prefix's start. Only the notes get it further.
func TestAListingGetsPastAnyNumberOfDeletedBlobs(t *testing.T) {
	inWorld(t, func(w *world) {
		w.buryFiles("d/", 45_000)
		w.fill("c", "e")
		w.afterEachListing(func(int64) { time.Sleep(2100 * time.Millisecond) })
		for name, finds := range prefixFinders {
			if (strings.HasPrefix(name, "with") || name == "List Paths") && finds(w) {
				w.Error(name, "finds it")
			}
		}
	})
}

func TestAListingWithinOneRangeReadsNoRowTwice(t *testing.T) {
	inWorld(t, func(w *world) {
		const prefixes, each = 7, 3000
		for i := range prefixes {
			w.buryFiles(fmt.Sprint(i, "/"), each)
		}
		w.fill("6/z")
		commands := w.afterEachListing(func(int64) {})
		w.store.TakeWork()
		entries := w.allPages(listBlobs+"&delimiter=/", 10)
		if walked := w.store.TakeWork().Walked; !slices.Equal(entries, []string{"6/"}) || commands.Load() != 2 || walked > prefixes*each+10 {
			w.Errorf("%d commands have read %d rows, and found %q", commands.Load(), walked, entries)
		}
		commands.Store(0)
		if w.expect(http.StatusNotFound, "HEAD 0?action=getStatus", ""); commands.Load() != 1 {
			w.Errorf("a look-up has sent %d commands", commands.Load())
		}
	})
}

func TestAPrefixIsSoughtOnlyFromWhereItsListingStarts(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill("d/a", "e")
		w.splitAt("d/q")
		query := listBlobs + "&delimiter=/&startfrom=d/b"
		if entries := w.allPages(query, 10); !slices.Equal(entries, []string{"e"}) {
			w.Errorf("there is %q", entries)
		}
		w.fill("d/z")
		if entries := w.allPages(query, 10); !slices.Equal(entries, []string{"d/", "e"}) {
			w.Errorf("there is %q", entries)
		}
	})
}
