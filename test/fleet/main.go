// Fleet sets up a cluster on many machines, puts it through a hot depot, a stalled owner and a lost rack, and judges the outcome.
//
// It sends no command from one machine to another. The operator runs each step on every machine, by any means,
// and each machine does its own part of the step. They agree on the start at a roll call, and then keep to one timetable, so their clocks must agree.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"
)

// settings are the flags. Every step and every machine takes the same ones, but for host.
type settings struct {
	step                    string
	binary, hostsFile, host string
	frontends               string
	dir, dataDir, outDir    string

	seed                 uint64
	rate, depots, owners int
	spares, port         int
	fillMiB              int
	attemptTimeout       time.Duration
	timetable
}

type step struct {
	name, about string
	run         func(context.Context, *settings) error
}

var steps = []step{
	{"init", "on one machine: write -dir from -hosts, to be copied to every machine", initialize},
	{"hardware", "measure how quickly each storage machine sends and writes, and write that to -out", onMachine((*machine).measureHardware)},
	{"reference", "offer the same rate to a program with only the same hops and syncs, and write its latency to -out", onMachine((*machine).runReference)},
	{"start", "start the nodes, found the cluster, and wait until all are up", onMachine((*machine).startNodes)},
	{"split-blobs", "create a container, and spread its ranges over the servers", onMachine((*machine).splitBlobs)},
	{"fill", "write blobs there until the storage nodes hold -fill MiB each, on average", onMachine((*machine).fill)},
	{"split-depots", "create the depots' table and container, and spread their ranges over the servers", onMachine((*machine).splitDepots)},
	{"play", "offer the load, inject the faults, check the answers, and write a record to -out", onMachine((*machine).play)},
	{"judge", "on one machine: judge the records of all machines, gathered anywhere under -out", judge},
	{"stop", "kill the nodes", onMachine((*machine).stop)},
}

func (s *settings) declare(f *flag.FlagSet) {
	hostname, _ := os.Hostname() // It is only a default.
	f.StringVar(&s.binary, "binary", "bin/strake", "the program")
	f.StringVar(&s.hostsFile, "hosts", "hosts.txt", "the file of hosts, as for strake init, with a line HOST - generator for each generator and one line HOST - checker")
	f.StringVar(&s.host, "host", hostname, "this machine's name in that file")
	f.StringVar(&s.frontends, "frontends-per-rack", "", "as for strake init")
	f.StringVar(&s.dir, "dir", "bin/fleet-cluster", "the cluster's configuration")
	f.StringVar(&s.dataDir, "data", "bin/fleet-data", "where this machine keeps its nodes' data and the checker's histories")
	f.StringVar(&s.outDir, "out", "bin/fleet-out", "where this machine writes its logs and its record")
	f.Uint64Var(&s.seed, "seed", 1, "names the run's data; each run on one cluster needs another")
	f.IntVar(&s.rate, "rate", 150_000, "requests a second, from all generators together")
	f.IntVar(&s.depots, "depots", 12_000, "how many depots")
	f.IntVar(&s.owners, "owners", 0, "how many servers the depots' ranges begin on (default one for each 2,000 requests a second)")
	f.IntVar(&s.spares, "spares", 0, "how many generators offer no load to the cluster; they are those that did worst in the steps reference and fill")
	f.IntVar(&s.port, "port", 15000, "the first of three ports, for the reference program, the step hardware and the roll calls")
	f.IntVar(&s.fillMiB, "fill", 2560, "the MiB of blobs for each storage node")
	f.DurationVar(&s.attemptTimeout, "attempt-timeout", 2*time.Second, "when a generator tries another front-end")
	s.timetable.declare(f)
}

func run(ctx context.Context, args []string) error {
	var s settings
	f := flag.NewFlagSet("fleet", flag.ExitOnError)
	s.declare(f)
	f.Usage = func() {
		fmt.Fprintln(f.Output(), "Usage: fleet [flags] STEP\n\nRun these in order, each on every machine at once unless it says otherwise.")
		for _, step := range steps {
			fmt.Fprintf(f.Output(), "  %-13s %s\n", step.name, step.about)
		}
		f.PrintDefaults()
	}
	_ = f.Parse(args) // It exits on an error.
	i := slices.IndexFunc(steps, func(s step) bool { return s.name == f.Arg(0) })
	if i < 0 || f.NArg() != 1 {
		return fmt.Errorf("%q is not one step; -help lists them", f.Args())
	}
	s.step = steps[i].name
	return steps[i].run(ctx, &s)
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	if err := run(ctx, os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "fleet:", err)
		os.Exit(1)
	}
}
