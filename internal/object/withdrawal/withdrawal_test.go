package withdrawal

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"strake/internal/base"
	"strake/internal/object/access"
	"strake/internal/object/catalog"
	"strake/internal/object/objecttest"
	"strake/internal/object/queue"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/test/known"
	"strake/test/must"
)

var jobs = Resource{"queue", "acme", "jobs"}

// world is one queue, and the file of one front-end.
type world struct {
	*testing.T
	rows  *objecttest.Store
	saved map[string][]Note
}

func newWorld(t *testing.T) *world {
	w := &world{T: t, rows: objecttest.NewStore()}
	_, _, err := queue.Client{Executor: w.rows}.Create(t.Context(), jobs.asQueue(), nil)
	must.Succeed(t, err)
	return w
}

func (w *world) start() *Memory {
	return NewMemory(Config{Executor: w.rows, Log: slog.New(slog.DiscardHandler), File: File{Saved: w.saved, Save: func(notes map[string][]Note) { w.saved = notes }}})
}

// set gives the queue a policy for each letter. With no Memory it is like an import, which makes no note.
func (w *world) set(m *Memory, ids string) {
	var rules access.Rules
	for _, id := range ids {
		rules.Policies = append(rules.Policies, access.Policy{ID: string(id)})
	}
	must.Succeed(w, m.Around(w.Context(), jobs, Replaces, func() error { return queue.Client{Executor: w.rows}.SetAccess(w.Context(), jobs.asQueue(), rules) }))
}

func (w *world) expectAfterRestart(want string) {
	w.Helper()
	must.Succeed(w, w.start().refresh(w.Context()))
	rules, _, err := jobs.read(w.Context(), w.rows)
	var ids string
	for _, p := range rules.Policies {
		ids += p.ID
	}
	if err != nil || ids != want {
		w.Errorf("the queue has the policies %q, not %q: %v", ids, want, err)
	}
}

func TestOnlyWhatWasWithdrawnIsWithdrawnAgain(t *testing.T) {
	w := newWorld(t)
	w.set(nil, "ab")
	goBack := w.rows.Save()
	w.set(w.start(), "bc")
	goBack(keys.Interval{})
	w.expectAfterRestart("b")

	goBack(access.AccountKeys("acme"))
	w.saved = nil // The note has been stored again.
	w.expectAfterRestart("b")

	w.set(nil, "ab")
	w.rows.Save()(keys.Interval{})
	w.expectAfterRestart("ab")
}

func TestANoteFromALaterTimeTakesNothingFromNewRules(t *testing.T) {
	w := newWorld(t)
	w.set(w.start(), "")
	w.rows.Advance(-time.Hour)
	w.set(w.start(), "a")
	w.rows.Save()(keys.Interval{})
	w.expectAfterRestart("a")
}

func TestNotesComeToTheSameInAnyOrder(t *testing.T) {
	for seed := range uint64(4) {
		random, rows := rand.New(rand.NewPCG(seed, 0)), objecttest.NewStore()
		var lists [3][]Note
		var all []Note
		names := map[string]bool{}
		for n := range 2 * keptNotes {
			note := Note{"blob", fmt.Sprint(random.IntN(2 * keptNotes)), access.Kept{Policies: []uint64{random.Uint64()}}, random.Uint32N(3), base.Ticks(random.IntN(50)), 0}
			lists[n%3], all, names[note.Name] = append(lists[n%3], note), append(all, note), true
		}
		for _, n := range random.Perm(2 * len(lists)) {
			must.Succeed(t, Add(t.Context(), rows, "acme", lists[n%3]))
		}
		if got := must.Get(Shared(t.Context(), rows, "acme")); len(got) != len(names) || !reflect.DeepEqual(got, merge(all, nil)) {
			t.Errorf("seed %d: the %d stored notes are not those that prevail", seed, len(got))
		}
	}
}

func TestAListHasEveryChangedAccountHoweverManyPagesThatTakes(t *testing.T) {
	rows := objecttest.NewStore()
	for n := range 6 {
		must.Succeed(t, Add(t.Context(), rows, fmt.Sprint("account", n), []Note{{Service: "blob", Name: strings.Repeat("n", pageBytes/2)}}))
	}
	if v, changed, err := list(t.Context(), rows, 1); err != nil || v.latest != 6 || len(changed) != 5 || changed["account0"] != nil {
		t.Errorf("got %d accounts at %+v, and %v", len(changed), v, err)
	}
}

func TestANoteOfADiscardedCopyTakesNothingFromTheNextOne(t *testing.T) {
	w := newWorld(t)
	w.set(nil, "a")
	seed := w.rows.Save()
	w.set(w.start(), "")
	must.Succeed(t, Discard(t.Context(), w.rows, "acme", 1))
	seed(access.AccountKeys("acme"))
	w.expectAfterRestart("a")

	w.set(w.start(), "")
	seed(access.AccountKeys("acme"))
	w.expectAfterRestart("")
}

func TestRulesStayWithdrawnOnceTheirNoteHasBeenDropped(t *testing.T) {
	for _, lost := range []keys.Interval{{}, access.AccountKeys("acme")} {
		w, ctx := newWorld(t), t.Context()
		w.rows.Split([]byte("acme/queue"))
		w.set(nil, "ab")
		goBack := w.rows.Save()
		w.set(w.start(), "b")
		w.changeOthers(markEvery)
		w.changeOthers(keptNotes + 1)
		w.expectAfterRestart("b")
		stored := must.Get(Shared(ctx, w.rows, "acme"))
		ofChanges := slices.DeleteFunc(slices.Clone(stored), func(n Note) bool { return n.isMark() || n.voidsEarlier() })
		if len(ofChanges) != keptNotes+1 || len(stored) > len(ofChanges)+3 { // The others are two marks and the horizon.
			t.Errorf("%d notes are kept, and %d are of changes", len(stored), len(ofChanges))
		}
		w.rows.Save()(lost)
		w.expectAfterRestart("b")

		goBack(lost)
		if w.admits(w.start()) {
			t.Error("the rules have come back")
		}
		w.expectAfterRestart("")
		w.set(w.start(), "c")
		w.expectAfterRestart("c")
	}
}

// changeOthers makes notes of other resources, and has a front-end see them.
func (w *world) changeOthers(count int) {
	w.noteOthers(count)
	must.Succeed(w, w.start().refresh(w.Context()))
}

func (w *world) noteOthers(count int) {
	var notes []Note
	for range count {
		w.rows.Advance(time.Second)
		notes = append(notes, Note{Service: "blob", Name: fmt.Sprint(w.rows.Now().Unix()), Rank: base.TicksOf(w.rows.Now())})
	}
	must.Succeed(w, Add(w.Context(), w.rows, "acme", notes))
}

func TestALossOfFewChangesEndsNoOtherRules(t *testing.T) {
	for _, burst := range []int{markEvery + 1, keptNotes, 2 * keptNotes} {
		w := newWorld(t)
		w.set(w.start(), "a")
		for range 3 * keptNotes / burst {
			w.noteOthers(burst - 1)
			goBack := w.rows.Save()
			w.changeOthers(1)
			goBack(access.AccountKeys("acme"))
			w.expectAfterRestart("a")
		}
		if notes := w.saved["acme"]; len(notes) > keptNotes+2*burst {
			t.Errorf("%d notes are kept after bursts of %d", len(notes), burst)
		}
	}
}

func TestAChangeOutranksTheMarksThatCameBeforeIt(t *testing.T) {
	w := newWorld(t)
	mark := base.TicksOf(w.rows.Now().Add(time.Minute)) // From a range that is ahead.
	must.Succeed(t, logMark(t.Context(), w.rows, "acme", mark))
	if w.set(w.start(), ""); w.saved["acme"][0].Rank <= mark {
		t.Error("the note would be dropped, though its range can lose the change and keep the mark")
	}
}

func TestASecondaryKeepsRulesWithdrawnWhoseNoteItHasMissed(t *testing.T) {
	primary, secondary, ctx := newWorld(t), newWorld(t), t.Context()
	follow := func(lastSync base.Ticks) {
		must.Succeed(t, Follow(ctx, secondary.rows, "acme", must.Get(Shared(ctx, primary.rows, "acme")), lastSync, 0))
		must.Succeed(t, secondary.start().refresh(ctx))
	}
	secondary.set(nil, "a")
	standing := partition.Standing{Role: partition.Secondary}
	must.Succeed(t, catalog.RaiseMinVersion(ctx, secondary.rows, standing.Guard("acme"), access.AccountKeys("acme")))
	primary.set(primary.start(), "")
	primary.changeOthers(markEvery)
	primary.changeOthers(keptNotes + 1)

	follow(0) // The notes are ahead of the rows.
	if mark := must.Get(survey(ctx, secondary.rows, "acme")).mark; mark != 0 {
		t.Errorf("the secondary has the mark %d without its changes", mark)
	}
	goBack := secondary.rows.Save()
	follow(base.TicksOf(primary.rows.Now()))
	if secondary.rows.Save()(keys.Interval{}); !secondary.admits(secondary.start()) {
		t.Error("a recovery that has lost nothing ends the rules")
	}
	goBack(access.AccountKeys("acme"))
	if secondary.admits(secondary.start()) {
		t.Error("the rules have come back")
	}
}

func (w *world) admits(m *Memory) bool {
	rules, setAt, err := jobs.read(w.Context(), w.rows)
	must.Succeed(w, err)
	rules, err = m.Narrow(w.Context(), w.rows, jobs, rules, setAt)
	return err == nil && rules.Grants()
}

// afterAMissedWithdrawal returns two front-ends, of which one was down for a withdrawal that the rows have since lost.
func afterAMissedWithdrawal(t *testing.T) (w *world, witness, absent *Memory) {
	w = newWorld(t)
	witness, absent = w.start(), w.start()
	witness.config.Node, absent.config.Node = "witness", "absent"
	w.set(witness, "a")
	must.Succeed(t, errors.Join(witness.refresh(t.Context()), absent.refresh(t.Context())))
	goBack := w.rows.Save()
	w.set(witness, "")
	goBack(keys.Interval{})
	must.Succeed(t, absent.refresh(t.Context()))
	return w, witness, absent
}

func TestEarlierRulesWaitForTheFrontEndThatMayKnowBetter(t *testing.T) {
	w, witness, absent := afterAMissedWithdrawal(t)
	if w.admits(absent) {
		t.Error("the rules are back while their witness is down")
	}
	must.Succeed(t, errors.Join(witness.refresh(t.Context()), absent.refresh(t.Context())))
	if w.admits(absent) {
		t.Error("the rules are back though their witness is up")
	}
	if w.set(nil, "b"); !w.admits(absent) {
		t.Error("rules still wait")
	}
}

func TestNoRulesWaitThatAreNewOrHaveOutlivedOnlyARebuild(t *testing.T) {
	w, witness, absent := afterAMissedWithdrawal(t)
	if w.set(absent, "b"); !w.admits(absent) {
		t.Error("new rules wait")
	}
	must.Succeed(t, witness.refresh(t.Context()))
	before := w.rows.LeastVersion.Load()
	w.rows.Save()(keys.Interval{})
	must.Succeed(t, SkipRollCall(t.Context(), w.rows, before, w.rows.LeastVersion.Load()))
	if !w.admits(absent) {
		t.Error("rules wait after a rebuild")
	}
}

func TestAWithdrawalOutlivesEveryFrontEndThatKnewOfIt(t *testing.T) {
	w, _, absent := afterAMissedWithdrawal(t)
	absent.config.IsRemoved = func(node string) bool { return node == "witness" }
	var symptom error
	if w.admits(absent) {
		symptom = errors.New("the withdrawn policy admits again")
	}
	known.Bug(t, "forgotten-withdrawal", symptom)
}
