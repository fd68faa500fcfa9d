package halt

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"strake/internal/object/objecttest"
	"strake/internal/stream"
	"strake/test/must"
)

func TestHaltsFollowOneAnotherWhateverStepsComeLate(t *testing.T) {
	random, now := rand.New(rand.NewPCG(1, 2)), time.Unix(1e9, 0)
	var r Record
	var least uint64
	numbers := []uint64{0}
	for range 20_000 {
		now = now.Add([]time.Duration{0, 0, TurnLife / 2, TurnLife, stream.PinDuration / 2}[random.IntN(5)])
		if random.IntN(100) == 0 {
			least = r.Number + random.Uint64N(100)
		}
		s := step{Action: action(random.IntN(int(end) + 1)), Number: numbers[max(0, len(numbers)-1-random.IntN(2))], Taker: 1 + random.Uint64N(2)}
		s.Result.Number = s.Number * random.Uint64N(2)
		next := r.after(s, now, least)
		switch began := next.Number != r.Number; {
		case began && (next.Number%2 == 0 || next.Number <= max(r.Number, least)):
			t.Fatalf("halt %d follows %d, and the least version is %d", next.Number, r.Number, least)
		case began && r.Open && now.Sub(r.Until.Time()) <= stream.PinDuration:
			t.Fatalf("%+v has replaced %+v", next, r)
		case began:
			numbers = append(numbers, next.Number)
		case next.Open && now.Sub(r.Until.Time()) > stream.PinDuration:
			t.Fatalf("%+v has outlasted its backup's pin", next)
		case next.Open && !r.Open, next.Result.Number < r.Result.Number, next.Taker != r.Taker && now.Before(r.Until.Time()):
			t.Fatalf("%+v makes %+v of %+v", s, next, r)
		}
		r = next
	}
}

func TestAResultIsReadWholeOrNotAtAll(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, size := range []int{1, partBytes, partBytes + 1, 200 * partBytes} {
		store, content := objecttest.NewStore(), make([]byte, size)
		must.Get(random.Read(content))
		h := Halts{store, "account"}
		result := must.Get(h.Store(t.Context(), 1, content))
		if !bytes.Equal(must.Get(h.Load(t.Context(), result)), content) {
			t.Errorf("%d bytes have come back as others", size)
		}
		result.Parts++
		if must.Get(h.Load(t.Context(), result)) != nil {
			t.Error("a result that lacks a part has been read")
		}
		store.Advance(resultLife + time.Second)
		must.Succeed(t, store.Collect(Expire, func() bool { return false }))
		if n := store.Count(prefix); n > 0 {
			t.Errorf("%d parts have not expired", n)
		}
	}
}
