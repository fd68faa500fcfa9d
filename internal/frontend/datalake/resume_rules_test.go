package datalake

import (
	"net/http"
	"testing"
	"time"

	"strake/internal/format"
	"strake/internal/object/account"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/test/must"
)

func (w *world) apply(rule blob.Rule) {
	lake := w.lake
	lake.Catalog = catalog.ForJob(catalog.Containers, undisturbed{w.store})
	_, _, err := lake.Sweep(w.Context(), rule, nil)
	must.Succeed(w, err)
}

func TestARenameIsFinishedThoughARuleHasCooledItsFiles(t *testing.T) {
	for name, tc := range renames {
		for v, tier := range map[format.Version]blob.Tier{format.V9: "", format.V10: blob.Hot} {
			for step, reached := int64(1), true; reached; step++ {
				inWorldAt(t, format.NewGate(v), func(w *world) {
					w.fill(tc.blobs...)
					for _, name := range tc.blobs {
						if name[len(name)-1] != '/' && tier != "" {
							must.Get(blob.Ref{Container: w.lake, Name: name}.SetTier(w.Context(), 0, tier, blob.Conditions{}))
						}
					}
					before := w.state()
					died := w.dieAfter(nth(step, ""))
					status := w.send("PUT new", "", from("old", tc.headers...)...).status
					w.revive()
					time.Sleep(blob.RenameGrace) // The locks lapse.
					w.apply(blob.Rule{CoolAge: time.Nanosecond})
					w.otherFrontend(nil)
					w.settle()
					if after := w.state(); after != tc.after && (after != before || status == http.StatusCreated) {
						w.Fatalf("%s at format %d, which got %d after step %d: the paths are %s", name, v, status, step, after)
					}
					reached = died.Load()
				})
			}
		}
	}
}

func TestARuleLeavesTheDirectoryThatARenameMergesInto(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill("new/")
		time.Sleep(2 * time.Minute)
		w.fill("old/a", "old/b")
		w.dieAfter(nth(1, "blob.movable"))
		w.expect(http.StatusInternalServerError, "PUT new", "", from("old")...)
		w.revive()
		time.Sleep(blob.RenameGrace)
		w.apply(blob.Rule{BlobAge: 2 * time.Minute})
		w.otherFrontend(nil)
		w.settle()
		if after := w.state(); after != "new/ new/a=old/a new/b=old/b" {
			t.Errorf("the paths are %s", after)
		}
	})
}

func TestARenameIsFinishedThoughARuleHasDeletedWhatItWasToReplace(t *testing.T) {
	for step, reached := int64(1), true; reached; step++ {
		inWorld(t, func(w *world) {
			w.fill("earlier/a", "earlier/b")
			w.expect(http.StatusCreated, "PUT new", "", from("earlier")...)
			time.Sleep(2 * time.Minute)
			w.fill("old/a", "old/b")
			died := w.dieAfter(nth(step, ""))
			w.send("PUT new", "", from("old")...)
			w.revive()
			hasBegun := w.store.Count("$renames/") > 0
			time.Sleep(blob.RenameGrace)
			w.apply(blob.Rule{Prefix: "new/", BlobAge: 2 * time.Minute})
			w.otherFrontend(nil)
			w.settle()
			if after := w.state(); hasBegun && after != "new/ new/a=old/a new/b=old/b" {
				w.Fatalf("after step %d the paths are %s", step, after)
			}
			reached = died.Load()
		})
	}
}

func TestNoRenameIsFinishedInAClosedAccount(t *testing.T) {
	inWorld(t, func(w *world) {
		must.Succeed(t, account.PresumeConfirmed(t.Context(), w.store))
		w.fill("old/a")
		w.dieAfter(nth(1, "blob.movable"))
		w.expect(http.StatusInternalServerError, "PUT new", "", from("old")...)
		w.revive()
		least := w.store.LeastVersion.Add(partition.LossStride)
		w.otherFrontend(nil)
		time.Sleep(settleTime)
		must.Get(blob.Ref{Container: w.lake, Name: "old/a"}.Stat(t.Context(), 0, blob.Conditions{}))
		must.Succeed(t, account.Registry{Executor: w.store}.CarryOut(t.Context(), account.Decision{LeastVersion: least, Since: least, Choice: account.Keep}))
		w.settle()
		if after := w.state(); after != "new/ new/a=old/a" {
			t.Errorf("the paths are %s", after)
		}
	})
}

func TestARuleLeavesTheDirectoryThatASuspendedRenameMergesInto(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill("new/")
		time.Sleep(24 * time.Hour)
		w.permit("rwd")
		w.suspendRename()
		w.expect(http.StatusPreconditionFailed, "DELETE new?recursive=true", "", "If-Match", `"0x1"`) // It locks the directory.
		w.apply(blob.Rule{BlobAge: 24 * time.Hour})
		w.expect(http.StatusAccepted, "POST old/a", "", "x-ms-lease-action", "break")
		w.settle()
		w.has("new/", "new/a", "new/b")
	})
}
