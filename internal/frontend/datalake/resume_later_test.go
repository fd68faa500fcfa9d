package datalake

import (
	"net/http"
	"testing"
	"time"

	"strake/internal/limits"
	"strake/internal/object/access"
	"strake/internal/object/blob"
	"strake/test/must"
)

// interruptRename leaves the record of a rename of "old" to "new" that has begun, and has moved nothing.
func (w *world) interruptRename() {
	w.dieAfter(nth(1, "blob.movable"))
	w.expect(http.StatusInternalServerError, "PUT new", "", from("old")...)
	w.revive()
}

// stateWhenFinished lets another front-end take over.
func (w *world) stateWhenFinished() string {
	w.otherFrontend(nil)
	w.settle()
	return w.state()
}

// After a step of the calendar, a range that was idle gives earlier timestamps than others have given before.
func TestFinishingARenameUndoesNoLaterWriteWithAnEarlierTimestamp(t *testing.T) {
	for written, want := range map[string]string{
		"new/a": "new/ new/a=later old/a=old/a",
		"old/a": "new/ new/a=new/a old/a=later",
		"old/b": "new/ new/a=old/a old/b=later",
	} {
		inWorld(t, func(w *world) {
			w.store.StepCalendar(time.Hour)
			w.fill("old/a", "new/", "new/a")
			w.interruptRename()
			w.store.StepCalendar(-time.Hour)
			time.Sleep(blob.RenameGrace) // Its locks lapse.
			w.putBlob(written, "later")
			if got := w.stateWhenFinished(); got != want {
				w.Errorf("after a write to %s there is %q, want %q", written, got, want)
			}
		})
	}
}

func TestFinishingARenameUndoesNoLaterWriteThatKeepsTheETag(t *testing.T) {
	for name, tc := range map[string]struct {
		write func(*world)
		want  string
	}{
		"an append": {func(w *world) { w.expect(http.StatusAccepted, "PATCH new/a?action=append&position=5", "x") },
			"new/ new/a=new/a+ new/b=old/b old/a=old/a"},
		"tags": {func(w *world) {
			w.expect(http.StatusNoContent, "PUT new/a?comp=tags", "<Tags><TagSet><Tag><Key>k</Key><Value>v</Value></Tag></TagSet></Tags>")
		}, "new/ new/a=new/a new/b=old/b old/a=old/a"},
		"the first block of an upload": {func(w *world) {
			must.Succeed(w, blob.Ref{Container: w.lake, Name: "new/b"}.PutBlock(w.Context(), []byte("1"), blob.Body{Last: []byte("x")}, blob.Conditions{}))
		}, "new/ new/a=old/a old/b=old/b"},
	} {
		inWorld(t, func(w *world) {
			w.fill("old/a", "old/b", "new/", "new/a")
			w.interruptRename()
			tc.write(w)
			w.otherFrontend(nil)
			time.Sleep(maxBlocked)
			w.permit("rd") // The first signature has expired.
			w.otherFrontend(nil)
			if name != "tags" {
				time.Sleep(settleTime) // Uncommitted blocks suspend the rename, which then keeps its record.
			} else {
				w.settle()
			}
			if got := w.state(); got != tc.want {
				w.Errorf("after %s there is %q, want %q", name, got, tc.want)
			}
			w.expect(http.StatusOK, "DELETE new?recursive=true", "")
			w.settle()
		})
	}
}

func TestAMergeIsFinishedOnlyIntoTheDirectoryThatItBeganWith(t *testing.T) {
	for _, first := range []string{"new/", "new/c"} {
		inWorld(t, func(w *world) {
			w.fill("old/a", first)
			w.interruptRename()
			time.Sleep(blob.RenameGrace)
			w.expect(http.StatusOK, "DELETE new?recursive=true", "")
			w.fill("new/z")
			if got, want := w.stateWhenFinished(), "new/z=new/z old/a=old/a"; got != want {
				w.Errorf("once %s has been deleted there is %q, want %q", first, got, want)
			}
		})
	}
}

func TestAMergeIsFinishedThoughItsDestinationHasBeenMarkedSince(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill("old/a", "new/c")
		w.interruptRename()
		time.Sleep(blob.RenameGrace)
		w.expect(http.StatusCreated, "PUT new/z?resource=file", "")
		if got, want := w.stateWhenFinished(), "new/ new/a=old/a new/c=new/c new/z="; got != want {
			w.Errorf("there is %q, want %q", got, want)
		}
	})
}

func TestNoRenameIsFinishedInAFileSystemThatWasMadeAgain(t *testing.T) {
	for _, first := range []string{"new/", "new/c", "other"} {
		inWorld(t, func(w *world) {
			w.store.StepCalendar(time.Hour)
			w.fill("old/a", first)
			w.interruptRename()
			w.store.StepCalendar(-time.Hour)
			must.Succeed(w, w.lake.Delete(w.Context(), blob.Conditions{}))
			must.Get(w.lake.Create(w.Context(), nil, access.Private))
			w.fill("old/a", "new/z")
			if got, want := w.stateWhenFinished(), "new/z=new/z old/a=old/a"; got != want {
				w.Errorf("with %s there is %q, want %q", first, got, want)
			}
		})
	}
}

// The front-end dies while the file has both names. Copying it a second time would bring back what a client has taken away.
func TestACopyThatHasBeenTakenAwayIsNotMadeAgain(t *testing.T) {
	remove := func(w *world) { w.expect(http.StatusAccepted, "DELETE new/a", "") }
	for name, tc := range map[string]struct {
		takeAway func(*world)
		want     string
	}{
		"deleted":              {remove, "new/ old/a=old/a"},
		"replaced and deleted": {func(w *world) { w.putBlob("new/a", "later"); remove(w) }, "new/ old/a=old/a"},
		"renamed": {func(w *world) {
			w.dropClaims() // Or else moving the copy deletes its original.
			w.expect(http.StatusCreated, "PUT done", "", from("new/a")...)
		}, "done=old/a new/ old/a=old/a"},
	} {
		inWorld(t, func(w *world) {
			w.fill("old/a")
			w.dieAfter(nth(1, "blob.copy"))
			w.expect(http.StatusInternalServerError, "PUT new", "", from("old")...)
			w.revive()
			tc.takeAway(w)
			if got := w.stateWhenFinished(); got != tc.want {
				w.Fatalf("once it has been %s there is %q, want %q", name, got, tc.want)
			}

			w.interruptRename() // That does not hold back a later rename.
			w.stateWhenFinished()
			if left, moved := w.names("old"), w.names("new/a"); len(left) != 0 || len(moved) != 1 {
				w.Errorf("once it has been %s, a second rename leaves %v and %v", name, left, moved)
			}
		})
	}
}

func TestFinishingARenameMovesAFileOnlyIfItsLastChangeCameBefore(t *testing.T) {
	for _, write := range []request{
		sending("PATCH old/a?action=append&position=5", "x"),
		sending("PUT old/a?comp=block&blockid=AAAA", "x"),
		sending("PUT old/a?comp=tags", "<Tags><TagSet><Tag><Key>k</Key><Value>v</Value></Tag></TagSet></Tags>"),
		sending("PUT old/a?comp=tier", "", "x-ms-access-tier", "Cool"),
	} {
		for _, later := range []bool{false, true} {
			inWorld(t, func(w *world) {
				w.fill("old/a", "old/b")
				if later {
					w.interruptRename()
				}
				time.Sleep(time.Minute)
				if a := write(w); !a.succeeded() {
					w.Fatal(a.body)
				}
				if !later {
					w.interruptRename()
				}
				w.stateWhenFinished()
				w.has(map[bool][]string{false: {"new/", "new/a", "new/b"}, true: {"new/", "new/b", "old/a"}}[later]...)
			})
		}
	}
}

// The owner of the record is ahead of the source's, by nearly as much as it may be.
func TestFinishingARenameMovesNoFileThatWasWrittenRightAfterItsAnswer(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill("old/a")
		w.interruptRename()
		w.expect(http.StatusCreated, "PUT old/b", "later", "x-ms-blob-type", "BlockBlob")
		log := blob.RenameLog{Executor: w}
		record := must.Get(log.All(w.Context()))[0]
		must.Succeed(w, log.Drop(w.Context(), record.ID))
		must.Succeed(w, log.Restore(w.Context(), record, limits.RunTimeSpread*9/10))
		if got, want := w.stateWhenFinished(), "new/ new/a=old/a old/b=later"; got != want {
			w.Errorf("there is %q, want %q", got, want)
		}
	})
}
