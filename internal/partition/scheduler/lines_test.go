package scheduler

import (
	"slices"
	"testing"
	"testing/synctest"

	"strake/internal/admission"
	"strake/internal/loop"
	"strake/test/must"
)

type runFunc func()

func (f runFunc) Run()           { f() }
func (runFunc) Refuse(err error) { panic(err) }

func TestTasksTakeTurnsInOrderAndOneThatDetachesHoldsUpNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tasks = 4 * turnsPerRun
		s := New(loop.New(), admission.New(), maxPoolBytes)
		var order []int // The race detector watches it.
		for i := range tasks {
			ticket := must.Get(s.enter(request("account/key", 1)))
			ticket.StartInTurn(runFunc(func() {
				order = append(order, i)
				if i%(turnsPerRun+5) == 0 && ticket.Detach() == nil {
					<-t.Context().Done()
				}
			}))
		}
		synctest.Wait()
		if len(order) != tasks || !slices.IsSorted(order) || lanesOf(s) > 0 {
			t.Errorf("they ran in the order %v, and %d lanes are left", order, lanesOf(s))
		}
	})
}

func lanesOf(s *Scheduler) (lanes int) {
	for i := range s.lines {
		lanes += len(s.lines[i].lanes)
	}
	return lanes
}
