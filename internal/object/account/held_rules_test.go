package account

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestEveryAgeComesBackFromAHold(t *testing.T) {
	const year = 365 * 24 * time.Hour
	random, ages := rand.New(rand.NewPCG(1, 2)), []time.Duration{0, time.Millisecond, 92 * year, 93 * year, 200 * year, 201 * year}
	for range 1000 {
		ages = append(ages, time.Duration(random.Int64N(math.MaxInt64)>>random.IntN(40)).Truncate(time.Millisecond))
	}
	for _, age := range ages {
		r := record{RowRules: []RowRule{{Age: age}}}
		isMistaken, isHeld, isHeldTwice := r.setHeld(false), r.setHeld(true), r.setHeld(true)
		if held := r.RowRules[0].Age; isMistaken || isHeldTwice || isHeld != isHeldAge(held) || age > 0 && held < 90*year {
			t.Fatalf("%v is held as %v", age, held)
		}
		if r.setHeld(false); r.RowRules[0].Age != age {
			t.Fatalf("%v comes back as %v", age, r.RowRules[0].Age)
		}
	}
}
