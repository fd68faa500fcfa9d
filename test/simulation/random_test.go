package simulation

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	seeds     = flag.Uint64("seeds", defaultSeeds, "how many seeds TestRandomFaults runs")
	firstSeed = flag.Uint64("first-seed", 1, "the first of them")
	workers   = flag.Int("workers", min(runtime.NumCPU(), 8), "how many run at once")
	oneSeed   = flag.Uint64("seed", 0, "the seed that TestOneSeed runs")
)

const (
	countsPrefix = "counts: "
	maxFailures  = 50
)

// TestMain gives the simulation one thread. That is the quickest, replays the most
// closely, and keeps clear of a fault in the race detector (golang/go#78156).
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(1)
	debug.SetGCPercent(400)
	debug.SetMemoryLimit(14 << 30) // The largest scenarios hold 10 GB, and their garbage would take that to 40.
	os.Exit(m.Run())
}

// TestOneSeed is a storm under load, and then the checks that it left nothing broken.
func TestOneSeed(t *testing.T) {
	random := rand.New(rand.NewPCG(*oneSeed, 0))
	s := oneOf(random, shape{Racks: 3, NodesPerRack: 1}, shape{Racks: 3, NodesPerRack: 2}, shape{Racks: 4, NodesPerRack: 1}, shape{Racks: 5, NodesPerRack: 1})
	s.MemoryBytes = oneOf[int64](random, 256<<10, 1<<20, 16<<20)
	s.Latency = oneOf(random, 200*time.Microsecond, 2*time.Millisecond, 8*time.Millisecond)
	s.MoreDisks = []int{0, 0, 2}[*oneSeed%3]
	s.Upgrading = *oneSeed%5 == 4
	traffic := load{MaxBlobBytes: oneOf(random, 100, 10<<10, 10<<10, 100<<10), MaxPadding: oneOf(random, 100, 2000)}
	faults, ruinous := drawFaults(random), random.IntN(8) == 0
	if *oneSeed == sureCodedSeed {
		ruinous, traffic.MaxBlobBytes = false, 10<<10
	}
	if ruinous {
		faults = append(faults, ruin, ruin)
	}
	s.HardDisks = *oneSeed >= firstHardSeed
	coded := *oneSeed%firstHardSeed >= firstCodedSeed
	if coded {
		s.Racks, s.NodesPerRack, s.Upgrading = oneOf(random, 6, 7), 1, false
		faults = append(faults, codingFaults(slices.Clone(faults))...)
	}
	s.Outbox = true
	rotates := *oneSeed%4 == 1
	simulate(t, s, *oneSeed, func(c *cluster) {
		if coded {
			c.codeEagerly(random)
		}
		if s.HardDisks {
			defer c.demoteEagerly()()
		}
		c.log.Warn("STARTING", "shape", s, "load", traffic, "ruinous", ruinous)
		stopLoad := traffic.start(c, *oneSeed)
		defer stopLoad()
		storm := newStorm(c, random, faults)
		if s.Upgrading {
			storm.planFinalize(random)
		}
		if rotates {
			storm.planRotations(rand.New(rand.NewPCG(*oneSeed, 2)))
		}
		storm.rage()
		c.heal()
		if ruinous {
			time.Sleep(maxGap)
			c.count("runs beyond the promises", 1)
		} else if !c.Failed() {
			storm.reinstate()
			c.checkService()
			if rotates {
				c.checkRewrite()
			}
			stopLoad()
			c.checkDisksForPlaintext()
			c.checkRecovery()
		}
		c.report()
	})
}

func (c *cluster) checkRecovery() {
	c.checkAllServe()
	c.checkRepair()
	c.checkExpiry()
	if c.isCoded() {
		c.checkParitiesSuffice()
	}
	// All that anyone was shown must outlast the owners' memories and a collection.
	_ = c.collectAll()
	c.killLeader()
	for _, n := range c.nodes {
		n.cutPower()
	}
	c.elect(0)
	c.heal()
	c.checkService()
	c.checkOutbox()
	c.checkGarbage()
	for ledger := range ledgers {
		if v, _, err := c.operator.run(c.ctx, readLedger, ledger, order{}); err != nil || v.Head != 0 || len(v.Entries) > 0 {
			c.violation("deleted is gone", "ledger %d was erased, and reads as %+v, %v", ledger, v, err)
		}
	}
}

func (c *cluster) report() {
	for _, n := range c.nodes {
		n.kill()
	}
	c.count("simulated seconds", int(time.Since(c.began).Seconds()))
	c.countsMu.Lock()
	defer c.countsMu.Unlock()
	fmt.Printf("%s%s\n", countsPrefix, must(json.Marshal(c.counts)))
}

// TestRandomFaults gives each seed a process, so that a panic or a hang names its seed too.
func TestRandomFaults(t *testing.T) {
	var mu sync.Mutex
	totals := map[string]int{}
	var group errgroup.Group
	group.SetLimit(*workers)
	for _, seed := range seedsToRun() {
		mu.Lock()
		enough := totals["failed seeds"] >= maxFailures
		mu.Unlock()
		if enough {
			break
		}
		group.Go(func() error {
			counts := runSeed(t, seed)
			mu.Lock()
			defer mu.Unlock()
			for what, n := range counts {
				totals[what] += n
			}
			return nil
		})
	}
	_ = group.Wait()
	for _, what := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%10d %s", totals[what], what)
	}
	for _, what := range []string{
		"writes acknowledged", "writes refused", "writes not applied", "writes of unknown outcome", "blobs adopted", "tables deleted",
		"requests revoked", "requests admitted by a policy",
		"forced splits", "forced merges", "forced moves", "compactions", "collections", "log switches", "KiB repaired",
		"KiB of log pointed into at a kill", "KiB of journal retained at a kill",
		"upgrades finalized", "KiB coded", "decoded reads", "outbox entries delivered",
		"master keys replaced", "markers found without encryption",
	} {
		if totals[what] == 0 && *seeds >= defaultSeeds {
			t.Errorf("the runs had no %s, so they prove less than they should", what)
		}
	}
}

func seedsToRun() (all []uint64) {
	all = append(all, sureCodedSeed)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		all = append(all, seed)
		if seed < firstCodedSeed && (seed-*firstSeed)%seedsPerCodedSeed == 0 {
			all = append(all, firstCodedSeed+seed, firstHardSeed+seed/seedsPerCodedSeed%2*firstCodedSeed+seed)
		}
	}
	return all
}

func runSeed(t *testing.T, seed uint64) (counts map[string]int) {
	output, err := exec.Command(must(os.Executable()), "-test.run=^TestOneSeed$", "-test.timeout=10m", fmt.Sprint("-seed=", seed)).CombinedOutput()
	if err == nil {
		_, line, _ := bytes.Cut(output, []byte(countsPrefix))
		err = json.NewDecoder(bytes.NewReader(line)).Decode(&counts)
	}
	if err == nil {
		counts["passed seeds"] = 1
		return counts
	}
	kept := must(os.CreateTemp("", fmt.Sprintf("strake-seed-%d-*.log", seed)))
	defer kept.Close()
	must(kept.Write(output))
	t.Errorf("seed %d: %s\nIts log is in %s. To replay it: go test ./test/simulation -run TestOneSeed -seed %d -count 10",
		seed, firstComplaint(output), kept.Name(), seed)
	return map[string]int{"failed seeds": 1}
}

func firstComplaint(output []byte) []byte {
	for _, mark := range []string{"VIOLATION [", "panic:", "fatal error:", "DATA RACE"} {
		if at := bytes.Index(output, []byte(mark)); at >= 0 {
			output = output[at:]
			break
		}
	}
	line, _, _ := bytes.Cut(output, []byte("\n"))
	return line
}
