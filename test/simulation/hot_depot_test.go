//go:build !race

package simulation

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/wait"
	"strake/internal/wire"
)

var (
	depotPercent = flag.Int("depot-percent", 10, "the hot depot's rates and front-ends, in percent of those on 600 nodes")
	depotNodes   = flag.Int("depot-nodes", 60, "how many nodes the hot depot's cluster has")
)

// hotDepot is the surge of the main job. Three ranges lie on owners that other ranges keep busy, and are suddenly
// offered many times what those can serve. Its rates are those on 600 nodes, which percent scales.
type hotDepot struct {
	*cluster
	percent int
	fronts  []*front
	clients sync.WaitGroup

	mu    sync.Mutex
	waits []depotWait // Of the requests that began during the surge.
}

type depotWait struct {
	kind        string
	began, took time.Duration
}

// depotKinds are in key order. Each has an owner, which has two ranges of it: the depot's, and a busier one.
var depotKinds = []struct {
	name          string
	surge, keys   int
	calm, besides int
}{
	{"documents", 6000, 400, 400, 2000},
	{"queues", 21_000, 8, 900, 1500},
	{"rows", 33_000, 100, 900, 1500},
}

// Ballast stands for the packets of a request, of which an owner's link carries about depotCapacity a second.
const depotBallast, depotLinkBytesPerRequest, depotCapacity = 1300, 1500, 5000

func newHotDepot(c *cluster, percent int) *hotDepot {
	d := &hotDepot{cluster: c, percent: percent, fronts: c.newFronts(2 * percent)}
	must(ask(c, partition.SetBalancing, false))
	split := partition.SplitRequest{Range: c.ranges()[0].ID}
	for _, kind := range depotKinds {
		split.At = append(split.At, []byte(kind.name+"/a"), []byte(kind.name+"/b"))
	}
	must(ask(c, partition.Split, split))
	for i, r := range c.ranges()[1:] {
		must(ask(c, partition.Move, partition.MoveRequest{Range: r.ID, To: c.nodes[len(c.nodes)/3*(i/2)+i/2].addr}))
	}
	c.narrowLinks(depotCapacity * percent / 100 * depotLinkBytesPerRequest)
	return d
}

// offer begins requests until ctx ends, however few are answered. Half of them are writes.
func (d *hotDepot) offer(ctx context.Context, kind string, perSecond int, key func(*rand.Rand) string, surgeBegan time.Time) {
	random := rand.New(rand.NewPCG(uint64(perSecond), uint64(len(kind))))
	gap := float64(time.Second) * 100 / float64(perSecond*d.percent)
	d.clients.Go(func() {
		for wait.Sleep(ctx, time.Duration(random.ExpFloat64()*gap)) == nil {
			f, command, o := oneOf(random, d.fronts...), readLedger, order{Ballast: make([]byte, depotBallast)}
			if random.IntN(2) == 0 {
				command, o.Write = writeLedger, writeID(random.Uint64())
			}
			request := partition.Request{Key: []byte(kind + key(random)), Args: wire.Marshal(o)}
			d.clients.Go(func() {
				began := time.Now()
				for _, err := f.executor.Execute(d.ctx, command, request); err != nil && time.Since(began) < 2*maxGap; {
					time.Sleep(300 * time.Millisecond)
					_, err = f.executor.Execute(d.ctx, command, request)
				}
				d.mu.Lock()
				defer d.mu.Unlock()
				if began.After(surgeBegan) {
					d.waits = append(d.waits, depotWait{kind, began.Sub(surgeBegan), time.Since(began)})
				}
			})
		}
	})
}

// run returns how long after the surge began each kind's range had been replaced by parts that serve.
func (d *hotDepot) run(calm, length time.Duration) (served map[string]time.Duration) {
	ctx, stop := context.WithTimeout(d.ctx, calm+length)
	defer stop()
	began := time.Now().Add(calm)
	for _, kind := range depotKinds {
		d.offer(ctx, kind.name, kind.calm, func(r *rand.Rand) string { return fmt.Sprintf("/a%03d", r.IntN(1000)) }, began)
		d.offer(ctx, kind.name, kind.besides, func(r *rand.Rand) string { return fmt.Sprintf("/b%03d", r.IntN(1000)) }, began)
	}
	time.Sleep(calm - time.Second)
	must(ask(d.cluster, partition.SetBalancing, true))
	time.Sleep(time.Until(began))
	d.log.Info("the surge begins")
	before, served := d.ranges(), map[string]time.Duration{}
	for _, kind := range depotKinds {
		d.offer(ctx, kind.name, kind.surge, func(r *rand.Rand) string { return fmt.Sprintf("/a500-%03d", r.IntN(kind.keys)) }, began)
	}
	for wait.Sleep(ctx, 10*time.Millisecond) == nil && len(served) < len(depotKinds) {
		ranges := d.ranges()
		for _, kind := range depotKinds {
			key := []byte(kind.name + "/a500-000")
			if r := ranges[ranges.Find(key)]; served[kind.name] == 0 && r.ID != before[before.Find(key)].ID && r.Condition == partition.RangeServing {
				served[kind.name] = time.Since(began)
			}
		}
	}
	d.clients.Wait()
	return served
}

// timeline counts the requests that took longer than limit, by their kind and the quarter second in which they began. The total is scaled to 600 nodes.
func (d *hotDepot) timeline(limit, length time.Duration) (text string, total int) {
	const step = 250 * time.Millisecond
	var lines []string
	for _, kind := range depotKinds {
		late, longest := make([]int, length/step+1), time.Duration(0)
		for _, w := range d.waits {
			if w.kind == kind.name && w.took > limit {
				late[w.began/step]++
				total, longest = total+1, max(longest, w.took)
			}
		}
		parts := slices.DeleteFunc(d.ranges(), func(r partition.RangeStatus) bool { return !strings.HasPrefix(string(r.Bounds.Start), kind.name+"/a") })
		lines = append(lines, fmt.Sprintf("%-9s %2d parts, longest wait %v, late by quarter second %v", kind.name, len(parts), longest.Round(time.Millisecond), late))
	}
	return strings.Join(lines, "\n"), total * 100 / d.percent
}

// With -v it shows the surge's timeline. See journal/hot-depot.md.
func TestAHotDepotOnBusyOwnersIsSpread(t *testing.T) {
	const length, lateAfter = 3 * time.Second, 250 * time.Millisecond
	seed := max(1, *oneSeed)
	simulate(t, shape{Racks: 20, NodesPerRack: *depotNodes / 20, MemoryBytes: 1 << 30, FullJournals: true, Latency: 5 * time.Millisecond}, seed, func(c *cluster) {
		d := newHotDepot(c, *depotPercent)
		served := d.run(12*time.Second+time.Duration(seed)*37*time.Millisecond, length)
		timeline, late := d.timeline(lateAfter, length)
		c.Logf("the parts served after %v, and on 600 nodes %d requests would be late\n%s", served, late, timeline)
		if len(served) < len(depotKinds) {
			c.Error("a range was not split while the surge lasted")
		}
		for _, w := range d.waits {
			if w.took > maxGap {
				c.Fatalf("a request to the %s waited for %v", w.kind, w.took)
			}
		}
	})
}
