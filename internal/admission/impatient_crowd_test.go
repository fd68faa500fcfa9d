package admission

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"strake/test/known"
)

// dialers are clients that have one attempt at a time. One that gives an attempt up loses its connection, and dials again.
// As in a front-end, the processor accepts connections as they come, and only their requests wait for the controller.
type dialers struct {
	*node
	timeout, acceptCost time.Duration
	attempts            []*dialerAttempt // By their deadlines.
	unaccepted          []*dialerAttempt
	sent                uint64
	completed           int
}

type dialerAttempt struct {
	deadline time.Time
	answered bool
}

func (d *dialers) begin() *dialerAttempt {
	a := &dialerAttempt{deadline: time.Now().Add(d.timeout)}
	d.attempts = append(d.attempts, a)
	return a
}

func (d *dialers) send(a *dialerAttempt) {
	d.sent++
	asked := time.Now()
	d.Submit(Work{Class: Request, Tenant: "crowd", Flow: d.sent, Cost: int64(testCost), Deadline: a.deadline}, waiterFunc(func(err error) {
		waited := time.Since(asked)
		if err == nil {
			time.Sleep(testCost)
		}
		switch {
		case time.Now().Before(a.deadline):
			if a.answered = true; err == nil {
				d.completed++
			}
			d.send(d.begin())
		case err == nil:
			d.NoteWaste(waited)
		}
	}))
}

// runFor plays the processor. Refusals cost it nothing here, so only accepting can take its time from the requests.
func (d *dialers) runFor(length time.Duration) {
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(testCost) {
		for len(d.attempts) > 0 && !time.Now().Before(d.attempts[0].deadline) {
			if !d.attempts[0].answered {
				d.unaccepted = append(d.unaccepted, d.begin())
			}
			d.attempts = d.attempts[1:]
		}
		for _, a := range d.unaccepted {
			time.Sleep(d.acceptCost)
			d.send(a)
		}
		d.unaccepted = nil
		announce(d.decide(nil, time.Now()))
	}
}

func TestClientsThatGiveUpAndDialAgainLeaveTimeToServeThem(t *testing.T) {
	const clients, length = 3000, time.Second
	const backlog, capacity = clients * testCost, int(length / testCost)
	shortfall := func(timeout, acceptCost time.Duration) (err error) {
		synctest.Test(t, func(*testing.T) {
			d := &dialers{node: newNode(), timeout: timeout, acceptCost: acceptCost}
			for range clients {
				d.send(d.begin())
			}
			d.runFor(length)
			d.completed = 0
			if d.runFor(length); d.completed < capacity/2 {
				err = fmt.Errorf("with timeouts of %v and a backlog of %v, %d requests were completed, of a possible %d", timeout, backlog, d.completed, capacity)
			}
		})
		return err
	}
	if err := shortfall(time.Minute, testCost); err != nil {
		t.Errorf("patient clients: %v", err)
	}
	if err := shortfall(backlog/2, 0); err != nil {
		t.Errorf("connections that cost nothing: %v", err)
	}
	known.Bug(t, "impatient-crowd-collapses", shortfall(backlog/2, testCost))
}
