package invariant

import "testing"

func TestOnlyABrokenInvariantEscapesContainment(t *testing.T) {
	escaped := func(work func()) (cause any) {
		defer func() { cause = recover() }()
		defer func() { Repanic(recover()) }()
		work()
		return nil
	}
	if cause := escaped(func() { panic("a bug in one request") }); cause != nil {
		t.Errorf("an ordinary panic escaped: %v", cause)
	}
	err, _ := escaped(func() { Broken("%d is not %d", 1, 2) }).(error)
	if err == nil || err.Error() != "broken invariant: 1 is not 2" {
		t.Errorf("got %v, want the broken invariant", err)
	}
}
