package admission

import (
	"testing"
	"testing/synctest"
	"time"
)

type visitor struct {
	*Connection
	closed bool
}

func (v *visitor) Close() error { v.closed = true; return nil }

func arrive(t *testing.T, s *Connections, wantWait time.Duration) *visitor {
	t.Helper()
	v, began := new(visitor), time.Now()
	v.Connection = s.Admit(v)
	if waited := time.Since(began); waited < wantWait || waited > wantWait+sweepInterval {
		t.Errorf("a newcomer waited %v, want %v", waited, wantWait)
	}
	return v
}

func TestAnonymousConnectionsMakeWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewConnections(10, 1)
		trusted, signed := arrive(t, s, 0), new(visitor)
		trusted.Leave()
		s.Admit(signed).Identify("account")
		first, second, third := arrive(t, s, 0), arrive(t, s, grace), arrive(t, s, grace/4)
		if trusted.closed || signed.closed || !first.closed || !second.closed || third.closed {
			t.Errorf("closed: %t, %t, %t, %t, %t", trusted.closed, signed.closed, first.closed, second.closed, third.closed)
		}
		third.Leave()
		time.Sleep(2 * grace)
		arrive(t, s, 0)
		arrive(t, s, grace)
	})
}

func TestEndlessTransfersCannotHoldEveryConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewConnections(8, 8)
		for range s.limit {
			v := arrive(t, s, 0)
			v.Identify("account")
			v.Begin(time.Now())
		}
		arrive(t, s, transferGrace)
	})
}

func TestRoomIsMadeAtTheExpenseOfTheHeaviestTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewConnections(8, 8)
		victim := arrive(t, s, 0)
		victim.Identify("victim")
		for range s.limit - 1 {
			arrive(t, s, 0).Identify("hog")
		}
		if arrive(t, s, grace); victim.closed {
			t.Error("the victim's only connection was closed")
		}
	})
}

// Its client is sending the next request just then, and would get no answer.
func TestAConnectionIsNotClosedAsIdleJustAfterASlowAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewConnections(1, 1)
		v := arrive(t, s, 0)
		v.Identify("account")
		v.Begin(time.Now())
		time.Sleep(MaxWait)
		v.End(time.Now())
		arrive(t, s, grace)
	})
}

func TestTheLongerNewcomersWaitTheMoreConnectionsYield(t *testing.T) {
	for waited, want := range map[time.Duration]int{0: 0, MaxWait / 2: 50, MaxWait: 100} {
		synctest.Test(t, func(t *testing.T) {
			s := NewConnections(1, 2)
			member := arrive(t, s, 0)
			member.Identify("account")
			member.Begin(time.Now())
			if member.MustYield(true) {
				t.Error("a connection yields though nobody waits")
			}
			go s.AdmitSince(new(visitor), time.Now().Add(-waited))
			synctest.Wait()
			const answers = 10_000
			yields := 0
			for range answers {
				if member.MustYield(false) {
					yields++
				}
			}
			if percent := yields * 100 / answers; percent < want-10 || percent > want+10 || !member.MustYield(true) {
				t.Errorf("after a wait of %v, %d%% of answers end their connections, and not %d%%", waited, percent, want)
			}
			member.Leave()
		})
	}
}
