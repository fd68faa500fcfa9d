package cluster

import "testing"

func TestTestPortsAvoidThoseOfOutgoingConnections(t *testing.T) {
	for name, tc := range map[string]struct {
		low, high, first, last int
		ok                     bool
	}{
		"the default":    {32768, 60999, 24000, 32700, true},
		"room below":     {15000, 65535, 6300, 15000, true},
		"room above":     {1024, 60999, 61000, 65500, true},
		"all lie lower":  {1024, 5000, 24000, 32700, true},
		"no room at all": {1024, 65535, 24000, 32700, false},
	} {
		if first, last, ok := testPorts(tc.low, tc.high); first != tc.first || last != tc.last || ok != tc.ok {
			t.Errorf("%s: got %d to %d, %t", name, first, last, ok)
		}
	}
}
