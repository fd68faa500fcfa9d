package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/names"
	"strake/test/must"
)

func TestARestartedNodeDialsTheAddressesThatItLastKnew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), addressesFile)
		// run plays one process, for which DNS gives that answer or is down, and returns what it dialled first.
		run := func(answer string) (dialled string) {
			resolver := &names.Resolver{LookUp: func(context.Context, string) ([]string, error) {
				time.Sleep(time.Millisecond)
				if answer == "" {
					return nil, errors.New("DNS is down")
				}
				return []string{answer}, nil
			}}
			keep := keepAddresses(resolver, path, slog.New(slog.DiscardHandler))
			ctx, cancel := context.WithTimeout(t.Context(), 2*addressesInterval)
			defer cancel()
			_, _ = resolver.Dialling(func(_ context.Context, _, addr string) (net.Conn, error) {
				dialled = addr
				return nil, errors.New("nothing is sent")
			})(ctx, "tcp", "node.test:7")
			keep(ctx)
			return dialled
		}
		for i, step := range []struct{ damage, answer, want string }{
			{"", "192.0.2.1", "192.0.2.1:7"}, {"", "", "192.0.2.1:7"}, {"", "192.0.2.2", "192.0.2.1:7"}, {"", "", "192.0.2.2:7"},
			{`{"node.test":["other.test"]}`, "", ""}, {"{", "192.0.2.3", "192.0.2.3:7"}, {"", "", "192.0.2.3:7"},
		} {
			if step.damage != "" {
				must.Succeed(t, os.WriteFile(path, []byte(step.damage), 0o600))
			}
			if got := run(step.answer); got != step.want {
				t.Errorf("process %d dials %q, and should dial %q", i, got, step.want)
			}
		}
	})
}
