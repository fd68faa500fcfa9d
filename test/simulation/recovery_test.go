package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream"
)

const (
	repairLimit  = time.Minute
	expiryLimit  = maxLifetime + 30*time.Second
	garbageLimit = 90 * time.Second

	// Once every row is deleted, tables hold only the catalog's version.
	maxLeftoverRowBytes = 16 << 10
)

// heal ends every fault, and restarts the nodes that ask for it.
func (c *cluster) heal() {
	c.log.Warn("HEALING")
	c.network.Heal()
	c.leaders.syncDelay.Store(0)
	for _, h := range c.hosts {
		h.clockSkew.Store(0)
		h.slowness.Store(0)
	}
	for _, n := range c.nodes {
		n.mendDisk()
		if n.ailing() {
			n.kill()
			n.start()
		}
	}
}

// checkService requires every ledger to take a write and show its blobs within the promised gap.
func (c *cluster) checkService() {
	began := time.Now()
	for ledger := range ledgers {
		c.mustWrite(ledger)
		c.mustRead(ledger)
	}
	if took := time.Since(began); took > maxGap {
		c.violation("serves in time", "the last ledger served %v after the faults ended", took)
	}
}

// checkRepair waits until every extent is whole in three racks.
func (c *cluster) checkRepair() {
	c.await("verify is clean", repairLimit, func() error {
		status, err := ask(c, stream.Status, rpc.None{})
		if err != nil || status.Extents.UnderReplicated > 0 {
			return cmp.Or(err, fmt.Errorf("the extents are %+v", status.Extents))
		}
		found, err := ask(c, stream.Verify, stream.VerifyRequest{})
		if err == nil && !found.Clean() {
			err = fmt.Errorf("%+v", found)
		}
		return err
	})
}

func (c *cluster) checkExpiry() {
	c.await("rows expire", expiryLimit, func() error {
		for ledger := range ledgers {
			if v, err := c.operator.read(c.ctx, ledger, order{}); err != nil || v.Expiring {
				return cmp.Or(err, fmt.Errorf("ledger %d still has its expired row", ledger))
			}
		}
		return nil
	})
}

func (c *cluster) collectAll() (err error) {
	for _, r := range c.ranges() {
		err = errors.Join(err, reshaping{Verb: "collect", Key: r.Bounds.Start}.carryOut(c))
	}
	return err
}

// checkGarbage deletes everything, and waits for the room to come back.
func (c *cluster) checkGarbage() {
	c.await("deletes work", maxGap, func() error {
		err := new(tableNames).delete(c.ctx, c.operator)
		for ledger := 0; err == nil && ledger < ledgers; ledger++ {
			_, _, err = c.operator.run(c.ctx, eraseLedger, ledger, order{})
		}
		return err
	})
	c.await("garbage goes", garbageLimit, func() error {
		err := c.collectAll()
		time.Sleep(stream.HoldDuration + 2*time.Second)
		return cmp.Or(err, c.findGarbage())
	})
}

// findGarbage looks at what the nodes themselves hold.
func (c *cluster) findGarbage() error {
	for _, n := range c.nodes {
		if n.destroyed {
			continue
		}
		replicas, err := call(c, c.operator.endpoint.Peer(n.addr), stream.Inventory, 0)
		var rowBytes int64
		for i := 0; err == nil && i < len(replicas); i++ {
			var kind stream.Kind
			kind, err = c.kindOf(n, replicas[i].Extent)
			if kind == stream.Rows {
				rowBytes += replicas[i].Length
			} else if err == nil && replicas[i].Length > 0 {
				err = fmt.Errorf("%+v of kind %d is left", replicas[i], kind)
			}
		}
		if err == nil && rowBytes > maxLeftoverRowBytes {
			err = fmt.Errorf("%d bytes of tables are left", rowBytes)
		}
		if err != nil {
			return fmt.Errorf("on %s: %w", n.addr, err)
		}
	}
	return nil
}

func (c *cluster) kindOf(holder *node, id stream.ExtentID) (stream.Kind, error) {
	found, err := ask(c, stream.Locate, []stream.ExtentID{id})
	if err != nil {
		return 0, err
	}
	if len(found) == 0 || !slices.Contains(found[0].Replicas, holder.member) {
		return 0, fmt.Errorf("a replica of extent %d is not on record", id)
	}
	return found[0].Kind, nil
}

func (c *cluster) checkAllServe() {
	c.await("all ranges serve", maxGap, func() error {
		for _, r := range c.ranges() {
			if r.Condition != partition.RangeServing {
				return fmt.Errorf("range %d is %s", r.ID, r.Condition)
			}
		}
		return nil
	})
}
