//go:build linux

package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"syscall"
	"time"

	"strake/internal/wait"
)

// A hypervisor steals only from a machine that has work, so an idle one looks sound. Here each second
// of processor time that a machine's nodes use costs them stealDebt seconds, in pauses of these lengths.
const (
	stealDebt                   = 12
	shortestTheft, longestTheft = 50 * time.Millisecond, 250 * time.Millisecond
	stealPoll                   = 4 * time.Millisecond
)

// stealProcessors harms all the nodes that are now running on a node's machine.
func stealProcessors(c *cluster, n *node) error {
	if c.thieves[n.host] != nil {
		return nil
	}
	var victims []*process
	for _, other := range c.nodes {
		if other.host == n.host {
			victims = append(victims, other.process)
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() { ended <- steal(ctx, victims, rand.New(rand.NewPCG(uint64(n.host.Addr.As4()[3]), 0))) }()
	c.thieves[n.host] = func() error { cancel(); return <-ended }
	return nil
}

func returnProcessors(c *cluster, n *node) error {
	stop := c.thieves[n.host]
	if stop == nil {
		return nil
	}
	delete(c.thieves, n.host)
	return stop()
}

func steal(ctx context.Context, victims []*process, random *rand.Rand) (err error) {
	used := func() (total time.Duration) {
		for _, p := range victims {
			own, _ := processorTime(p.cmd.Process.Pid) // It is zero for one that has ended.
			total += own
		}
		return total
	}
	for ctx.Err() == nil && err == nil {
		theft, before := shortestTheft+time.Duration(random.Int64N(int64(longestTheft-shortestTheft))), used()
		for now := before; stealDebt*(now-before) < theft; now = used() {
			if wait.Sleep(ctx, stealPoll) != nil {
				return nil
			}
			before = min(before, now) // The total falls when a victim ends.
		}
		for _, p := range victims {
			err = errors.Join(err, p.hold(1))
		}
		_ = wait.Sleep(ctx, theft) // The victims are released either way.
		for _, p := range victims {
			err = errors.Join(err, p.hold(-1))
		}
	}
	return err
}

// hold changes the number of faults that keep a process stopped, so that the end of one does not undo another.
func (p *process) hold(change int) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	signal := syscall.SIGSTOP
	if p.holds = max(0, p.holds+change); p.holds == 0 {
		signal = syscall.SIGCONT
	}
	if err := p.cmd.Process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}
