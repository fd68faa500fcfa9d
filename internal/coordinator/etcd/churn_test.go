package etcd

import (
	"crypto/rand"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"strake/internal/coordinator"
)

var (
	churnRecords = flag.Int("records", 5_000_000, "how many small records BenchmarkChurn keeps, beside 20,000 roots")
	churnRate    = flag.Int("checkpoints", 1000, "how many roots it rewrites a second")
	churnLength  = flag.Duration("churn", 3*time.Minute, "for how long")
)

// BenchmarkChurn runs once, in real time. It rewrites a large state without growing it, and reports how
// long commits take and how large the database gets.
func BenchmarkChurn(b *testing.B) {
	const roots, rootBytes, perChange, interval = 20_000, 4096, 5000, 10 * time.Millisecond
	g := newGroup(b, 3)
	g.keepsNothing = true
	g.startAll()
	extent := func(i int) string { return fmt.Sprintf("streams/extent/%016x", i) }
	checkpoint := func(i int) []coordinator.Op {
		root := make([]byte, rootBytes)
		rand.Read(root)
		return []coordinator.Op{
			{Key: fmt.Sprintf("streams/roots/%016x", i%roots), Value: root}, {Key: extent(*churnRecords + i), Value: root[:16]}, {Key: extent(*churnRecords + i - 1)},
		}
	}
	var ops []coordinator.Op
	for i := range *churnRecords {
		if ops = append(ops, coordinator.Op{Key: extent(i), Value: make([]byte, 16)}); i < roots {
			ops = append(ops, checkpoint(i)...)
		}
		if len(ops) >= perChange {
			g.commit(ops...)
			ops = nil
		}
	}

	t, began, next := g.term(), time.Now(), roots
	var latencies []time.Duration
	for due := began; due.Before(began.Add(*churnLength)); due = due.Add(interval) {
		time.Sleep(time.Until(due))
		for ; float64(next-roots) < time.Since(began).Seconds()*float64(*churnRate); next++ {
			t.Submit(checkpoint(next)...)
		}
		must(b, t.Sync(b.Context()))
		for ; ; due = due.Add(interval) { // Those that fell due meanwhile have waited too.
			if latencies = append(latencies, time.Since(due)); time.Since(due) < 2*interval {
				break
			}
		}
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric(slices.Max(latencies).Seconds()*1e3, "max-ms")
	b.ReportMetric(float64(t.committed().Snapshot.Bytes>>20), "snapshot-MiB")
	b.ReportMetric(float64(t.member.server.Backend().Size()>>20), "database-MiB")

	follower, began := (g.leader()+1)%3, time.Now()
	g.stop(follower)
	g.start(follower)
	g.await("the follower to vote", func() bool { return g.runs[follower].Condition().Voting })
	b.ReportMetric(time.Since(began).Seconds(), "rejoin-s")
	b.ReportMetric(0, "ns/op")
}
