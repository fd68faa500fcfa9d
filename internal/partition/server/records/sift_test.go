package records

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/lsm"
	"strake/internal/partition/server/rangetime"
	"strake/internal/stream"
)

func TestSiftingLeavesOutOnlyThePutsAndDeletesOfOtherKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	text := func() []byte { return bytes.Repeat([]byte{byte('a' + random.IntN(6))}, random.IntN(3)) }
	for range 2000 {
		bounds := keys.Interval{Start: text(), End: text()}
		record := Record{
			At: rangetime.Moment{Run: rangetime.Ticks(random.Uint32()), Offset: random.Int64N(2)}, Reply: text(),
			MinVersion: partition.Guard{Scope: string(text()), Version: random.Uint64()}, Attempt: partition.AttemptID(random.Uint64()),
		}
		var all, own lsm.Batch
		for range random.IntN(6) {
			var write lsm.Batch
			key, isKept := text(), false
			switch random.IntN(3) {
			case 0:
				write.Put(key, text())
			case 1:
				write.Delete(key)
			case 2:
				write.Discard(keys.Interval{Start: key, End: text()})
				isKept = true
			}
			if all = append(all, write...); isKept || bounds.Contains(key) {
				own = append(own, write...)
			}
		}
		encoded := append(record.AppendHead(nil), all...)
		if got, err := Sift(nil, encoded, stream.Keys(bounds)); err != nil || !bytes.Equal(got, append(record.AppendHead(nil), own...)) {
			t.Fatalf("%q within %v gave %q, %v", encoded, bounds, got, err)
		}
		if _, err := Sift(nil, encoded[:len(encoded)-1], stream.Keys(bounds)); err == nil {
			t.Fatalf("%q was taken without its last byte", encoded)
		}
	}
}
