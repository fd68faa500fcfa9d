package extent

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"strake/internal/disk"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// The logs of a busy cluster whose nodes share one disk.
const (
	benchNodes        = 10
	benchLogsPerNode  = 30
	benchAppendBytes  = 1000
	benchBurstAppends = 20 // Each millisecond, on each node.
	benchLogLife      = 3 * time.Second
	benchWarmUp       = 2 * benchLogLife
	benchDuration     = 2 * benchLogLife
)

func startOnDisk(b *testing.B, tree disk.FS, limits Limits) (peer *rpc.Peer, stop func()) {
	endpoint := rpc.NewEndpoint("self", rpc.TCP{}, quiet)
	node, err := Open(Config{Disks: []Disk{{FS: tree}}, Endpoint: endpoint, Leader: endpoint.Peer("self"), Log: quiet, Limits: limits})
	if err != nil {
		b.Fatal(err)
	}
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(b.Context())
	running.Go(func() { _ = node.Run(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	b.Cleanup(stop)
	return endpoint.Peer("self"), stop
}

func realDisk(b *testing.B) disk.FS {
	tree, err := disk.OS(b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = tree.Close() })
	return tree
}

func mustCall[Request, Response any](b *testing.B, peer *rpc.Peer, p rpc.Procedure[Request, Response], request Request) {
	if _, err := p.Call(context.Background(), peer, request); err != nil {
		b.Error(err)
	}
}

// throughPageCache makes synchronous writes the ordinary way: a write, then a sync.
type throughPageCache struct{ disk.FS }

type syncedFile struct{ disk.File }

func (t throughPageCache) OpenSynchronous(name string) (disk.SynchronousFile, error) {
	file, err := t.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = t.Create(name)
	}
	return syncedFile{file}, err
}

func (f syncedFile) WriteAt(p []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(p, offset)
	return n, errors.Join(err, f.Sync())
}

// BenchmarkLogs compares ways to store logs under one open-loop load. Run it with -benchtime 1x.
func BenchmarkLogs(b *testing.B) {
	for _, design := range []struct {
		name     string
		kind     stream.Kind
		limits   Limits
		buffered bool
		tables   bool
	}{
		{name: "journal", kind: stream.Log},
		{name: "journal-beside-tables", kind: stream.Log, tables: true},
		{name: "journal-buffered", kind: stream.Log, buffered: true},
		{name: "journal-and-file", kind: stream.Log, limits: Limits{JournalAge: time.Nanosecond}},
		{name: "file-each", kind: stream.Blobs},
	} {
		b.Run(design.name, func(b *testing.B) {
			var peers []*rpc.Peer
			for range benchNodes {
				tree := realDisk(b)
				if design.buffered {
					tree = throughPageCache{tree}
				}
				peer, _ := startOnDisk(b, tree, design.limits)
				if peers = append(peers, peer); design.tables {
					var writer sync.WaitGroup
					writer.Go(func() { writeTables(b, peer) })
					defer writer.Wait()
				}
			}
			measureLogs(b, peers, design.kind)
		})
	}
}

func measureLogs(b *testing.B, peers []*rpc.Peer, kind stream.Kind) {
	start, waits := time.Now(), make([][]time.Duration, len(peers))
	var writers sync.WaitGroup
	for i, peer := range peers {
		writers.Go(func() { waits[i] = writeLogs(b, peer, kind, start) })
	}
	time.Sleep(benchWarmUp)
	cpuBefore, writtenBefore := usage()
	writers.Wait()
	cpu, written := usage()

	all := slices.Sorted(slices.Values(slices.Concat(waits...)))
	for unit, quantile := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "p99.9-ms": 0.999} {
		b.ReportMetric(all[int(quantile*float64(len(all)))].Seconds()*1000, unit)
	}
	b.ReportMetric(float64((cpu-cpuBefore).Microseconds())/float64(len(all)), "cpu-µs/append")
	b.ReportMetric(float64(written-writtenBefore)/float64(len(all)*benchAppendBytes), "written/byte")
	b.ReportMetric(0, "ns/op")
}

func usage() (cpu time.Duration, writtenBytes int64) {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // It fails only for bad arguments.
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), int64(u.Oublock) * 512
}

// writeLogs returns how long each append after the warm-up took, from when it was due.
func writeLogs(b *testing.B, peer *rpc.Peer, kind stream.Kind, start time.Time) []time.Duration {
	const lives = int((benchWarmUp + benchDuration) / benchLogLife)
	ids := make([]stream.ExtentID, lives*benchLogsPerNode)
	for i := range ids {
		ids[i] = stream.ExtentID(i + 1)
	}
	mustCall(b, peer, stream.Create, stream.CreateRequest{Kind: kind, Extents: ids})
	payload := make([]byte, benchAppendBytes)
	ends := make([]int64, len(ids))
	waits := make([]time.Duration, (benchWarmUp+benchDuration)/time.Millisecond*benchBurstAppends)

	var inFlight sync.WaitGroup
	for i := range waits {
		due := time.Duration(i/benchBurstAppends) * time.Millisecond
		time.Sleep(due - time.Since(start))
		first := int(due/benchLogLife) * benchLogsPerNode
		if first > 0 && due%benchLogLife == benchLogLife/2 && i%benchBurstAppends == 0 {
			inFlight.Go(func() { mustCall(b, peer, stream.Settle, stream.SettleRequest{Delete: ids[:first]}) })
		}
		log := first + rand.IntN(benchLogsPerNode)
		inFlight.Add(1)
		head, blocks := appendOf(payload, ids[log], ends[log])
		peer.Send(stream.Append, head, blocks, func(_ rpc.Reply, err error) {
			if waits[i] = time.Since(start) - due; err != nil && !b.Failed() {
				b.Error(err)
			}
			inFlight.Done()
		})
		ends[log] += int64(len(blocks))
	}
	inFlight.Wait()
	return waits[benchWarmUp/time.Millisecond*benchBurstAppends:]
}

// writeTables writes and deletes about as many bytes as the logs take, as flushes and compaction do.
func writeTables(b *testing.B, peer *rpc.Peer) {
	const firstID, pieces, interval = 1000, 8, 400 * time.Millisecond
	payload, size := make([]byte, 1<<20), int(stream.StoredBytes(1<<20))
	start := time.Now()
	time.Sleep(rand.N(interval))
	for id := stream.ExtentID(firstID); time.Since(start) < benchWarmUp+benchDuration; id++ {
		began := time.Now()
		mustCall(b, peer, stream.Create, stream.CreateRequest{Kind: stream.Rows, Extents: []stream.ExtentID{id}})
		for i := range pieces {
			head, blocks := appendOf(payload, id, int64(i*size))
			if _, err := peer.Call(b.Context(), stream.AppendBulk, head, blocks); err != nil {
				b.Error(err)
			}
		}
		seal := stream.Seal{Extent: id, Length: int64(pieces * size)}
		mustCall(b, peer, stream.Settle, stream.SettleRequest{Seal: []stream.Seal{seal}, Delete: []stream.ExtentID{id - 10}})
		time.Sleep(interval - time.Since(began))
	}
}

// BenchmarkFullJournal fills a journal with interleaved logs, and times what a
// failover and a restart wait for. Run it with -benchtime 1x.
func BenchmarkFullJournal(b *testing.B) {
	const logs, logBytes, readBytes = 10, 32 << 20, 4 << 20
	tree := realDisk(b)
	peer, stop := startOnDisk(b, tree, Limits{})
	payload := make([]byte, benchAppendBytes)
	var inFlight sync.WaitGroup
	for id := range stream.ExtentID(logs) {
		mustCall(b, peer, stream.Create, stream.CreateRequest{Kind: stream.Log, Extents: []stream.ExtentID{id + 1}})
	}
	size := int(stream.StoredBytes(benchAppendBytes))
	for i := range logBytes/size + 1 {
		for id := range stream.ExtentID(logs) {
			inFlight.Add(1)
			head, blocks := appendOf(payload, id+1, int64(i*size))
			peer.Send(stream.Append, head, blocks, func(rpc.Reply, error) { inFlight.Done() })
		}
		if i%10 == 0 {
			inFlight.Wait()
		}
	}
	inFlight.Wait()

	for i, unit := range []string{"first-replay-ms", "next-replay-ms"} {
		start := time.Now()
		for offset := int64(0); offset < logBytes; offset += readBytes {
			request := stream.ReadRequest{Extent: stream.ExtentID(i + 1), Offset: offset, Length: readBytes}
			if _, err := peer.Call(b.Context(), stream.ReadBulk, request.AppendTo(nil), nil); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(time.Since(start).Seconds()*1000, unit)
	}
	stop()
	start := time.Now()
	startOnDisk(b, tree, Limits{})
	b.ReportMetric(time.Since(start).Seconds()*1000, "warm-restart-ms")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkCachedRead reads a table's blocks by local calls, as a range's owner does.
func BenchmarkCachedRead(b *testing.B) {
	const tableBytes, readBytes = 8 << 20, 2 * stream.BlockBytes
	peer, _ := startOnDisk(b, realDisk(b), Limits{})
	mustCall(b, peer, stream.Create, stream.CreateRequest{Kind: stream.Rows, Extents: []stream.ExtentID{1}})
	head, blocks := appendOf(make([]byte, tableBytes), 1, 0)
	if _, err := peer.Call(b.Context(), stream.AppendBulk, head, blocks); err != nil {
		b.Fatal(err)
	}
	b.ReportAllocs()
	for b.Loop() {
		request := stream.ReadRequest{Extent: 1, Offset: rand.Int64N(tableBytes - readBytes), Length: readBytes}
		if _, err := peer.Call(b.Context(), stream.Read, request.AppendTo(nil), nil); err != nil {
			b.Fatal(err)
		}
	}
}

func appendOf(payload []byte, id stream.ExtentID, offset int64) (head, blocks []byte) {
	at := stream.Position{Extent: id, Offset: offset}
	return stream.AppendHeader{Extent: at.Extent, Offset: at.Offset}.AppendTo(nil), stream.AppendBlocks(nil, payload, at)
}
