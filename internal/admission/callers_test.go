package admission

import (
	"math/rand/v2"
	"testing"
)

// The bounds are many standard deviations from the shares that so many requests give.
func TestOnlyTheFewRequestsOfLightTenantsCountAsLight(t *testing.T) {
	const requests, rare = 1_000_000, 1000
	for name, c := range map[string]struct {
		heavy        uint32
		least, most  float64 // Of the rare tenant's requests.
		mostOfOthers float64
	}{
		"beside one heavy tenant": {1, 0.9, 1, 0.001},
		"beside two":              {2, 0.9, 1, 0.001},
		"among six":               {6, 0, 0.1, 0.02},
		"among a hundred":         {100, 0, 0.01, 0.001},
	} {
		var s callers
		random, light := rand.New(rand.NewPCG(1, 0)), map[bool]float64{}
		for i := range requests {
			tenant := 1 + random.Uint32N(c.heavy)
			if i%rare == 0 {
				tenant = rare
			}
			if s.note(tenant) {
				light[tenant == rare]++
			}
		}
		ofRare, ofHeavy := light[true]/(requests/rare), light[false]/requests
		if ofRare < c.least || ofRare > c.most || ofHeavy > c.mostOfOthers {
			t.Errorf("%s: %.3f of the rare tenant's requests were light, and %.4f of the others'", name, ofRare, ofHeavy)
		}
	}
}
