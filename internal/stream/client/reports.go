package client

import (
	"context"
	"slices"
	"sync"

	"strake/internal/rpc"
	"strake/internal/stream"
)

// AskReports returns those of the extent nodes that answer, and whether all did. It needs no manager.
func AskReports(ctx context.Context, c *Client) (_ []stream.NodeReport, complete bool) {
	nodes := c.recallNodes(ctx, new(location))
	reports := make([]stream.NodeReport, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() {
			reports[i], _ = stream.AskReport.CallWithin(ctx, searchTimeout, node.Peer(c.config.Endpoint), rpc.None{})
		})
	}
	asking.Wait()
	reports = slices.DeleteFunc(reports, func(r stream.NodeReport) bool { return r.Node.ID == "" })
	return reports, len(reports) == len(nodes)
}
