package datalake

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	blobapi "strake/internal/frontend/blob"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/test/must"
)

const hadoop = "APN/1.0 Azure Blob FS/3.4.2 (JavaJRE 17)"

// otherFrontend starts one that only finishes renames. Its executor is the store, unless one is given.
func (w *world) otherFrontend(executor partition.Executor) {
	if executor == nil {
		executor = undisturbed{w.store}
	}
	config := w.blobs
	config.Catalog = catalog.New(catalog.Containers, executor)
	go New(blobapi.New(config), executor).FinishRenames(w.Context(), slog.New(slog.DiscardHandler))
}

// dieAfter kills the front-end once it has sent the first command that last picks. That is applied, and its answer is lost.
func (w *world) dieAfter(last func(command string) bool) (died *atomic.Bool) {
	died = new(atomic.Bool)
	w.around.Store(new(func(command string, run func() ([]byte, error)) ([]byte, error) {
		if died.Load() {
			return nil, rpc.Errorf(rpc.Unavailable, "the front-end is dead")
		}
		if !last(command) {
			return run()
		}
		died.Store(true)
		_, _ = run()
		if slices.Contains([]string{"blob.stat", "blob.list", "blob.movable", "blob.deletable", "blob.unlocked"}, command) {
			return nil, rpc.Errorf(rpc.Unavailable, "the front-end has died") // A read is never in doubt.
		}
		return nil, rpc.Errorf(rpc.Unknown, "the front-end has died")
	}))
	return died
}

// nth picks the nth command whose name has a prefix.
func nth(n int64, prefix string) func(string) bool {
	var seen atomic.Int64
	return func(command string) bool { return strings.HasPrefix(command, prefix) && seen.Add(1) == n }
}

// revive lets requests through again, once the dead ones have ended.
func (w *world) revive() {
	time.Sleep(time.Millisecond)
	w.around.Store(nil)
}

const settleTime = 3 * (blob.RenameGrace + scanInterval)

// settle waits for the other front-ends, which must leave no record behind.
func (w *world) settle() {
	w.Helper()
	time.Sleep(settleTime)
	if n := w.store.Count("$renames/"); n > 0 {
		w.Fatalf("%d records are left, and the names are %v", n, w.names(""))
	}
}

// state describes every path: its name, its bytes, and its uncommitted blocks.
func (w *world) state() string {
	var paths []string
	for _, name := range w.names("") {
		if !strings.HasSuffix(name, "/") {
			blocks := must.Get(blob.Ref{Container: w.lake, Name: name}.BlockList(w.Context(), 0, blob.Uncommitted, blob.Conditions{}))
			name += "=" + w.send("GET "+url.PathEscape(name), "").body + strings.Repeat("+", len(blocks.Uncommitted))
		}
		paths = append(paths, name)
	}
	return strings.Join(paths, " ")
}

func (w *world) fill(names ...string) {
	for _, name := range names {
		if directory, is := strings.CutSuffix(name, "/"); is {
			w.expect(http.StatusCreated, "PUT "+directory+"?resource=directory", "")
		} else {
			w.putBlob(name, name)
		}
	}
}

// longName makes a row of each uncommitted block so long that manyBlocks are more than one command may write.
var longName = strings.Repeat("\U0001F69A", 1000)

const manyBlocks = 2200

func (w *world) stageMany(name string) {
	for i := range manyBlocks {
		must.Succeed(w, blob.Ref{Container: w.lake, Name: name}.PutBlock(w.Context(), fmt.Appendf(nil, "%08d", i), blob.Body{Last: []byte("x")}, blob.Conditions{}))
	}
}

// renames are of "old" to "new". Each says what there is before and afterwards.
var renames = map[string]struct {
	blobs   []string
	headers []string
	after   string
}{
	"a file":              {[]string{"old"}, nil, "new=old"},
	"a file over another": {[]string{"old", "new"}, []string{propertiesHeader, "a=Yg=="}, "new=old"},
	"a directory":         {[]string{"old/", "old/a", "old/sub/", "old/sub/b"}, []string{"If-None-Match", "*"}, "new/ new/a=old/a new/sub/ new/sub/b=old/sub/b"},
	"an unmarked one":     {[]string{"old/a", "old/sub/b"}, []string{"User-Agent", hadoop}, "new/ new/a=old/a new/sub/b=old/sub/b"},
	"a merge":             {[]string{"old/", "old/a", "old/b", "new/", "new/a", "new/c"}, nil, "new/ new/a=old/a new/b=old/b new/c=new/c"},
	"names that clash":    {[]string{"old/a", "old/a/b", "old/c"}, nil, "new/ new/a=old/a new/a/b=old/a/b new/c=old/c"},
}

func TestARenameIsAllOrNothingWhereverItsFrontendDies(t *testing.T) {
	for name, tc := range renames {
		for step, reached := int64(1), true; reached; step++ {
			inWorld(t, func(w *world) {
				w.fill(tc.blobs...)
				before := w.state()
				w.otherFrontend(nil)
				w.otherFrontend(nil)
				died := w.dieAfter(nth(step, ""))
				status := w.send("PUT new", "", from("old", tc.headers...)...).status
				w.revive()
				begun := w.state() != before || status == http.StatusInternalServerError
				w.settle()
				if got, want := w.state(), map[bool]string{false: before, true: tc.after}[begun]; got != want {
					w.Errorf("%s: after a death at command %d and the answer %d there is %q, want %q", name, step, status, got, want)
				}
				reached = died.Load()
			})
		}
	}
}

func TestARenameIsFinishedWhereverItsFinisherDies(t *testing.T) {
	for name, tc := range renames {
		for step, reached := int64(1), true; reached; step++ {
			inWorld(t, func(w *world) {
				w.fill(tc.blobs...)
				w.dieAfter(nth(1, "blob.copy"))
				w.expect(http.StatusInternalServerError, "PUT new", "", from("old", tc.headers...)...)
				w.revive()
				time.Sleep(blob.RenameGrace)
				var idle atomic.Bool // It has finished, and only goes on looking.
				isLast := nth(step, "")
				died := w.dieAfter(func(command string) bool {
					idle.CompareAndSwap(false, command == "rename.drop")
					return isLast(command)
				})
				w.otherFrontend(w)
				time.Sleep(scanInterval)
				w.otherFrontend(nil)
				w.settle()
				reached = died.Load() && !idle.Load()
				w.revive()
				if got := w.state(); got != tc.after {
					w.Errorf("%s: after a second death at command %d there is %q", name, step, got)
				}
			})
		}
	}
}

// The client has been answered 500, and writes before another front-end takes over.
func TestFinishingARenameUndoesNoLaterWrite(t *testing.T) {
	put := func(name string) func(*world) { return func(w *world) { w.putBlob(name, "later") } }
	send := func(status int, line, body string) func(*world) {
		return func(w *world) { w.expect(status, line, body) }
	}
	for name, tc := range map[string]struct {
		blobs        []string
		last         string // The command after which the front-end dies.
		write        func(*world)
		wantAtTheEnd string
	}{
		"the file is overwritten":      {[]string{"old"}, "blob.copy", put("old"), "new=old old=later"},
		"the file gets an append":      {[]string{"old"}, "blob.copy", send(202, "PATCH old?action=append&position=3", "x"), "new=old old=old+"},
		"its copy is deleted":          {[]string{"old"}, "blob.copy", send(202, "DELETE new", ""), "old=old"},
		"its copy is extended":         {[]string{"old"}, "blob.copy", send(202, "PATCH new?action=append&position=3&flush=true", "er"), "new=older"},
		"another file takes its place": {[]string{"old"}, "rename.put", put("new"), "new=later old=old"},

		"a file is added":               {[]string{"old/", "old/a"}, "blob.put", put("old/b"), "new/ new/a=old/a old/b=later"},
		"a file is replaced":            {[]string{"old/a", "old/b"}, "blob.put", put("old/b"), "new/ new/a=old/a old/b=later"},
		"a new place is taken":          {[]string{"old/a", "old/b"}, "blob.put", put("new/b"), "new/ new/a=old/a new/b=later old/b=old/b"},
		"a file to replace is written":  {[]string{"old/a", "new/a"}, "rename.put", put("new/a"), "new/a=later old/a=old/a"},
		"the source gets properties":    {[]string{"old/", "old/a"}, "blob.put", send(200, "PATCH old?action=setProperties", ""), "new/ new/a=old/a old/"},
		"the destination is deleted":    {[]string{"old/a"}, "blob.put", send(200, "DELETE new?recursive=true", ""), "old/a=old/a"},
		"another makes the destination": {[]string{"old/a"}, "rename.put", send(201, "PUT new?resource=directory", ""), "new/ old/a=old/a"},
		"a merge's is made anew": {[]string{"old/a", "new/"}, "rename.put", func(w *world) {
			w.expect(http.StatusOK, "DELETE new?recursive=true", "")
			w.fill("new/")
		}, "new/ old/a=old/a"},
	} {
		inWorld(t, func(w *world) {
			w.fill(tc.blobs...)
			w.dieAfter(nth(1, tc.last))
			w.send("PUT new", "", from("old")...)
			w.revive()
			time.Sleep(blob.RenameGrace) // Its locks lapse.
			tc.write(w)
			w.otherFrontend(nil)
			w.settle()
			if got := w.state(); got != tc.wantAtTheEnd {
				w.Errorf("when %s there is %q, want %q", name, got, tc.wantAtTheEnd)
			}
		})
	}
}

// An earlier rename has left both names and no record, so only the ID in its copy tells the two apart.
func TestARefusedRenameIsNotFinishedFromAnEarlierOnesCopy(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill("old")
		w.dieAfter(nth(1, "blob.copy"))
		w.expect(http.StatusInternalServerError, "PUT new", "", from("old")...)
		w.revive()
		time.Sleep(blob.RenameGrace)
		w.dropRecords()
		w.otherFrontend(nil)
		w.expect(http.StatusPreconditionFailed, "PUT new", "", from("old", "If-Match", `"0x1"`)...)
		w.settle()
		w.has("new", "old")
	})
}

func TestARenameThatALeaseHasStoppedIsFinishedOnceThatEnds(t *testing.T) {
	for seconds, want := range map[string]string{"60": "new/ new/a=old/a new/b=old/b", "-1": "new/ new/b=old/b old/ old/a=old/a"} {
		inWorld(t, func(w *world) {
			w.fill("old/", "old/a", "old/b")
			w.dieAfter(nth(1, "blob.put"))
			w.expect(http.StatusInternalServerError, "PUT new", "", from("old")...)
			w.revive()
			w.expect(http.StatusCreated, "POST old/a", "", "x-ms-lease-action", "acquire", "x-ms-lease-duration", seconds)
			w.otherFrontend(nil)
			time.Sleep(maxBlocked)
			w.permit("rw") // The first signature has expired.
			if seconds == "-1" {
				time.Sleep(settleTime) // A suspended rename keeps its record.
			} else {
				w.settle()
			}
			if got := w.state(); got != want {
				w.Errorf("with a lease of %s s there is %q", seconds, got)
			}
			w.send("POST old/a", "", "x-ms-lease-action", "break")
			w.settle()
			w.has("new/", "new/a", "new/b")
		})
	}
}

func TestNobodyTakesOverARenameThatIsStillRunning(t *testing.T) {
	for _, agent := range []string{"any", hadoop} {
		inWorld(t, func(w *world) {
			w.otherFrontend(nil)
			w.fillSlowly()
			began := time.Now()
			for continuation, first := "", true; first || continuation != ""; first = false {
				continuation = w.expect(http.StatusCreated, "PUT new?continuation="+continuation, "", from("old", "If-None-Match", "*", "User-Agent", agent)...).Get(continuationHeader)
			}
			time.Sleep(time.Second)
			if moved, records := len(w.names("new/")), w.store.Count("$renames/"); moved != slowFiles || records > 0 || time.Since(began) < blob.RenameGrace+scanInterval {
				w.Errorf("%s moved %d files in %s, and left %d records", agent, moved, time.Since(began), records)
			}
		})
	}
}

func TestARenameThatHadoopAbandonsIsFinished(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fillSlowly()
		if w.expect(http.StatusCreated, "PUT new", "", from("old", "If-None-Match", "*", "User-Agent", hadoop)...).Get(continuationHeader) == "" {
			w.Fatal("there was no continuation")
		}
		w.otherFrontend(nil)
		w.settle()
		if left, moved := len(w.names("old")), len(w.names("new/")); left != 0 || moved != slowFiles {
			w.Errorf("%d files are left, and %d were moved", left, moved)
		}
	})
}

// Each part takes so long that the whole outlasts a request's life, and an intent lock's.
func TestAFileOfAnyNumberOfBlocksIsMoved(t *testing.T) {
	want := "new/ new/a=old/a new/" + longName + "=big" + strings.Repeat("+", manyBlocks)
	for name, dies := range map[string]string{"undisturbed": "never", "after a part": "blob.receive-part", "after the last": "blob.commit-transfer"} {
		inWorld(t, func(w *world) {
			w.fill("old/a")
			w.putBlob("old/"+longName, "big")
			w.stageMany("old/" + longName)
			w.intercept(func(command string) error {
				if command == "blob.receive-part" {
					time.Sleep(4 * time.Second)
				}
				return nil
			})
			died := w.dieAfter(nth(1, dies))
			if a := w.send("PUT new", "", from("old")...); a.succeeded() == died.Load() {
				w.Fatalf("%s, it got %d %s", name, a.status, a.body)
			}
			w.revive()
			w.otherFrontend(w)
			w.settle()
			if got := w.state(); got != want {
				w.Errorf("%s, there are %d names", name, len(w.names("")))
			}
			w.expect(http.StatusCreated, "PUT "+url.PathEscape(longName), "", from("new/"+url.PathEscape(longName))...)
			w.has("new/", "new/a", longName)
		})
	}
}

// dropRecords leaves the interrupted renames as format 6 did, which stored no records.
func (w *world) dropRecords() {
	log := blob.RenameLog{Executor: w}
	for _, record := range must.Get(log.All(w.Context())) {
		must.Succeed(w, log.Drop(w.Context(), record.ID))
	}
}
