package lobby

import (
	"testing"
	"testing/synctest"
	"time"
)

type visitor struct {
	Place
	closed bool
}

func (v *visitor) Close() error { v.closed = true; return nil }

func TestThoseWhoStayMakeWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New(1)
		arrive := func(wantWait time.Duration) *visitor {
			t.Helper()
			v, began := new(visitor), time.Now()
			l.MakeRoom()
			l.Enter(&v.Place, v)
			if waited := time.Since(began); waited != wantWait {
				t.Errorf("a newcomer waited %v, want %v", waited, wantWait)
			}
			return v
		}
		trusted := arrive(0)
		l.Leave(&trusted.Place)
		first, second, third := arrive(0), arrive(grace), arrive(briefGrace)
		if trusted.closed || !first.closed || !second.closed || third.closed {
			t.Errorf("closed: %t, %t, %t, %t", trusted.closed, first.closed, second.closed, third.closed)
		}
		l.Leave(&third.Place)
		time.Sleep(waryFor)
		arrive(0)
		arrive(grace)
	})
}
