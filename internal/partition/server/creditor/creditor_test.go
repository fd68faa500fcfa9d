package creditor

import (
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/credit"
)

const budgetBytes = 32 << 20

// asker reserves its credit as soon as it has any.
type asker struct {
	creditor *Creditor
	claim    credit.Claim
	reserved chan<- partition.Reservation
}

func (a *asker) CreditDecided() {
	if a.claim.IsAdmitted() {
		id, _ := a.creditor.Reserve(&a.claim)
		a.reserved <- id
	}
}

type bystander struct{}

func (bystander) CreditDecided() {}

func TestNoMoreIsReservedThanThereIsRoomFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, uploads = 1 << 20, 100
		began, reserved := time.Now(), make(chan partition.Reservation, uploads)
		c := New(budgetBytes, func() time.Duration { return time.Hour + time.Since(began) }, func() time.Duration { return 0 })
		accounts := c.budget.NewAccounts()
		for range uploads {
			a := &asker{creditor: c, reserved: reserved}
			a.claim = credit.Claim{Size: size, Since: c.uptime(), Deadline: 2 * time.Hour, Asks: true, Waiter: a}
			if c.Enter(&a.claim, &accounts[credit.Uploads], credit.Demand{}) == credit.Admitted {
				a.CreditDecided()
			}
		}
		room := len(reserved)
		if room == 0 || room > budgetBytes/size {
			t.Fatalf("it has reserved room for %d uploads", room)
		}

		send := func(size int) (*credit.Claim, credit.Verdict) {
			claim := &credit.Claim{Size: size, Since: c.uptime(), Deadline: c.uptime() + time.Millisecond, Waiter: bystander{}}
			return claim, c.Enter(claim, &accounts[credit.WriteClass(size)], credit.Demand{})
		}
		held := 0
		for range uploads {
			switch _, verdict := send(size); verdict {
			case credit.Admitted:
				t.Fatal("an upload that came unannounced took room that was reserved")
			case credit.Queued:
				held++
			}
		}
		if held > budgetBytes/size {
			t.Errorf("it holds %d uploads that came unannounced", held)
		}
		small, verdict := send(100)
		if verdict != credit.Admitted {
			t.Fatalf("reservations kept out a small request: %v", verdict)
		}
		c.Leave(small, credit.Failed, 0, c.uptime())
		time.Sleep(150 * time.Millisecond) // Those that wait are overdue by then, and no reservation has lapsed.

		id, body := <-reserved, credit.Claim{}
		if !c.Redeem(id, &body, credit.Demand{}) {
			t.Fatal("a body has lost its reservation")
		}
		if c.Cancel(id); len(reserved) != room-1 {
			t.Fatal("an upload's arrival made room for another")
		}
		if c.Leave(&body, credit.Failed, 0, c.uptime()); len(reserved) != room {
			t.Fatalf("one upload left, and %d have room, want %d", len(reserved), room)
		}
		if c.Cancel(<-reserved); len(reserved) != room {
			t.Fatalf("one upload was cancelled, and %d have room, want %d", len(reserved), room)
		}
		if time.Sleep(partition.TransferTime(size) + time.Second); len(reserved) < 2*room {
			t.Errorf("uploads that never came left room for only %d", len(reserved)-room)
		}
		c.lock()
		defer c.mu.Unlock()
		// The server's limit grows while it sees no delay. The range's has not, since nothing was served, and always leaves room for two.
		if now := len(c.reservations); now < room || now > max(room, 2) {
			t.Errorf("once some have lapsed, %d uploads have room, and %d had at first", now, room)
		}
	})
}
