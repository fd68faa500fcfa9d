package buffer

import "testing"

func TestEverySizeHasOneClassThatWastesLittle(t *testing.T) {
	capacities := map[int]int{}
	for n := minBytes; n <= maxBytes; n += 512 {
		for _, size := range []int{max(n-1, minBytes), n, min(n+1, maxBytes)} {
			class, capacity := classOf(size)
			if known, ok := capacities[class]; class >= len(pools) || capacity < size || capacity > size*5/4 || ok && known != capacity {
				t.Fatalf("%d bytes: class %d with capacity %d", size, class, capacity)
			}
			capacities[class] = capacity
		}
	}
}

func TestGrowKeepsTheBytesAndMovesSeldom(t *testing.T) {
	var b []byte
	moves := 0
	for i := range 1 << 20 {
		before := cap(b)
		b = append(Grow(b, 1), byte(i))
		if cap(b) != before {
			moves++
		}
	}
	for i := range b {
		if b[i] != byte(i) {
			t.Fatalf("byte %d is %d", i, b[i])
		}
	}
	if moves > 40 {
		t.Errorf("it moved %d times", moves)
	}
}
