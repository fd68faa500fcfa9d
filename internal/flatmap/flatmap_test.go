package flatmap

import (
	"math/rand/v2"
	"testing"
)

func TestAMapAgreesWithGos(t *testing.T) {
	for seed := range uint64(200) {
		random, model := rand.New(rand.NewPCG(seed, 0)), map[uint64]int{}
		scatter = random.Uint64() | 1
		var m Map[int]
		keys := uint64(1) << random.IntN(10)
		for step := range 4000 {
			key, isFilling := random.Uint64N(keys), step/1000%2 == 0
			want, exists := model[key]
			if got := m.Find(key); (got != nil) != exists || exists && *got != want || m.Len() != len(model) {
				t.Fatalf("seed %d, step %d: key %d has %v among %d, and not %d among %d", seed, step, key, got, m.Len(), want, len(model))
			}
			if isFilling == (random.IntN(8) > 0) {
				value, added := m.Add(key)
				if added == exists || *value != want {
					t.Fatalf("seed %d, step %d: key %d was added (%t) with %d, and had %d", seed, step, key, added, *value, want)
				}
				*value, model[key] = step+1, step+1
			} else if exists {
				m.Delete(key)
				delete(model, key)
			}
		}
		for key := range model {
			m.Delete(key)
		}
		if m.Len() != 0 || len(m.slots) > maxIdleSlots {
			t.Fatalf("seed %d: an empty map has %d entries in %d slots", seed, m.Len(), len(m.slots))
		}
	}
}
