package bench

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"math/rand/v2"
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

	// Connections are opened as a stage begins and then kept, so that the requests which a stall leaves waiting need no TLS handshake.
	Connections int

	// A request is sent to another front-end when an attempt takes this long.
	AttemptTimeout time.Duration

	// Shard is this generator's number among Shards. They wait for StartAt together.
	Shard, Shards int
	StartAt       time.Time

	Surge      Surge
	Shape      Shape
	Experiment Experiment

	// Presplit, if set, is given names that divide the load into Ranges equal parts.
	Presplit func(context.Context, Cuts) error
	Ranges   int
	Owners   int // AimAt gives the ranges to so many servers, or to all if it is zero.

	// Timed, if set, is told when each stage's timed part begins.
	Timed func(from time.Time)

	// ServerUsage, if set, gives the servers' totals so far.
	ServerUsage func() Usage

	// ServerCounters, if set, is called each second, so that the report can say what the servers did in the slowest.
	ServerCounters func(context.Context) (Counters, error)

	Progress io.Writer
}

func (o *Options) fillDefaults() {
	o.Seed = cmp.Or(o.Seed, rand.Uint64())
	o.Surge.Share = cmp.Or(o.Surge.Share, SurgeShare)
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

// SurgeShare is the share of the requests that a surge usually draws.
const SurgeShare = 0.4

// Surge makes one depot, or one partition key, suddenly draw much of the load.
type Surge struct {
	Target string        // "", "depot", "key" or "blobs", which is one depot's blob prefix.
	At     time.Duration // From the start of each stage's timed part.
	JumpAt time.Duration // If not zero, when it moves to another depot.
	EndAt  time.Duration // If not zero, when it ends.
	Share  float64       // Of all requests.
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
	Misses     float64 // The share of those that are for rows which were never written.
	Deletes    float64 // The share that delete a row.
	Inserts    float64 // The share that add a row after all others, as a log would.
	Scans      float64 // The share that read twenty rows in order.
	Zipf       float64 // Zero is uniform.
	Backlog    int     // Messages that wait in the queues at the start.
	Empty      bool    // No depot has any data until the load first asks for it.

	DocumentBytes int           // If not zero, the size of all the depots' documents.
	Retention     time.Duration // If not zero, the depots delete what they add, after this long.
	History       int           // Older rows of the depots, which half of the gets and all scans go to.
	Repeat        int           // How many runs with this seed came before. The first wrote the History.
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
