package client

import (
	"context"
	"testing"
	"testing/synctest"

	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/stream"
)

func TestAMissingKeyMakesNoReplicaSuspect(t *testing.T) {
	for failure, want := range map[error]int{stream.ErrNoKey: 0, stream.ErrBadBlock: 1} {
		synctest.Test(t, func(t *testing.T) {
			network, reports := rpctest.NewNetwork(), 0
			stream.Suspect.Serve(network.Endpoint(t, "node"), func(context.Context, stream.ExtentID) (rpc.None, error) {
				reports++
				return rpc.None{}, nil
			})
			c, from := &Client{config: Config{Log: quiet}}, replica{peer: network.Endpoint(t, "reader").Peer("node")}
			err := c.offer(from, readResult{}, 1, func([]byte) error { return failure })
			if synctest.Wait(); err != failure || reports != want {
				t.Errorf("%v gives %v and %d reports", failure, err, reports)
			}
		})
	}
}
