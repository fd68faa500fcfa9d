package datalake

import (
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/object/blob"
	"strake/test/must"
)

// follow sends a request as Hadoop does, from a continuation on, until it has no more or fails.
func (w *world) follow(line, continuation string, headers ...string) answer {
	for {
		a := w.send(line+"continuation="+continuation, "", append(headers, "User-Agent", hadoop)...)
		if continuation = a.Get(continuationHeader); !a.succeeded() || continuation == "" {
			return a
		}
	}
}

const pausedFiles = walkBatch + 10

// pauseWalk fills top/old, sends the first request of Hadoop's walk, and lets its locks lapse.
func (w *world) pauseWalk(line string, headers ...string) (continuation string) {
	for i := range pausedFiles {
		w.putBlob("top/old/"+strconv.Itoa(1000+i), "x")
	}
	w.intercept(func(command string) error {
		if command == "blob.delete" {
			time.Sleep(600 * time.Millisecond)
		}
		return nil
	})
	if continuation = w.send(line, "", append(headers, "User-Agent", hadoop)...).Get(continuationHeader); continuation == "" {
		w.Fatal("there was no continuation")
	}
	w.before.Store(nil)
	time.Sleep(blob.RenameGrace)
	return continuation
}

func TestARenameThatHasBegunKeepsItsSourceFromEveryRival(t *testing.T) {
	rename := func(source string) request { return sending("PUT other", "", from(source)...) }
	ofAny := []request{rename("top/old")}
	ofDirectory := append(ofAny, rename("top"), rename("top/old/sub"), rename("top/old/sub/b"), sending("PUT top/old", "", from("spare")...),
		sending("DELETE top?recursive=true", ""), sending("DELETE top/old?recursive=true", ""), sending("DELETE top/old/sub?recursive=true", ""))
	for name, tc := range map[string]struct {
		blobs  []string
		rivals []request
		want   string
	}{
		"a file":          {[]string{"top/old"}, ofAny, "new"},
		"a directory":     {[]string{"top/old/", "top/old/a", "top/old/sub/b"}, ofDirectory, "new/ new/a new/sub/b"},
		"an unmarked one": {[]string{"top/old/a", "top/old/sub/b"}, ofDirectory, "new/ new/a new/sub/b"},
		"a merge":         {[]string{"top/old/a", "top/old/sub/b", "new/"}, ofDirectory, "new/ new/a new/sub/b"},
	} {
		for i, rival := range tc.rivals {
			inWorld(t, func(w *world) {
				w.fill(append(tc.blobs, "spare/f")...)
				w.dieAfter(nth(1, "blob.copy"))
				w.expect(http.StatusInternalServerError, "PUT new", "", from("top/old")...)
				w.revive()
				time.Sleep(blob.RenameGrace)
				status := rival(w).status
				w.stateWhenFinished()
				if got := strings.Join(w.names("new"), " "); status != http.StatusServiceUnavailable || got != tc.want || w.names("top/old") != nil {
					w.Fatalf("%s: rival %d got %d, and the names are %v", name, i, status, w.names(""))
				}
				w.fill("top/old/later")
				w.expect(http.StatusOK, "DELETE top?recursive=true", "")
			})
		}
	}
}

func TestARenameThatNeverBeganHoldsUpNobody(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill("top/old", "new")
		for range 100 {
			w.expect(http.StatusPreconditionFailed, "PUT new", "", from("top/old", "If-Match", `"0x1"`)...)
		}
		w.expect(http.StatusCreated, "PUT other", "", from("top")...)
		w.has("new", "other/", "other/old")
	})
}

func TestNoClaimOutlastsItsRename(t *testing.T) {
	for name, tc := range renames {
		for step, reached := int64(1), true; reached; step++ {
			inWorld(t, func(w *world) {
				w.fill(tc.blobs...)
				died := w.dieAfter(nth(step, ""))
				w.send("PUT new", "", from("old", tc.headers...)...)
				w.revive()
				w.stateWhenFinished()
				for _, path := range []string{"old", "new"} {
					if err := (blob.Ref{Container: w.lake, Name: path}).IntentLock().AwaitRelease(w.Context()); err != nil {
						w.Errorf("%s: after a death at command %d, %s has %v", name, step, path, err)
					}
				}
				reached = died.Load()
			})
		}
	}
}

func TestRenamesToEachOthersSourcesDoNotWaitForEachOther(t *testing.T) {
	inWorld(t, func(w *world) {
		w.intercept(func(command string) error {
			if command == "blob.copy" { // A lock that is being released would refuse it.
				time.Sleep(time.Millisecond)
			}
			return nil
		})
		for _, names := range [][2]string{{"a", "b"}, {"b", "a"}} {
			w.fill("a") // Written anew, it is not what the first has copied, so the second cannot finish that.
			w.dieAfter(nth(1, "blob.copy"))
			w.expect(http.StatusInternalServerError, "PUT "+names[1], "", from(names[0])...)
			w.revive()
			time.Sleep(blob.RenameGrace)
		}
		if got := w.stateWhenFinished(); got != "a=a" {
			w.Errorf("there is %q", got)
		}
	})
}

func TestAPausedRenameSucceedsOnlyWithAllItsFiles(t *testing.T) {
	headers := from("top/old", "If-None-Match", "*")
	for name, tc := range map[string]struct {
		meanwhile func(*world)
		succeeds  bool
	}{
		"nothing happens": {func(*world) {}, true},
		"a rival comes":   {func(w *world) { w.expect(http.StatusServiceUnavailable, "PUT other", "", from("top/old")...) }, true},
		"it is finished":  {func(w *world) { w.otherFrontend(nil); w.settle() }, true},
		"its destination is made anew, and a rival takes the rest": {func(w *world) {
			w.expect(http.StatusOK, "DELETE new?recursive=true", "")
			w.fill("new/")
			w.expect(http.StatusCreated, "PUT other", "", from("top/old")...)
		}, false},
		"it is finished, and another directory takes the name": {func(w *world) { w.otherFrontend(nil); w.settle(); w.fill("top/old/z") }, false},
	} {
		inWorld(t, func(w *world) {
			continuation := w.pauseWalk("PUT new", headers...)
			tc.meanwhile(w)
			before := w.names("")
			for range 2 {
				a := w.follow("PUT new?", continuation, headers...)
				if a.succeeded() != tc.succeeds || tc.succeeds && len(w.names("new/")) != pausedFiles || !tc.succeeds && !slices.Equal(before, w.names("")) {
					w.Errorf("if %s, it gets %d, with %d files", name, a.status, len(w.names("new/")))
				}
				time.Sleep(time.Millisecond)
			}
		})
	}
}

func TestAPausedDeleteTakesNoLaterDirectory(t *testing.T) {
	const line = "DELETE top/old?recursive=true&"
	replace := func(path, source string) func(*world) {
		return func(w *world) {
			w.expect(http.StatusOK, "DELETE "+path+"?recursive=true", "")
			w.expect(http.StatusCreated, "PUT "+path, "", from(source)...)
		}
	}
	for name, tc := range map[string]struct {
		meanwhile func(*world)
		status    int
	}{
		"nothing happens": {func(*world) {}, http.StatusOK},
		"its lock is collected": {func(w *world) {
			w.store.Advance(blob.RenameGrace)
			must.Succeed(w, w.store.Collect(blob.Expire, func() bool { return false }))
		}, http.StatusOK},
		"it is replaced":         {replace("top/old", "staged/old"), http.StatusInternalServerError},
		"its parent is replaced": {replace("top", "staged"), http.StatusInternalServerError},
		"another is merged in":   {func(w *world) { w.expect(http.StatusCreated, "PUT top", "", from("staged")...) }, http.StatusInternalServerError},
		"a file gets an append":  {func(w *world) { w.expect(http.StatusAccepted, "PATCH top/old/1265?action=append&position=1", "y") }, http.StatusInternalServerError},
		"a file gets a tier":     {func(w *world) { w.expect(http.StatusOK, "PUT top/old/1265?comp=tier", "", "x-ms-access-tier", "Cool") }, http.StatusInternalServerError},
		"the rest is renamed":    {func(w *world) { w.expect(http.StatusCreated, "PUT other", "", from("top/old")...) }, http.StatusNotFound},
	} {
		inWorld(t, func(w *world) {
			w.fill("top/", "staged/old/z")
			continuation := w.pauseWalk(line)
			tc.meanwhile(w)
			later := w.names("top/old/z")
			a := w.follow(line, continuation)
			w.follow(line, continuation)
			if a.status != tc.status || !slices.Equal(later, w.names("top/old/z")) || a.succeeded() && w.names("top/old") != nil {
				w.Errorf("if %s, it gets %d, and leaves %v", name, a.status, w.names("top/old"))
			}
		})
	}
}

// The owner's clock leaps, as if the front-end had stalled between two batches.
func TestAWalkDoesNotRenewALockThatHasLapsed(t *testing.T) {
	inWorld(t, func(w *world) {
		for i := range walkBatch + 1 {
			w.putBlob("old/"+strconv.Itoa(i), "x")
		}
		var deletes atomic.Int64
		w.intercept(func(command string) error {
			if command == "blob.delete" && deletes.Add(1) == walkBatch {
				w.store.Advance(time.Minute)
				w.putBlob("old/later", "x")
				time.Sleep(renewalInterval)
			}
			return nil
		})
		w.expect(http.StatusInternalServerError, "DELETE old?recursive=true", "")
		w.expect(http.StatusOK, "HEAD old/later", "")
	})
}

func TestHadoopsDeleteSparesARenameThatItsSearchHasMissed(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill("top/old/a", "top/old/b")
		w.dieAfter(nth(1, "blob.put"))
		w.expect(http.StatusInternalServerError, "PUT new", "", from("top/old")...)
		w.revive()
		time.Sleep(blob.RenameGrace)
		w.intercept(func(command string) error {
			if command == "blob.lock" {
				time.Sleep(surveyTime)
			}
			return nil
		})
		a := w.follow("DELETE top?recursive=true&", "")
		if got := w.stateWhenFinished(); a.succeeded() || got != "new/ new/a=top/old/a new/b=top/old/b" {
			w.Errorf("the delete got %d, and there is %q", a.status, got)
		}
	})
}

func TestAWalkMissesNoFileThatIsRenamedWithinItsDirectory(t *testing.T) {
	prepare, inner := func(w *world) { w.fill("old/m", "old/z") }, sending("PUT old/a", "", from("old/z")...)
	for files, walk := range map[int]request{2: sending("PUT new", "", from("old")...), 0: sending("DELETE old?recursive=true", "")} {
		check := func(w *world, walked answer) error {
			return errors.Join(
				wrongIf(walked.succeeded() && w.names("old/") != nil, "a file is left"),
				wrongIf(walked.succeeded() && len(w.names("new/")) != files, "a file has not arrived"))
		}
		atEachStep(t, prepare, walk, inner, func(w *world, walked, _ answer) error { return check(w, walked) })
		atEachStep(t, prepare, inner, walk, func(w *world, _, walked answer) error { return check(w, walked) })
	}
}

// The name is free only once the walk has taken its first file, so a rename that wants a free name comes after the walk.
func TestAWalkSparesAFileThatTakesTheNameOfOneThatItHasTaken(t *testing.T) {
	for _, source := range []string{"outside", "old/z"} {
		prepare, arrive := func(w *world) { w.fill("old/", "old/a", "old/z", "outside") }, sending("PUT old/a", "", from(source, "If-None-Match", "*")...)
		for moves, walk := range map[bool]request{true: sending("PUT new", "", from("old")...), false: sending("DELETE old?recursive=true", "")} {
			check := func(w *world, arrived answer) error {
				return errors.Join(
					wrongIf(arrived.succeeded() && w.send("GET old/a", "").body != source, "the later file is gone"),
					wrongIf(moves && !strings.Contains(w.state(), "=old/a"), "the earlier file is gone"))
			}
			atEachStep(t, prepare, walk, arrive, func(w *world, _, arrived answer) error { return check(w, arrived) })
			atEachStep(t, prepare, arrive, walk, func(w *world, arrived, _ answer) error { return check(w, arrived) })
		}
	}
}

func TestAContinuationKeepsItsWalksState(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	flip := func() bool { return random.IntN(2) == 0 }
	for range 1000 {
		want := walkState{flip(), flip(), blob.Ticks(random.Int64() >> random.IntN(64)), blob.Ticks(random.Int64() >> random.IntN(64)), flip()}
		continuation := want.continuation([]byte(strconv.Itoa(random.Int())), "0123456789abcdef", "ID")
		if id, got, ok := parseWalk(continuation, "0123456789abcdef"); !ok || id != "ID" || got != want {
			t.Fatalf("%s gave %q, %+v, %t; want %+v", continuation, id, got, ok, want)
		}
	}
}

// dropClaims leaves the interrupted renames as format 7 did, which stored no claims.
func (w *world) dropClaims() {
	for _, record := range must.Get(blob.RenameLog{Executor: w}.All(w.Context())) {
		for _, path := range []blob.Path{record.Source, record.Destination} {
			must.Succeed(w, blob.RenameClaims{Container: w.lake, Name: path.Name}.Remove(w.Context(), ""))
		}
	}
}
