package host

import "testing"

func TestAProcessStaysBusyUntilItUsesMuchLess(t *testing.T) {
	busy := false
	for i, second := range []struct {
		processors float64
		want       bool
	}{{0.1, false}, {1.5, false}, {2, true}, {1.5, true}, {7, true}, {0.9, false}, {1.5, false}} {
		if busy = isBusy(busy, second.processors); busy != second.want {
			t.Errorf("in second %d, with %v processors, busy is %t", i, second.processors, busy)
		}
	}
}
