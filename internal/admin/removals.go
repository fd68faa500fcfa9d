package admin

import (
	"context"

	"strake/internal/membership/nodes"
	"strake/internal/rpc"
)

// AnnounceRemoval calls nodes.AnnounceRemoval.
func (c *Client) AnnounceRemoval(ctx context.Context, ids []string) (earlier []string, err error) {
	return askOfRemoval(ctx, c, nodes.AnnounceRemoval, ids)
}

// WithdrawRemoval calls that procedure.
func (c *Client) WithdrawRemoval(ctx context.Context, ids []string) error {
	_, err := askOfRemoval(ctx, c, nodes.WithdrawRemoval, ids)
	return err
}

func askOfRemoval[Response any](ctx context.Context, c *Client, p rpc.Procedure[[]string, Response], ids []string) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	return ask(ctx, c, p, ids)
}
