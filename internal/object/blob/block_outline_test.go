package blob

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"strake/internal/format"
	"strake/internal/partition"
	"strake/test/must"
)

// listAmid lists the blob's blocks, and calls meanwhile after each of the listing's steps.
func (f *fixture) listAmid(which BlockSource, meanwhile func()) (BlockList, error) {
	f.store.Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
		reply, err := run()
		if command == outlineCommand {
			meanwhile()
		}
		return reply, err
	}
	defer func() { f.store.Intercept = nil }()
	return f.ref.BlockList(f.Context(), 0, which, Conditions{})
}

func TestAListingInStepsShowsOneInstantWhileBlocksArrive(t *testing.T) {
	defer LowerBounds()()
	for seed := range uint64(60) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		which, resizes := []BlockSource{Latest, Uncommitted}[seed%2], seed%3 == 0
		f.write("more pieces than one command lists")
		lengths := map[int64]int{}
		var states []string
		put := func() {
			at := random.Int64N(60)
			if lengths[at] == 0 || resizes && random.IntN(8) == 0 {
				lengths[at] = 1 + random.IntN(9)
			}
			must.Succeed(t, f.ref.PutBlock(t.Context(), PositionID(at), Body{Last: make([]byte, lengths[at])}, Conditions{}))
			var blocks []Block
			for at := range int64(60) {
				if lengths[at] > 0 {
					blocks = append(blocks, Block{PositionID(at), int64(lengths[at])})
				}
			}
			states = append(states, fmt.Sprint(blocks))
		}
		for range 20 {
			put()
		}
		states = states[len(states)-1:]
		list, err := f.listAmid(which, put)
		switch {
		case resizes && err == errKeepsChanging:
		case err != nil || len(states) < 3:
			t.Fatalf("seed %d: after %d steps it got %v", seed, len(states)-1, err)
		case !slices.Contains(states, fmt.Sprint(list.Uncommitted)) || which == Latest && int64(len(list.Committed)) != list.Size:
			t.Fatalf("seed %d: the blob never had the blocks %v", seed, list)
		}
	}
}

func TestAFewUncommittedBlocksAreListedWhileMoreArriveAtFormat9(t *testing.T) {
	defer LowerBounds()()
	f, puts := newFixture(t), int64(0)
	f.store.Format = format.NewGate(format.V9)
	f.write(strings.Repeat("x", 30))
	list, err := f.listAmid(Latest, func() {
		puts++
		must.Succeed(t, f.ref.PutBlock(t.Context(), PositionID(puts), Body{Last: []byte("more")}, Conditions{}))
	})
	if err != nil || len(list.Committed) != 30 || len(list.Uncommitted) != 0 || puts < 3 {
		t.Errorf("after %d steps it got %v, and %v", puts, list, err)
	}
}
