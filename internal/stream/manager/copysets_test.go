package manager

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"strake/internal/stream"
)

type triple [stream.Replicas]*node

// copysets cuts the nodes into triples of three racks, several times over. Each
// node then shares extents with at most twice that many others.
func copysets(nodes []*node, rounds int, random *rand.Rand) (sets []triple) {
	for range rounds {
		left := slices.Clone(nodes)
		random.Shuffle(len(left), func(i, j int) { left[i], left[j] = left[j], left[i] })
		for {
			var set []*node
			var in racks
			left = slices.DeleteFunc(left, func(n *node) bool {
				fits := len(set) < stream.Replicas && !in.has(n.Rack)
				if fits {
					set, in = append(set, n), append(in, n.Rack)
				}
				return fits
			})
			if len(set) < stream.Replicas {
				break
			}
			sets = append(sets, triple(set))
		}
	}
	return sets
}

// BenchmarkPlacements compares placements on 600 nodes with 1.5 TB each.
func BenchmarkPlacements(b *testing.B) {
	const extents, extentBytes, bytesPerSecond, trials = 1_000_000, 300e6, 50e6, 20_000
	nodes, random := healthyNodes(20, 30), rand.New(rand.NewPCG(1, 0))
	for _, design := range []struct{ rounds, replaced int }{{0, 0}, {5, 0}, {25, 0}, {100, 0}, {100, 30}, {100, 120}} {
		rounds := design.rounds
		choose := func() triple { return triple(place(nodes, wishes{}, nil, nil, 0, random)) }
		if sets := copysets(nodes, rounds, random); rounds > 0 {
			choose = func() triple { return sets[random.IntN(len(sets))] }
		}
		all, used := make([]triple, extents), map[triple]int{}
		for i := range all {
			all[i] = choose()
			for slot, n := range all[i] { // Repair put the replicas of replaced nodes wherever there was room.
				if int(n.number) >= len(nodes)-design.replaced {
					others := racks{all[i][(slot+1)%3].Rack, all[i][(slot+2)%3].Rack}
					all[i][slot] = place(nodes, wishes{}, others, nil, 0, random)[0]
				}
			}
			slices.SortFunc(all[i][:], func(a, b *node) int { return cmp.Compare(a.number, b.number) })
			used[all[i]]++
		}
		// Repair is as slow as its busiest source. Targets may be any survivor.
		repairTime := func(dead []*node) time.Duration {
			out, most := map[*node]int{}, 0
			for _, t := range all {
				if live := slices.DeleteFunc(slices.Clone(t[:]), func(n *node) bool { return slices.Contains(dead, n) }); len(live) == 2 {
					source := slices.MinFunc(live, func(a, b *node) int { return out[a] - out[b] })
					out[source]++
					most = max(most, out[source])
				}
			}
			return time.Duration(float64(most)*extentBytes/bytesPerSecond) * time.Second
		}
		risk := func(dead func() []*node) string {
			fatal, lost := 0, 0
			for range trials {
				d, before := dead(), lost
				slices.SortFunc(d, func(a, b *node) int { return cmp.Compare(a.number, b.number) })
				d = slices.Compact(d)
				for i := range d {
					for j := i + 1; j < len(d); j++ {
						for k := j + 1; k < len(d) && d[i].Rack != d[j].Rack; k++ {
							lost += used[triple{d[i], d[j], d[k]}]
						}
					}
				}
				if lost > before {
					fatal++
				}
			}
			return fmt.Sprintf("%.2f%% (%d extents each)", 100*float64(fatal)/trials, lost/max(1, fatal))
		}
		any := func(count int) (dead []*node) {
			for _, i := range random.Perm(len(nodes))[:count] {
				dead = append(dead, nodes[i])
			}
			return dead
		}
		fmt.Printf("%+v: %d triples; six nodes %s; a rack and two nodes %s; repair of a node %v, of a rack %v\n",
			design, len(used), risk(func() []*node { return any(6) }), risk(func() []*node { return append(any(2), nodes[:30]...) }),
			repairTime(nodes[:1]), repairTime(nodes[:30]))
	}
}
