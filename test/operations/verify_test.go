package operations_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"strake/internal/stream"
	"strake/internal/wire"
	"strake/test/cluster"
	"strake/test/must"
)

// A run saves its place only after some GiB on each node, so the test writes down one that had nothing left to read.
func TestVerifyGoesOnAfterAnInterruption(t *testing.T) {
	t.Parallel()
	const readEarlier = 1_000_000
	c := cluster.Start(t, cluster.Options{Racks: 3})
	state := filepath.Join(c.Dir, "verify.state")
	for name, tc := range map[string]struct {
		ago    time.Duration
		flags  []string
		goesOn bool
	}{
		"an hour ago":         {time.Hour, nil, true},
		"but told to restart": {time.Hour, []string{"--restart"}, false},
		"a week ago":          {7 * 24 * time.Hour, nil, false},
	} {
		must.Succeed(t, os.WriteFile(state, wire.Marshal(stream.Verification{Extents: readEarlier, Next: 1 << 60}), 0o600))
		must.Succeed(t, os.Chtimes(state, time.Time{}, time.Now().Add(-tc.ago)))
		var result struct{ Extents int }
		c.JSON(&result, append([]string{"verify"}, tc.flags...)...)
		if tc.goesOn && result.Extents != readEarlier || !tc.goesOn && (result.Extents == 0 || result.Extents >= readEarlier) {
			t.Errorf("%s: it counts %d extents", name, result.Extents)
		}
		if _, err := os.Stat(state); err == nil {
			t.Errorf("%s: the next run would not begin afresh", name)
		}
	}
}
