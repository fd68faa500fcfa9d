package simulation

import (
	"testing"
	"time"
)

// Another program takes all the room on every disk, and whatever is freed, while clients go on writing.
func TestReadsGoOnWithEveryDiskFull(t *testing.T) {
	scenario(t, 3, func(c *cluster) {
		for ledger := range ledgers {
			c.mustWrite(ledger)
		}
		for second := range 90 {
			for _, n := range c.nodes {
				n.disk.SetCapacity(n.disk.UsedBytes())
			}
			if second == 45 {
				owner := c.owner(0)
				owner.cutPower()
				owner.start()
			}
			write := later(func() (view, error) { return c.operator.write(c.ctx, second%ledgers, order{BlobBytes: 5000}) })
			time.Sleep(time.Second)
			began := time.Now()
			for ledger := range ledgers {
				c.mustRead(ledger)
			}
			if took := time.Since(began); took > maxGap {
				c.Fatalf("in second %d, reads took %v", second, took)
			}
			_ = write() // Most are refused.
		}
		c.heal()
		c.checkService()
	})
}
