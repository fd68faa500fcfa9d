// Package bench is a load generator for any service that speaks Azure Storage's
// REST API. It shares no protocol code with the server.
//
// Invariants:
//  1. In an open loop a request is timed from when it was due, retries included,
//     so a generator or a server that falls behind cannot hide it.
//  2. Every answer is checked against what was written, and a wrong one voids the run.
//  3. Each run writes fresh, random data under names of its own.
package bench

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"
)

// Frontend is the three base URLs of one front-end.
type Frontend struct{ Blob, Queue, Table string }

// Options describes a run. The zero value of a field picks its default.
type Options struct {
	Account   string
	Key       []byte
	Frontends []Frontend
	TLS       *tls.Config

	Workload string // "depots", "rows", "blobs" or "queues".
	Seed     uint64 // Names the run's data. Generators that work together share it.

	// Rates are in requests a second, over all generators. Each is one stage, on
	// the same data. A rate of zero is a closed loop.
	Rates    []int
	Clients  int           // The most requests in flight.
	Ramp     time.Duration // Before the warm-up, an open loop's rate rises from nothing for this long.
	Warmup   time.Duration
	Duration time.Duration

	// A request is sent to another front-end when an attempt takes this long.
	AttemptTimeout time.Duration

	// Shard is this generator's number among Shards. They wait for StartAt together.
	Shard, Shards int
	StartAt       time.Time

	Surge Surge
	Shape Shape

	// Presplit, if set, is given names that divide the load into Ranges equal parts.
	Presplit func(context.Context, Cuts) error
	Ranges   int

	// Timed, if set, is told when each stage's timed part begins.
	Timed func(from time.Time)

	// ServerUsage, if set, gives the servers' totals so far.
	ServerUsage func() Usage
	Progress    io.Writer
}

// Surge makes one depot, or one partition key, suddenly draw 40% of the requests.
type Surge struct {
	Target string        // "", "depot", "key" or "blobs", which is one depot's blob prefix.
	At     time.Duration // From the start of each stage's timed part.
	JumpAt time.Duration // If not zero, when it moves to another depot.
	EndAt  time.Duration // If not zero, when it ends.
}

// phase is 0 without the surge, 1 during it, and 2 after it has jumped.
func (s Surge) phase(elapsed time.Duration) int32 {
	switch {
	case s.Target == "" || elapsed < s.At || s.EndAt > 0 && elapsed >= s.EndAt:
		return 0
	case s.JumpAt > 0 && elapsed >= s.JumpAt:
		return 2
	}
	return 1
}

// Shape adjusts a workload.
type Shape struct {
	Depots     int
	Objects    int     // Rows, blobs or queues, for the workloads of those names.
	Bytes      int     // Of each row, blob or message.
	Partitions int     // Partition keys that the rows are spread over.
	Reads      float64 // The share of requests that are gets.
	Deletes    float64 // The share that delete a row.
	Inserts    float64 // The share that add a row after all others, as a log would.
	Scans      float64 // The share that read twenty rows in order.
	Zipf       float64 // Zero is uniform.
	Backlog    int     // Messages that wait in the queues at the start.
}

// Cuts are the places at which to split a run's data.
type Cuts struct {
	Table, Container string
	PartitionKeys    []string
	Blobs            []string
	Queues           []string
}

// Usage is what the servers have consumed.
type Usage struct {
	CPU           time.Duration
	BytesWritten  int64
	ResidentBytes int64
}

// workload is one kind of traffic, with the knowledge to check its answers.
type workload interface {
	// create makes the tables and containers.
	create(c *caller) error
	cuts(ranges int) Cuts
	// preload returns the steps that write the first data, in phases.
	preload() []phase
	// step makes one request, chosen at random.
	step(c *caller) outcome
}

// phase is a number of steps that may run in any order.
type phase struct {
	name  string
	steps int
	step  func(c *caller, i int) error
}

// outcome is how one request ended.
type outcome struct {
	class class
	hot   bool // It went to the depot or key that surges, or would.
	err   error
}

// Generator has written a workload's data, and can measure stages on it, one at a time.
type Generator struct{ *runner }

// Prepare writes a workload's data.
func Prepare(ctx context.Context, options Options) (*Generator, error) {
	options.fillDefaults()
	r, err := newRunner(ctx, options)
	if err != nil {
		return nil, err
	}
	newWorkload, known := workloads[options.Workload]
	if !known {
		return nil, fmt.Errorf("unknown workload %q: want depots, rows, blobs or queues", options.Workload)
	}
	r.workload = newWorkload(r)
	if err := r.prepare(); err != nil {
		r.close()
		return nil, fmt.Errorf("preparing the data: %w", err)
	}
	return &Generator{r}, nil
}

var workloads = map[string]func(*runner) workload{
	"depots": func(r *runner) workload { return newDepots(r) },
	"rows":   func(r *runner) workload { return newRows(r) },
	"blobs":  func(r *runner) workload { return newBlobs(r) },
	"queues": func(r *runner) workload { return newQueues(r) },
}

// Plan describes one stage. Its fields are as in Options.
type Plan struct {
	Rate, Clients          int
	Ramp, Warmup, Duration time.Duration
	Timed                  func(from time.Time)

	// ShedAfter, if set, drops the requests that no client was free to start by
	// this long after they were due. Otherwise they wait.
	ShedAfter time.Duration
}

// LeaveOut sends no more requests to the front-end with that Blob URL.
func (g *Generator) LeaveOut(blobURL string) {
	g.frontends = slices.DeleteFunc(g.frontends, func(f *frontend) bool {
		left := f.listeners[blobService].url == blobURL
		if left {
			f.close()
		}
		return left
	})
}

// Report gathers stages that g has measured.
func (g *Generator) Report(stages ...*Stage) *Report {
	return &Report{Workload: g.options.Workload, Seed: g.options.Seed, Surge: g.options.Surge, Stages: stages}
}

// Close ends g's connections.
func (g *Generator) Close() { g.close() }

// Run prepares a workload's data and measures a stage at each rate.
func Run(ctx context.Context, options Options) (*Report, error) {
	g, err := Prepare(ctx, options)
	if err != nil {
		return nil, err
	}
	defer g.Close()
	o, report := g.options, g.Report()
	for _, rate := range o.Rates {
		if ctx.Err() == nil {
			report.Stages = append(report.Stages, g.Measure(Plan{Rate: rate, Clients: o.Clients, Ramp: o.Ramp, Warmup: o.Warmup, Duration: o.Duration, Timed: o.Timed}))
		}
	}
	return report, ctx.Err()
}

func (o *Options) fillDefaults() {
	o.Seed = cmp.Or(o.Seed, rand.Uint64())
	o.Shards = max(1, o.Shards)
	o.Duration = cmp.Or(o.Duration, time.Minute)
	o.AttemptTimeout = cmp.Or(o.AttemptTimeout, 4*time.Second)
	if len(o.Rates) == 0 {
		o.Rates = []int{0}
	}
	if o.Progress == nil {
		o.Progress = io.Discard
	}
}
