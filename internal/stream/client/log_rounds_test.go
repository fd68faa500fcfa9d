package client

import (
	"testing"
	"testing/synctest"
	"time"
)

// A replica that is slow holds up its own log. The server's other logs must not wait for its answer, nor may every record make a round of its own.
func TestARoundHoldsUpTheNextOnlyBriefly(t *testing.T) {
	withCrowd(t, 1, 2, func(c *crowd) {
		const slow = 50 * time.Millisecond
		client, first, second := c.clients[0], c.owners[0], c.owners[1]
		sent := func() int64 { return client.counters.logAppends.Load() }
		time.Sleep(time.Second)
		c.nodes["c"].disk.SetLatency(slow)

		before := sent()
		first.sent = first.log.Append(nil, []byte("leaves at once"))
		time.Sleep(time.Microsecond)
		for range 3 {
			second.sent = second.log.Append(nil, []byte("gathers"))
			time.Sleep(time.Microsecond)
		}
		if got := sent() - before; got != 1 {
			c.Errorf("%d appends left at once, want only the first", got)
		}
		time.Sleep(time.Millisecond)
		if got := sent() - before; got != 2 || first.durable.Load() == first.sent {
			c.Errorf("while the first round was unanswered %d appends left, want one for each log", got)
		}
		c.awaitAll()
	})
}

func TestRoundsAreFewerWhileEveryDiskIsSlowAndNoLonger(t *testing.T) {
	withCrowd(t, 1, ampleLogs, func(c *crowd) {
		client := c.clients[0]
		roundsIn100ms := func(latency time.Duration) (rounds int64) {
			for _, node := range c.nodes {
				node.disk.SetLatency(latency)
			}
			for range 2 { // The client learns in the first.
				before := client.counters.logAppends.Load()
				for range 200 {
					c.appendToAll(ampleRecords, 10)
					time.Sleep(500 * time.Microsecond)
				}
				rounds = (client.counters.logAppends.Load() - before) / ampleLogs
			}
			c.awaitAll()
			return rounds
		}
		// An append waits for between one sync and two.
		if slow, quick := roundsIn100ms(8*time.Millisecond), roundsIn100ms(syncLatency); slow < 20 || slow > 50 || quick < 190 {
			c.Errorf("%d rounds left while syncs were slow, and %d afterwards", slow, quick)
		}
	})
}

// Each look for late appends wakes the process, which under a light load costs as much as a message does.
func TestALogIsNotWatchedOnceItsAppendsAreDurable(t *testing.T) {
	withCrowd(t, 1, 1, func(c *crowd) {
		o := c.owners[0]
		time.Sleep(time.Second)
		o.sent = o.log.Append(nil, []byte("record"))
		for o.durable.Load() < o.sent {
			time.Sleep(hopLatency)
		}
		synctest.Wait()
		if o.log.watched {
			c.Error("the log is still watched")
		}
	})
}

func TestALogMakesNoCallToAnnounceWhatItsNextAppendWill(t *testing.T) {
	withCrowd(t, 1, 1, func(c *crowd) {
		o := c.owners[0]
		isAnnounced := func() bool {
			o.log.mu.Lock()
			defer o.log.mu.Unlock()
			return o.log.tail.announced == o.log.tail.acknowledged
		}
		for i := range 10 {
			o.sent = o.log.Append(nil, []byte("record"))
			time.Sleep(announceAfter * 2 / 3)
			if o.durable.Load() < o.sent || isAnnounced() {
				c.Fatalf("record %d is not durable, or has been announced by a call of its own", i)
			}
		}
		time.Sleep(announceAfter / 2)
		if !isAnnounced() {
			c.Error("the last record has not been announced")
		}
	})
}
