package admission

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

// hasty clients give a request up after a timeout, and send another.
type hasty struct {
	*node
	timeout            time.Duration
	completed, refused int
}

func (h *hasty) ask() {
	const answerTime = 20 * time.Millisecond
	asked := time.Now()
	h.Submit(Work{Class: Request, Tenant: "crowd", Flow: rand.Uint64(), Cost: int64(5 * testCost), Deadline: asked.Add(h.timeout)}, waiterFunc(func(err error) {
		switch waited := time.Since(asked); {
		case err != nil:
			h.refused++
		case waited+answerTime > h.timeout:
			h.NoteWaste(waited)
		default:
			h.completed++
		}
	}))
}

// runAt offers so many times what the node can do, and returns how much that is.
func (h *hasty) runAt(times int, length time.Duration) (capacity int) {
	h.completed, h.refused = 0, 0
	h.run(length, func() {
		time.Sleep(9 * testCost)
		for range times {
			h.ask()
		}
	})
	return int(length / (10 * testCost))
}

func TestClientsWithShortTimeoutsAreNotAllServedJustTooLate(t *testing.T) {
	for _, timeout := range []time.Duration{200 * time.Millisecond, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			h := &hasty{node: newNode(), timeout: timeout}
			if capacity := h.runAt(2, 3*wasteMemory); h.completed < capacity*85/100 {
				t.Errorf("with timeouts of %v, %d requests were completed, of a possible %d", timeout, h.completed, capacity)
			}
			h.timeout = time.Minute
			h.runAt(0, wasteMemory)
			if h.runAt(2, MaxWait); h.refused > 0 {
				t.Errorf("after timeouts of %v, %d clients with long ones were refused", timeout, h.refused)
			}
		})
	}
}

func TestAFewClientsThatLeaveGetNobodyRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &hasty{node: newNode(), timeout: time.Minute}
		h.runAt(2, time.Second)
		for range 50 {
			h.NoteWaste(time.Second / 2)
		}
		if h.runAt(1, time.Second); h.refused > 0 {
			t.Errorf("%d were refused", h.refused)
		}
	})
}
