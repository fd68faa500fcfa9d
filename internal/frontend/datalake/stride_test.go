package datalake

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/object/blob"
	"strake/internal/rpc"
	"strake/test/must"
)

const firstWide, wideFiles = narrowBatches * walkBatch, 200

func numbered(directory string, i int) string { return fmt.Sprintf("%s/sub/%04d", directory, i) }

// fillWidely makes a directory whose last files are walked in a wide stride. Those lie in several ranges, and some are too long for their rows.
func (w *world) fillWidely() (contents []string) {
	for i := range firstWide + wideFiles {
		contents = append(contents, fmt.Sprint(i))
		if i >= firstWide && i%2 == 0 {
			contents[i] = strings.Repeat(contents[i], 2000)
		}
		w.putBlob(numbered("old", i), contents[i])
	}
	for _, name := range []string{numbered("old", firstWide+70), numbered("new", firstWide+130)} {
		w.store.Split(must.Get(blob.Locate(w.Context(), w.store, w.lake.Account, w.lake.Name, name)))
	}
	return contents
}

// holders returns the directories that have a file, which must hold its content.
func (w *world) holders(i int, content string) (directories []string) {
	for _, directory := range []string{"new", "old"} {
		if got, err := (blob.Ref{Container: w.lake, Name: numbered(directory, i)}).Read(w.Context(), 0, blob.Range{}, blob.Conditions{}); err == nil {
			if directories = append(directories, directory); string(got.Data) != content {
				w.Fatalf("%s holds %.20q", numbered(directory, i), got.Data)
			}
		}
	}
	return directories
}

func TestAWideRenameMovesEveryFileInGroups(t *testing.T) {
	inWorld(t, func(w *world) {
		contents := w.fillWidely()
		var groups atomic.Int64
		w.intercept(func(command string) error {
			if strings.HasSuffix(command, "-group") {
				groups.Add(1)
			}
			return nil
		})
		w.expect(http.StatusCreated, "PUT new", "", from("old")...)
		for i, content := range contents {
			if got := w.holders(i, content); !slices.Equal(got, []string{"new"}) {
				w.Fatalf("file %d is in %q", i, got)
			}
		}
		w.expect(http.StatusOK, "DELETE new?recursive=true", "")
		if left := w.names(""); len(left) > 0 || groups.Load() == 0 {
			w.Errorf("%d groups were sent, and %d blobs are left", groups.Load(), len(left))
		}
	})
}

func TestAGroupThatFailsLosesNoFile(t *testing.T) {
	for _, failing := range []string{"blob.lock-group", "blob.movable-group", "blob.copy-group", "blob.delete-group"} {
		for _, applied := range []bool{false, true} {
			inWorld(t, func(w *world) {
				contents := w.fillWidely()
				var sent atomic.Int64
				w.around.Store(new(func(command string, run func() ([]byte, error)) ([]byte, error) {
					time.Sleep(time.Millisecond) // Others gather meanwhile.
					if command != failing || sent.Add(1) != 4 {
						return run()
					} else if applied {
						must.Get(run())
					}
					return nil, rpc.Errorf(rpc.Unknown, "no answer")
				}))
				w.expect(http.StatusInternalServerError, "PUT new", "", from("old")...)
				time.Sleep(time.Minute)
				w.expect(http.StatusCreated, "PUT new", "", from("old")...)
				for i := firstWide; i < len(contents); i++ {
					if got := w.holders(i, contents[i]); !slices.Equal(got, []string{"new"}) {
						w.Fatalf("after a failure of %s, file %d is in %q", failing, i, got)
					}
				}
			})
		}
	}
}

func TestAFileThatIsRefusedHoldsUpNoOtherOfItsGroup(t *testing.T) {
	const held = firstWide + 100
	for line, headers := range map[string][]string{"PUT new": from("old"), "DELETE old?recursive=true": nil} {
		inWorld(t, func(w *world) {
			w.fillWidely()
			hold := sync.OnceValue(func() error {
				return blob.Ref{Container: w.lake, Name: numbered("old", held)}.SetLegalHold(w.Context(), 0, blob.Held, blob.Conditions{})
			})
			w.intercept(func(command string) error {
				if time.Sleep(time.Millisecond); command == "blob.delete" { // The survey is over.
					return hold()
				}
				return nil
			})
			w.expect(http.StatusInternalServerError, line, "", headers...)
			if left := w.names("old/"); !slices.Equal(left, []string{numbered("old", held)}) {
				w.Errorf("%s has left %q", line, left)
			}
		})
	}
}
