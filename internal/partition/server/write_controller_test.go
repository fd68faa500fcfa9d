package server

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/lsm"
)

const largeWriteBytes = 2 * smallWriteBytes

// outOfTokens returns a controller that paces writes, of which large ones have used all their tokens.
func outOfTokens() *writeController {
	c := new(writeController)
	c.beginPacing(0)
	c.charge(largeWriteBytes, littleLogBytes)
	return c
}

func TestWhichWritesWaitAndWhichAreRejected(t *testing.T) {
	const starts, waits, rejected = "starts", "waits", "rejected"
	for name, tc := range map[string]struct {
		then         func(*writeController)
		small, large string
	}{
		"large writes have no tokens": {func(*writeController) {}, starts, waits},
		"nor have small ones":         {func(c *writeController) { c.charge(1, littleLogBytes) }, waits, waits},
		"the flush is slow":           {func(c *writeController) { c.releaseIfStuck(flushStuckAfter) }, starts, waits},
		"the flush is stuck":          {func(c *writeController) { c.releaseIfStuck(flushStuckAfter + 1) }, starts, rejected},
		"it has got further":          {func(c *writeController) { c.releaseIfStuck(flushStuckAfter + 1); c.earn(flushedPerToken, 0) }, starts, starts},
		"the log is short again":      {func(c *writeController) { c.endPacing(); c.review(lsm.Stats{Runs: maxRuns - 1}) }, starts, starts},
		"compactions are behind":      {func(c *writeController) { c.endPacing(); c.review(lsm.Stats{Runs: maxRuns}) }, rejected, rejected},
		"the range has closed":        {func(c *writeController) { c.close(); c.beginPacing(0); c.charge(1, littleLogBytes) }, starts, starts},
	} {
		for bytes, want := range map[int]string{1: tc.small, largeWriteBytes: tc.large} {
			c, got := outOfTokens(), starts
			tc.then(c)
			if c.keep(jobOfSize(partition.Writes, bytes)) {
				got = waits
			} else if c.rejects(bytes, true) {
				got = rejected
			}
			if got != want {
				t.Errorf("%s: a write of %d bytes %s", name, bytes, got)
			}
		}
	}
}

func TestWaitingWritesStartInOrderAsAFlushEarnsTokens(t *testing.T) {
	c := outOfTokens()
	var waiting []*job
	for range 4 {
		waiting = append(waiting, jobOfSize(partition.Writes, largeWriteBytes))
		c.keep(waiting[len(waiting)-1])
	}
	expect := func(step string, got, want []*job) {
		if !slices.Equal(got, want) {
			t.Errorf("%s starts %d writes, and not %d", step, len(got), len(want))
		}
		c.charge(largeWriteBytes, len(got)*largeWriteBytes)
	}
	expect("one token", c.earn(flushedPerToken, 0), waiting[:1])
	expect("paying off what that overdrew", c.earn((largeWriteBytes-1)*flushedPerToken, 0), nil)
	expect("enough for two", c.earn(2*largeWriteBytes*flushedPerToken, 0), waiting[1:3])
	expect("the end of the flush", c.endPacing(), waiting[3:])
}

func TestAHoldIsReportedAtEverLongerIntervals(t *testing.T) {
	c := outOfTokens()
	var reported []time.Duration
	for tick := range time.Duration(16) {
		runs := maxRuns
		if tick == 0 || tick == 11 || tick == 13 { // Only large writes wait then.
			runs--
		}
		c.review(lsm.Stats{Runs: runs})
		if heldFor, report := c.reviewHold(tick*tickInterval, false); report {
			reported = append(reported, heldFor/tickInterval)
		}
	}
	if !slices.Equal(reported, []time.Duration{1, 2, 4, 8, 1}) {
		t.Errorf("it was reported after %d ticks", reported)
	}
}

func TestWritesAreRejectedWhenMemtablesTakeTooMuch(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		synctest.Wait() // For the tick that follows an opening.
		b.server.memtableBytes.Store(b.server.budget.memtableBytes + 1)
		if !r.isStalled(jobOfSize(partition.Writes, 1)) {
			b.Error("a write may start")
		}
	})
}

func TestAWriteNeedsRoomInTheMemtablesForItsOwnBytes(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		synctest.Wait() // For the tick that follows an opening.
		b.server.memtableBytes.Store(b.server.budget.memtableBytes - 1000)
		if r.isStalled(jobOfSize(partition.Writes, 1000)) || !r.isStalled(jobOfSize(partition.Writes, 1001)) {
			b.Error("room for 1,000 bytes should admit just that many")
		}
		b.server.memtableBytes.Store(b.server.budget.memtableBytes / 2)
		if r.isStalled(jobOfSize(partition.Writes, int(b.server.budget.memtableBytes))) {
			b.Error("a large write waits for a flush that is not due")
		}
	})
}
