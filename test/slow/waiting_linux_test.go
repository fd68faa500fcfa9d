//go:build slow

package slow

import (
	"fmt"
	"testing"

	"strake/test/cluster"
	"strake/test/known"
)

// peakUnderThousands has more rows than the caches hold, and one processor a node keeps the clients waiting.
func peakUnderThousands(t *testing.T, budgetMiB int) (peakMiB int) {
	c := cluster.Start(t, cluster.Options{Racks: 3, Memory: fmt.Sprint(budgetMiB, "MiB"), Flags: []string{"--cpus", "1"}})
	c.JSON(nil, "bench", "rows", "--objects", "300000", "--partition-keys", "3000", "--presplit", "6", "--zipf", "0",
		"--reads", "0.85", "--misses", "0.1", "--scans", "0.05", "--clients", "4096", "--cpus", "2", "--warmup", "1s", "--duration", "5s")
	return highestPeakMiB(t, c)
}

func TestThousandsWhoWaitForSmallRowsFitTheBudget(t *testing.T) {
	if peak := peakUnderThousands(t, budgetMiB); peak > budgetMiB {
		t.Errorf("a node with a budget of %d MiB took %d", budgetMiB, peak)
	}
}

func TestThousandsFitASmallBudgetToo(t *testing.T) {
	const smallMiB = 128
	var symptom error
	if peak := peakUnderThousands(t, smallMiB); peak > smallMiB {
		symptom = fmt.Errorf("a node with a budget of %d MiB took %d", smallMiB, peak)
	}
	known.Bug(t, "memory", symptom)
}
