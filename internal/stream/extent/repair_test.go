package extent

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/disk"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/stream"
)

// withSources runs test with two nodes that hold sealed extent 1, and a third that does not.
func withSources(t *testing.T, kind stream.Kind, seed uint64, test func(a, b, target *rig, stored []byte, request stream.CopyRequest)) {
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		a, b, target := newRig(t, network, "a", seed), newRig(t, network, "b", seed), newRig(t, network, "c", seed)
		a.create(kind, 1)
		b.create(kind, 1)
		stored := a.grow(1, nil, 700, 3000, chunkBytes+5000, 900)
		b.grow(1, nil, 700, 3000, chunkBytes+5000, 900)
		a.seal(1, len(stored))
		b.seal(1, len(stored))
		extent := stream.Extent{ID: 1, Kind: kind, Sealed: true, Length: int64(len(stored)), Replicas: []rpc.Node{a.self, b.self}}
		test(a, b, target, stored, stream.CopyRequest{Extent: extent})
	})
}

func (r *rig) corrupt(stored []byte, at int) { corrupt(r.t, r.tree, stored[at:at+16], 0) }

func TestCopyJoinsReplicasDamagedInDifferentPlaces(t *testing.T) {
	for _, kind := range bothPaths {
		withSources(t, kind, 1, func(a, b, target *rig, stored []byte, request stream.CopyRequest) {
			a.corrupt(stored, 100)
			b.corrupt(stored, 1000)
			a.corrupt(stored, len(stored)-100)
			for _, r := range []*rig{target, a} {
				call(r, stream.Copy, request)
				r.crashAndRestart()
				r.wantStored(1, stored)
				if got := r.inspect(1); got.Corrupt || !got.Sealed {
					r.t.Errorf("after the copy: %+v", got)
				}
			}
			if got := b.nextHeartbeat().Damaged; !slices.Equal(got, []stream.ExtentID{1}) {
				b.t.Errorf("the bad source reports %v", got)
			}
		})
	}
}

func TestACopyWaitsNeitherARoundTripNorASyncForEachChunk(t *testing.T) {
	const chunks, roundTrip = 16, 2 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		source, target := newRig(t, network, "a", 1), newRig(t, network, "b", 1)
		source.create(stream.Rows, 1)
		stored := source.grow(1, nil, slices.Repeat([]int{chunkBytes - 5000}, chunks)...)
		source.seal(1, len(stored))
		network.SetLatency(func(_, _ string) time.Duration { return roundTrip / 2 })
		request := stream.CopyRequest{Extent: stream.Extent{ID: 1, Kind: stream.Rows, Sealed: true, Length: int64(len(stored)), Replicas: []rpc.Node{source.self}}}
		call(target, stream.Copy, request) // The window opens.

		began, syncs := time.Now(), target.node.Stats().FileSyncs
		call(target, stream.Copy, request)
		took, syncs := time.Since(began), target.node.Stats().FileSyncs-syncs
		if took > chunks*roundTrip*3/4 || syncs != chunks*chunkBytes/copySyncBytes {
			t.Errorf("%d chunks took %v, and %d syncs", chunks, took, syncs)
		}
		target.crashAndRestart()
		target.wantStored(1, stored)
	})
}

func TestCopyTakesWhatAShortReplicaHas(t *testing.T) {
	withSources(t, stream.Rows, 1, func(a, b, target *rig, stored []byte, request stream.CopyRequest) {
		b.delete(1)
		a.corrupt(stored, 1000)
		target.wantCode("a copy with a block lost", try(target, stream.Copy, request), rpc.Corrupt)
		b.create(stream.Rows, 1)
		b.ok(<-b.send(1, 0, stored[:708+3008]))
		call(target, stream.Copy, request)
		target.wantStored(1, stored)
		time.Sleep(2 * maintenanceInterval)
		if used := target.disk.UsedBytes(); used != target.node.Stats().UsedBytes {
			target.t.Errorf("%d bytes on the disk, but %+v", used, target.node.Stats())
		}
	})
}

func TestInterruptedCopyKeepsTheOldReplica(t *testing.T) {
	for step := range 24 { // The later ones come after the copy has answered.
		withSources(t, stream.Rows, uint64(step), func(_, _, target *rig, stored []byte, request stream.CopyRequest) {
			target.create(stream.Rows, 1)
			target.ok(<-target.send(1, 0, stored[:708]))
			target.disk.CrashAfter(1 + step)
			err := try(target, stream.Copy, request)
			target.crashAndRestart()
			length := int(target.fence(1).Length)
			if length != len(stored) && (err == nil || length != 708) {
				target.t.Fatalf("step %d: %d bytes after a copy that gave %v", step, length, err)
			}
			target.wantStored(1, stored[:length])
		})
	}
}

// The steps that shrink a file are not synced, so a crash may keep any of them, and may bring its name back.
func TestACrashAsAReplacedFileIsRemovedLeavesAWholeReplica(t *testing.T) {
	for run := range 24 {
		withSources(t, stream.Blobs, uint64(run), func(_, _, target *rig, stored []byte, request stream.CopyRequest) {
			if len(stored) <= freeStepBytes {
				target.t.Fatalf("a file of %d bytes is removed in one step", len(stored))
			}
			call(target, stream.Copy, request)
			call(target, stream.Copy, request)
			target.disk.CrashAfter(1 + run%4)
			time.Sleep(2 * maintenanceInterval)
			for range 2 { // The first start finds both files, and removes one.
				target.crashAndRestart()
				target.wantFence(1, stream.Restarted, len(stored))
				target.wantStored(1, stored)
				time.Sleep(2 * maintenanceInterval)
			}
		})
	}
}

func TestDeleteCallsOffACopy(t *testing.T) {
	withSources(t, stream.Rows, 1, func(_, _, target *rig, _ []byte, request stream.CopyRequest) {
		target.disk.SetLatency(time.Second)
		copied := make(chan error)
		go func() { copied <- try(target, stream.Copy, request) }()
		time.Sleep(time.Second / 2)
		target.delete(1)
		target.wantCode("the copy", <-copied, rpc.Unavailable)
		target.wantFence(1, stream.Missing, 0)
	})
}

func TestDamageIsFoundAndReported(t *testing.T) {
	for name, find := range map[string]func(*rig){
		"scrub":   func(*rig) { time.Sleep(firstScrubAfter + time.Second) },
		"suspect": func(r *rig) { call(r, stream.Suspect, 1) },
		"inspect": func(r *rig) { r.inspect(1) },
	} {
		t.Run(name, func(t *testing.T) {
			onBothPaths(t, func(r *rig) {
				good := r.grow(1, nil, 100)
				stored := r.grow(1, good, 9000, 100)
				r.corrupt(stored, 6000)
				find(r)
				if got := r.nextHeartbeat().Damaged; !slices.Equal(got, []stream.ExtentID{1}) {
					r.t.Fatalf("reported %v", got)
				}
				r.wantFence(1, stream.Damaged, len(good))
				r.delete(1)
				if got := r.nextHeartbeat().Damaged; len(got) > 0 {
					r.t.Fatalf("reported %v after the delete", got)
				}
			})
		})
	}
}

func TestSealedFileThatShrinksOrVanishesIsDamaged(t *testing.T) {
	withRig(t, 1, func(r *rig) {
		r.create(stream.Rows, 1, 2)
		r.seal(1, len(r.grow(1, nil, 100, 100)))
		r.seal(2, len(r.grow(2, nil, 100)))
		time.Sleep(2 * maintenanceInterval)
		r.ok(r.tree.Remove("extents/2-2-108.sealed"))
		if got := r.inspect(2); !got.Corrupt {
			r.t.Errorf("with no file: %+v", got)
		}
		r.tamper(func(tree disk.FS) {
			file, err := tree.Open("extents/1-1-216.sealed")
			r.ok(err)
			r.ok(file.Truncate(108))
		})
		r.wantFence(1, stream.Damaged, 0)
	})
}

func TestMisplacedPageIsFoundAndNeverCopied(t *testing.T) {
	const from, to = 7 * stream.BlockBytes, 3 * stream.BlockBytes
	for name, page := range map[string]func(own, other []byte) []byte{
		"from further on":     func(own, _ []byte) []byte { return own[from:][:stream.BlockBytes] },
		"from another extent": func(_, other []byte) []byte { return other[to:][:stream.BlockBytes] },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := rpctest.NewNetwork()
				bad, good, target := newRig(t, network, "a", 1), newRig(t, network, "b", 1), newRig(t, network, "c", 1)
				var stored, other []byte
				for _, r := range []*rig{bad, good} {
					r.create(stream.Blobs, 1, 2)
					stored, other = r.grow(1, nil, 50000), r.grow(2, nil, 50000)
				}
				overwrite(t, bad.tree, "extents/1-1-0.open", to, page(stored, other))

				extent := stream.Extent{ID: 1, Sealed: true, Length: int64(len(stored)), Replicas: []rpc.Node{bad.self, good.self}}
				call(target, stream.Copy, stream.CopyRequest{Extent: extent})
				target.wantStored(1, stored)
				if !bad.inspect(1).Corrupt {
					t.Error("the page passes for good")
				}
			})
		})
	}
}

func TestCopyFailsIfItsDiskHasFailedMeanwhile(t *testing.T) {
	withSources(t, stream.Blobs, 1, func(a, b, target *rig, _ []byte, request stream.CopyRequest) {
		a.disk.StallCache(2 * time.Second)
		b.disk.StallCache(2 * time.Second)
		copied := make(chan error)
		go func() { copied <- try(target, stream.Copy, request) }()
		time.Sleep(maintenanceInterval / 10)
		target.node.stores()[0].health.fail(errNotDurable)
		target.wantCode("the copy", <-copied, rpc.Unavailable)
	})
}
