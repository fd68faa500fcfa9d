//go:build linux

package main

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"strake/test/lab/network"
	"strake/test/lab/quota"
)

const (
	minMachines, maxNodes = 4, 200

	// These estimate what a request costs. They are fixed, so that every build is offered the same load.
	ownerSecondsPerRequest = 500e-6
	packetsPerRequest      = 4
	replicas               = 3

	// maxRate is the load, in requests a second, that 32 cores carry through 200 nodes.
	maxRate = 4000
)

var workloads = []string{"rows", "queues", "blobs"}

// shape is a cluster and its load.
type shape struct {
	Nodes      int           `json:"nodes"`
	PerMachine int           `json:"per_machine"` // So many nodes share a link.
	Link       network.Link  `json:"link"`
	RoundTrip  time.Duration `json:"round_trip_ns"`
	Cores      float64       `json:"cores"` // Each node's quota. Zero is none.

	Workload string  `json:"workload"`
	Objects  int     `json:"objects"`
	Bytes    int     `json:"bytes"`
	Reads    float64 `json:"reads"`
	Load     float64 `json:"load"` // A surge, as a multiple of ownerRate.
}

func drawShape(seed uint64) shape {
	random := rand.New(rand.NewPCG(seed, 0))
	between := func(low, high float64) float64 { return low * math.Pow(high/low, random.Float64()) }
	tenths := func(x float64) float64 { return math.Round(x*10) / 10 }
	return shape{
		Nodes:      20 + random.IntN(41),
		PerMachine: 1,
		Link:       network.Link{BytesPerSecond: math.Round(between(30, 120)) * 1e5, PacketCost: 100 * time.Microsecond, Queue: 250 * time.Millisecond},
		RoundTrip:  2 * time.Millisecond,
		Cores:      0.25,
		Workload:   workloads[random.IntN(len(workloads))],
		Objects:    int(between(40, 200)),
		Bytes:      int(between(512, 16<<10)),
		Reads:      tenths(0.9 * random.Float64()),
		Load:       tenths(between(1, 10)),
	}
}

// with returns the shape with some fields replaced, by settings such as "nodes=40,link=5".
func (s shape) with(settings string) (shape, error) {
	megabytes := s.Link.BytesPerSecond / 1e6
	fields := flag.NewFlagSet("", flag.ContinueOnError)
	fields.IntVar(&s.Nodes, "nodes", s.Nodes, "")
	fields.IntVar(&s.PerMachine, "per-machine", s.PerMachine, "")
	fields.Float64Var(&megabytes, "link", megabytes, "")
	fields.DurationVar(&s.Link.PacketCost, "packet", s.Link.PacketCost, "")
	fields.DurationVar(&s.Link.Queue, "queue", s.Link.Queue, "")
	fields.DurationVar(&s.RoundTrip, "round-trip", s.RoundTrip, "")
	fields.Float64Var(&s.Cores, "cores", s.Cores, "")
	fields.StringVar(&s.Workload, "workload", s.Workload, "")
	fields.IntVar(&s.Objects, "objects", s.Objects, "")
	fields.IntVar(&s.Bytes, "bytes", s.Bytes, "")
	fields.Float64Var(&s.Reads, "reads", s.Reads, "")
	fields.Float64Var(&s.Load, "load", s.Load, "")
	for _, setting := range splitList(settings) {
		name, value, _ := strings.Cut(setting, "=")
		if err := fields.Set(name, value); err != nil {
			return s, fmt.Errorf("the shape's setting %q: %w", setting, err)
		}
	}
	s.Link.BytesPerSecond = math.Round(megabytes * 1e6)
	return s, s.check()
}

func splitList(list string) []string {
	return strings.FieldsFunc(list, func(r rune) bool { return r == ',' })
}

func (s shape) check() error {
	switch {
	case s.Nodes < minMachines || s.Nodes > maxNodes:
		return fmt.Errorf("nodes=%d: want %d to %d", s.Nodes, minMachines, maxNodes)
	case s.PerMachine < 1 || s.Nodes%s.PerMachine != 0 || s.machines() < minMachines:
		return fmt.Errorf("per-machine=%d: want a number that divides nodes=%d into at least %d machines", s.PerMachine, s.Nodes, minMachines)
	case s.Cores != 0 && !(s.Cores >= quota.MinCores):
		return fmt.Errorf("cores=%g: want at least %g, or 0 for no quota", s.Cores, quota.MinCores)
	case !slices.Contains(workloads, s.Workload):
		return fmt.Errorf("workload=%s: want one of %s", s.Workload, strings.Join(workloads, ", "))
	case !(s.Reads >= 0 && s.Reads <= 1):
		return fmt.Errorf("reads=%g: want 0 to 1", s.Reads)
	case s.Objects < 1 || s.Bytes < 1 || !(s.Load > 0):
		return errors.New("objects, bytes and load must be positive")
	case !(s.Link.BytesPerSecond >= 0) || min(s.Link.PacketCost, s.Link.Queue, s.RoundTrip) < 0:
		return errors.New("link, packet, queue and round-trip cannot be negative")
	}
	return nil
}

// String gives the shape as settings for with.
func (s shape) String() string {
	return fmt.Sprintf("nodes=%d,per-machine=%d,link=%g,packet=%v,queue=%v,round-trip=%v,cores=%g,workload=%s,objects=%d,bytes=%d,reads=%g,load=%g",
		s.Nodes, s.PerMachine, s.Link.BytesPerSecond/1e6, s.Link.PacketCost, s.Link.Queue, s.RoundTrip, s.Cores, s.Workload, s.Objects, s.Bytes, s.Reads, s.Load)
}

func (s shape) machines() int { return s.Nodes / s.PerMachine }

func (s shape) racks() int { return min(s.machines(), max(5, min(20, s.machines()/2))) }

// ownerRate estimates the requests a second that one owner carries: the less of what its link sends,
// which is each reply and each write's replicas, and what its quota pays for.
func (s shape) ownerRate() float64 {
	rate := float64(maxRate)
	if s.Cores > 0 {
		rate = min(rate, s.Cores/ownerSecondsPerRequest)
	}
	if s.Link.BytesPerSecond > 0 {
		copies := s.Reads + (1-s.Reads)*replicas
		if s.Workload == "queues" {
			copies = (replicas + 1) / 3.0 // A message is sent, received and deleted.
		}
		rate = min(rate, 1/(copies*float64(s.Bytes)/s.Link.BytesPerSecond+packetsPerRequest*s.Link.PacketCost.Seconds()))
	}
	return rate
}

// steadyRate is a load that one owner carries with ease.
func (s shape) steadyRate() int { return max(1, int(s.ownerRate()/4)) }

// surgeRate is the whole load on the hot range during a surge.
func (s shape) surgeRate() int { return int(min(maxRate, s.Load*s.ownerRate())) }
