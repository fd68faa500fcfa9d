package account

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"strake/internal/partition"
	"strake/internal/rpc"
)

// storeLarge stores rows of random sizes that come to about so many bytes, and returns their names in order.
func storeLarge(t *testing.T, g Registry, random *rand.Rand, total int) (names []string) {
	s, err := Load(t.Context(), g.Executor, Snapshot{})
	for expect(t, err, ""); total > 0; s.Version++ {
		r := record{Name: fmt.Sprintf("tenant%03d", len(names)), CopySources: []string{strings.Repeat("x", random.IntN(2<<20))}}
		expect(t, s.store(t.Context(), g.Executor, r), "")
		names, total = append(names, r.Name), total-len(r.CopySources[0])
	}
	return names
}

func TestAccountsOfAnySizeAreLoadedAtOneVersion(t *testing.T) {
	for seed, total := range []int{1, pageBytes, 2*pageBytes + 1, rpc.MaxBodyBytes + 1} {
		rows, g := newRegistry()
		names := storeLarge(t, g, rand.New(rand.NewPCG(uint64(seed), 0)), total)
		pages, changed := 0, false
		rows.Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
			if pages++; pages == 2 { // A row that has been read already changes.
				changed = true
				expect(t, Snapshot{Version: uint64(len(names))}.store(t.Context(), rows, record{Name: names[0], Quota: 7}), "")
			}
			reply, err := run()
			if len(reply) > rpc.MaxBodyBytes {
				t.Fatalf("a reply has %d bytes", len(reply))
			}
			return reply, err
		}
		s, err := Load(t.Context(), rows, Snapshot{})
		expect(t, err, "")
		all := s.Accounts(nil)
		if !slices.EqualFunc(all, names, func(a Account, name string) bool { return a.Name == name }) || changed != (all[0].Quota == 7) {
			t.Errorf("of %d bytes in %d accounts, %d were loaded, the first with the quota %d", total, len(names), len(all), all[0].Quota)
		}
	}
}
