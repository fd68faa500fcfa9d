//go:build slow

package slow

import (
	"fmt"
	"testing"

	"strake/test/cluster"
	"strake/test/margin"
)

// peakUnderThousands has more rows than the caches hold, and one processor a node keeps the clients waiting.
func peakUnderThousands(t *testing.T, budgetMiB int) (peakMiB int) {
	c := cluster.Start(t, cluster.Options{Racks: 3, Memory: fmt.Sprint(budgetMiB, "MiB"), Flags: []string{"--cpus", "1"}})
	c.JSON(nil, "bench", "rows", "--objects", "300000", "--partition-keys", "3000", "--presplit", "6", "--zipf", "0",
		"--reads", "0.85", "--misses", "0.1", "--scans", "0.05", "--clients", "4096", "--cpus", "2", "--warmup", "1s", "--duration", "5s")
	peakMiB = highestPeakMiB(t, c)
	margin.Note(t, "the highest peak in MiB", peakMiB, budgetMiB)
	return peakMiB
}

func TestThousandsWhoWaitForSmallRowsFitTheBudget(t *testing.T) {
	if peak := peakUnderThousands(t, budgetMiB); peak > budgetMiB {
		t.Errorf("a node with a budget of %d MiB took %d", budgetMiB, peak)
	}
}

func TestThousandsFitASmallBudgetToo(t *testing.T) {
	const smallMiB = 128
	if peak := peakUnderThousands(t, smallMiB); peak > smallMiB {
		t.Errorf("a node with a budget of %d MiB took %d", smallMiB, peak)
	}
}

// peakUnderLargeBatches loads one partition key with batches of 3 MB or more.
func peakUnderLargeBatches(t *testing.T, budgetMiB int) (peakMiB int) {
	c := cluster.Start(t, cluster.Options{Racks: 4, Memory: fmt.Sprint(budgetMiB, "MiB")})
	c.JSON(nil, "bench", "rows", "--objects", "6000", "--partition-keys", "1", "--bytes", "30000", "--reads", "1", "--clients", "48", "--warmup", "1s", "--duration", "1s")
	peakMiB = highestPeakMiB(t, c)
	margin.Note(t, "the highest peak in MiB", peakMiB, budgetMiB)
	return peakMiB
}

func TestTheLargestBatchesFitASmallBudget(t *testing.T) {
	const smallMiB = 128
	if peak := peakUnderLargeBatches(t, smallMiB); peak > smallMiB {
		t.Errorf("a node with a budget of %d MiB took %d", smallMiB, peak)
	}
}

// From this budget on a node has the kernel supply its heap ahead of need. Large blobs make enough garbage to use all of it.
func TestAHeapThatIsPreparedAheadFitsTheBudget(t *testing.T) {
	const largeMiB = 512
	c := cluster.Start(t, cluster.Options{Racks: 3, Memory: fmt.Sprint(largeMiB, "MiB")})
	c.JSON(nil, "bench", "blobs", "--objects", "32", "--bytes", "8000000", "--reads", "0.9", "--clients", "300", "--warmup", "1s", "--duration", "3s")
	peak := highestPeakMiB(t, c)
	if margin.Note(t, "the highest peak in MiB", peak, largeMiB); peak > largeMiB {
		t.Errorf("a node with a budget of %d MiB took %d", largeMiB, peak)
	}
}
