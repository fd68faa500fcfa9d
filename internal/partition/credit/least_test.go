package credit

import (
	"testing"
	"time"
)

func TestTheLeastGrantAdmitsOneRequestAndKeepsItsEcho(t *testing.T) {
	const now = time.Second
	ample := NewGrant(1<<20, false) | clockField.wrap(int64(now)) | markField.wrap(1<<20)
	least, w := ample.Least(), NewWindow(Writes)
	w.Hear(least, true, now)
	if first, second := (Claim{Key: 1}), (Claim{Key: 2}); !w.TryEnter(&first, now) || w.TryEnter(&second, now) {
		t.Error("the window does not hold exactly one request")
	}
	if clockField.decode(least) != clockField.decode(ample) || markField.decode(least) != markField.decode(ample) {
		t.Error("its time or its mark has changed")
	}
}
