package records

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/lsm"
	"strake/internal/partition/server/rangetime"
	"strake/internal/stream"
)

// randomRecord returns a record, and that record without the puts and deletes outside the bounds.
func randomRecord(random *rand.Rand, text func() []byte, bounds keys.Interval) (whole, own Record) {
	whole = Record{At: rangetime.Moment{Run: rangetime.Ticks(1 + random.IntN(5)), Offset: random.Int64N(5)}, Reply: text(), Attempt: partition.AttemptID(random.Uint64())}
	if random.IntN(5) == 0 {
		whole.MinVersion = partition.Guard{Scope: "scope", Version: random.Uint64()}
	}
	own = whole
	for range random.IntN(5) {
		var write lsm.Batch
		key, isDiscard := text(), random.IntN(10) == 0
		if isDiscard {
			write.Discard(keys.Interval{Start: key, End: text()})
		} else if random.IntN(2) == 0 {
			write.Put(key, text())
		} else {
			write.Delete(key)
		}
		whole.Batch = append(whole.Batch, write...)
		if isDiscard || bounds.Contains(key) {
			own.Batch = append(own.Batch, write...)
		}
	}
	return whole, own
}

func latestTimes(t *testing.T, log [][]byte) (latest [2]rangetime.Ticks) {
	for _, encoded := range log {
		record, err := Parse(encoded)
		if err != nil {
			t.Fatal(err)
		}
		latest = [...]rangetime.Ticks{max(latest[0], record.At.Run), max(latest[1], record.At.Timestamp())}
	}
	return latest
}

func TestSiftingLeavesAPartItsOwnWritesAndTheLatestTimes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	text := func() []byte { return bytes.Repeat([]byte{byte('a' + random.IntN(6))}, random.IntN(3)) }
	for range 2000 {
		bounds := keys.Interval{Start: text(), End: text()}
		var log [][]byte
		var owns []Record
		for range random.IntN(10) {
			whole, own := randomRecord(random, text, bounds)
			log, owns = append(log, append(whole.AppendHead(nil), whole.Batch...)), append(owns, own)
		}
		sifted, before := slices.Clone(log), slices.Concat(log...)
		if err := Sift(sifted, stream.Keys(bounds)); err != nil || !bytes.Equal(slices.Concat(log...), before) || latestTimes(t, sifted) != latestTimes(t, log) {
			t.Fatalf("%q within %v gave %q, %v", log, bounds, sifted, err)
		}
		times := 0
		for i, own := range owns {
			if len(own.Batch) == 0 && own.MinVersion.Scope == "" {
				if len(sifted[i]) == 0 {
					continue
				}
				own, times = Record{At: own.At}, times+1
			}
			if !bytes.Equal(sifted[i], append(own.AppendHead(nil), own.Batch...)) || times > 2 {
				t.Fatalf("record %d of %q within %v became %q", i, log, bounds, sifted[i])
			}
			if Sift([][]byte{log[i][:len(log[i])-1]}, stream.Keys(bounds)) == nil {
				t.Fatalf("%q was taken without its last byte", log[i])
			}
		}
	}
}
