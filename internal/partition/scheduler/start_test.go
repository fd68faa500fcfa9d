package scheduler

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/admission"
	"strake/internal/loop"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/test/must"
)

// blocking counts tasks that run until their test ends.
type blocking struct {
	t                *testing.T
	begun, overloads atomic.Int32
}

type blockingTask struct {
	*blocking
	ticket *Ticket
}

func (b blockingTask) Run() {
	if err := b.ticket.Detach(); err != nil {
		b.Refuse(err)
		return
	}
	b.begun.Add(1)
	<-b.t.Context().Done()
}

func (b *blocking) Refuse(err error) {
	if rpc.CodeOf(err) == rpc.Busy {
		b.overloads.Add(1)
	}
}

func (b *blocking) start(s *Scheduler, in partition.RangeID, key string) {
	e := request(key, 1)
	e.Assignment.Range = in
	ticket := must.Get(s.enter(e))
	ticket.Start(blockingTask{b, &ticket})
}

// occupant is another tenant's work. It holds up the controller that admits it until it is closed.
type occupant chan struct{}

func (o occupant) Admitted(error) { <-o }

func (o occupant) submit(s *Scheduler, cost time.Duration) {
	s.controller.Submit(admission.Work{Class: admission.Command, Tenant: "occupant", Cost: int64(cost)}, o)
}

// newBusy returns a scheduler whose processors are all taken until the occupant is closed.
func newBusy(t *testing.T) (*Scheduler, occupant) {
	s, o := New(loop.New(), admission.New(), maxPoolBytes), make(occupant)
	for tries := 0; s.controller.TryAdmit(admission.Command, time.Hour); tries++ {
		if tries == 10_000 {
			close(o)
			t.Fatal("the processors are never all taken")
		}
		o.submit(s, commandCost)
		synctest.Wait()
	}
	return s, o
}

// A range that has just opened starts all that it has held at once.
func TestARangesBacklogIsTakenInStepsAndHoldsUpNoOtherRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobs, turns = 1000, 10
		s, first := newBusy(t)
		backlog, neighbour := &blocking{t: t}, &blocking{t: t}
		for i := range jobs {
			backlog.start(s, 1, fmt.Sprint("account/", i))
		}
		neighbour.start(s, 2, "account/neighbour")
		second := make(occupant)
		first.submit(s, turns*commandCost)
		second.submit(s, commandCost)
		if synctest.Wait(); backlog.begun.Load() > 0 {
			t.Errorf("%d commands have begun with no processor free", backlog.begun.Load())
		}
		close(first)
		if synctest.Wait(); backlog.begun.Load() > 2*turns || neighbour.begun.Load() != 1 {
			t.Errorf("in %d turns, %d of the backlog have begun, and %d of the other range", turns, backlog.begun.Load(), neighbour.begun.Load())
		}
		close(second)
		if synctest.Wait(); backlog.begun.Load() != jobs {
			t.Errorf("%d commands that block have kept the rest from beginning", backlog.begun.Load())
		}
	})
}

func TestACommandThatHasWaitedTooLongIsRefusedAndNotRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, o := newBusy(t)
		late := &blocking{t: t}
		late.start(s, 1, "account/key")
		time.Sleep(4 * time.Second)
		close(o)
		if synctest.Wait(); late.begun.Load() != 0 || late.overloads.Load() != 1 {
			t.Errorf("it was run %d times, and refused for overload %d times", late.begun.Load(), late.overloads.Load())
		}
	})
}

func TestCommandsThatBlockAreCountedWithTheirStacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const poolBytes, jobs, stackBytes = 24 << 20, 4000, 16 << 10
		s, crowd, other := New(loop.New(), admission.New(), poolBytes), &blocking{t: t}, &blocking{t: t}
		for i := range jobs {
			crowd.start(s, 1, fmt.Sprint("account/", i))
			synctest.Wait()
		}
		other.start(s, 1, "other/key")
		synctest.Wait()
		if begun := crowd.begun.Load(); begun*stackBytes > poolBytes || begun+crowd.overloads.Load() != jobs || other.begun.Load() != 1 {
			t.Errorf("%d of a crowd have begun and %d were refused, and %d of another account has begun", begun, crowd.overloads.Load(), other.begun.Load())
		}
	})
}

// A range's commands pile up while it opens, and while its disks or its log stall.
func TestStalledRangesLeaveRoomForTheAccountsOtherRanges(t *testing.T) {
	for name, running := range map[string]bool{"held": false, "running": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const poolBytes, jobs, stalledRanges, few = 12 << 20, 4000, 2, 8
				s := New(loop.New(), admission.New(), poolBytes)
				offer := func(in partition.RangeID, account string, jobs int) (taken int) {
					task := &blocking{t: t}
					for i := range jobs {
						e := request(fmt.Sprint(account, "/", in, "-", i), 1)
						e.Assignment.Range = in
						if ticket, err := s.enter(e); err == nil {
							if taken++; running {
								ticket.Start(blockingTask{task, &ticket})
								synctest.Wait()
								ticket.Leave() // So that only the stacks are short.
							}
						}
					}
					return taken - int(task.overloads.Load())
				}
				for in := range partition.RangeID(stalledRanges) {
					offer(1+in, "account", jobs)
				}
				if own, other := offer(9, "account", few), offer(1, "other", 4*few); own != few || other != 4*few {
					t.Errorf("it took %d of %d for a healthy range, and %d of %d for another account", own, few, other, 4*few)
				}
			})
		})
	}
}
