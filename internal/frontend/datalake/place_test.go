package datalake

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"strake/internal/object/blob"
	"strake/internal/rpc"
	"strake/test/must"
)

// lateMarkers put something at a/b/f, and only then mark the directories above it.
var lateMarkers = map[string]request{
	"a file's rename":      sending("PUT a/b/f", "", from("f")...),
	"a directory's rename": sending("PUT a/b/f", "", from("d")...),
	"a create":             sending("PUT a/b/f?resource=file", ""),
}

func prepareLateMarker(w *world, name string) {
	w.putBlob("f", "x")
	w.expect(http.StatusCreated, "PUT d?resource=directory", "")
	if name == "a create" {
		w.putBlob("a/b/f", "x")
	} else {
		w.putBlob("a/b/other", "x")
	}
}

func TestNoMarkOutlivesTheWalkThatTookItsPath(t *testing.T) {
	for name, marker := range lateMarkers {
		for walkName, walk := range map[string]request{
			"a delete": sending("DELETE a?recursive=true", ""),
			"a rename": sending("PUT z", "", from("a")...),
			"a delete that finds no file": func(w *world) answer {
				w.send("DELETE a/b/f?recursive=false", "")
				w.send("DELETE a/b/other?recursive=false", "")
				w.putBlob("a/c", "x")
				return w.send("DELETE a?recursive=true", "")
			},
		} {
			prepare := func(w *world) { prepareLateMarker(w, name) }
			check := func(w *world, walked answer) error {
				names := w.names("a")
				hasPath := slices.Contains(names, "a/b/f") || slices.Contains(names, "a/b/f/")
				return wrongIf(walked.succeeded() && len(names) > 0 && !hasPath, name+" has undone "+walkName)
			}
			atEachStep(t, prepare, marker, walk, func(w *world, _, walked answer) error { return check(w, walked) })
			atEachStep(t, prepare, walk, marker, func(w *world, walked, _ answer) error { return check(w, walked) })
		}
	}
}

// The mark's command gets no answer, and reaches its owner while a write still may.
func TestAMarkThatIsLateDoesNotUndoADelete(t *testing.T) {
	for name, marker := range lateMarkers {
		inWorld(t, func(w *world) {
			prepareLateMarker(w, name)
			w.intercept(func(command string) error {
				if command == "blob.put" && slices.Contains(w.names("a"), "a/") {
					return rpc.Errorf(rpc.Unknown, "no answer")
				}
				return nil
			})
			if a := marker(w); !a.succeeded() {
				w.Fatalf("%s gave %d", name, a.status)
			}
			w.intercept(func(string) error { return nil })
			time.Sleep(5 * time.Second)
			w.expect(http.StatusServiceUnavailable, "DELETE a/b/f?recursive=false", "")
			w.expect(http.StatusServiceUnavailable, "DELETE a?recursive=true", "")
			time.Sleep(5 * time.Second)
			w.expect(http.StatusOK, "DELETE a?recursive=true", "")
		})
	}
}

func TestDirectoriesAreMarkedOverBlobsThatWereSoftDeleted(t *testing.T) {
	for name, marker := range lateMarkers {
		inWorld(t, func(w *world) {
			keeping := w.lake
			keeping.Protection = blob.Protection{KeepBlobs: time.Hour}
			for _, parent := range []string{"a", "a/b"} {
				w.putBlob(parent, "x")
				must.Succeed(w.T, blob.Ref{Container: keeping, Name: parent}.Delete(w.Context(), &blob.Deletion{}))
			}
			prepareLateMarker(w, name)
			if a, names := marker(w), strings.Join(w.names("a"), " "); !a.succeeded() || !strings.HasPrefix(names, "a/ a/b/ a/b/f") {
				w.Errorf("%s gave %d, and the names are %s", name, a.status, names)
			}
			w.expect(http.StatusOK, "DELETE a?recursive=true", "")
		})
	}
}

func TestManyRenamesIntoUnmarkedDirectoriesAllSucceedAndMarkThem(t *testing.T) {
	inWorld(t, func(w *world) {
		const renames = 60
		homes := []string{"a", "a/b", "a/b/c", "a/d"}
		w.putBlob("a/b/c/other", "x")
		w.putBlob("a/d/other", "x")
		w.intercept(func(string) error { time.Sleep(2 * time.Millisecond); return nil })
		var all sync.WaitGroup
		for i := range renames {
			name := strconv.Itoa(i)
			w.putBlob(name, "x")
			all.Go(func() {
				if a := w.send("PUT "+homes[i%len(homes)]+"/"+name, "", from(name)...); !a.succeeded() {
					w.Errorf("a rename gave %d", a.status)
				}
			})
		}
		all.Wait()
		for _, home := range homes {
			if !slices.Contains(w.names(home), home+"/") {
				w.Errorf("%s has no mark", home)
			}
		}
	})
}

// The create found the name free. The rename has locked it since, to mark it, and is slow.
func TestAFileThatClashesIsWithdrawnThoughItsNameIsLocked(t *testing.T) {
	inWorld(t, func(w *world) {
		var once sync.Once
		w.intercept(func(command string) error {
			if command == "blob.put" {
				once.Do(func() {
					w.putBlob("x/y", "x")
					locked := blob.Ref{Container: w.lake, Name: "x"}.WithLockID("rename")
					_ = locked.IntentLock().Take(w.Context())
					time.AfterFunc(3*time.Second, func() { _ = locked.IntentLock().Release(w.Context()) })
				})
			}
			return nil
		})
		w.expect(http.StatusInternalServerError, "PUT x?resource=file", "")
		must.Succeed(w.T, w.clash())
	})
}

// The create makes no lock until it has written, and gives way to a walk that has one.
func TestMarkingDoesNotMakeAWalkFail(t *testing.T) {
	prepare := func(w *world) { prepareLateMarker(w, "a create") }
	atEachStep(t, prepare, sending("DELETE a?recursive=true", ""), lateMarkers["a create"], func(_ *world, removed, created answer) error {
		return wrongIf(!removed.succeeded() || !created.succeeded(), "want both to succeed")
	})
}
