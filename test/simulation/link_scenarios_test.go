package simulation

import (
	"testing"
	"time"

	"strake/internal/rpc/rpctest"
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
