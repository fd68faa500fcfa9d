package blob

import "testing"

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
