package credit

import (
	"testing"
	"time"
)

func TestTheLeastGrantAdmitsFewRequestsAndKeepsItsEcho(t *testing.T) {
	const now = time.Second
	ample := NewGrant(1<<20, false) | clockField.wrap(int64(now)) | markField.wrap(1<<20)
	least, w := ample.Least(), NewWindow(Writes)
	w.Hear(least, true, now)
	for i := range minClaims + 1 {
		if w.TryEnter(&Claim{Key: uint64(i)}, now) != (i < minClaims) {
			t.Errorf("request %d is judged wrongly", i+1)
		}
	}
	if clockField.decode(least) != clockField.decode(ample) || markField.decode(least) != markField.decode(ample) {
		t.Error("its time or its mark has changed")
	}
}

func TestManyCalmRoutersTogetherGetLittleMoreThanHasBeenServed(t *testing.T) {
	const routers = 20
	b := NewBudget(32 << 20)
	account := &b.NewAccounts()[Writes]
	for i := range 100 { // In one second.
		now, c := time.Second+time.Duration(i)*10*time.Millisecond, &Claim{Size: 1000}
		b.Enter(c, account, Demand{Router: uint32(1 + i%routers), InFlight: c.windowCost()}, now)
		b.Leave(c, Served, 0, now)
		if window := b.Grant(c, now).windowBytes(); i >= routers && window > initialWindowBytes {
			t.Fatalf("each router is granted %d bytes", window)
		}
	}
}
