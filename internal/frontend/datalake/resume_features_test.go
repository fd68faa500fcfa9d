package datalake

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/frontend/rest"
	"strake/internal/object/access"
	"strake/internal/object/account"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/object/objecttest"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/test/must"
)

// Whoever finishes the rename is held up ahead of each of its commands in turn.
func TestAFileThatOutlivesTheDeleteOfItsCopyKeepsItsOldName(t *testing.T) {
	for _, blobs := range [][]string{{"old/a"}, {"old/a", "old/a/clash"}} {
		for step, reached := int64(1), true; reached; step++ {
			inWorld(t, func(w *world) {
				w.fill(blobs...)
				w.dieAfter(nth(1, "blob.copy"))
				w.expect(http.StatusInternalServerError, "PUT new", "", from("old")...)
				w.revive()
				var commands atomic.Int64
				var outlived atomic.Bool
				w.intercept(func(string) error {
					if commands.Add(1) == step {
						outlived.Store(w.send("DELETE new/a", "").succeeded() && w.send("GET old/a", "").succeeded())
					}
					return nil
				})
				w.otherFrontend(w)
				w.settle()
				w.before.Store(nil)
				if outlived.Load() && !w.send("GET old/a", "").succeeded() {
					w.Errorf("after a delete at step %d the names are %v", step, w.names(""))
				}
				reached = commands.Load() >= step
			})
		}
	}
}

func TestAnOldCopyThatIsDeletedIsNotMadeAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill("old/a")
		w.dieAfter(nth(1, "blob.copy"))
		w.expect(http.StatusInternalServerError, "PUT new", "", from("old")...)
		w.revive()
		w.store.Advance(48 * time.Hour)
		w.expect(http.StatusAccepted, "DELETE new/a", "")
		w.otherFrontend(nil)
		w.settle()
		w.has("new/", "old/a")
	})
}

func TestACopyThatWasDeletedLongAgoIsNotMadeAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill("old/a")
		w.dieAfter(nth(1, "blob.copy"))
		w.expect(http.StatusInternalServerError, "PUT new", "", from("old")...)
		w.revive()
		w.expect(http.StatusAccepted, "DELETE new/a", "")
		passDays := func(days int, failure error) {
			for range days {
				elsewhere := objecttest.NewStore() // A store runs one command at a time.
				for _, r := range must.Get(blob.RenameLog{Executor: w}.All(w.Context())) {
					must.Succeed(w, blob.RenameLog{Executor: elsewhere}.Restore(w.Context(), r, 0))
				}
				elsewhere.Intercept = func(_ *partition.Command, run func() ([]byte, error)) ([]byte, error) {
					return must.Get(run()), failure
				}
				departures := &blob.Departures{Renames: blob.RenameLog{Executor: elsewhere}}
				w.store.Advance(25 * time.Hour)
				must.Succeed(w, w.store.Collect(blob.Expire, func() bool { return false }))
				must.Succeed(w, w.store.Collect(departures.Expire, func() bool { return false }))
			}
		}
		passDays(3, nil)
		passDays(3, errors.New("the records are out of reach"))
		w.otherFrontend(nil)
		w.settle()
		w.has("new/", "old/a")

		before := w.store.Count(w.lake.Account + "/blob/lake/")
		passDays(2, nil)
		if after := w.store.Count(w.lake.Account + "/blob/lake/"); after != 2 {
			w.Errorf("two blobs had %d rows, and have %d two days after the rename", before, after)
		}
	})
}

func TestTheNoteOfADeletedCopyStaysWhileTheOtherSiteMayNeedIt(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill("old/a")
		w.expect(http.StatusCreated, "PUT new", "", from("old")...)
		w.expect(http.StatusAccepted, "DELETE new/a", "")
		w.settle()
		linked := partition.SiteRoles.Guard(w.lake.Account, partition.SiteRole{Term: 1, Role: partition.Primary})
		must.Succeed(w, catalog.RaiseMinVersion(w.Context(), w.store, linked, access.AccountKeys(w.lake.Account)))
		rowsAfterThreeDays := func(resumes bool) int {
			for range 3 {
				departures := &blob.Departures{Renames: blob.RenameLog{Executor: objecttest.NewStore()}}
				departures.MayResume = func(context.Context, string, uint32, time.Time) bool { return resumes }
				w.store.Advance(25 * time.Hour)
				must.Succeed(w, w.store.Collect(blob.Expire, func() bool { return false }))
				must.Succeed(w, w.store.Collect(departures.Expire, func() bool { return false }))
			}
			return w.store.Count(w.lake.Account + "/blob/lake/")
		}
		if kept, later := rowsAfterThreeDays(true), rowsAfterThreeDays(false); kept != later+1 {
			w.Errorf("there are %d rows while it may, and %d afterwards", kept, later)
		}
	})
}

func TestAMergeThatReplacesVeryManyFilesIsFinished(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill("old/a", "old/b", "new/", "new/a", "new/b")
		w.interruptRename()
		log := blob.RenameLog{Executor: w}
		record := must.Get(log.All(w.Context()))[0]
		others := make([]uint64, 2*blob.MaxReplaced-1) // They stand for files that have been moved already.
		record.Replaces = append(others, record.Replaces...)
		must.Succeed(w, log.Put(w.Context(), &record))
		for _, part := range must.Get(log.All(w.Context())) {
			if len(part.Replaces) > blob.MaxReplaced {
				w.Errorf("one record lists %d files", len(part.Replaces))
			}
		}
		if got := w.stateWhenFinished(); got != "new/ new/a=old/a new/b=old/b" {
			w.Errorf("there is %q", got)
		}
	})
}

func TestAPlanKeepsEveryFileThatIsToBeReplaced(t *testing.T) {
	var p plan
	for range blob.MaxReplaced + 1 {
		p.replace(blob.Ref{Name: "name"}, &blob.Properties{})
	}
	if len(p.replaces) <= blob.MaxReplaced {
		t.Errorf("it has %d", len(p.replaces))
	}
}

func TestFinishingARenameLeavesAFileThatWasUndeletedSince(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill("old/a")
		w.dieAfter(nth(1, "blob.copy"))
		w.expect(http.StatusInternalServerError, "PUT new", "", from("old")...)
		w.revive()
		time.Sleep(blob.RenameGrace)
		old := blob.Ref{Container: w.lake, Name: "old/a"}
		old.Container.Protection.KeepBlobs = time.Hour
		must.Succeed(w, errors.Join(old.Delete(w.Context(), &blob.Deletion{}), old.Undelete(w.Context())))
		if got := w.stateWhenFinished(); got != "new/ new/a=old/a old/a=old/a" {
			w.Errorf("there is %q", got)
		}
	})
}

// watched shows each command to a test, whose error is the command's.
type watched struct {
	partition.Executor
	watch func(context.Context, *partition.Command, partition.Request) error
}

func (e watched) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if err := e.watch(ctx, command, request); err != nil {
		return nil, err
	}
	return e.Executor.Execute(ctx, command, request)
}

func TestAMergeThatThereIsNoRoomForDoesNotBegin(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill("old/a", "new/", "new/a")
		before := w.state()
		w.intercept(func(name string) error {
			for _, command := range blob.Commands() {
				if command.Name == name && command.Effect == partition.Writes {
					return errors.Join(rest.Fail("InsufficientAccountPermissions", ""), rpc.Errorf(rpc.Full, "the account is over its limit"))
				}
			}
			return nil
		})
		w.expect(http.StatusForbidden, "PUT new", "", from("old")...)
		if got := w.stateWhenFinished(); got != before {
			w.Errorf("there is %q", got)
		}
	})
}

func TestTheEventsOfARenameThatIsFinishedLaterCallItOne(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill("old/a")
		w.interruptRename()
		registry := account.Registry{Executor: w, Configured: []account.Account{account.Development()}}
		must.Get(registry.Subscribe(w.Context(), w.lake.Account, "http://localhost", account.Subscription{Name: "all", Container: "lake", Queue: "jobs"}))
		var changes atomic.Int64
		w.otherFrontend(watched{w, func(_ context.Context, command *partition.Command, request partition.Request) error {
			if (command.Name == "blob.copy" || command.Name == "blob.delete") && bytes.Contains(request.Args, []byte("RenameFile")) {
				changes.Add(1)
			}
			return nil
		}})
		if w.settle(); changes.Load() != 2 {
			w.Errorf("%d of its two changes say so", changes.Load())
		}
	})
}

func TestASnapshotWithoutItsBlobIsNoObstacleToAMerge(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill("old/x", "old/y", "new/x/part")
		x := blob.Ref{Container: w.lake, Name: "old/x"}
		x.Container.Protection = blob.Protection{KeepBlobs: time.Hour, Versioning: true}
		must.Get(x.Snapshot(w.Context(), nil, blob.Conditions{}))
		must.Succeed(w, errors.Join(x.Delete(w.Context(), &blob.Deletion{Sweep: blob.WithSnapshots}), x.Undelete(w.Context())))
		w.expect(http.StatusCreated, "PUT new", "", from("old")...)
		w.has("new/", "new/x/part", "new/y")
	})
}

func TestARetryThatMeetsAnObstacleSaysThatItsRenameHasBegun(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill("old/a", "old/b")
		w.interruptRename()
		time.Sleep(blob.RenameGrace)
		w.expect(http.StatusCreated, "POST old/b", "", leasing("acquire")...)
		w.expect(http.StatusInternalServerError, "PUT new", "", from("old")...)
	})
}

// The directories that it has marked have raised events, which a request that is refused never does.
func TestACreateThatHasMarkedADirectoryIsNotRefused(t *testing.T) {
	inWorld(t, func(w *world) {
		isOwnPut := nth(2, "blob.put")
		w.intercept(func(command string) error {
			if isOwnPut(command) {
				w.putBlob("a/b", "x")
			}
			return nil
		})
		w.expect(http.StatusInternalServerError, "PUT a/b?resource=file", "", "If-None-Match", "*")
		w.expect(http.StatusConflict, "PUT a/b?resource=file", "", "If-None-Match", "*")
	})
}

func TestADeleteOfBothNamesDoesNotWaitForARename(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill("job/old/", "job/old/a", "job/old/b")
		w.dieAfter(nth(1, "blob.copy"))
		w.expect(http.StatusInternalServerError, "PUT job/new", "", from("job/old")...)
		w.revive()
		time.Sleep(blob.RenameGrace)
		w.expect(http.StatusOK, "DELETE job?recursive=true", "")
		if got := w.stateWhenFinished(); got != "" {
			w.Errorf("there is %q", got)
		}
	})
}

func TestEveryWriteThatFinishesARenameMayPassTheQuota(t *testing.T) {
	inWorld(t, func(w *world) {
		w.expect(http.StatusCreated, "PUT old/a", "x", "x-ms-blob-type", "BlockBlob", "x-ms-tags", "k=v")
		w.interruptRename()
		w.otherFrontend(watched{w, func(ctx context.Context, command *partition.Command, _ partition.Request) error {
			if command.Effect == partition.Writes && !IsFinishing(ctx) {
				return rpc.Errorf(rpc.Full, "the account is over its limit")
			}
			return nil
		}})
		w.settle()
		w.has("new/", "new/a")
	})
}

func TestAMergeIsRefusedOnlyForWhatItCannotReplace(t *testing.T) {
	for versioned, want := range map[bool]int{false: http.StatusConflict, true: http.StatusCreated} {
		inWorld(t, func(w *world) {
			w.lake.Protection.Versioning = versioned
			w.fill("old/a", "new/", "new/a")
			must.Get(blob.Ref{Container: w.lake, Name: "new"}.Snapshot(w.Context(), nil, blob.Conditions{}))
			for _, name := range []string{"new", "new/a"} {
				must.Succeed(w, blob.Ref{Container: w.lake, Name: name}.SetLegalHold(w.Context(), 0, blob.Held, blob.Conditions{}))
			}
			w.expect(want, "PUT new", "", from("old")...)
		})
	}
}

func TestAFileThatIsRenamedOntoAnotherGetsANewCreationTime(t *testing.T) {
	for source, destination := range map[string]string{"old": "new", "old/a": "new/a"} {
		inWorld(t, func(w *world) {
			w.fill("old/a", "new/a")
			w.expect(http.StatusCreated, "PUT "+destination, "", from(source)...)
			if got := must.Get(blob.Ref{Container: w.lake, Name: "new/a"}.Stat(w.Context(), 0, blob.Conditions{})); got.Created != got.Modified {
				w.Errorf("after the rename of %s, it is %d and not %d", source, got.Created, got.Modified)
			}
		})
	}
}
