package server

import (
	"cmp"
	"fmt"
	"sync"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/credit"
	"strake/internal/partition/lsm"
)

// withColdRows has rows in a table that no cache holds, and then makes each read of it take a round trip.
func withColdRows(t *testing.T, rows int, roundTrip time.Duration, test func(*bench, *Range)) {
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		b.must(r.write(func(tx partition.Tx) {
			for n := range rows {
				tx.Put(coldKey(n), partition.Row{})
			}
		}))
		b.must(r.maintenance.Checkpoints.Checkpoint(b.Context()))
		b.network.SetLatency(func(_, _ string) time.Duration { return roundTrip / 2 })
		test(b, r)
	}, func(s *Server) { s.shared.Cache = lsm.NewCache(0) })
}

func coldKey(n int) []byte { return fmt.Appendf(nil, "account/%05d", n) }

func TestColdFiltersHoldUpNoFlush(t *testing.T) {
	const rows = 2000
	withColdRows(t, rows, 10*time.Millisecond, func(b *bench, r *Range) {
		b.must(r.write(func(tx partition.Tx) {
			for n := range rows {
				tx.Delete(coldKey(n))
			}
		}))
		began := time.Now()
		b.must(r.maintenance.Checkpoints.Checkpoint(b.Context()))
		if took := time.Since(began); took > time.Second {
			b.Errorf("the flush took %v", took)
		}
	})
}

// Nothing here is short but the credit: any number of reads take one round trip together.
func TestWritesThatWaitForTablesDoNotShrinkTheirRangesCredit(t *testing.T) {
	const perSecond, seconds, coldGets = 200, 3, 4
	withColdRows(t, 1, 10*time.Millisecond, func(b *bench, r *Range) {
		op := b.register(partition.Writes, func(tx partition.Tx, request partition.Request) ([]byte, error) {
			for range request.Args[0] {
				_, _, _ = tx.Get(coldKey(0)) // The tx keeps its failure.
			}
			tx.Put(request.Key, partition.Row{})
			return nil, nil
		})
		var writers sync.WaitGroup
		var mu sync.Mutex
		var longest time.Duration
		var failure error
		for n := range perSecond * seconds {
			time.Sleep(time.Second / perSecond)
			args := make([]byte, 3000)
			if n/(perSecond/2)%2 == 1 { // Every other half second.
				args[0] = coldGets
			}
			writers.Go(func() {
				began := time.Now()
				envelope := partition.Envelope{
					Assignment: r.assignment, Op: op, Demand: credit.Demand{Router: 1},
					Attempt: partition.Attempt{Sent: b.server.readClock(), Timeout: 5 * time.Second}, Request: partition.Request{Key: coldKey(1 + n), Args: args},
				}
				_, err := b.endpoints[serverAddr].Peer(serverAddr).Call(b.Context(), partition.Execute, envelope.AppendHead(nil), nil)
				mu.Lock()
				defer mu.Unlock()
				longest, failure = max(longest, time.Since(began)), cmp.Or(failure, err)
			})
		}
		if writers.Wait(); longest > time.Second || failure != nil {
			b.Errorf("the longest write took %v, and the first failure was %v", longest, failure)
		}
	})
}
