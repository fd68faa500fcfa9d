package load

import (
	"sync/atomic"

	"strake/internal/tools/chaos/history"
)

// workload is the tasks on one family of objects.
type workload struct {
	family history.Family
	share  int // Of the tasks.
	cost   int // About how many requests one task makes.
	run    func(*task)

	slots          []slot
	tasksAtOnce    int64 // In one slot.
	tasksPerObject int64 // After so many a slot moves on to a fresh object; 0 for never.
	readBack       func(*task)
}

// slot is a place in the key space.
type slot struct{ running, begun atomic.Int64 }

func newWorkloads(slotCount int) []*workload {
	slots := func(n int) []slot { return make([]slot, n) }
	return []*workload{
		{
			family: history.Rows, share: 120, cost: 2, run: (*task).useRows,
			slots: slots(slotCount), tasksAtOnce: 5, tasksPerObject: 1000, readBack: (*task).readWholePartition,
		},
		{
			family: history.Blobs, share: 40, cost: 2, run: (*task).useBlob,
			slots: slots(slotCount), tasksAtOnce: 5, tasksPerObject: 1000, readBack: insisting((*task).getBlob),
		},
		{
			family: history.Leases, share: 25, cost: 1, run: (*task).useLease,
			slots: slots(slotCount), tasksAtOnce: 4, tasksPerObject: 1000, readBack: insisting((*task).getBlob),
		},
		{
			family: history.Appends, share: 25, cost: 1, run: (*task).useAppendBlob,
			slots: slots(slotCount), tasksAtOnce: 8, tasksPerObject: 100, readBack: insisting((*task).readAppendBlob),
		},
		{
			family: history.Pages, share: 15, cost: 1, run: as(pageTask.usePageBlob),
			slots: slots(slotCount), tasksAtOnce: 4, tasksPerObject: 1000, readBack: insisting(func(t *task) history.Op { return pageTask{t}.readPageBlob() }),
		},
		{
			family: history.Queues, share: 60, cost: 2, run: as(queueTask.useQueue),
			slots: slots(slotCount), tasksAtOnce: 8, readBack: as(queueTask.drainQueue),
		},
		{
			family: history.Copies, share: 3, cost: 7, run: (*task).useCopies,
			slots: slots(slotCount), tasksAtOnce: 2, tasksPerObject: 1,
		},
		{
			family: history.Names, share: 1, cost: 30, run: (*task).useName,
			slots: slots(slotCount), tasksAtOnce: 1, tasksPerObject: 1,
		},
		{
			family: history.Listings, share: 30, cost: 2, run: (*task).useListing,
			slots: slots(len(listings)), tasksAtOnce: 64, readBack: (*task).readListing,
		},
	}
}

// newRaces returns the workloads in which each task is a few clients, with an object to themselves.
func newRaces(slotCount int) []*workload {
	return []*workload{
		{
			family: history.Lapses, share: 1, cost: 18, run: (*task).outlastLease,
			slots: make([]slot, slotCount), tasksAtOnce: 4, tasksPerObject: 1, readBack: insisting((*task).getBlob),
		},
		{
			family: history.Files, share: 2, cost: 18, run: as(fileTask.raceOnFiles),
			slots: make([]slot, slotCount), tasksAtOnce: 2, tasksPerObject: 1, readBack: as(fileTask.readFiles),
		},
	}
}

// as runs a method of one workload's kind of task.
func as[Kind ~struct{ *task }](run func(Kind)) func(*task) {
	return func(t *task) { run(Kind{t}) }
}

// insisting makes a read-back of one attempt, which is repeated until it is answered.
func insisting(attempt func(*task) history.Op) func(*task) {
	return func(t *task) { t.insist(func() history.Op { return attempt(t) }) }
}

func (w *workload) generationOf(task int64) int64 {
	if w.tasksPerObject == 0 {
		return 0
	}
	return task / w.tasksPerObject
}
