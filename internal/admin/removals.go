package admin

import (
	"context"

	"strake/internal/rpc"
)

// These begin with format 8, and can be repeated.
var (
	// AnnounceRemoval records that nodes are about to be shut out, and returns those that were on record before.
	// Of two commands that overlap, the later so learns of the earlier, however long that takes and whoever leads.
	AnnounceRemoval = rpc.Procedure[[]string, []string]{ID: 0x0617, Name: "dashboard.announce-removal"}

	// WithdrawRemoval takes that back.
	WithdrawRemoval = rpc.Procedure[[]string, rpc.None]{ID: 0x061c, Name: "dashboard.withdraw-removal"}
)

// AnnounceRemoval calls that procedure.
func (c *Client) AnnounceRemoval(ctx context.Context, ids []string) (earlier []string, err error) {
	return askOfRemoval(ctx, c, AnnounceRemoval, ids)
}

// WithdrawRemoval calls that procedure.
func (c *Client) WithdrawRemoval(ctx context.Context, ids []string) error {
	_, err := askOfRemoval(ctx, c, WithdrawRemoval, ids)
	return err
}

func askOfRemoval[Response any](ctx context.Context, c *Client, p rpc.Procedure[[]string, Response], ids []string) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	return ask(ctx, c, p, ids)
}
