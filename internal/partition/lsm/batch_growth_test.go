package lsm

import "testing"

func TestALargeBatchLeavesFewOutgrownCopies(t *testing.T) {
	var b Batch
	outgrown, value := 0, make([]byte, 30_000)
	for i := range 100 {
		before := cap(b)
		b.Put([]byte{byte(i)}, value)
		if cap(b) != before {
			outgrown += before
		}
	}
	if outgrown > 2*len(b) {
		t.Errorf("a batch of %d bytes outgrew %d", len(b), outgrown)
	}
}
