package datalake

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"strake/internal/limits"
	"strake/internal/object/blob"
	"strake/test/known"
	"strake/test/must"
)

func TestARenameIsFinishedThoughALeaseHasStoppedItForHours(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill("old/", "old/a", "old/b")
		w.interruptRename()
		time.Sleep(blob.RenameGrace)
		id := w.leaseForGood("old/a")
		w.otherFrontend(nil)
		time.Sleep(2 * time.Hour)
		w.permit("rw") // The first signature has expired.
		w.expect(http.StatusOK, "POST old/a", "", "x-ms-lease-action", "release", "x-ms-lease-id", id)
		w.settle()
		w.has("new/", "new/a", "new/b")
	})
}

// suspendRename leaves old/a behind, under a lease.
func (w *world) suspendRename() {
	w.fill("old/", "old/a", "old/b")
	w.interruptRename()
	time.Sleep(blob.RenameGrace)
	w.leaseForGood("old/a")
	w.otherFrontend(w)
	time.Sleep(maxBlocked + settleTime)
	w.permit("rwd")
}

func TestASuspendedRenameTakesNoLockAndKeepsNoPath(t *testing.T) {
	inWorld(t, func(w *world) {
		w.suspendRename()
		w.intercept(func(command string) error {
			if strings.HasPrefix(command, "blob.lock") {
				w.Error("it has sent", command)
			}
			return nil
		})
		time.Sleep(settleTime)
		w.before.Store(nil)
		w.fill("old/c")
		w.expect(http.StatusCreated, "PUT old/d", "", from("old/c")...)
		w.expect(http.StatusCreated, "PUT newer", "", from("new")...)
		w.settle()
		w.has("newer/", "newer/b", "old/", "old/a", "old/d")
	})
}

func TestASuspendedRenameLeavesItsFileToOneThatHasBegunSince(t *testing.T) {
	inWorld(t, func(w *world) {
		w.suspendRename()
		w.expect(http.StatusAccepted, "POST old/a", "", "x-ms-lease-action", "break")
		w.dieAfter(nth(1, "blob.copy"))
		w.expect(http.StatusInternalServerError, "PUT other", "", from("old/a")...)
		w.revive()
		w.settle()
		w.has("new/", "new/b", "other")
	})
}

func (w *world) hideBehindDeletedFiles() {
	w.lake.Protection.KeepBlobs = time.Hour
	for i := range 30_001 {
		name := fmt.Sprint("dir/", i)
		w.putBlob(name, "")
		must.Succeed(w, blob.Ref{Container: w.lake, Name: name}.Delete(w.Context(), &blob.Deletion{}))
	}
	w.fill("dir/last")
}

// slowListings has each of their commands stand for a million names.
// slowListing passes even if the request's deadline comes first.
const slowListing = 3 * time.Second

func (w *world) slowListings() {
	w.intercept(func(command string) error {
		if command == "blob.list" {
			time.Sleep(slowListing)
		}
		return nil
	})
}

func TestTheFirstLookUpBehindAnyNumberOfDeletedFilesIsAnsweredInTime(t *testing.T) {
	inWorld(t, func(w *world) {
		w.hideBehindDeletedFiles()
		w.slowListings()
		var symptom error
		began := time.Now()
		switch status := w.send("HEAD dir?action=getStatus", "").status; {
		case status == http.StatusServiceUnavailable && time.Since(began) <= limits.AnswerTime+slowListing:
			symptom = fmt.Errorf("it gets %d", status)
		case status != http.StatusOK || time.Since(began) > limits.AnswerTime:
			w.Errorf("it gets %d after %s", status, time.Since(began))
		}
		known.Bug(w, "first-lookup-refused", symptom)
		w.expect(http.StatusOK, "HEAD dir?action=getStatus", "")
	})
}

func TestADirectoryIsFoundBehindAnyNumberOfDeletedFiles(t *testing.T) {
	inWorld(t, func(w *world) {
		w.hideBehindDeletedFiles()
		w.expect(http.StatusOK, "HEAD dir?action=getStatus", "")
		w.slowListings()
		w.expect(http.StatusOK, "HEAD dir?action=getStatus", "")
		w.expect(http.StatusAccepted, "DELETE dir/last", "")
		w.expect(http.StatusNotFound, "HEAD dir?action=getStatus", "")
		w.expect(http.StatusOK, "PUT dir/15000?comp=undelete", "")
		w.expect(http.StatusOK, "HEAD dir?action=getStatus", "")
	})
}

func TestASuspendedRenameWaitsForOneThatIsFillingItsSource(t *testing.T) {
	for _, into := range []string{"old", "old/sub"} {
		inWorld(t, func(w *world) {
			w.fill("old/sub/")
			w.suspendRename()
			w.fill("d/", "d/f", "old/sub/")
			w.dieAfter(nth(1, "blob.movable"))
			w.expect(http.StatusInternalServerError, "PUT "+into, "", from("d")...)
			time.Sleep(blob.RenameGrace)
			w.revive()
			w.expect(http.StatusCreated, "POST d/f", "", "x-ms-lease-action", "acquire", "x-ms-lease-duration", "60")
			w.expect(http.StatusAccepted, "POST old/a", "", "x-ms-lease-action", "break")
			time.Sleep(50 * time.Second)
			if w.names("old/a") == nil {
				w.Error("it has gone on beside a rename into", into)
			}
			time.Sleep(settleTime)
			w.settle()
			if w.names("d") != nil || w.names(into+"/f") == nil || w.names("new/a") == nil {
				w.Errorf("after a rename into %s the names are %v", into, w.names(""))
			}
		})
	}
}

func TestASuspendedRenameDoesNotTakeItsOwnCopyForAnObstacle(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill("old/a")
		w.expect(http.StatusAccepted, "PATCH old/a?action=append&position=5", "x")
		w.dieAfter(nth(1, "blob.copy"))
		w.expect(http.StatusInternalServerError, "PUT new", "", from("old")...)
		w.revive()
		time.Sleep(blob.RenameGrace)
		w.leaseForGood("old/a")
		w.otherFrontend(nil)
		time.Sleep(maxBlocked + settleTime)
		if records := must.Get(blob.RenameLog{Executor: w}.All(w.Context())); !records[0].Suspended {
			w.Error("its record does not say that it has been suspended")
		}
		w.permit("rw") // The first signature has expired.
		w.expect(http.StatusAccepted, "POST old/a", "", "x-ms-lease-action", "break")
		w.settle()
		w.has("new/", "new/a")
	})
}
