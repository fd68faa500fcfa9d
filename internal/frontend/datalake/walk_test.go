package datalake

import (
	"crypto/rand"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/object/account"
	"strake/internal/partition"
	"strake/test/must"
)

const slowFiles = 8 * walkBatch

// fillSlowly makes a directory that takes several times a write's life to walk.
func (w *world) fillSlowly() {
	for i := range slowFiles {
		w.putBlob("old/"+strconv.Itoa(i), "x")
	}
	w.intercept(func(command string) error {
		if command == "blob.list" {
			time.Sleep(time.Second)
		} else if command != "blob.stat" {
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	})
}

func TestALongRenameOrDeleteIsFinishedWhenItSucceeds(t *testing.T) {
	for name, tc := range map[string]struct {
		line          string
		headers       []string
		status, moved int
	}{
		"rename": {"PUT new", from("old"), http.StatusCreated, slowFiles},
		"delete": {"DELETE old?recursive=true", nil, http.StatusOK, 0},
	} {
		inWorld(t, func(w *world) {
			w.fillSlowly()
			a := w.expect(tc.status, tc.line, "", tc.headers...)
			if left, moved := len(w.names("old")), len(w.names("new/")); left != 0 || moved != tc.moved || a.Get(continuationHeader) != "" {
				w.Errorf("the %s left %d files and moved %d", name, left, moved)
			}
		})
	}
}

func TestHadoopGetsContinuations(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fillSlowly()
		headers, requests := from("old", "If-None-Match", "*", "User-Agent", "APN/1.0 Azure Blob FS/3.4.2 (JavaJRE 17)"), 0
		for continuation := ""; requests == 0 || continuation != ""; requests++ {
			continuation = w.expect(http.StatusCreated, "PUT new?continuation="+continuation, "", headers...).Get(continuationHeader)
		}
		if left, moved := len(w.names("old")), len(w.names("new/")); requests == 1 || left != 0 || moved != slowFiles {
			w.Errorf("%d requests left %d files and moved %d", requests, left, moved)
		}
	})
}

// The pause begins after so many blobs, of which the last is the directory's own. It outlasts every lock, and a write's life.
// In the later rounds a name is both a file and a prefix.
func TestADirectorysRenameOutwaitsABackupsPause(t *testing.T) {
	const files, pause = walkBatch + 50, time.Minute
	for _, agent := range []string{"any", "APN/1.0 Azure Blob FS/3.4.2 (JavaJRE 17)"} {
		for round, after := range slices.Repeat([]int64{0, 100, walkBatch + 10, files}, 2) {
			inWorld(t, func(w *world) {
				w.expect(http.StatusCreated, "PUT old?resource=directory", "")
				for i := range files - 1 {
					w.putBlob("old/"+strconv.Itoa(i), "x")
				}
				w.putBlob([]string{"old/last", "old/1/clash"}[round/4], "x")
				var asked atomic.Int64
				pausedAt := sync.OnceValue(time.Now)
				w.intercept(func(command string) error {
					if command == "blob.movable" && asked.Add(1) > after && time.Since(pausedAt()) < pause {
						return &partition.Refusal{Code: partition.MovesPaused}
					}
					return nil
				})
				headers := from("old", "If-None-Match", "*", "User-Agent", agent)
				for continuation, first := "", true; first || continuation != ""; first = false {
					continuation = w.expect(http.StatusCreated, "PUT new?continuation="+continuation, "", headers...).Get(continuationHeader)
				}
				if left, moved, waited := len(w.names("old")), len(w.names("new/")), time.Since(pausedAt()); left != 0 || moved != files || waited < pause {
					w.Errorf("%s, paused after %d: it left %d blobs and moved %d, in %s", agent, after, left, moved, waited)
				}
			})
		}
	}
}

// Hadoop's request has no more life than any other, and cannot be retried. Here its batches take 3 s.
func TestHadoopGetsAContinuationWhenAPauseComesLateInItsRequest(t *testing.T) {
	const files = 2 * walkBatch
	for start := 5 * time.Second; start < 7*time.Second; start += 250 * time.Millisecond {
		inWorld(t, func(w *world) {
			w.expect(http.StatusCreated, "PUT old?resource=directory", "")
			for i := range files {
				w.putBlob("old/"+strconv.Itoa(i), "x")
			}
			pausedAt := time.Now().Add(start)
			w.intercept(func(command string) error {
				if since := time.Since(pausedAt); command == "blob.movable" && since >= 0 && since < time.Minute {
					return &partition.Refusal{Code: partition.MovesPaused}
				} else if command == "blob.movable" {
					time.Sleep(375 * time.Millisecond)
				}
				return nil
			})
			headers, requests := from("old", "If-None-Match", "*", "User-Agent", "APN/1.0 Azure Blob FS/3.4.2 (JavaJRE 17)"), 0
			for continuation := ""; requests == 0 || continuation != ""; requests++ {
				continuation = w.expect(http.StatusCreated, "PUT new?continuation="+continuation, "", headers...).Get(continuationHeader)
			}
			if left, moved := len(w.names("old")), len(w.names("new/")); left != 0 || moved != files || requests > 20 {
				w.Errorf("paused after %s: %d requests left %d blobs and moved %d", start, requests, left, moved)
			}
		})
	}
}

// If names clash, a file stays in the source for a while after it has been copied. A delete there would be undone.
func TestWhatHadoopHasCopiedStaysLockedThroughALongPause(t *testing.T) {
	const files, pause = 200, 40 * time.Second
	inWorld(t, func(w *world) {
		for i := range files {
			w.putBlob("old/"+strconv.Itoa(100+i), "x")
		}
		w.putBlob("old/100/clash", "x")
		var asked atomic.Int64
		pausedAt := sync.OnceValue(time.Now)
		w.intercept(func(command string) error {
			if command == "blob.movable" && asked.Add(1) > files && time.Since(pausedAt()) < pause {
				return &partition.Refusal{Code: partition.MovesPaused}
			}
			return nil
		})
		deleted := make(chan answer, 1)
		time.AfterFunc(pause/2, func() { deleted <- w.send("DELETE old/200", "") })
		headers := from("old", "If-None-Match", "*", "User-Agent", "APN/1.0 Azure Blob FS/3.4.2 (JavaJRE 17)")
		for continuation, first := "", true; first || continuation != ""; first = false {
			continuation = w.expect(http.StatusCreated, "PUT new?continuation="+continuation, "", headers...).Get(continuationHeader)
		}
		if a, left, moved := <-deleted, len(w.names("old")), len(w.names("new/")); a.succeeded() || left != 0 || moved != files+1 {
			w.Errorf("a delete gave %d, and the rename left %d blobs and moved %d", a.status, left, moved)
		}
	})
}

func TestALongDeleteStopsWhenItsKeyIsReplaced(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fillSlowly()
		registry := account.Registry{Executor: w, Configured: []account.Account{account.Development()}, Random: rand.Reader}
		time.AfterFunc(5*time.Second, func() { must.Get(registry.Rotate(w.Context(), w.lake.Account, 0)) })
		w.expect(http.StatusInternalServerError, "DELETE old?recursive=true", "")
		if left := len(w.names("old")); left == 0 || left == slowFiles {
			w.Errorf("%d files are left", left)
		}
	})
}

func TestAWalkTakesNoContinuationButItsOwn(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fillSlowly()
		hadoop := []string{"User-Agent", "Azure Blob FS/3.4.2"}
		ofRename := w.expect(http.StatusCreated, "PUT new", "", from("old", hadoop...)...).Get(continuationHeader)
		w.intercept(func(string) error { return nil })
		time.Sleep(time.Minute) // Its locks lapse.
		w.putBlob("old/!early", "")
		ofListing := w.expect(http.StatusOK, "GET ?resource=filesystem&directory=old&maxresults=1", "").Get(continuationHeader)
		before := w.names("")
		for _, continuation := range []string{ofListing, ofRename} {
			w.expect(http.StatusBadRequest, "DELETE old?recursive=true&continuation="+continuation, "", hadoop...)
			w.expect(http.StatusBadRequest, "DELETE new?recursive=true&continuation="+continuation, "", hadoop...)
			w.expect(http.StatusBadRequest, "PUT other?continuation="+continuation, "", from("old", hadoop...)...)
		}
		w.expect(http.StatusBadRequest, "PUT new?continuation="+ofListing, "", from("old", hadoop...)...)
		w.has(before...)
	})
}

func TestHadoopsDeleteFollowsItsContinuations(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fillSlowly()
		requests := 0
		for continuation := ""; requests == 0 || continuation != ""; requests++ {
			continuation = w.expect(http.StatusOK, "DELETE old?recursive=true&continuation="+continuation, "", "User-Agent", "Azure Blob FS/3.4.2").Get(continuationHeader)
		}
		if left := len(w.names("old")); requests == 1 || left != 0 {
			w.Errorf("%d requests left %d files", requests, left)
		}
	})
}

func TestAWalkTakesItsContinuationHoweverItsNamesAreSpelt(t *testing.T) {
	const name = "é +.~%\"x"
	spellings := []string{"%C3%A9%20%2B.~%25%22x", "%c3%a9%20%2b%2E%7E%25%22%78/"}
	inWorld(t, func(w *world) {
		w.fillSlowly()
		follow := func(send func(spelling, continuation string) answer) {
			requests := 0
			for continuation := ""; requests == 0 || continuation != ""; requests++ {
				continuation = send(spellings[requests%2], continuation).Get(continuationHeader)
			}
			if requests == 1 {
				w.Error("the walk needed no continuation")
			}
		}
		hadoop := []string{"User-Agent", "Azure Blob FS/3.4.2"}
		anew := append([]string{"If-None-Match", "*"}, hadoop...)
		follow(func(spelling, continuation string) answer {
			return w.expect(http.StatusCreated, "PUT "+spelling+"?continuation="+continuation, "", from("old", anew...)...)
		})
		follow(func(spelling, continuation string) answer {
			return w.expect(http.StatusCreated, "PUT new"+spelling+"?continuation="+continuation, "", from(spelling, anew...)...)
		})
		if moved := len(w.names("new" + name + "/")); moved != slowFiles {
			w.Errorf("%d files were moved", moved)
		}
		follow(func(spelling, continuation string) answer {
			return w.expect(http.StatusOK, "DELETE new"+spelling+"?recursive=true&continuation="+continuation, "", hadoop...)
		})
		w.has()
	})
}
