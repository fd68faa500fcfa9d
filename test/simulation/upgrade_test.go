package simulation

import (
	"math/rand/v2"
	"time"

	"strake/internal/format"
)

// gateOf returns the format of the machine at addr, which outlasts its processes as a label does. The caller holds hostsMu.
func (c *cluster) gateOf(addr string) *format.Gate {
	if c.gates[addr] == nil {
		c.gates[addr] = format.NewGate(format.Newest)
		if c.Upgrading {
			c.gates[addr] = format.NewGate(format.Oldest)
		}
	}
	return c.gates[addr]
}

// planFinalize has the machines hear of "strake upgrade finalize" at different moments of the storm.
func (s *storm) planFinalize(random *rand.Rand) {
	at, spread := upTo(random, stormDuration), oneOf(random, 10*time.Millisecond, 5*time.Second)
	s.after(at, func() { s.count("upgrades finalized", 1) })
	for _, addr := range s.addrs() {
		s.after(at+upTo(random, spread), func() {
			s.hostsMu.Lock()
			defer s.hostsMu.Unlock()
			s.gateOf(addr).Hear(format.Newest)
		})
	}
}
