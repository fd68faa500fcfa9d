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
	"context"
	"fmt"
	"slices"
	"time"
)

// Generator has written a workload's data, and can measure stages on it, one at a time.
type Generator struct{ *runner }

// Prepare writes a workload's data.
func Prepare(ctx context.Context, options Options) (*Generator, error) {
	g, err := Create(ctx, options)
	if err != nil {
		return nil, err
	}
	if err := g.writeData(); err != nil {
		g.close()
		return nil, fmt.Errorf("preparing the data: %w", err)
	}
	return g, nil
}

// Create makes a workload's tables and containers, and splits them if the options ask for that. It writes no data.
func Create(ctx context.Context, options Options) (*Generator, error) {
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
	if err := r.createAndSplit(); err != nil {
		r.close()
		return nil, fmt.Errorf("preparing the data: %w", err)
	}
	return &Generator{r}, nil
}

// Plan describes one stage. Its fields are as in Options.
type Plan struct {
	Rate, Clients          int
	Ramp, Warmup, Duration time.Duration
	Timed                  func(from time.Time)

	// ShedAfter, if set, drops the requests that no client was free to start by
	// this long after they were due. Otherwise they wait.
	ShedAfter time.Duration

	// Crowd makes the clients behave as a crowd of separate programs does. Every connection
	// is kept, a refusal is retried after 100 ms, and each attempt is timed by itself too.
	Crowd bool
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

// SetReady takes the result of a health check of one of Options.Frontends. One that is not ready gets requests only if few others are.
func (g *Generator) SetReady(frontend int, ready bool) { g.frontends[frontend].unready.Store(!ready) }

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
			plan := Plan{Rate: rate, Clients: o.clientsAt(rate), Ramp: o.Ramp, Warmup: o.Warmup, Duration: o.Duration, Timed: o.Timed}
			report.Stages = append(report.Stages, g.Measure(plan))
		}
	}
	return report, ctx.Err()
}
