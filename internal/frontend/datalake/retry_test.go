package datalake

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"strake/internal/object/blob"
	"strake/test/must"
)

const someLease = "11111111-1111-1111-1111-111111111111"

func (w *world) etagOf(name string) string {
	return w.expect(http.StatusOK, "HEAD "+name, "").Get("ETag")
}

func (w *world) leaseAs(name, id string) string {
	w.expect(http.StatusCreated, "POST "+name, "", "x-ms-lease-action", "acquire", "x-ms-lease-duration", "-1", "x-ms-proposed-lease-id", id)
	return id
}

// renameConditions hold when a rename of "old" to "new" is first sent. Each returns its headers.
var renameConditions = map[string]struct {
	free, taken bool // Whether it can hold if the destination is so.
	prepare     func(*world) []string
}{
	"none":       {true, true, func(*world) []string { return nil }},
	"exclusive":  {true, false, func(*world) []string { return []string{"If-None-Match", "*"} }},
	"as Hadoop":  {true, false, func(*world) []string { return []string{"If-None-Match", "*", "User-Agent", hadoop} }},
	"only c":     {true, false, func(w *world) []string { w.permit("rcd"); return nil }},
	"ETag":       {false, true, func(w *world) []string { return []string{"If-Match", w.etagOf("new")} }},
	"other ETag": {true, true, func(*world) []string { return []string{"If-None-Match", `"0x1"`} }},
	"unmodified": {true, true, func(*world) []string {
		defer time.Sleep(2 * time.Second)
		return []string{"If-Unmodified-Since", time.Now().Add(time.Second).UTC().Format(http.TimeFormat)}
	}},
	"lease":          {false, true, func(w *world) []string { return []string{"x-ms-lease-id", w.leaseAs("new", someLease)} }},
	"source's ETag":  {true, true, func(w *world) []string { return []string{"x-ms-source-if-match", w.etagOf("old")} }},
	"source's lease": {true, true, func(w *world) []string { return []string{"x-ms-source-lease-id", w.leaseAs("old", someLease)} }},
}

var retriedRenames = map[string]struct {
	blobs []string
	after string
}{
	"a file":              {[]string{"old"}, "new=old"},
	"a file over another": {[]string{"old", "new"}, "new=old"},
	"a directory":         {[]string{"old/", "old/a", "old/sub/", "old/sub/b"}, "new/ new/a=old/a new/sub/ new/sub/b=old/sub/b"},
	"a merge":             {[]string{"old/", "old/a", "old/b", "new/", "new/a", "new/c"}, "new/ new/a=old/a new/b=old/b new/c=new/c"},
}

// forEachRetriedRename calls test with steps from 1 on, until that reports that its front-end has outlived the step.
func forEachRetriedRename(t *testing.T, test func(w *world, step int64, rename func() answer, conditional bool) (died bool)) {
	for name, tc := range retriedRenames {
		for condition, k := range renameConditions {
			if taken := slices.Contains(tc.blobs, "new") || slices.Contains(tc.blobs, "new/"); taken && !k.taken || !taken && !k.free {
				continue
			}
			t.Run(name+", "+condition, func(t *testing.T) {
				for step, died := int64(1), true; died && !t.Failed(); step++ {
					inWorld(t, func(w *world) {
						w.fill(tc.blobs...)
						headers := from("old", k.prepare(w)...)
						died = test(w, step, func() answer { return w.send("PUT new", "", headers...) }, len(headers) > 2)
						if got := w.state(); got != tc.after {
							w.Errorf("after a death at command %d there is %q", step, got)
						}
					})
				}
			})
		}
	}
}

func (a answer) findsNoSource() bool { return a.Get("x-ms-error-code") == "SourcePathNotFound" }

// No other front-end runs, so the retry must have done all that is left when it is answered.
func TestARetryIsNotRefusedWhereverTheFirstTryDied(t *testing.T) {
	forEachRetriedRename(t, func(w *world, step int64, rename func() answer, conditional bool) bool {
		before, died := w.state(), w.dieAfter(nth(step, ""))
		first := rename()
		w.revive()
		time.Sleep(blob.RenameGrace)
		left, begun := w.names("old") != nil, w.state() != before
		switch retry := rename(); {
		case retry.status == http.StatusCreated && !first.succeeded() && !(begun && conditional):
			if got, want := retry.Get("ETag"), w.etagOf("new"); got != want {
				w.Errorf("after a death at command %d the retry has the ETag %s, want %s", step, got, want)
			}
		case !retry.findsNoSource() || left && (!conditional || first.status != http.StatusInternalServerError):
			w.Errorf("after a death at command %d and the answer %d, the retry gets %d %s", step, first.status, retry.status, retry.body)
		}
		return died.Load()
	})
}

func TestARetryIsNotRefusedWhereverTheLastRetryDied(t *testing.T) {
	forEachRetriedRename(t, func(w *world, step int64, rename func() answer, _ bool) bool {
		w.dieAfter(nth(1, "blob.copy"))
		rename()
		w.revive()
		time.Sleep(blob.RenameGrace)
		before, died := w.names(""), w.dieAfter(nth(step, ""))
		second := rename()
		w.revive()
		if second.status == http.StatusServiceUnavailable && !slices.Equal(before, w.names("")) {
			w.Errorf("a retry that died at command %d has made changes, and gets 503", step)
		}
		time.Sleep(blob.RenameGrace)
		for _, a := range []answer{second, rename()} {
			if !a.succeeded() && !a.findsNoSource() && a.status < http.StatusInternalServerError {
				w.Errorf("after a second death at command %d, a retry gets %d %s", step, a.status, a.body)
			}
		}
		return died.Load()
	})
}

func TestNoExclusiveRenameTakesAnothersSuccessForItsOwn(t *testing.T) {
	for _, source := range []string{"old", "old/a"} {
		inWorld(t, func(w *world) {
			w.fill(source)
			headers := from("old", "If-None-Match", "*")
			w.dieAfter(nth(1, "blob.copy"))
			w.expect(http.StatusInternalServerError, "PUT new", "", headers...)
			w.revive()
			time.Sleep(blob.RenameGrace)
			var rivals sync.WaitGroup
			for range 3 {
				rivals.Go(func() {
					if a := w.send("PUT new", "", headers...); !a.findsNoSource() && a.status < http.StatusInternalServerError {
						w.Errorf("a rival of the rename of %s gets %d %s", source, a.status, a.body)
					}
				})
			}
			rivals.Wait()
			w.otherFrontend(nil)
			w.settle()
			if w.names("old") != nil {
				w.Error(source, "is left")
			}
		})
	}
}

func TestARetryIsJudgedByWhatTheEarlierTryLeaves(t *testing.T) {
	exclusive := []string{"If-None-Match", "*"}
	for name, tc := range map[string]struct {
		blob      string
		meanwhile func(*world)
		headers   []string
		want      string // The answer's code, or else its status.
		after     string
	}{
		"a later file, which it moves":       {"old/a", func(w *world) { w.fill("old/b") }, nil, "Created", "new/ new/a=old/a new/b=old/b"},
		"a later file, which it may not add": {"old/a", func(w *world) { w.fill("old/b") }, exclusive, "PathAlreadyExists", "new/ new/a=old/a old/b=old/b"},
		"a later source":                     {"old", func(w *world) { w.putBlob("old", "later") }, exclusive, "PathAlreadyExists", "new=old old=later"},
		"a later file in the copy's place":   {"old/a", func(w *world) { w.putBlob("new/a", "later"); w.permit("rcd") }, nil, "UnauthorizedBlobOverwrite", "new/ new/a=later old/a=old/a"},
		"a source that has been deleted":     {"old", func(w *world) { w.send("DELETE old", "") }, nil, "SourcePathNotFound", "new=old"},
		"properties that the copy lacks":     {"old", func(*world) {}, []string{propertiesHeader, "a=Yg=="}, "SourcePathNotFound", "new=old"},
		"a lease that it names":              {"old", func(w *world) { w.leaseAs("old", someLease) }, []string{"x-ms-source-lease-id", someLease}, "SourcePathNotFound", "new=old"},
		"a lease in its way":                 {"old/a", func(w *world) { w.leaseAs("old/a", someLease) }, exclusive, "InternalError", "new/ new/a=old/a old/a=old/a"},
	} {
		inWorld(t, func(w *world) {
			w.fill(tc.blob)
			w.dieAfter(nth(1, "blob.copy"))
			w.expect(http.StatusInternalServerError, "PUT new", "", from("old")...)
			w.revive()
			time.Sleep(blob.RenameGrace)
			tc.meanwhile(w)
			a := w.send("PUT new", "", from("old", tc.headers...)...)
			if got := cmp.Or(a.Get("x-ms-error-code"), http.StatusText(a.status)); got != tc.want || w.state() != tc.after {
				w.Errorf("with %s the retry gets %s, and there is %q", name, got, w.state())
			}
			if a.status == http.StatusInternalServerError && !strings.Contains(a.body, "LeaseIdMissing") {
				w.Errorf("with %s the answer does not name the obstacle: %s", name, a.body)
			}
		})
	}
}

func TestARetrysETagIsNotThatOfALaterWrite(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill("old")
		w.dieAfter(nth(1, "blob.copy"))
		w.expect(http.StatusInternalServerError, "PUT new", "", from("old")...)
		w.revive()
		time.Sleep(blob.RenameGrace)
		copied := w.etagOf("new")
		w.expect(http.StatusAccepted, "PATCH new?action=append&position=3&flush=true", "er")
		if got := w.expect(http.StatusCreated, "PUT new", "", from("old")...).Get("ETag"); got != copied || w.state() != "new=older" {
			w.Errorf("the retry has the ETag %s, want %s, and there is %q", got, copied, w.state())
		}
	})
}

// A refusal would say that nothing has been done, though the rename is half done and will be finished.
func TestTheRetryOfASuspendedRenameIsNotRefused(t *testing.T) {
	for name, tc := range retriedRenames {
		for _, condition := range []string{"none", "exclusive"} {
			inWorld(t, func(w *world) {
				w.fill(tc.blobs...)
				leased := tc.blobs[0]
				if leased != "old" {
					leased = "old/a"
				}
				w.dieAfter(nth(1, "blob.copy"))
				w.expect(http.StatusInternalServerError, "PUT new", "", from("old")...)
				w.revive()
				time.Sleep(blob.RenameGrace)
				w.leaseForGood(leased)
				w.otherFrontend(nil)
				time.Sleep(maxBlocked + settleTime)
				w.permit("racwdl")
				headers := from("old", renameConditions[condition].prepare(w)...)
				if a := w.send("PUT new", "", headers...); a.status != http.StatusInternalServerError || !strings.Contains(a.body, "LeaseIdMissing") {
					w.Errorf("%s, %s: behind the lease the retry gets %d %s", name, condition, a.status, a.body)
				}
				if claims := must.Get(blob.RenameClaims{Container: w.lake, Name: "old"}.All(w.Context())); len(claims) > 0 {
					w.Errorf("%s, %s: the retry has left the claims %v", name, condition, claims)
				}
				if a := w.send("PUT other", "", from("old")...); a.Get("x-ms-error-code") != "LeaseIdMissing" {
					w.Errorf("%s: a rename to another place gets %d %s", name, a.status, a.body)
				}
				w.expect(http.StatusAccepted, "POST "+leased, "", "x-ms-lease-action", "break")
				if a := w.send("PUT new", "", headers...); !a.succeeded() && !a.findsNoSource() || w.state() != tc.after {
					w.Errorf("%s, %s: the retry gets %d %s, and there is %q", name, condition, a.status, a.body, w.state())
				}
				w.settle()
			})
		}
	}
}
