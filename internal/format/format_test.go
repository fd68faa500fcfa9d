package format_test

import (
	"sync"
	"testing"

	"strake/internal/format"
)

func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}

func TestGateIsAtTheNewestFormatByDefault(t *testing.T) {
	for name, gate := range map[string]*format.Gate{"nil": nil, "zero": {}, "newest": format.NewGate(format.Newest)} {
		gate.Hear(format.Oldest)
		gate.Hear(format.Newest)
		if gate.Version() != format.Newest || !isClosed(gate.Reached(format.Newest)) {
			t.Errorf("the %s gate is at format %d", name, gate.Version())
		}
	}
}

func TestAGateRisesOnlyToWhatItHears(t *testing.T) {
	for _, tc := range []struct{ begins, hears, want format.Version }{
		{0, 0, 8}, {6, 7, 8}, {8, 0, 8}, {8, 8, 8}, {8, 9, 9}, {9, 8, 9}, {8, 10, 10}, {9, 10, 10}, {10, 9, 10}, {9, 11, 10}, {11, 0, 10},
	} {
		gate := format.NewGate(tc.begins)
		nine, ten := gate.Reached(format.V9), gate.Reached(format.V10)
		var callers sync.WaitGroup
		for range 8 {
			callers.Go(func() { gate.Hear(tc.hears) })
		}
		callers.Wait()
		if gate.Version() != tc.want || gate.AtLeast(format.V9) != (tc.want >= 9) || isClosed(nine) != (tc.want >= 9) || isClosed(ten) != (tc.want == 10) || !isClosed(gate.Reached(format.V8)) {
			t.Errorf("%+v: the gate has format %d, and has signalled 9: %t, and 10: %t", tc, gate.Version(), isClosed(nine), isClosed(ten))
		}
	}
}

func TestCheckAcceptsOnlyTheFormatsAtWhichANodeServes(t *testing.T) {
	for v := range format.Newest + 2 {
		if known := v == 8 || v == 9 || v == 10; (v.Check() == nil) != known {
			t.Errorf("format %d: %v", v, v.Check())
		}
	}
}
