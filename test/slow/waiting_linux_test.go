//go:build slow

package slow

import (
	"fmt"
	"testing"

	"strake/test/cluster"
)

// The rows are more than the caches hold, and one processor a node keeps the clients waiting.
func TestThousandsWhoWaitForSmallRowsFitTheBudget(t *testing.T) {
	c := cluster.Start(t, cluster.Options{Racks: 3, Memory: fmt.Sprint(budgetMiB, "MiB"), Flags: []string{"--cpus", "1"}})
	c.JSON(nil, "bench", "rows", "--objects", "300000", "--partition-keys", "3000", "--presplit", "6", "--zipf", "0",
		"--reads", "0.85", "--misses", "0.1", "--scans", "0.05", "--clients", "4096", "--cpus", "2", "--warmup", "1s", "--duration", "5s")
	if peak := highestPeakMiB(t, c); peak > budgetMiB {
		t.Errorf("a node with a budget of %d MiB took %d", budgetMiB, peak)
	}
}
