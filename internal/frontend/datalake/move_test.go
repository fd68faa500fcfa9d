package datalake

import (
	"encoding/base64"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/object/blob"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/test/must"
)

// Every command fails from the nth on, as if the front-end had died.
func TestARenameThatMayReplaceNothingCanBeFinishedWhereverItStopped(t *testing.T) {
	content := strings.Repeat("put", 5000)
	for name, tc := range map[string]struct {
		permissions string
		headers     []string
		noLeader    bool
	}{
		"it may only create":       {permissions: "rcd"},
		"it carries its bytes too": {permissions: "rcd", noLeader: true},
		"it sends If-None-Match":   {permissions: "rcwd", headers: []string{"If-None-Match", "*"}},
	} {
		for _, files := range [][]string{{"a", "b/c"}, {"a", "a/b", "a/b/c", "d"}} {
			for n, stopped := int64(1), true; stopped; n++ {
				inWorld(t, func(w *world) {
					w.expect(http.StatusCreated, "PUT old?resource=directory", "")
					want := []string{"new/"}
					for _, file := range files {
						w.putBlob("old/"+file, content)
						want = append(want, "new/"+file)
					}
					w.expect(http.StatusAccepted, "PATCH old/a?action=append&position=15000", content)
					w.store.NoManager.Store(tc.noLeader)
					w.permit(tc.permissions)
					var commands atomic.Int64
					w.intercept(func(string) error {
						if commands.Add(1) >= n {
							return rpc.Errorf(rpc.Unavailable, "stopped")
						}
						return nil
					})
					last := w.send("PUT new", "", from("old", tc.headers...)...)
					time.Sleep(time.Minute)
					w.intercept(func(string) error { return nil })
					if stopped = !last.succeeded(); stopped {
						last = w.send("PUT new", "", from("old")...)
					}
					if got := w.names(""); !last.succeeded() || !slices.Equal(got, want) {
						w.Fatalf("when %s and stops at command %d, the retry gets %d, and the names are %v", name, n, last.status, got)
					}
					w.permit("rw")
					w.expect(http.StatusOK, "PATCH new/a?action=flush&position=30000", "")
					if got := w.send("GET new/a", ""); got.body != content+content || got.Get("x-ms-copy-id") != "" {
						w.Fatalf("when %s and stops at command %d, the file has changed", name, n)
					}
				})
			}
		}
	}
}

func TestARetryThatMayOnlyCreateTakesNoOtherFileForItsCopy(t *testing.T) {
	const tags = "<Tags><TagSet><Tag><Key>keep</Key><Value>yes</Value></Tag></TagSet></Tags>"
	keepsTheCopy := map[string]bool{"a write to the copy": true, "that, and a move away and back": true, "another file's copy": true}
	for name, changes := range map[string][]request{
		"an append to the source": {sending("PATCH old/f?action=append&position=2", "z")},
		"other appended bytes":    {sending("PATCH old/f?action=flush&position=1", ""), sending("PATCH old/f?action=append&position=1", "z")},
		"tags on the source":      {sending("PUT old/f?comp=tags", tags)},
		"a tier for the source":   {sending("PUT old/f?comp=tier", "", "x-ms-access-tier", "Cool")},
		"a new source":            {sending("PUT old/f?resource=file", "")},
		"a new destination":       {sending("PUT new/f?resource=file", "")},
		"a write to the copy":     {sending("PUT new/f?comp=metadata", "")},
		"that, and a move away and back": {
			sending("PUT new/f?comp=metadata", ""), sending("PUT new/h", "", from("new/f")...), sending("PUT new/f", "", from("new/h")...),
		},
		"another file's copy": {sending("PUT new/f", "", from("new/g")...)},
	} {
		for _, claimed := range []bool{false, true} {
			if claimed && keepsTheCopy[name] { // Its original would rightly be deleted.
				continue
			}
			inWorld(t, func(w *world) {
				for _, path := range []string{"old/f", "old/g"} {
					w.putBlob(path, "x")
					w.expect(http.StatusAccepted, "PATCH "+path+"?action=append&position=1", "y")
				}
				w.permit("rcd")
				w.intercept(func(command string) error {
					if command == "blob.delete" {
						return rpc.Errorf(rpc.Unavailable, "stopped")
					}
					return nil
				})
				w.expect(http.StatusInternalServerError, "PUT new", "", from("old")...)
				w.intercept(func(string) error { return nil })
				if !claimed {
					w.dropClaims()
				}
				w.permit("racwdt")
				for _, change := range changes {
					if a := change(w); !a.succeeded() {
						w.Fatalf("%s gave %d %s", name, a.status, a.body)
					}
				}
				w.permit("rcd")
				before, versions := w.names(""), w.etagOf("old/f")+w.etagOf("new/f")
				if claimed { // The retry first finishes the rename from its record.
					before = slices.DeleteFunc(before, func(name string) bool { return name == "old/g" })
				}
				if retry := w.send("PUT new", "", from("old")...); retry.status != http.StatusForbidden || !slices.Equal(before, w.names("")) || w.etagOf("old/f")+w.etagOf("new/f") != versions {
					w.Errorf("after %s, claimed %t, the retry gave %d, and the names are %v", name, claimed, retry.status, w.names(""))
				}
			})
		}
	}
}

func TestARenameThatMayOnlyCreateKeepsWhatACopySaidOfItself(t *testing.T) {
	inWorld(t, func(w *world) {
		p := blob.Properties{Type: blob.BlockBlob, Origin: blob.Origin{ID: "id", Source: "source"}}
		must.Get(blob.Ref{Container: w.lake, Name: "old/f"}.Copy(w.Context(), p, nil, blob.Conditions{}))
		w.permit("rcd")
		w.expect(http.StatusCreated, "PUT new", "", from("old")...)
		if got := w.send("HEAD new/f", ""); got.Get("x-ms-copy-id") != "id" || got.Get("x-ms-copy-source") != "source" {
			w.Errorf("the headers are %v", got.Header)
		}
	})
}

// Hadoop's rename takes several requests. Every command fails from some point on.
func TestARenameOfNamesThatClashCanBeFinishedAfterAnyContinuation(t *testing.T) {
	for failing, stopped := int64(1), true; stopped; failing += 401 {
		inWorld(t, func(w *world) {
			w.expect(http.StatusCreated, "PUT old?resource=directory", "")
			w.putBlob("old/a", "x")
			for i := range 2*walkBatch + 1 {
				w.putBlob("old/a/"+strconv.Itoa(i), "x")
			}
			want := strings.ReplaceAll(strings.Join(w.names(""), " "), "old/", "new/")
			var commands atomic.Int64
			w.intercept(func(command string) error {
				if commands.Add(1) >= failing {
					return rpc.Errorf(rpc.Unavailable, "stopped")
				}
				if command == "blob.copy" {
					time.Sleep(500 * time.Millisecond)
				}
				return nil
			})
			hadoop := from("old", "User-Agent", "Azure Blob FS/3.4.2", "If-None-Match", "*")
			last := w.send("PUT new", "", hadoop...)
			for last.succeeded() && last.Get(continuationHeader) != "" {
				if w.send("DELETE old/a?recursive=false", "").succeeded() {
					w.Fatal("a file that had been copied was deleted between two requests")
				}
				last = w.send("PUT new?continuation="+last.Get(continuationHeader), "", hadoop...)
			}
			if stopped = commands.Load() >= failing; !last.succeeded() && stopped {
				time.Sleep(time.Minute)
				w.intercept(func(string) error { return nil })
				last = w.send("PUT new", "", from("old")...)
			}
			if !last.succeeded() || strings.Join(w.names(""), " ") != want {
				w.Fatalf("after command %d the last answer is %d, and %d names are left", failing, last.status, len(w.names("old")))
			}
		})
	}
}

// A delete drops a file's unflushed appends, and an undelete does not bring them back.
func TestARetryDoesNotTakeAnUndeletedCopyForWhole(t *testing.T) {
	inWorld(t, func(w *world) {
		w.putBlob("old/f", "x")
		w.expect(http.StatusAccepted, "PATCH old/f?action=append&position=1", "y")
		w.permit("rcd")
		w.intercept(func(command string) error {
			if command == "blob.delete" {
				return rpc.Errorf(rpc.Unavailable, "stopped")
			}
			return nil
		})
		w.expect(http.StatusInternalServerError, "PUT new", "", from("old")...)
		w.intercept(func(string) error { return nil })
		copied := blob.Ref{Container: w.lake, Name: "new/f"}
		copied.Container.Protection = blob.Protection{KeepBlobs: time.Hour}
		must.Succeed(w.T, copied.Delete(w.Context(), &blob.Deletion{}))
		must.Succeed(w.T, copied.Undelete(w.Context()))
		w.expect(http.StatusForbidden, "PUT new", "", from("old")...)
		w.permit("w")
		w.expect(http.StatusOK, "PATCH old/f?action=flush&position=2", "")
	})
}

// Hadoop sends a continuation again if it has had no answer, though the first may still be at work. That one is held up
// ahead of each of its commands in turn. If the second moves the file, a client writes one of its names, and a third is held up too.
func TestAContinuationThatIsSentTwiceLosesNoWrite(t *testing.T) {
	const steps = 14
	for _, written := range []string{"new/a/z", "old/a/z", "old"} {
		for n := range steps * steps {
			inWorld(t, func(w *world) {
				w.expect(http.StatusCreated, "PUT new?resource=directory", "")
				w.expect(http.StatusCreated, "PUT old?resource=directory", "")
				w.putBlob("old/a/z", "early")
				continuation := base64.RawURLEncoding.EncodeToString(keys.AppendEscaped(nil, "old/")) + w.label("old", "new") + "id" + clashSuffix
				var both sync.WaitGroup
				begin := func(step int, stall time.Duration) {
					var commands atomic.Int64
					w.intercept(func(string) error {
						if commands.Add(1) == int64(step) {
							time.Sleep(stall)
						}
						return nil
					})
					both.Go(func() {
						w.send("PUT new?continuation="+continuation, "", from("old", "User-Agent", "Azure Blob FS/3.4.2")...)
					})
					time.Sleep(1500 * time.Millisecond)
					w.intercept(func(string) error { return nil })
				}
				begin(1+n/steps, 5*time.Second)
				begin(0, 0)
				acknowledged := !slices.Contains(w.names(""), "old/a/z") && w.send("PUT "+written, "late", "x-ms-blob-type", "BlockBlob").succeeded()
				if acknowledged {
					begin(1+n%steps, 3*time.Second)
				}
				both.Wait()
				if acknowledged && w.send("GET "+written, "").body != "late" && w.send("GET new/a/z", "").body != "late" {
					w.Errorf("held up at steps %d and %d, a write to %s is lost", 1+n/steps, 1+n%steps, written)
				}
			})
		}
	}
}

// An append that is sent again may be flushed for seven days more, and the copy's expires before that.
func TestARetryKeepsAnAppendThatWasSentAgainAfterItsCopy(t *testing.T) {
	const day = 24 * time.Hour
	for permissions, kept := range map[string]string{"rcd": "old/f", "rcwd": "new/f"} {
		for _, retryAfter := range []time.Duration{0, 2 * day} {
			inWorld(t, func(w *world) {
				pass := func(d time.Duration) {
					w.store.Advance(d)
					must.Succeed(w.T, w.store.Collect(blob.Expire, func() bool { return false }))
				}
				w.putBlob("old/f", "x")
				w.putBlob("old/f/clash", "x")
				w.expect(http.StatusAccepted, "PATCH old/f?action=append&position=1", "y")
				w.intercept(func(command string) error {
					if command == "blob.delete" {
						return rpc.Errorf(rpc.Unavailable, "stopped")
					}
					return nil
				})
				w.expect(http.StatusInternalServerError, "PUT new", "", from("old")...)
				w.intercept(func(string) error { return nil })
				pass(6 * day)
				w.expect(http.StatusAccepted, "PATCH old/f?action=append&position=1", "y")
				pass(retryAfter)
				w.permit(permissions)
				retry := w.send("PUT new", "", from("old")...)
				pass(2 * day)
				w.permit("w")
				if flush := w.send("PATCH "+kept+"?action=flush&position=2", ""); !flush.succeeded() {
					w.Errorf("with %s, a retry after %v gave %d, and a flush of %s then gave %d", permissions, retryAfter, retry.status, kept, flush.status)
				}
			})
		}
	}
}

// Hadoop's search for obstacles ends after a second, here before it has found the clash. That lies within a batch, or
// across two. If answers are lost, each continuation is sent again, and so the one that does not yet tell of the clash.
func TestHadoopRenamesNamesThatClashThoughItsSearchHasMissedThem(t *testing.T) {
	for name, tc := range map[string]struct {
		before, between, after int
		losesAnswers           bool
	}{
		"side by side":     {},
		"in two batches":   {between: walkBatch},
		"in two requests":  {between: 4 * walkBatch},
		"answers are lost": {before: 2 * walkBatch, after: 4 * walkBatch, losesAnswers: true},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				for prefix, files := range map[string]int{"old/": tc.before, "old/a.": tc.between, "old/z": tc.after} {
					for i := range files {
						w.putBlob(prefix+strconv.Itoa(i), "")
					}
				}
				w.putBlob("old/a", "x")
				w.putBlob("old/a/b", "x")
				want := "new/ " + strings.ReplaceAll(strings.Join(w.names(""), " "), "old/", "new/")
				var begun atomic.Bool
				w.intercept(func(command string) error {
					if !begun.Swap(true) {
						time.Sleep(surveyTime)
					} else if command == "blob.copy" {
						time.Sleep(250 * time.Millisecond)
					}
					return nil
				})
				hadoop := from("old", "User-Agent", "Azure Blob FS/3.4.2", "If-None-Match", "*")
				for continuation, first := "", true; first || continuation != ""; first = false {
					if tc.losesAnswers && !first {
						w.send("PUT new?continuation="+continuation, "", hadoop...)
					}
					continuation = w.expect(http.StatusCreated, "PUT new?continuation="+continuation, "", hadoop...).Get(continuationHeader)
				}
				if strings.Join(w.names(""), " ") != want {
					w.Errorf("%v are left", w.names("old"))
				}
			})
		})
	}
}

// A request meets a backup's pause with a batch copied. From then on its locks are slow, or one of them fails.
// A file that it left unlocked could be deleted, and would come back under its new name.
func TestHadoopGetsNoContinuationWhileAFileThatItHasCopiedIsUnlocked(t *testing.T) {
	const files, none = 250, 0
	for _, failing := range []int64{none, 1, files / 2, 3 * files / 2, 5 * files / 2} {
		t.Run(strconv.FormatInt(failing, 10), func(t *testing.T) {
			inWorld(t, func(w *world) {
				for i := range files {
					w.putBlob("old/"+strconv.Itoa(100+i), "x")
				}
				w.putBlob("old/100/clash", "x")
				var asked, locked atomic.Int64
				began := time.Now()
				w.intercept(func(command string) error {
					switch {
					case command == "blob.movable" && asked.Add(1) > files:
						return &partition.Refusal{Code: partition.MovesPaused}
					case command != "blob.lock" || time.Since(began) < workTime:
					case failing == none:
						time.Sleep(350 * time.Millisecond)
					case locked.Add(1) == failing:
						return rpc.Errorf(rpc.Unavailable, "stopped")
					}
					return nil
				})
				a := w.send("PUT new", "", from("old", "User-Agent", "Azure Blob FS/3.4.2", "If-None-Match", "*")...)
				if a.status == http.StatusInternalServerError && failing != none {
					return
				} else if a.Get(continuationHeader) == "" {
					w.Fatalf("it gave %d %s", a.status, a.body)
				}
				synctest.Wait()
				for i := range files {
					path := blob.Ref{Container: w.lake, Name: "old/" + strconv.Itoa(100+i)}
					if path.WithoutWaiting().IntentLock().AwaitRelease(w.Context()) == nil {
						w.Fatalf("%s is unlocked", path.Name)
					}
				}
			})
		})
	}
}
