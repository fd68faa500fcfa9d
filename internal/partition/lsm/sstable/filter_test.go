package sstable

import (
	"fmt"
	"testing"

	"strake/internal/partition/keys"
)

func TestAFilterAdmitsAllItsKeysAndBoundariesHoweverManyThereAre(t *testing.T) {
	key := func(i int) []byte { return keys.AppendRow(fmt.Appendf(nil, "acme/%07d", i/5), fmt.Sprint(i%5)) }
	for _, count := range []int{0, 1, 1000, maxFilteredKeys * 5 / 6, maxFilteredKeys} {
		var set KeySet
		for i := range count {
			set.Add(key(i))
		}
		filter, strangers := set.Filter(), 0
		for i := range count {
			if !filter.Admits(Hash(key(i))) || !filter.Admits(Hash(keys.Boundary(key(i)))) {
				t.Fatalf("of %d keys, number %d or its boundary is not admitted", count, i)
			}
		}
		for i := range 1000 {
			if filter.Admits(Hash(key(count + i))) {
				strangers++
			}
		}
		if isKept := filter.bits != nil; isKept != (count < maxFilteredKeys) || isKept && strangers > 30 {
			t.Errorf("a filter of %d keys has %d bytes, and admits %d strangers in 1,000", count, len(filter.bits), strangers)
		}
	}
}
