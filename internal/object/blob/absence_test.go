package blob

import (
	"testing"

	"strake/test/must"
)

func TestAnAbsenceKeepsItsNameOnlyWhileTheBlobStaysAway(t *testing.T) {
	f := newFixture(t)
	note := func() Absence {
		absence, err := NoteAbsence(f.Context(), f.ref)
		f.ok(absence, err)
		return absence
	}
	first := note()
	if again := note(); first == "" || again != first {
		t.Errorf("one absence was called %q and %q", first, again)
	}
	f.ok(f.put(Creation{Type: BlockBlob}))
	if got := note(); got != "" {
		t.Errorf("a blob that exists has the absence %q", got)
	}
	f.ok(nil, f.ref.WithoutWaiting().Delete(f.Context(), &Deletion{}))
	if second := note(); second == "" || second == first {
		t.Errorf("two absences were called %q and %q", first, second)
	}
}

func TestALockEndsAnAbsenceOnlyIfTheBlobComesAndGoes(t *testing.T) {
	for name, tc := range map[string]struct {
		meanwhile func(f *fixture, holder Ref)
		lasts     bool
	}{
		"nothing":      {func(*fixture, Ref) {}, true},
		"a renewal":    {func(f *fixture, holder Ref) { f.ok(nil, holder.IntentLock().Renew(f.Context())) }, true},
		"its lapse":    {func(f *fixture, _ Ref) { f.collectAfter(2 * intentLockLife) }, true},
		"another note": {func(f *fixture, _ Ref) { f.ok(NoteAbsence(f.Context(), f.ref)) }, true},
		"a blob": {func(f *fixture, holder Ref) {
			f.write("here")
			f.ok(nil, holder.Delete(f.Context(), &Deletion{}))
		}, false},
		"a block": {func(f *fixture, _ Ref) {
			f.ok(nil, f.ref.PutBlock(f.Context(), []byte{0}, Body{Last: []byte("here")}, Conditions{}))
			f.ok(nil, f.ref.Delete(f.Context(), &Deletion{}))
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			before, holder := must.Get(NoteAbsence(f.Context(), f.ref)), f.ref.WithLockID("holder")
			f.ok(nil, holder.IntentLock().Take(f.Context()))
			tc.meanwhile(f, holder)
			if locked := f.ref.WithoutWaiting().IntentLock().AwaitRelease(f.Context()) != nil; locked != (name != "its lapse" && name != "a blob") {
				t.Errorf("the name is locked: %t", locked)
			}
			f.ok(nil, holder.IntentLock().Release(f.Context()))
			f.ok(nil, f.ref.WithoutWaiting().IntentLock().AwaitRelease(f.Context()))
			if after := must.Get(NoteAbsence(f.Context(), f.ref)); (after == before) != tc.lasts {
				t.Errorf("the absence %q is now %q", before, after)
			}
		})
	}
}
