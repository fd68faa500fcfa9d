package maintenance

import (
	"slices"
	"testing"
	"time"

	"strake/internal/partition/lsm"
)

const largeWriteBytes = 2 * SmallWriteBytes

type sizedWrite struct {
	Write
	bytes int
}

func (w *sizedWrite) Size() int { return w.bytes }

// outOfTokens returns a controller that paces writes, of which large ones have used all their tokens.
func outOfTokens() *WriteController {
	c := new(WriteController)
	c.beginPacing(0)
	c.Charge(largeWriteBytes, littleLogBytes)
	return c
}

func TestWhichWritesWaitAndWhichAreRejected(t *testing.T) {
	const starts, waits, rejected = "starts", "waits", "rejected"
	for name, tc := range map[string]struct {
		then         func(*WriteController)
		small, large string
	}{
		"large writes have no tokens": {func(*WriteController) {}, starts, waits},
		"nor have small ones":         {func(c *WriteController) { c.Charge(1, littleLogBytes) }, waits, waits},
		"the flush is slow":           {func(c *WriteController) { c.releaseIfStuck(FlushStuckAfter) }, starts, waits},
		"the flush is stuck":          {func(c *WriteController) { c.releaseIfStuck(FlushStuckAfter + 1) }, starts, rejected},
		"it has got further":          {func(c *WriteController) { c.releaseIfStuck(FlushStuckAfter + 1); c.earn(flushedPerToken, 0) }, starts, starts},
		"the log is short again":      {func(c *WriteController) { c.endPacing(); c.review(lsm.Stats{Runs: MaxRuns - 1}) }, starts, starts},
		"compactions are behind":      {func(c *WriteController) { c.endPacing(); c.review(lsm.Stats{Runs: MaxRuns}) }, rejected, rejected},
		"the range has closed":        {func(c *WriteController) { c.Close(); c.beginPacing(0); c.Charge(1, littleLogBytes) }, starts, starts},
	} {
		for bytes, want := range map[int]string{1: tc.small, largeWriteBytes: tc.large} {
			c, got := outOfTokens(), starts
			tc.then(c)
			if c.Keep(&sizedWrite{bytes: bytes}) {
				got = waits
			} else if c.Rejects(bytes, true) {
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
	var waiting []Write
	for range 4 {
		waiting = append(waiting, &sizedWrite{bytes: largeWriteBytes})
		c.Keep(waiting[len(waiting)-1])
	}
	expect := func(step string, got, want []Write) {
		if !slices.Equal(got, want) {
			t.Errorf("%s starts %d writes, and not %d", step, len(got), len(want))
		}
		c.Charge(largeWriteBytes, len(got)*largeWriteBytes)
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
		runs := MaxRuns
		if tick == 0 || tick == 11 || tick == 13 { // Only large writes wait then.
			runs--
		}
		c.review(lsm.Stats{Runs: runs})
		if heldFor, report := c.reviewHold(tick*TickInterval, false); report {
			reported = append(reported, heldFor/TickInterval)
		}
	}
	if !slices.Equal(reported, []time.Duration{1, 2, 4, 8, 1}) {
		t.Errorf("it was reported after %d ticks", reported)
	}
}
