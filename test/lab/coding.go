//go:build linux

package main

import (
	"context"
	"errors"
	"time"

	"strake/internal/wait"
)

const (
	// documents is twenty racks, and 100 MiB of documents that are only read.
	documents = "nodes=40,workload=blobs,bytes=65536,objects=1600,reads=1"

	// fullerRacks has 576 MiB, so that a lost rack gives every survivor fragments to decode. With a delay, coding them would take minutes.
	fullerRacks = documents + ",objects=9216,round-trip=0s"
)

// documentLoads is how documents are read, beside a load on rows.
type documentLoads struct {
	preparing  time.Duration // It allows for writing the documents, coding them, and deleting their replicas.
	ranges     int
	gets, rows int // A second. The lab's switch must carry these, and the repair too.
}

var (
	fewDocuments   = documentLoads{preparing: 50 * time.Second, ranges: 20, gets: 40, rows: 100}
	freshDocuments = documentLoads{preparing: 12 * time.Second, ranges: 20, gets: 40, rows: 100}
	manyDocuments  = documentLoads{preparing: 75 * time.Second, ranges: 40, gets: 10, rows: 100}
)

const (
	diskTimes  figure = "fragments_over_data"
	troubleP99 figure = "trouble_p99_ms"
	codedMB    figure = "coded_mb"
)

// storageScenarios run only if they are named, since they take long.
var storageScenarios = []scenario{
	rackScenario,
	{name: "uncoded", about: "a rack is lost while replicated documents are read", shape: documents, faults: "lose:r7@0s", play: readDocuments(freshDocuments, neverCoded)},
	{name: "coded", about: "the same, once they are erasure coded", shape: documents, faults: "lose:r7@0s", play: readDocuments(fewDocuments, codedBefore), targets: []target{{diskTimes, 1.36, 1.35}}},
	{name: "fragments", about: "the same, with enough fragments to time their repair", shape: fullerRacks, faults: "lose:r7@0s", play: readDocuments(manyDocuments, codedBefore), targets: []target{{diskTimes, 1.36, 1.35}}},
	{name: "coding", about: "documents are coded beside a load on rows", shape: documents, play: readDocuments(freshDocuments, codedAtOnset), targets: []target{{othersP99, 1.25, 1.1}, {failovers, 0, 0}}},
}

type codingMoment int

const (
	neverCoded codingMoment = iota
	codedBefore
	codedAtOnset
)

// storageStatus is a part of what strake status prints.
type storageStatus struct {
	Ranges  []struct{ ID string }
	Erasure struct {
		CodedBytes    int64 `json:"coded_bytes"`
		OverlapBytes  int64 `json:"overlap_bytes"`
		FragmentBytes int64 `json:"fragment_bytes"`
		Replicated    int64 `json:"replicated_bytes"`
		Converting    int64
	}
	Repair struct {
		Copying   int64
		BytesLeft int64 `json:"bytes_left"`
	}
}

// watchStorage passes done one status after another, until it is satisfied or the deadline has passed.
func (c *cluster) watchStorage(ctx context.Context, deadline time.Time, done func(storageStatus) bool) error {
	for time.Now().Before(deadline) {
		var s storageStatus
		if err := c.operate(ctx, &s, "status", "--all"); err != nil || done(s) {
			return err
		}
		if err := wait.Sleep(ctx, time.Second); err != nil {
			return err
		}
	}
	return nil
}

// sealBlobs ends every range's open blob extents, as further uploads would.
func (c *cluster) sealBlobs(ctx context.Context) error {
	var s storageStatus
	err := c.operate(ctx, &s, "status", "--all")
	for _, r := range s.Ranges {
		err = errors.Join(err, c.operate(ctx, nil, "range", "collect", r.ID))
	}
	return err
}

func readDocuments(loads documentLoads, moment codingMoment) func(context.Context, *run) error {
	return func(ctx context.Context, r *run) error {
		c, start := r.cluster, r.nextStart().Add(loads.preparing)
		onset := start.Add(warmup + calmSeconds*time.Second)
		gets := load{
			name: "gets", data: hotData, shape: c.shape, ranges: loads.ranges, rate: loads.gets,
			start: start, warmup: warmup, duration: calmSeconds*time.Second + r.duration,
		}
		rows := gets
		rows.name, rows.data, rows.shape.Workload, rows.shape.Bytes, rows.shape.Reads = "rows", otherData, "rows", 1024, 0.5
		rows.rate = loads.rows
		if err := errors.Join(c.operate(ctx, nil, "balancer", "off"), r.prepare(ctx, rows, gets), c.sealBlobs(ctx)); err != nil {
			return err
		}
		if moment == codedBefore {
			if err := r.codeAll(ctx, start); err != nil {
				return err
			}
		}
		stages, err := r.measure(ctx, start, onset.Add(r.duration), func(ctx context.Context) (err error) {
			r.Injuries, err = c.inject(ctx, r.faults, onset, gets.middleKey())
			if moment == codedAtOnset {
				err = errors.Join(err, wait.Sleep(ctx, time.Until(onset)), c.operate(ctx, nil, "erasure", "on", "--after", "0s"))
			}
			return errors.Join(err, r.watchCopies(ctx, onset.Add(r.duration)))
		})
		if err != nil {
			return err
		}
		read, others := stages[gets.name].waits(), stages[rows.name].waits()
		r.measureLatency(read[:calmSeconds], read[calmSeconds:], others[:calmSeconds], others[calmSeconds:])
		r.Figures[troubleP99] = float64(read[calmSeconds:].sum().quantile(0.99)) / float64(time.Millisecond)
		return r.measureRepair(onset, others)
	}
}

// codeAll returns once the documents' replicas have gone.
func (r *run) codeAll(ctx context.Context, deadline time.Time) error {
	return errors.Join(r.cluster.operate(ctx, nil, "erasure", "on", "--after", "0s"), r.cluster.watchStorage(ctx, deadline, func(s storageStatus) bool {
		e := s.Erasure
		r.Figures[diskTimes] = float64(e.FragmentBytes+replicas*e.Replicated) / float64(r.plan.shape.Objects*r.plan.shape.Bytes)
		return e.CodedBytes > 0 && e.OverlapBytes+e.Converting == 0
	}))
}
