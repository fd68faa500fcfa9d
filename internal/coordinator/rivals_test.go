package coordinator

import "testing"

func TestWhichEpochsAreRivals(t *testing.T) {
	const early, late = 1 << 30, 1 << 38
	old := Epoch(7)
	first := old.Next(70).AtRandomPlace(early)
	for name, tc := range map[string]struct {
		a, b Epoch
		want bool
	}{
		"there has been no recovery":  {old, old + late, false},
		"a recovery follows":          {old, first, false},
		"the next term":               {first, first.Next(70), false},
		"a node has missed many":      {first, first + 1_000_000, false},
		"the next recovery":           {first, first.Next(71).AtRandomPlace(late), false},
		"another has the same number": {first, old.Next(70).AtRandomPlace(late), true},
	} {
		if tc.a.Rivals(tc.b) != tc.want || tc.b.Rivals(tc.a) != tc.want {
			t.Errorf("%s: %d and %d are rivals: %t", name, tc.a, tc.b, !tc.want)
		}
	}
	if highest := old.Next(70).AtRandomPlace(1<<64 - 1); highest.RecoveryBase() != first.RecoveryBase() || (highest+RecoveryStride/2).RecoveryBase() != first.RecoveryBase() {
		t.Errorf("a recovery that begins at %d has too little room", highest)
	}
}
