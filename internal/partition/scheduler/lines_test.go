package scheduler

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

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
		lanes += s.lines[i].lanes.Len()
	}
	return lanes
}

func TestTasksThatShareARunnerAllRunThoughEachDetaches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tasks = 3*ticketsPerRunner + 1
		loops := loop.New()
		s, crowd, began := New(loops, admission.New(), maxPoolBytes), &blocking{t: t}, time.Now()
		var starter loop.Task // The only loop is running this, so no runner starts meanwhile.
		starter.Init(loops, loop.Receive, loop.Func(func(time.Time) {
			for i := range tasks {
				ticket := must.Get(s.enter(request(fmt.Sprint("account/", i%5), 1)))
				ticket.start(blockingTask{crowd, &ticket}, i%2 == 0)
			}
		}))
		starter.Wake()
		if synctest.Wait(); crowd.begun.Load() != tasks || lanesOf(s) > 0 || time.Since(began) > 0 {
			t.Errorf("%d of %d have begun after %v, and %d lanes are left", crowd.begun.Load(), tasks, time.Since(began), lanesOf(s))
		}
	})
}
