package simulation

import (
	"slices"
	"sync"
	"testing"
	"time"

	"strake/internal/partition/router"
)

func TestAReadTakesOneRoundTripAndAWriteThree(t *testing.T) {
	const roundTrip, slack = 10 * time.Millisecond, 3 * time.Millisecond // For the syncs, and the wait for a group commit.
	scenario(t, 5, func(c *cluster) {
		c.network.SetLatency(func(_, _ string) time.Duration { return roundTrip / 2 })
		f := c.fronts[0]
		expect := func(what string, roundTrips time.Duration, ledger int, request func() (view, error)) {
			began := time.Now()
			if _, err := request(); err != nil || time.Since(began) > roundTrips*roundTrip+slack {
				c.Errorf("%s of ledger %d took %v, and gave %v", what, ledger, time.Since(began), err)
			}
		}
		for range 20 { // The router learns the owner's clock and replicas, and the log how long appends take.
			must(f.write(c.ctx, 0, order{}))
			must(f.read(c.ctx, 0, order{}))
		}
		// The clients overlap, so that none could wait for a call that another has in flight and still be in time.
		var clients sync.WaitGroup
		for ledger := range ledgers {
			time.Sleep(roundTrip / ledgers)
			clients.Go(func() {
				for range 20 {
					expect("a read", 1, ledger, func() (view, error) { return f.read(c.ctx, ledger, order{}) })
					expect("a write", 3, ledger, func() (view, error) { return f.write(asCaller(c.ctx, 0, time.Second), ledger, order{}) })
				}
			})
		}
		clients.Wait()
	})
}

// The old owner, two of its replicas and the front-end hear nothing of the takeover. Only the third replica's stamp shows it.
func TestAStampShowsATakeoverThatFencedOneReplica(t *testing.T) {
	scenario(t, 6, func(c *cluster) {
		f, old := c.fronts[0], c.rangeOf(ledgerKey(0))
		for range 2 {
			must(f.write(c.ctx, 0, order{}))
			must(f.read(c.ctx, 0, order{}))
		}
		time.Sleep(time.Second) // Nothing is left to announce, which would find the fence.
		others := c.logReplicas(old)
		for _, addr := range coordinatorAddrs {
			for _, cutOff := range []string{old.Owner.Addr, others[0].addr, frontAddrs[0]} {
				c.network.Cut(addr, cutOff)
				c.network.Cut(cutOff, addr)
			}
		}
		c.network.Cut("operator", old.Owner.Addr)
		c.awaitNewOwner(old)
		c.mustWrite(0)
		_, _ = f.read(c.ctx, 0, order{}) // The history checks any answer.
	})
}

// hiccup has ledger 0's log go to a spare, and returns once the replica that was late has answered.
func (c *cluster) hiccup() (awaitReturn func()) {
	const stall = 40 * time.Millisecond
	r := c.rangeOf(ledgerKey(0))
	home := c.logReplicas(r)
	home[0].disk.Stall(stall)
	c.mustWrite(0)
	time.Sleep(stall)
	if slices.Contains(c.logReplicas(r), home[0]) {
		c.Fatal("the log has not left the replica that was late")
	}
	return func() {
		time.Sleep(2 * time.Second)
		c.mustWrite(0)
		if !slices.Equal(c.logReplicas(r), home) {
			c.Fatal("the log has not gone back")
		}
	}
}

// In a large cluster a router reads a range less often than its log goes to and fro.
func TestStampsConfirmReadsWhicheverOpenExtentTheirRouterKnows(t *testing.T) {
	scenario(t, 5, func(c *cluster) {
		ownerConfirms := func(f *front) bool {
			routes := f.executor.(*router.Router)
			before := routes.Stats().OwnerConfirmed
			must(f.read(c.ctx, 0, order{}))
			time.Sleep(10 * time.Millisecond) // It probes any nodes that it has learnt of.
			return routes.Stats().OwnerConfirmed > before
		}
		knowsHome, knowsSpare := c.fronts[0], c.fronts[1]
		c.mustWrite(0)
		ownerConfirms(knowsHome)

		awaitReturn := c.hiccup()
		ownerConfirms(knowsSpare)
		if ownerConfirms(knowsHome) {
			c.Error("the owner confirmed a read because its log had gone to a spare")
		}
		awaitReturn()
		if ownerConfirms(knowsSpare) {
			c.Error("the owner confirmed a read because its log had come back")
		}
	})
}

func TestTheStampsOfASpareShowATakeover(t *testing.T) {
	scenario(t, 6, func(c *cluster) {
		f, old := c.fronts[0], c.rangeOf(ledgerKey(0))
		c.mustWrite(0)
		awaitReturn := c.hiccup()
		must(f.read(c.ctx, 0, order{}))
		awaitReturn()
		time.Sleep(3 * time.Second) // Nothing is left to announce, which would find the fence.
		for _, addr := range coordinatorAddrs {
			for _, cutOff := range []string{old.Owner.Addr, frontAddrs[0]} {
				c.network.Cut(addr, cutOff)
				c.network.Cut(cutOff, addr)
			}
		}
		c.network.Cut("operator", old.Owner.Addr)
		c.awaitNewOwner(old)
		written := c.mustWrite(0)
		if read, err := f.read(c.ctx, 0, order{}); err == nil && len(read.Entries) < len(written.Entries) {
			c.Errorf("the old owner's answer was given: %+v", read)
		}
	})
}
