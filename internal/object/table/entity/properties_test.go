package entity

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
)

// TestPropertiesAreReadAndMergedAsAMapWouldBe has lengths and numbers of one byte and of several, in any order.
func TestPropertiesAreReadAndMergedAsAMapWouldBe(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	draw := func(into map[string]Value) (p Properties) {
		for _, i := range random.Perm(60)[:random.IntN(60)] {
			name := fmt.Sprint("p", i, strings.Repeat("_", 4*i))
			into[name] = []Value{
				{Type: Int64, Int: int64(random.Uint64()) >> random.IntN(64)}, DoubleValue(random.NormFloat64()), BooleanValue(i%2 == 0),
				{Type: String, Bytes: bytes.Repeat([]byte{0xc3}, random.IntN(1<<random.IntN(16))), Verbatim: i%2 == 0},
			}[random.IntN(4)]
			p = p.Append([]byte(name), into[name])
		}
		return p
	}
	for round := range 200 {
		want := map[string]Value{}
		old := draw(want)
		merged := Properties(nil).AppendMerged(old, draw(want))
		for name, v := range merged.All {
			if found, _ := merged.Lookup(name); !reflect.DeepEqual(v, want[string(name)]) || !reflect.DeepEqual(v, found) {
				t.Fatalf("round %d: %s is wrong, or there twice", round, name)
			}
			delete(want, string(name))
		}
		if _, found := merged.Lookup([]byte("absent")); found || len(want) > 0 {
			t.Fatalf("round %d: %d properties are missing, and one that is absent is found: %t", round, len(want), found)
		}
	}
}

func wide(count int) (p Properties) {
	for i := range count {
		p = p.Append(fmt.Append(nil, "Property", i), []Value{{Type: Int32, Int: int64(i)}, {Type: String, Bytes: []byte("in transit")}, DoubleValue(0.5)}[i%3])
	}
	return p
}

func BenchmarkWideEntities(b *testing.B) {
	for _, count := range []int{20, 240} {
		p := wide(count)
		b.Run(fmt.Sprint("look up the last of ", count), func(b *testing.B) {
			for name := fmt.Append(nil, "Property", count-1); b.Loop(); {
				p.Lookup(name)
			}
		})
		b.Run(fmt.Sprint("merge all of ", count), func(b *testing.B) {
			for merged := Properties(nil); b.Loop(); {
				merged = merged[:0].AppendMerged(p, p)
			}
		})
	}
}
