package bench

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestGeneratorsTogetherLoadADepotsQueuesAsOneWould(t *testing.T) {
	const draws, depotCount = 400_000, 10
	for shards, queuesEach := range map[int]int{1: 8, 3: 8, 8: 8, 20: 8, 22: 8, 100: 35} {
		random, owners, calls := rand.New(rand.NewPCG(1, 2)), map[string]int{}, map[string]float64{}
		var hot, rows, blobs float64
		for shard := range shards {
			w := newDepots(&runner{options: Options{Seed: 1, Shard: shard, Shards: shards, Shape: Shape{Depots: depotCount}, Surge: Surge{Target: "depot", Share: SurgeShare}}})
			w.surge.Store(1)
			before := len(owners)
			for i := range w.depots {
				for _, q := range w.depots[i].queues {
					owners[q.name]++
				}
			}
			if len(owners) == before {
				t.Errorf("generator %d of %d has no queue", shard, shards)
			}
			for range draws / shards {
				d, dice, _ := w.choose(random)
				if !d.hot {
					continue
				}
				switch hot++; {
				case dice < rowScans:
					rows++
				case dice < queueCalls:
					calls[d.anyQueue(&caller{random: random}).name]++
				default:
					blobs++
				}
			}
		}
		if len(owners) != depotCount*queuesEach || len(calls) != queuesEach {
			t.Errorf("%d generators have %d queues, and call %d of the hot depot's", shards, len(owners), len(calls))
		}
		if math.Abs(rows/hot-0.55) > 0.01 || math.Abs(blobs/hot-0.10) > 0.01 {
			t.Errorf("%d generators send %.3f to rows and %.3f to blobs", shards, rows/hot, blobs/hot)
		}
		for name, n := range owners {
			if share := calls[name] / hot * float64(queuesEach); n != 1 || share > 0 && math.Abs(share-0.35) > 0.035 {
				t.Errorf("%d of %d generators have %s, and all such would draw %.3f", n, shards, name, share)
			}
		}
	}
}
