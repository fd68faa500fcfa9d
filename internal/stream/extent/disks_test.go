package extent

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/disk/disktest"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/stream"
)

func TestChooseDisk(t *testing.T) {
	ordinary := func(free int64) candidate { return candidate{working: true, freeBytes: free} }
	quick, failed := candidate{working: true, forLogs: true, freeBytes: 100}, candidate{freeBytes: 100}
	for name, tc := range map[string]struct {
		disks []candidate
		isLog bool
		draw  float64
		want  int
	}{
		"by free space":                {[]candidate{ordinary(10), ordinary(30)}, false, 0.24, 0},
		"which the second has more of": {[]candidate{ordinary(10), ordinary(30)}, false, 0.26, 1},
		"logs share a journal":         {[]candidate{failed, ordinary(10), ordinary(30)}, true, 0.9, 1},
		"on the quick disk":            {[]candidate{ordinary(10), quick}, true, 0, 1},
		"which files keep off":         {[]candidate{quick, ordinary(10)}, false, 0, 1},
		"unless the rest are full":     {[]candidate{ordinary(0), quick}, false, 0, 1},
		"a full disk beats a dead one": {[]candidate{failed, ordinary(0)}, true, 0, 1},
	} {
		if got := chooseDisk(tc.disks, tc.isLog, tc.draw); got != tc.want {
			t.Errorf("%s: got %d, want %d", name, got, tc.want)
		}
	}
}

func (r *rig) attach(name string, memory *disktest.Memory) {
	r.t.Helper()
	tree, err := memory.Mount()
	r.ok(err)
	r.ok(r.node.Attach(Disk{Name: name, FS: tree}))
}

func TestAFailedDiskTakesOnlyItsOwnReplicas(t *testing.T) {
	withRig(t, 1, func(r *rig) {
		call(r, stream.Create, stream.CreateRequest{Manager: 5, Kind: stream.Log, Extents: []stream.ExtentID{1}})
		r.attach("second", disktest.NewMemory(2))
		r.disk.Vanish()
		time.Sleep(maintenanceInterval)
		if got := r.nextHeartbeat(); got.Failed || got.Disks[0].Failure == "" || got.Disks[1].Failure != "" {
			r.t.Fatalf("reported %+v", got)
		}
		call(r, stream.Create, stream.CreateRequest{Manager: 5, Kind: stream.Log, Extents: []stream.ExtentID{2}})
		r.wantStored(2, r.grow(2, nil, 100))
		if got := call(r, stream.Inventory, 5); len(got) != 2 || !got[0].Damaged || got[1].Damaged {
			r.t.Errorf("the inventory is %+v", got)
		}

		r.ok(r.node.Release(""))
		r.node.Detach("")
		r.wantCode("a superseded manager", try(r, stream.Fence, stream.FenceRequest{Manager: 4}), rpc.Fenced)
	})
}

func TestASwappedDiskTrustsNothingOfItsPast(t *testing.T) {
	withRig(t, 1, func(r *rig) {
		r.attach("second", disktest.NewMemory(2))
		time.Sleep(time.Minute)
		r.create(stream.Log, 1)
		old := r.disk.Snapshot()
		r.create(stream.Log, 2)
		r.grow(1, nil, 100)
		r.ok(r.node.Release(""))
		r.disk.Restore(old)
		r.attach("", r.disk)
		r.wantCode("an append that fits the old disk", <-r.send(1, 0, r.payload(1, 0, 100)), rpc.Fenced)
		for id, want := range map[stream.ExtentID]stream.Standing{1: stream.Restarted, 2: stream.Missing} {
			if got := r.fence(id); got.Standing != want {
				r.t.Errorf("got %+v", got)
			}
		}
	})
}

func TestADiskThatReturnsLeavesOneReplicaOfEachExtent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		r, source := newRig(t, network, "a", 1), newRig(t, network, "b", 1)
		r.create(stream.Rows, 1, 2)
		source.create(stream.Rows, 1)
		r.grow(1, nil, 100)
		stored := source.grow(1, nil, 100, 100)
		r.attach("second", disktest.NewMemory(2))
		r.ok(r.node.Release(""))
		r.disk.Crash()
		call(r, stream.Copy, stream.CopyRequest{Extent: stream.Extent{ID: 1, Sealed: true, Length: int64(len(stored)), Replicas: []rpc.Node{source.self}}})
		r.attach("", r.disk)
		want := []stream.ReplicaState{{Extent: 1, Length: int64(len(stored)), Sealed: true}, {Extent: 2}}
		if got := call(r, stream.Inventory, 0); !slices.Equal(got, want) || r.node.Stats().Replicas != 2 {
			t.Errorf("the inventory is %+v, of %d replicas", got, r.node.Stats().Replicas)
		}
		r.wantStored(1, stored)
	})
}

// The store that failed still remembers the replica as writable, but the bytes are on the newcomer.
func TestADiskThatReturnsUnderAnotherNameKeepsItsOpenReplicas(t *testing.T) {
	onBothPaths(t, func(r *rig) {
		stored := r.grow(1, nil, 100)
		moved := disktest.NewMemory(2)
		moved.Restore(r.disk.Snapshot())
		r.disk.Vanish()
		time.Sleep(time.Minute)
		if disks := r.node.Disks(); disks[0].Failure == "" {
			r.t.Fatalf("the disks are %+v", disks)
		}
		r.attach("moved", moved)
		r.ok(r.node.Release(""))
		r.node.Detach("")
		if got := r.fence(1); got.Standing != stream.Restarted || got.Length != int64(len(stored)) {
			r.t.Fatalf("got %+v", got)
		}
		r.wantStored(1, stored)
	})
}

// A copy of a disk is attached beside the original, which has taken more appends and then gone bad.
func TestAnOldCopyDoesNotDestroyTheReplicaOnADiskThatIsOutOfOrder(t *testing.T) {
	const outage = time.Minute
	withAnOldCopy := func(r *rig, spoil func()) (stored []byte) {
		stored = r.grow(1, nil, 100)
		old := disktest.NewMemory(2)
		old.Restore(r.disk.Snapshot())
		stored = r.grow(1, stored, 100)
		spoil()
		time.Sleep(outage / 2)
		if disks := r.node.Disks(); disks[0].Failure == "" {
			r.t.Fatalf("the disks are %+v", disks)
		}
		r.attach("old", old)
		time.Sleep(outage)
		return stored
	}
	t.Run("it hangs for a while", func(t *testing.T) {
		onBothPaths(t, func(r *rig) {
			stored := withAnOldCopy(r, func() { r.disk.Stall(outage) })
			r.wantFence(1, stream.Continuous, len(stored))
			r.wantStored(1, stored)
		})
	})
	t.Run("it fails, and is opened again", func(t *testing.T) {
		onBothPaths(t, func(r *rig) {
			stored := withAnOldCopy(r, func() { r.disk.FailSyncs(true) })
			r.disk.FailSyncs(false)
			r.ok(r.node.Release(""))
			r.ok(r.tree.Close())
			r.attach("", r.disk)
			r.wantFence(1, stream.Restarted, len(stored))
			r.wantStored(1, stored)
		})
	})
}

func TestSupplants(t *testing.T) {
	open := func(length int64) stream.ReplicaState { return stream.ReplicaState{Length: length} }
	sealed, writable, damaged := stream.ReplicaState{Length: 5, Sealed: true}, stream.ReplicaState{Length: 5, Writable: true}, stream.ReplicaState{Length: 9, Damaged: true}
	working, hung, failed := stream.DiskStatus{}, stream.DiskStatus{Failure: "hung", Hung: true}, stream.DiskStatus{Failure: "failed"}
	for name, tc := range map[string]struct {
		arrived, held stream.ReplicaState
		disk          stream.DiskStatus
		want          bool
	}{
		"the better one stays":                     {sealed, open(9), working, true},
		"or else the one that was there":           {sealed, sealed, working, false},
		"one that is being written always stays":   {sealed, writable, working, false},
		"even while its disk hangs":                {sealed, writable, hung, false},
		"a hung disk keeps what only it has":       {open(4), sealed, hung, false},
		"and its good bytes beat damaged ones":     {damaged, sealed, hung, false},
		"but it may never answer, so a tie leaves": {open(5), sealed, hung, true},
		"a failed disk may only remember":          {open(4), writable, failed, true},
	} {
		if got := supplants(tc.arrived, tc.held, tc.disk); got != tc.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}

// Disks may share a controller or a file system, so a page can land on the wrong one.
func TestAJournalDoesNotBelieveThePagesOfAnotherDisk(t *testing.T) {
	withRig(t, 1, func(r *rig) {
		second := disktest.NewMemory(2)
		r.attach("second", second)
		r.create(stream.Log, 1)
		r.grow(1, nil, 100)
		r.ok(r.node.Release("second"))
		second.Crash()
		tree, err := second.Mount()
		r.ok(err)
		from, to := allFiles(r.t, r.tree), allFiles(r.t, tree)
		overwrite(r.t, tree, slices.Min(slices.Collect(maps.Keys(to))), 0, from[slices.Min(slices.Collect(maps.Keys(from)))])
		r.ok(r.node.Release(""))
		r.node.Detach("")
		r.ok(r.node.Attach(Disk{Name: "second", FS: tree}))
		r.wantFence(1, stream.Missing, 0)
	})
}

func TestADiskThatHasBeenEmptiedIsNeverReportedAsFailed(t *testing.T) {
	withRig(t, 1, func(r *rig) {
		r.attach("second", disktest.NewMemory(2))
		if r.node.Drain("") {
			r.t.Fatal("an empty disk must stay")
		}
		r.ok(r.node.Release(""))
		if got := r.node.report(); slices.ContainsFunc(got.Disks, func(d stream.DiskStatus) bool { return d.Failure != "" }) {
			r.t.Errorf("before it is detached the node reports %+v", got.Disks)
		}
	})
}
