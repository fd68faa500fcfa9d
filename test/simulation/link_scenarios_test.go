package simulation

import (
	"strings"
	"testing"
	"time"

	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/stream"
)

const (
	smallPacketBytes = 1400
	lastingFault     = 2 * time.Minute
)

// partialCuts are the ways in which a host's links can fail while some of its traffic gets through.
func partialCuts(addr string) map[string]rpctest.Filter {
	const anywhere = rpctest.Anywhere
	return map[string]rpctest.Filter{
		"calls to it":           {From: anywhere, To: addr, CallsOnly: true},
		"calls from it":         {From: addr, To: anywhere, CallsOnly: true},
		"packets to it":         {From: anywhere, To: addr},
		"packets from it":       {From: addr, To: anywhere},
		"large calls to it":     {From: anywhere, To: addr, CallsOnly: true, OverBytes: smallPacketBytes},
		"large packets to it":   {From: anywhere, To: addr, OverBytes: smallPacketBytes},
		"large packets from it": {From: addr, To: anywhere, OverBytes: smallPacketBytes},
	}
}

func TestAnOwnersLinksFailPartlyForMinutes(t *testing.T) {
	for name := range partialCuts("") {
		t.Run(name, func(t *testing.T) {
			scenario(t, 5, func(c *cluster) {
				c.network.Block(partialCuts(c.owner(0).addr)[name])
				for began := time.Now(); time.Since(began) < lastingFault; time.Sleep(time.Second) {
					c.mustWriteWith(0, order{Padding: 2 * smallPacketBytes, Ballast: make([]byte, 2*smallPacketBytes)})
					c.mustRead(0)
				}
				c.heal()
				c.checkService()
				c.checkRepair()
			})
		})
	}
}

func TestANodeThatOnlyTheLeaderCannotHearIsNotRepaired(t *testing.T) {
	scenario(t, 5, func(c *cluster) {
		c.mustWrite(0)
		unheard := c.logReplicas(c.rangeOf(ledgerKey(0)))[0]
		c.network.Cut(unheard.addr, c.leaders.addr())
		for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(time.Second) {
			c.mustWrite(0)
		}
		status, err := stream.Status.Call(c.ctx, c.operator.leader, rpc.None{})
		for _, event := range status.Events {
			if strings.Contains(event.Text, "is down") || strings.Contains(event.Text, "repairing") {
				c.Errorf("the stream manager says: %s", event.Text)
			}
		}
		if err != nil {
			c.Error(err)
		}
		c.heal()
		c.checkService()
		c.checkRepair()
	})
}
