package datalake

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"strake/internal/limits"
	"strake/internal/object/access"
	"strake/internal/object/blob"
	"strake/test/must"
)

// These tests are of requests in steps, through both APIs. They are here because only this package's front-end knows how old a request is.

const manyLetters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789"

func inStepsWorld(t *testing.T, test func(*world)) {
	defer blob.LowerBounds()()
	inWorld(t, test)
}

// stageLetters puts a block for each letter, and returns their list.
func (w *world) stageLetters(name, letters string) string {
	list := "<BlockList>"
	for i := range letters {
		id := base64.StdEncoding.EncodeToString(fmt.Appendf(nil, "%03d", i))
		w.expect(http.StatusCreated, "PUT "+name+"?comp=block&blockid="+id, letters[i:i+1])
		list += "<Latest>" + id + "</Latest>"
	}
	return list + "</BlockList>"
}

func (w *world) commitLetters(name, letters string) {
	w.expect(http.StatusCreated, "PUT "+name+"?comp=blocklist", w.stageLetters(name, letters))
}

func (w *world) copyOf(name string) []string {
	return []string{"x-ms-copy-source", "http://localhost/" + w.lake.Account + "/lake/" + name + "?" + w.signature}
}

// shown is all that a later write could have left at a name.
func (w *world) shown(name string) string {
	whole := w.send("GET "+name, "")
	return fmt.Sprint(whole.status, whole.Get("ETag"), w.send("GET "+name+"?comp=tags", "").succeeded(), whole.Get("x-ms-tag-count"),
		strings.Count(w.send("GET "+name+"?comp=blocklist&blocklisttype=all", "").body, "<Block>"))
}

type longWrite struct {
	prepare    func(w *world) (line, body string, headers []string)
	step, last string // Its commands.
}

var longWrites = map[string]longWrite{
	"a commit": {func(w *world) (string, string, []string) {
		return "PUT target?comp=blocklist", w.stageLetters("target", manyLetters), nil
	}, "blob.assemble", "blob.commit-assembly"},
	"a copy": {func(w *world) (string, string, []string) {
		w.commitLetters("source", manyLetters)
		return "PUT target", "", w.copyOf("source")
	}, "blob.receive-part", "blob.commit-transfer"},
	"a rename": {func(w *world) (string, string, []string) {
		w.commitLetters("source", manyLetters)
		return "PUT target?mode=legacy", "", from("source")
	}, "blob.receive-part", "blob.commit-transfer"},
}

// sendSlowly has each step take a while. It calls meanwhile once, ahead of the first of some commands that comes after a time.
func (w *world) sendSlowly(write longWrite, each time.Duration, ahead string, after time.Duration, meanwhile func()) answer {
	line, body, headers := write.prepare(w)
	began, called := time.Now(), false
	w.intercept(func(command string) error {
		if command == write.step {
			time.Sleep(each)
		}
		if command == ahead && time.Since(began) >= after && !called {
			called = true
			meanwhile()
		}
		return nil
	})
	a := w.send(line, body, headers...)
	w.before.Store(nil)
	if !called {
		w.Fatalf("the request got %d %s after only %v", a.status, a.body, time.Since(began))
	}
	return a
}

func TestAWriteInStepsUndoesNoWriteThatCameAfterItsTime(t *testing.T) {
	const tags = "<Tags><TagSet><Tag><Key>k</Key><Value>v</Value></Tag></TagSet></Tags>"
	put := func(w *world) { w.expect(http.StatusCreated, "PUT target", "later", "x-ms-blob-type", "BlockBlob") }
	remove := func(w *world) { w.expect(http.StatusAccepted, "DELETE target", "") }
	putBlock := func(w *world) { w.stageLetters("target", "!") }
	nothing := func(*world) {}
	for name, tc := range map[string]struct{ before, later func(*world) }{
		"a new blob":              {nothing, put},
		"another blob":            {put, put},
		"a delete":                {put, remove},
		"a blob that has gone":    {nothing, func(w *world) { put(w); remove(w) }},
		"a block":                 {put, putBlock},
		"a first block":           {nothing, putBlock},
		"a block that has gone":   {nothing, func(w *world) { putBlock(w); remove(w) }},
		"the same blocks again":   {nothing, func(w *world) { w.commitLetters("target", manyLetters) }},
		"metadata":                {put, func(w *world) { w.expect(http.StatusOK, "PUT target?comp=metadata", "", "x-ms-meta-a", "b") }},
		"tags":                    {put, func(w *world) { w.expect(http.StatusNoContent, "PUT target?comp=tags", tags) }},
		"tags that are as before": {put, func(w *world) { w.expect(http.StatusNoContent, "PUT target?comp=tags", "<Tags><TagSet/></Tags>") }},
		"a new container": {nothing, func(w *world) {
			must.Succeed(w, w.lake.Delete(w.Context(), blob.Conditions{}))
			must.Get(w.lake.Create(w.Context(), nil, access.Private))
			w.stageLetters("target", manyLetters)
		}},
	} {
		for kind, write := range longWrites {
			for _, ahead := range []string{write.step, write.last} {
				t.Run(fmt.Sprint(kind, ", and ", name, " ahead of ", ahead), func(t *testing.T) {
					inStepsWorld(t, func(w *world) {
						tc.before(w)
						var later string
						a := w.sendSlowly(write, time.Second, ahead, limits.LastEffect, func() {
							tc.later(w)
							later = w.shown("target")
						})
						if code := a.Get("x-ms-error-code"); code != "ServerBusy" && code != "InvalidBlockList" { // Its blocks may have gone.
							w.Errorf("it got %d %s", a.status, a.body)
						}
						time.Sleep(time.Minute)
						if now := w.shown("target"); now != later {
							w.Errorf("the later write left %s, and now there is %s", later, now)
						}
					})
				})
			}
		}
	}
}

func TestAWriteInStepsOutlastsWhatItDoesNotUndo(t *testing.T) {
	const lease = "11111111-1111-1111-1111-111111111111"
	put := func(w *world) { w.expect(http.StatusCreated, "PUT target", "other", "x-ms-blob-type", "BlockBlob") }
	for name, tc := range map[string]struct {
		exists    bool
		after     time.Duration
		meanwhile func(*world)
	}{
		"minutes in which there is no blob": {false, 70 * time.Second, func(*world) {}},
		"a write while it was young":        {true, 0, func(w *world) { w.expect(http.StatusOK, "PUT target?comp=metadata", "") }},
		"a snapshot":                        {true, limits.LastEffect, func(w *world) { w.expect(http.StatusCreated, "PUT target?comp=snapshot", "") }},
		"a lease": {true, limits.LastEffect, func(w *world) {
			w.expect(http.StatusCreated, "PUT target?comp=lease", "", "x-ms-lease-action", "acquire", "x-ms-lease-duration", "15", "x-ms-proposed-lease-id", lease)
			w.expect(http.StatusOK, "PUT target?comp=lease", "", "x-ms-lease-action", "release", "x-ms-lease-id", lease)
		}},
	} {
		for kind, write := range longWrites {
			t.Run(kind+", and "+name, func(t *testing.T) {
				inStepsWorld(t, func(w *world) {
					if tc.exists {
						put(w)
					}
					if a := w.sendSlowly(write, 5*time.Second, write.step, tc.after, func() { tc.meanwhile(w) }); !a.succeeded() {
						w.Fatalf("it got %d %s", a.status, a.body)
					}
					if got := w.expect(http.StatusOK, "GET target", "").body; got != manyLetters {
						w.Errorf("the blob holds %q", got)
					}
				})
			})
		}
	}
}

func TestARefusedRenameDoesNotStopAWriteInSteps(t *testing.T) {
	for kind, write := range longWrites {
		for _, ahead := range []string{write.step, write.last} {
			t.Run(kind+", ahead of "+ahead, func(t *testing.T) {
				inStepsWorld(t, func(w *world) {
					a := w.sendSlowly(write, time.Second, ahead, limits.LastEffect, func() {
						w.expect(http.StatusNotFound, "PUT other?mode=legacy", "", from("target")...)
					})
					if got := w.send("GET target", "").body; !a.succeeded() || got != manyLetters {
						w.Errorf("it got %d %s, and the blob holds %q", a.status, a.body, got)
					}
				})
			})
		}
	}
}

func TestARenameInStepsBringsNoDirectoryBack(t *testing.T) {
	remove := func(w *world) { w.expect(http.StatusOK, "DELETE top/job?recursive=true", "") }
	for name, tc := range map[string]struct {
		later  func(*world)
		status int
		left   string
	}{
		"nothing":             {func(*world) {}, http.StatusCreated, "top/ top/job/ top/job/target"},
		"a file beside it":    {func(w *world) { w.putBlob("top/job/other", "") }, http.StatusCreated, "top/ top/job/ top/job/other top/job/target"},
		"a delete":            {remove, http.StatusNotFound, "source top/"},
		"a delete from above": {func(w *world) { w.expect(http.StatusOK, "DELETE top?recursive=true", "") }, http.StatusNotFound, "source"},
		"a rename":            {func(w *world) { w.expect(http.StatusCreated, "PUT done?mode=legacy", "", from("top/job")...) }, http.StatusNotFound, "done/ source top/"},
		"a new directory": {func(w *world) {
			remove(w)
			w.expect(http.StatusCreated, "PUT top/job?resource=directory", "")
		}, http.StatusServiceUnavailable, "source top/ top/job/"},
	} {
		t.Run(name, func(t *testing.T) {
			inStepsWorld(t, func(w *world) {
				a := w.sendSlowly(renameIntoJob, time.Second, renameIntoJob.step, limits.LastEffect, func() { tc.later(w) })
				time.Sleep(time.Minute)
				if left := strings.Join(w.names(""), " "); a.status != tc.status || left != tc.left {
					w.Errorf("it got %d %s, and has left %q", a.status, a.body, left)
				}
			})
		})
	}
}

var renameIntoUnmarked = longWrite{func(w *world) (string, string, []string) {
	w.commitLetters("source", manyLetters)
	w.putBlob("top/job/other", "")
	return "PUT top/job/target?mode=legacy", "", from("source")
}, renameIntoJob.step, renameIntoJob.last}

func TestARenameInStepsEntersNoSuccessorOfAnUnmarkedDirectory(t *testing.T) {
	ends := map[string]func(*world){
		"a delete":            func(w *world) { w.expect(http.StatusOK, "DELETE top/job?recursive=true", "") },
		"a delete from above": func(w *world) { w.expect(http.StatusOK, "DELETE top?recursive=true", "") },
		"a rename":            func(w *world) { w.expect(http.StatusCreated, "PUT done?mode=legacy", "", from("top/job")...) },
		"its last file":       func(w *world) { w.deleteBlob("top/job/other") },
	}
	successors := map[string]func(*world){
		"a mark":        func(w *world) { w.expect(http.StatusCreated, "PUT top/job?resource=directory", "") },
		"the same name": func(w *world) { w.putBlob("top/job/other", "") },
		"an older file": func(w *world) {
			w.putBlob("top/job/new", "")
			w.expect(http.StatusCreated, "PUT top/job/other?mode=legacy", "", from("old")...)
		},
	}
	for ending, end := range ends {
		for succession, succeed := range successors {
			for _, after := range []time.Duration{limits.LastEffect, 16 * time.Second} { // The second is during the last part.
				t.Run(fmt.Sprint(ending, ", then ", succession, ", after ", after), func(t *testing.T) {
					inStepsWorld(t, func(w *world) {
						w.putBlob("old", "")
						var later []string
						a := w.sendSlowly(renameIntoUnmarked, time.Second, renameIntoUnmarked.step, after, func() {
							end(w)
							succeed(w)
							later = w.names("")
						})
						time.Sleep(time.Minute)
						if left := w.names(""); a.status != http.StatusServiceUnavailable || !slices.Equal(left, later) {
							w.Errorf("it got %d %s, and has turned %q into %q", a.status, a.body, later, left)
						}
					})
				})
			}
		}
	}
}

func TestARenameInStepsEntersAnUnmarkedDirectoryThatHasLasted(t *testing.T) {
	for name, meanwhile := range map[string]func(*world){
		"a mark":           func(w *world) { w.expect(http.StatusCreated, "PUT top/job/new?resource=file", "") },
		"an overwrite":     func(w *world) { w.putBlob("top/job/other", "new") },
		"a refused delete": func(w *world) { w.expect(http.StatusConflict, "DELETE top/job?recursive=false", "") },
		"another long rename": func(w *world) {
			w.before.Store(nil)
			w.commitLetters("second", manyLetters)
			w.expect(http.StatusCreated, "PUT top/job/second?mode=legacy", "", from("second")...)
		},
		"all its files in turn": func(w *world) {
			began, held := time.Now(), []string{"top/job/other"}
			w.intercept(func(command string) error {
				if command == renameIntoUnmarked.step {
					time.Sleep(time.Second)
					held = append(held, fmt.Sprint("top/job/", time.Since(began)))
					w.putBlob(held[len(held)-1], "")
					if len(held) > 5 {
						w.deleteBlob(held[0])
						held = held[1:]
					}
				}
				return nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			inStepsWorld(t, func(w *world) {
				a := w.sendSlowly(renameIntoUnmarked, time.Second, renameIntoUnmarked.step, limits.LastEffect/2, func() { meanwhile(w) })
				if got := w.send("GET top/job/target", "").body; a.status != http.StatusCreated || got != manyLetters {
					w.Errorf("it got %d %s, and the file holds %q", a.status, a.body, got)
				}
			})
		})
	}
}

var renameIntoJob = longWrite{func(w *world) (string, string, []string) {
	w.commitLetters("source", manyLetters)
	w.expect(http.StatusCreated, "PUT top/job?resource=directory", "")
	return "PUT top/job/target?mode=legacy", "", from("source")
}, "blob.receive-part", "blob.commit-transfer"}

func TestNoDirectoryIsDeletedJustAheadOfTheLastStepOfARenameIntoIt(t *testing.T) {
	for _, directory := range []string{"top", "top/job"} {
		inStepsWorld(t, func(w *world) {
			var deleted answer
			a := w.sendSlowly(renameIntoJob, time.Second, renameIntoJob.last, limits.LastEffect, func() { deleted = w.send("DELETE "+directory+"?recursive=true", "") })
			if deleted.succeeded() && len(w.names(directory)) > 0 {
				w.Errorf("%s has been deleted, and the rename got %d and has left %q", directory, a.status, w.names(""))
			}
		})
	}
}

// The directory's rename cannot wait for the file's lock, so it may be left for a front-end to finish.
func TestAFileEndsInOnePlaceIfItsDirectoryIsRenamedAmidItsLongRename(t *testing.T) {
	outOfJob := longWrite{func(w *world) (string, string, []string) {
		w.fill("job/", "job/other")
		w.commitLetters("job/source", manyLetters)
		return "PUT target?mode=legacy", "", from("job/source")
	}, renameIntoJob.step, renameIntoJob.last}
	for _, after := range []time.Duration{0, limits.LastEffect, 16 * time.Second} {
		inStepsWorld(t, func(w *world) {
			a := w.sendSlowly(outOfJob, time.Second, outOfJob.step, after, func() { t.Log(w.send("PUT done?mode=legacy", "", from("job")...).status) })
			w.otherFrontend(nil)
			w.settle()
			if left := strings.Join(w.names(""), " "); !a.succeeded() || left != "done/ done/other target" {
				w.Errorf("it got %d %s, and has left %q", a.status, a.body, left)
			}
		})
	}
}

func TestACreateThatALeaseRefusesMarksNoDirectory(t *testing.T) {
	for _, leased := range []string{"a", "a/b", "a/b/path"} {
		for _, resource := range []string{"file", "directory"} {
			inWorld(t, func(w *world) {
				w.stageLetters(leased, "x")
				id := w.expect(http.StatusCreated, "PUT "+leased+"?comp=lease", "", "x-ms-lease-action", "acquire", "x-ms-lease-duration", "-1").Get("x-ms-lease-id")
				w.expect(http.StatusPreconditionFailed, "PUT a/b/path?resource="+resource, "")
				if names := w.names(""); len(names) > 0 {
					w.Errorf("with %s leased, a %s that was refused has left %q", leased, resource, names)
				}
				if leased == "a/b/path" {
					w.expect(http.StatusCreated, "PUT a/b/path?resource="+resource, "", "x-ms-lease-id", id)
				}
			})
		}
	}
}

func TestAReadOfAWholeBlobIsNeverRefusedForARange(t *testing.T) {
	for name, send := range map[string]func(*world) answer{
		"a download": func(w *world) answer { return w.send("GET source", "") },
		"a copy":     func(w *world) answer { return w.send("PUT target", "", w.copyOf("source")...) },
	} {
		t.Run(name, func(t *testing.T) {
			inStepsWorld(t, func(w *world) {
				w.commitLetters("source", manyLetters)
				reads := 0
				w.intercept(func(command string) error {
					reads += strings.Count(command, "blob.read")
					if command == "blob.read" && reads == 2 {
						w.putBlob("source", "")
					}
					return nil
				})
				if a := send(w); !a.succeeded() || a.body != "" || reads < 2 {
					w.Errorf("it got %d %s, after %d reads", a.status, a.body, reads)
				}
			})
		})
	}
}
