package datalake

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"strake/internal/object/blob"
	"strake/test/known"
	"strake/test/must"
)

// moveDuringSearch gives the prefix "d/" one blob, in the second of its two ranges.
// Once the first has been searched, the prefix gains a blob there, and then loses the other.
func (w *world) moveDuringSearch() {
	early, late := blob.Ref{Container: w.lake, Name: "d/a"}, blob.Ref{Container: w.lake, Name: "d/z"}
	must.Get(late.Put(w.Context(), &blob.Creation{Type: blob.BlockBlob}))
	w.store.Split(must.Get(blob.Locate(w.Context(), w.store, w.lake.Account, w.lake.Name, "d/m")))
	around := func(command string, run func() ([]byte, error)) ([]byte, error) {
		reply, err := run()
		if command == "blob.list" && w.around.Swap(nil) != nil {
			must.Get(early.Put(w.Context(), &blob.Creation{Type: blob.BlockBlob}))
			must.Succeed(w, late.Delete(w.Context(), &blob.Deletion{}))
		}
		return reply, err
	}
	w.around.Store(&around)
}

func TestAPrefixThatIsNeverEmptyIsFoundAcrossRanges(t *testing.T) {
	lists := func(kind, entry string) func(*world) bool {
		return func(w *world) bool {
			entries, next := w.page(listingKinds[kind].query, "", 10)
			if next != "" || len(entries) > 0 && !slices.Equal(entries, []string{entry}) {
				w.Fatalf("the page has %q, and goes on at %q", entries, next)
			}
			return len(entries) > 0
		}
	}
	for name, finds := range map[string]func(*world) bool{
		"List Blobs": lists("prefixes", "d/"),
		"List Paths": lists("directories", "d"),
		"Get Properties": func(w *world) bool {
			a := w.send("HEAD d?action=getStatus", "")
			if a.status != http.StatusOK && a.status != http.StatusNotFound {
				w.Fatalf("it gave %d", a.status)
			}
			return a.succeeded()
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.moveDuringSearch()
				var symptom error
				if !finds(w) {
					symptom = fmt.Errorf("%s has missed it", name)
				}
				if w.around.Load() != nil || !finds(w) {
					w.Fatal("nothing came between the ranges, or the prefix is missed even at rest")
				}
				known.Bug(w, "prefix-missed-across-ranges", symptom)
			})
		})
	}
}
