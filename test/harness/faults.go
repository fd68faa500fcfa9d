package harness

import (
	"fmt"
	"time"

	"strake/internal/disk/disktest"
	"strake/internal/partition"
)

func (c *Cluster) machine(id string) *machine {
	c.t.Helper()
	m := c.machines[id]
	if m == nil {
		c.t.Fatalf("there is no node %s", id)
	}
	return m
}

// Start runs a node again, unless it is running. It does not wait for the node to serve.
func (c *Cluster) Start(id string) { c.machine(id).start() }

// Kill ends the nodes at one instant, with no last word to a peer or a disk. Their unsynced writes survive.
func (c *Cluster) Kill(ids ...string) {
	for _, id := range ids {
		c.machine(id).kill()
	}
}

// CutPower is Kill, but unsynced writes are lost, kept or torn, and what the nodes had sent does not arrive.
func (c *Cluster) CutPower(ids ...string) {
	c.Kill(ids...)
	for _, id := range ids {
		m := c.machine(id)
		m.disk.Crash()
		m.bootedAt = time.Now()
		c.Reset(id)
	}
}

// Cut holds back all that one node sends to another, until Heal.
func (c *Cluster) Cut(from, to string) { c.Network.Cut(c.machine(from).Addr, c.machine(to).Addr) }

// Isolate cuts a node off from all others, until Heal. Clients still reach its front-end.
func (c *Cluster) Isolate(id string) { c.Network.Isolate(c.machine(id).Addr) }

// Reset breaks a node's connections with the others, and loses what is on its way.
func (c *Cluster) Reset(id string) {
	addr := c.machine(id).Addr
	c.Network.Reset(func(from, _ string) bool { return from == addr })
}

// Disk holds a node's extents, and has faults of its own.
func (c *Cluster) Disk(id string) *disktest.Memory { return c.machine(id).disk }

// Heal ends all cuts.
func (c *Cluster) Heal() { c.Network.Heal() }

// HardDisk is like Disk. It takes 8 ms for everything, and is in use only with Options.HardDisks.
func (c *Cluster) HardDisk(id string) *disktest.Memory { return c.machine(id).hard }

// SetClocks puts every machine's wall clock so far from the true time, and has the cluster's calendar follow.
func (c *Cluster) SetClocks(offset time.Duration) {
	left := offset - time.Duration(c.clockOffset.Swap(int64(offset)))
	c.Await("the calendar to step", func() error {
		step, err := partition.AcceptClocks.Call(c.t.Context(), c.Admin.Leader, partition.AcceptRequest{})
		if left -= step; left.Abs() > time.Second {
			return fmt.Errorf("%s are left: %v", left, err)
		}
		return nil
	})
}
