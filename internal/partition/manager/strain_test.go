package manager_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"strake/internal/health"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
)

const machineProbation = time.Minute

// onMachines runs a test on s0 and on six machines with three servers each. All ranges but that of "z" are busy.
func onMachines(t *testing.T, test func(c *cluster)) {
	simulate(t, 1, func(c *cluster) {
		for i := range 18 {
			c.startOn(rpc.Node{ID: fmt.Sprint("n", i), Rack: fmt.Sprint("r", i/3), Addr: fmt.Sprintf("m%d:%d", i/3, i%3)}, 0, time.Now())
		}
		time.Sleep(time.Second)
		c.must(c.split("", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l", "m", "n", "o", "p", "q", "r", "s", "t", "z"))
		c.with(func() {
			c.demand = func(bounds keys.Interval) (float64, [][]byte) {
				if bounds.Contains([]byte("z")) {
					return 0, nil
				}
				return 10, nil
			}
		})
		c.must(c.move("z", "n1"))
		c.must(c.move("k", "n0"))
		time.Sleep(10 * time.Second)
		test(c)
		if c.count(partition.EventFailover) > 0 {
			c.t.Errorf("a range failed over: %+v", c.status().Events)
		}
	})
}

func (c *cluster) hasBusyRanges(machine string) bool {
	return slices.ContainsFunc(c.status().Ranges, func(r partition.RangeStatus) bool {
		return health.MachineOf(r.Owner.Addr) == machine && !r.Bounds.Contains([]byte("z"))
	})
}

func TestAMachineWhoseProcessorsAreStolenLosesItsBusyRangesAndGetsNone(t *testing.T) {
	onMachines(t, func(c *cluster) {
		c.with(func() { c.stolenFrom = "m0" })
		c.eventually(2*time.Second, "its busy ranges have left", func() bool { return !c.hasBusyRanges("m0") })
		c.with(func() { c.stolenFrom = "" }) // A host takes nothing from an idle machine.
		time.Sleep(10 * time.Second)
		c.newTerm()
		time.Sleep(10 * time.Second)
		for _, id := range []string{"n3", "n4", "n5", "n6", "n7", "n8"} {
			if _, err := partition.Drain.Call(c.ctx, c.leader, partition.DrainRequest{Server: id}); err != nil {
				c.t.Fatal(err)
			}
		}
		if c.hasBusyRanges("m0") || c.rangeAt("z").Owner.ID != "n1" {
			c.t.Errorf("it was given a range, or lost the idle one: %+v", c.status().Events)
		}
	})
}

func TestARangeLeavesAStarvedOwnerThatDoesNotGetReady(t *testing.T) {
	onMachines(t, func(c *cluster) {
		c.delayStep("checkpoint", time.Minute)
		c.with(func() { c.stolenFrom = "m0" })
		c.eventually(3*time.Second, "its busy ranges have left", func() bool { return !c.hasBusyRanges("m0") })
	})
}

func TestALimpingNodesNeighboursLoseTheirRangesAndGetNone(t *testing.T) {
	onMachines(t, func(c *cluster) {
		c.slow("m0:0")
		c.eventually(slowOwnerRelief, "the machine's busy ranges have left", func() bool { return !c.hasBusyRanges("m0") })
		for _, event := range c.status().Events[c.count(partition.EventSplit)+2:] {
			if event.Kind == partition.EventMove && health.MachineOf(event.To[0].Owner.Addr) == "m0" {
				c.t.Errorf("a range went to a neighbour: %+v", event)
			}
		}
	})
}

func TestARangeThatQueuesUnderALoadThatOthersCarryIsMovedAndNotSplit(t *testing.T) {
	withQueues(t, 8, func(c *cluster) {
		c.must(c.split("k", "k020"))
		c.must(c.move("k020", map[bool]string{true: "s1", false: "s0"}[c.rangeAt("k").Owner.ID == "s0"]))
		time.Sleep(10 * time.Second)
		before := c.rangeAt("k")
		c.with(func() {
			c.capacity = func(id string) float64 {
				if id == before.Owner.ID {
					return 0.7 * before.RequestsPerSecond
				}
				return capacity
			}
		})
		c.awaitDeparture(2*time.Second, before)
		if time.Sleep(time.Minute); c.changes() != 3 || c.count(partition.EventMove) != 2 {
			c.t.Errorf("want one more move: %+v", c.status().Events)
		}
	})
}

// Its host reports no theft, and its nodes still serve over half of what they did.
func TestRangesSoonLeaveAMachineAtWhichSeveralNodesHaveQueues(t *testing.T) {
	onMachines(t, func(c *cluster) {
		c.with(func() { c.capacity = func(string) float64 { return capacity } })
		c.must(c.move("l", "n2"))
		time.Sleep(30 * time.Second)
		capacities := map[string]float64{}
		for _, r := range c.status().Ranges {
			if health.MachineOf(r.Owner.Addr) == "m0" {
				capacities[r.Owner.ID] += 0.7 * r.RequestsPerSecond
			}
		}
		c.with(func() { c.capacity = func(id string) float64 { return cmp.Or(capacities[id], capacity) } })
		c.eventually(time.Second, "its busy ranges have left", func() bool { return !c.hasBusyRanges("m0") })
	})
}

// A crowd of uploads is few requests a second, and fewer the slower its owner is.
func TestARangeThatServesLittleLeavesAStarvedMachineIfItsRequestsQueue(t *testing.T) {
	onMachines(t, func(c *cluster) {
		c.with(func() {
			c.demand = func(keys.Interval) (float64, [][]byte) { return 1, nil }
		})
		time.Sleep(time.Minute)
		c.with(func() { c.capacity = func(string) float64 { return 0.5 } }) // Every range tries another server, and then rests.
		time.Sleep(10 * time.Second)
		victim := c.rangeAt("k").Owner
		c.with(func() { c.stolenFrom = health.MachineOf(victim.Addr) })
		c.eventually(3*time.Second, "the range has left", func() bool { return c.rangeAt("k").Owner != victim })
	})
}
