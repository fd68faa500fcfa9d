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
		if !gate.Finalized() || gate.Version() != format.Newest || !isClosed(gate.Reached(format.Newest)) {
			t.Errorf("the %s gate is at format %d", name, gate.Version())
		}
		gate.Finalize()
	}
}

func TestFinalizeRaisesTheGateOnce(t *testing.T) {
	gate := format.NewGate(format.Oldest)
	done := gate.Reached(format.V7)
	if gate.Finalized() || gate.Version() != format.Oldest || isClosed(done) {
		t.Fatalf("the gate began at format %d", gate.Version())
	}
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(gate.Finalize)
	}
	callers.Wait()
	if !gate.Finalized() || gate.Version() != format.V7 || !isClosed(done) || !isClosed(gate.Reached(format.V7)) {
		t.Fatalf("the gate ended at format %d", gate.Version())
	}
}

func TestAGateRisesOnlyToWhatItHears(t *testing.T) {
	for _, tc := range []struct{ begins, hears, want format.Version }{
		{0, 0, 6}, {6, 6, 6}, {6, 7, 7}, {6, 8, 8}, {7, 0, 7}, {7, 6, 7}, {7, 7, 7}, {7, 8, 8}, {8, 7, 8}, {7, format.Newest + 1, format.Newest},
	} {
		gate := format.NewGate(tc.begins)
		seven, eight := gate.Reached(format.V7), gate.Reached(format.V8)
		gate.Hear(tc.hears)
		if gate.Version() != tc.want || gate.Finalized() != (tc.want >= 7) || gate.AtLeast(format.V8) != (tc.want >= 8) ||
			isClosed(seven) != (tc.want >= 7) || isClosed(eight) != (tc.want >= 8) {
			t.Errorf("%+v: the gate has format %d, and has signalled 7: %t, and 8: %t", tc, gate.Version(), isClosed(seven), isClosed(eight))
		}
	}
}

func TestCheckAcceptsOnlyKnownFormats(t *testing.T) {
	for v := range format.Newest + 2 {
		if known := v == 6 || v == 7 || v == 8 || v == 9; (v.Check() == nil) != known {
			t.Errorf("format %d: %v", v, v.Check())
		}
	}
}
