package extent

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/disk/disktest"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
)

type refusingLeader struct{}

func (refusingLeader) Call(context.Context, rpc.Method, []byte, []byte) ([]byte, error) {
	return nil, rpc.Errorf(rpc.Invalid, "wrong rack")
}

func TestANodeLogsOnceWhyTheManagerRefusesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tree, err := disktest.NewMemory(1).Mount()
		if err != nil {
			t.Fatal(err)
		}
		var logged strings.Builder
		endpoint := rpctest.NewNetwork().Endpoint(t, "a")
		defer endpoint.Close()
		node, err := Open(Config{Disks: []Disk{{FS: tree}}, Endpoint: endpoint, Leader: refusingLeader{}, Log: slog.New(slog.NewTextHandler(&logged, nil)), Limits: smallLimits})
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_ = node.Run(ctx) // It ends with ctx.
		if strings.Count(logged.String(), "wrong rack") != 1 {
			t.Errorf("it logged %q", logged.String())
		}
	})
}
