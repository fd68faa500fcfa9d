package simulation

import (
	"fmt"
	"testing"
	"time"

	"strake/test/known"
)

// After four leaders have given way, the next one bears a delay of up to 0.4 s each way. The simulation has no elections,
// so TestAfterFourLeadersHaveGivenWayASlowOneStillDoes, in package links, shows that it stays.
func TestASplitUnderTheSlowestLeaderThatIsBorneEndsInTime(t *testing.T) {
	const delay = 390 * time.Millisecond
	scenario(t, 5, func(c *cluster) {
		leader := c.leaders.addr()
		c.network.SetLatency(func(from, to string) time.Duration {
			if from == leader || to == leader {
				return delay
			}
			return c.latency(from, to)
		})
		c.leaders.syncDelay.Store(int64(2 * delay)) // Each leg then takes the delay, on average.
		time.Sleep(5 * time.Second)
		split := later(func() (view, error) { return view{}, reshaping{"split", ledgerKey(1), ""}.carryOut(c) })
		var symptom error
		if gap := c.longestGap(4 * maxGap); gap > maxGap {
			symptom = fmt.Errorf("a gap of %v", gap)
		}
		_ = split() // The operator may have stopped waiting.
		// The failovers after a split that was given up may stop the range again, but not for good.
		if gap := c.longestGap(6 * maxGap); gap > 4*maxGap {
			c.Errorf("the range took no write for %v", gap)
		} else if gap > maxGap {
			symptom = fmt.Errorf("a later gap of %v", gap)
		}
		c.network.SetLatency(c.latency)
		c.leaders.syncDelay.Store(0)
		c.mustWrite(0)
		known.Bug(c.T, "patient-leader", symptom)
	})
}
