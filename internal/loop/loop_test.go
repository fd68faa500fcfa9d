package loop

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func newTask(g *Group, stage Stage, run func()) *Task {
	t := new(Task)
	t.Init(g, stage, Func(func(time.Time) { run() }))
	return t
}

// onBothDrivers runs a test on the process's group, and on a portable one in virtual time.
func onBothDrivers(t *testing.T, test func(*testing.T, *Group)) {
	t.Run("shared", func(t *testing.T) { test(t, Shared()) })
	t.Run("portable", func(t *testing.T) { synctest.Test(t, func(t *testing.T) { test(t, New()) }) })
}

func TestATaskRunsAfterEveryWakeAndNeverTwiceAtOnce(t *testing.T) {
	onBothDrivers(t, func(t *testing.T, g *Group) {
		const tasks, wakers, wakes = 20, 4, 500
		var all sync.WaitGroup
		for i := range tasks {
			var asked atomic.Int32
			runs, seenAll := 0, sync.OnceFunc(all.Done) // The race detector watches runs.
			all.Add(1)
			task := newTask(g, Stage(i)%stageCount, func() {
				runs++
				if asked.Load() == wakers*wakes {
					seenAll()
				}
			})
			for range wakers {
				all.Go(func() {
					for range wakes {
						asked.Add(1)
						task.Wake()
						if rand.IntN(100) == 0 {
							time.Sleep(time.Microsecond) // So that the loops sleep too.
						}
					}
				})
			}
		}
		all.Wait()
	})
}

func TestATaskThatWaitsHoldsUpNoOther(t *testing.T) {
	onBothDrivers(t, func(t *testing.T, g *Group) {
		var waiting, ended sync.WaitGroup
		release := make(chan struct{})
		for range g.maxLoops + 2 {
			waiting.Add(1)
			ended.Add(1)
			newTask(g, Work, func() {
				waiting.Done()
				<-release
				ended.Done()
			}).Wake()
		}
		waiting.Wait()
		newTask(g, Work, func() { close(release) }).WakeBy(time.Now().Add(10 * time.Millisecond))
		ended.Wait()
	})
}

func TestACrowdOfTasksThatWaitHoldsOthersUpBrieflyAndNotAtAllIfTheyDetach(t *testing.T) {
	const crowd, doublings = 128, 8
	for detach, longest := range map[bool]time.Duration{true: 0, false: doublings * watchdogInterval} {
		synctest.Test(t, func(t *testing.T) {
			g, start, release := New(), time.Now(), make(chan struct{})
			g.maxLoops = 2
			for range crowd {
				var task *Task
				task = newTask(g, Work, func() {
					if detach {
						task.Detach()
					}
					<-release
				})
				task.Wake()
			}
			newTask(g, Work, func() { close(release) }).Wake()
			<-release
			if waited := time.Since(start); waited > longest {
				t.Errorf("with detach %t, the last task waited %v", detach, waited)
			}
		})
	}
}

func TestATaskThatIsWokenWhileDetachedRunsAgainAfterwards(t *testing.T) {
	onBothDrivers(t, func(t *testing.T, g *Group) {
		runs, done := 0, make(chan struct{})
		var task *Task
		task = newTask(g, Work, func() {
			if runs == 3 {
				close(done)
				return
			}
			task.Detach()
			task.Wake()
			time.Sleep(time.Millisecond)
			runs++
		})
		task.Wake()
		<-done
	})
}

func TestATimerIsNeverEarly(t *testing.T) {
	onBothDrivers(t, func(t *testing.T, g *Group) {
		var all sync.WaitGroup
		for range 100 {
			due := time.Now().Add(rand.N(20 * time.Millisecond))
			all.Add(1)
			newTask(g, Work, func() {
				defer all.Done()
				if early := time.Until(due); early > 0 {
					t.Errorf("a timer was %v early", early)
				}
			}).WakeBy(due)
		}
		all.Wait()
	})
}

func TestATimerKeepsTheEarliestTimeUntilItIsStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, ran := time.Now(), make(chan time.Duration, 9)
		task := newTask(New(), Work, func() { ran <- time.Since(start) })
		for _, seconds := range []time.Duration{3, 1, 2} {
			task.WakeBy(start.Add(seconds * time.Second))
		}
		if got := <-ran; got != time.Second {
			t.Errorf("it ran after %v", got)
		}
		task.WakeBy(start.Add(5 * time.Second))
		task.StopTimer()
		time.Sleep(time.Minute)
		if len(ran) > 0 {
			t.Errorf("it ran again after %v", <-ran)
		}
	})
}

func (q *runQueue) wake(t *Task) {
	if t.state.Swap(woken) == 0 {
		q.push(t, t.stage, t.ranIn)
	}
}

// runPass takes and finishes the tasks of one pass, each of which lasts for took, and returns their stages.
func runPass(q *runQueue, now *time.Time, took time.Duration, run func(*Task)) (stages []Stage) {
	q.beginPass(*now)
	for b := new(batch); q.take(b, 1, *now); {
		for t := b.claim(); t != nil; t = b.claim() {
			t.state.Store(0)
			t.ranIn = b.pass
			run(t)
			stages, *now = append(stages, t.stage), now.Add(took)
		}
	}
	return stages
}

func TestAPassSendsOnceBeforeItsWorkAndOnceAfterAllOfIt(t *testing.T) {
	var q runQueue
	wake := q.wake
	commit, send := &Task{stage: Commit}, &Task{stage: Send}
	for _, task := range []*Task{{stage: Intake}, {stage: Intake}, {stage: Receive}} {
		wake(task)
	}
	got := runPass(&q, new(time.Time), time.Microsecond, func(task *Task) {
		switch task.stage {
		case Receive:
			wake(send)
			fallthrough
		case Intake:
			wake(&Task{stage: Work})
		case Work:
			wake(commit)
		case Commit:
			wake(send)
		}
	})
	if want := []Stage{Receive, Send, Work, Intake, Intake, Work, Work, Commit, Send}; !slices.Equal(got, want) {
		t.Errorf("got stages %v, want %v", got, want)
	}
}

func TestEndlessWorkStarvesNoStage(t *testing.T) {
	var q runQueue
	for stage := range stageCount {
		q.wake(&Task{stage: stage})
	}
	for now := new(time.Time); now.Sub(time.Time{}) < time.Second; {
		began := *now
		ran := runPass(&q, now, 10*time.Microsecond, func(task *Task) {
			if task.stage == Work {
				task = &Task{stage: Work}
			}
			q.wake(task)
		})
		if len(slices.Compact(ran)) != int(stageCount) || now.Sub(began) > 2*maxPass {
			t.Fatalf("a pass of %v ran stages %v", now.Sub(began), ran)
		}
	}
}

func TestLoopsJoinForABacklogAndLeaveAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tasks, loops, taskTime = 1000, 4, 100 * time.Microsecond
		g, start := New(), time.Now()
		g.maxLoops = loops
		var all sync.WaitGroup
		for range tasks {
			all.Add(1)
			newTask(g, Work, func() {
				time.Sleep(taskTime) // It stands for computing, which takes no virtual time.
				all.Done()
			}).Wake()
		}
		all.Wait()
		if took, least := time.Since(start), tasks*taskTime/loops; took < least || took > least*11/10 {
			t.Errorf("the backlog took %v, and %d loops need %v", took, loops, least)
		}
		synctest.Wait()
		if len(g.loops) > 0 {
			t.Errorf("%d loops are left", len(g.loops))
		}
	})
}

func TestALoopThatHangsAmidABacklogIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tasks, loops, taskTime = 2000, 2, 100 * time.Microsecond
		g, start := New(), time.Now()
		g.maxLoops = loops
		var all sync.WaitGroup
		for i := range tasks {
			all.Add(1)
			newTask(g, Work, func() {
				time.Sleep(taskTime)
				all.Done()
				if i == tasks/10 {
					<-t.Context().Done()
				}
			}).Wake()
		}
		all.Wait()
		if took, least := time.Since(start), tasks*taskTime/loops; took > least*11/10 {
			t.Errorf("the backlog took %v, and %d loops need %v", took, loops, least)
		}
	})
}

func TestTasksThatArePutBackKeepTheirPlaces(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var q runQueue
	var b batch
	var want []*Task
	q.beginPass(time.Time{})
	for range 10_000 {
		for range random.IntN(7) {
			want = append(want, new(Task))
			q.push(want[len(want)-1], Work, 0)
		}
		if !q.take(&b, 1+random.IntN(3), time.Time{}) {
			continue
		}
		for range random.IntN(b.count + 1) {
			if b.claim() != want[0] {
				t.Fatal("a task has lost its place")
			}
			want = want[1:]
		}
		for range 1 + random.IntN(2) { // A loop that is stuck may yet detach.
			q.putBack(&b)
		}
		if b.claim() != nil || q.waiting != len(want) {
			t.Fatalf("%d tasks wait, of %d, or one is still in its batch", q.waiting, len(want))
		}
	}
}

func TestLoopsAreLimitedOnlyWhileTheyWaitForCores(t *testing.T) {
	const most = 12
	limit, usage := loopLimit{loops: most, most: most}, loopUsage{}
	for _, step := range []struct{ cores, fewest, greatest int }{{32, most, most}, {8, 7, 9}, {1, most / 2, most / 2}, {32, most, most}} {
		for range most {
			usage.at = usage.at.Add(limitInterval)
			usage.inTasks += time.Duration(limit.loops) * limitInterval
			usage.processor += time.Duration(min(limit.loops, step.cores)) * limitInterval
			limit.review(usage)
		}
		if limit.loops < step.fewest || limit.loops > step.greatest {
			t.Errorf("%d cores have %d loops", step.cores, limit.loops)
		}
	}
}

func TestLoopsKeepToFewerProcessorsAtOnce(t *testing.T) {
	limit := loopLimit{loops: 32, most: 8}
	if limit.review(loopUsage{at: time.Time{}.Add(limitInterval), inTasks: 105, processor: 100}); limit.loops != 8 {
		t.Errorf("%d loops have %d processors", limit.loops, limit.most)
	}
}

func TestAGroupThatKeepsItsLoopsGivesUpOnlyOne(t *testing.T) {
	for most, want := range map[int]int{1: 1, 2: 2, 8: 7} {
		limit := loopLimit{loops: most, most: most, keepsLoops: true}
		if limit.review(loopUsage{at: time.Time{}.Add(limitInterval), inTasks: 2 * limitInterval, processor: limitInterval}); limit.loops != want {
			t.Errorf("%d of %d loops are left, not %d", limit.loops, most, want)
		}
	}
}

// greedyNeighbour keeps each core that it is offered for a tick of the kernel's.
type greedyNeighbour struct {
	driver
	offers *atomic.Int32
}

func (n greedyNeighbour) offerCore() {
	n.offers.Add(1)
	time.Sleep(4 * time.Millisecond)
}

func TestLoopsThatOfferTheirCoresLoseLittleToAGreedyNeighbour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tasks, loops, taskTime = 8000, 4, 100 * time.Microsecond
		g, start, offers := New(), time.Now(), new(atomic.Int32)
		g.maxLoops, g.driver = loops, greedyNeighbour{g.driver, offers}
		var all sync.WaitGroup
		all.Add(tasks)
		for range tasks {
			newTask(g, Work, func() {
				time.Sleep(taskTime)
				all.Done()
			}).Wake()
		}
		all.Wait()
		if took, least := time.Since(start), tasks*taskTime/loops; took > least*3/2 || offers.Load() == 0 {
			t.Errorf("with %d offers the backlog took %v, and %d loops need %v", offers.Load(), took, loops, least)
		}
		time.Sleep(time.Second) // For the last offers.
	})
}

func TestNoTaskWaitsForOneOfItsBatchThatHasDetached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, start := New(), time.Now()
		var started sync.WaitGroup
		started.Add(maxBatch)
		newTask(g, Receive, func() {
			for range maxBatch {
				var task *Task
				task = newTask(g, Work, func() {
					task.Detach()
					started.Done()
					started.Wait()
				})
				task.Wake()
			}
		}).Wake()
		started.Wait()
		if waited := time.Since(start); waited > 0 {
			t.Errorf("the last task waited %v", waited)
		}
	})
}

type withScarceProcessors struct{ driver }

func (withScarceProcessors) processorsAreScarce() bool { return true }

func TestALoopGivesWayToTheGoroutinesThatItWakesWhileProcessorsAreScarce(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	g, passes, done := New(), 0, make(chan struct{})
	g.driver = withScarceProcessors{g.driver}
	var ran atomic.Bool
	var task *Task
	task = newTask(g, Work, func() {
		passes++
		if passes == 1 {
			go ran.Store(true)
		}
		if ran.Load() {
			close(done)
		} else {
			task.Wake()
		}
	})
	task.Wake()
	<-done
	if passes > 10 {
		t.Errorf("the goroutine waited for %d passes", passes)
	}
}

// BenchmarkWake has two tasks wake each other, in one group or in two. The second is what a hand-over would
// cost if each loop had tasks of its own.
func BenchmarkWake(b *testing.B) {
	for name, other := range map[string]*Group{"one group": Shared(), "two groups": New()} {
		b.Run(name, func(b *testing.B) {
			left, done := b.N, make(chan struct{})
			var tasks [2]*Task
			for i, g := range []*Group{Shared(), other} {
				tasks[i] = newTask(g, Work, func() {
					left--
					if left == 0 {
						close(done)
					} else {
						tasks[1-i].Wake()
					}
				})
			}
			tasks[0].Wake()
			<-done
		})
	}
}
