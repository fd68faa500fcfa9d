package admin

import (
	"context"
	"fmt"

	"strake/internal/format"
	"strake/internal/object/account"
	"strake/internal/rpc"
)

// As a front-end hears of format 9, it stores the keys of its node.toml in the accounts' rows.

// checkKeysAgree comes before the format is raised, and changes nothing.
func (c *Client) checkKeysAgree(ctx context.Context, u Upgrade) error {
	if u.Format >= format.V9 || u.Next < format.V9 {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	frontends, ids := c.frontendsAmong(u.Nodes)
	return account.CheckFilesAgree(ctx, c.Executor(ctx), frontends, ids)
}

// awaitKeysStored comes after every node has heard.
func (c *Client) awaitKeysStored(ctx context.Context, u Upgrade) error {
	frontends, _ := c.frontendsAmong(u.Nodes)
	if silent := account.Spread(ctx, frontends); silent > 0 {
		return fmt.Errorf("the format has been raised, but %d of the front-ends may not have stored their keys yet; run strake upgrade finalize again", silent)
	}
	return nil
}

func (c *Client) frontendsAmong(nodes []NodeBuild) (frontends []rpc.Caller, ids []string) {
	for _, n := range nodes {
		if n.isFrontend {
			frontends, ids = append(frontends, rpc.Node{ID: n.ID, Addr: n.addr}.Peer(c.Endpoint)), append(ids, n.ID)
		}
	}
	return frontends, ids
}
