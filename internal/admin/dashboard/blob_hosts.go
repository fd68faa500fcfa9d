package dashboard

import (
	"context"
	"maps"
	"slices"

	"strake/internal/rpc"
)

var askBlobHosts = rpc.Procedure[rpc.None, []string]{ID: 0x0612, Name: "dashboard.blob-hosts"}

// AskBlobHosts returns a function that asks the leader for the host and port of every front-end's Blob endpoint.
func AskBlobHosts(leader rpc.Caller) func(context.Context) ([]string, error) {
	return func(ctx context.Context) ([]string, error) {
		return askBlobHosts.Call(ctx, leader, rpc.None{})
	}
}

func (r *Recorder) listBlobHosts(context.Context, rpc.None) ([]string, error) {
	return slices.Sorted(maps.Values(r.nodes.blobHosts.prune(r.term, r.client.Membership.Current()))), nil
}
