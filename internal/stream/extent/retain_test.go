package extent

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"strake/internal/disk"
	"strake/internal/stream"
	"strake/internal/stream/extent/journal"
)

// logs is what each of a node's logs should hold.
type logs map[stream.ExtentID][]byte

func withRetention(t *testing.T, seed uint64, test func(r *rig, want logs)) {
	withRig(t, seed, func(r *rig) {
		r.stop()
		r.limits.RetainedShare = 0
		r.start()
		test(r, logs{})
	})
}

// writeLogs interleaves the appends of new logs, and seals them.
func (r *rig) writeLogs(want logs, ids ...stream.ExtentID) {
	r.create(stream.Log, ids...)
	for range 80 / len(ids) {
		for _, id := range ids {
			want[id] = r.grow(id, want[id], 3000)
		}
	}
	for _, id := range ids {
		r.seal(id, len(want[id]))
	}
}

func (r *rig) wantLogs(want logs) {
	r.t.Helper()
	for _, id := range slices.Sorted(maps.Keys(want)) {
		r.wantStored(id, want[id])
	}
	files, err := r.tree.List(filesDir)
	r.ok(err)
	for _, state := range r.node.stores()[0].table.states() {
		hasFile := slices.ContainsFunc(files, func(f disk.Entry) bool { return strings.HasPrefix(f.Name, fmt.Sprint(state.Extent, "-")) })
		if state.Damaged || want[state.Extent] == nil && !hasFile { // A crash may come before a file's removal.
			r.t.Fatalf("%+v is damaged, or was deleted", state)
		}
	}
}

func TestSealedLogsAreNotWrittenAgain(t *testing.T) {
	withRetention(t, 1, func(r *rig, want logs) {
		r.writeLogs(want, 1, 2)
		time.Sleep(2 * smallLimits.JournalAge)
		if stats := r.node.Stats(); stats.RetainedBytes == 0 || stats.SpilledBytes > 10_000 {
			t.Fatalf("%d bytes were retained, and %d spilled", stats.RetainedBytes, stats.SpilledBytes)
		}
		r.wantLogs(want)
		r.delete(1)
		delete(want, 1)
		time.Sleep(time.Second)
		r.crashAndRestart()
		r.wantLogs(want)

		r.delete(2)
		time.Sleep(time.Second)
		if left := r.node.Stats().RetainedBytes; left > 0 {
			t.Fatalf("%d bytes are retained for no log", left)
		}
	})
}

func TestALogThatLastsBecomesAFile(t *testing.T) {
	withRetention(t, 1, func(r *rig, want logs) {
		r.writeLogs(want, 1)
		time.Sleep(2 * retainedAgeFactor * smallLimits.JournalAge)
		if stats := r.node.Stats(); stats.RetainedBytes > 0 || stats.SpilledBytes == 0 {
			t.Fatalf("%d bytes are retained, and %d were spilled", stats.RetainedBytes, stats.SpilledBytes)
		}
		r.crashAndRestart()
		r.wantLogs(want)
	})
}

func TestADamagedIndexIsDamageToItsLogs(t *testing.T) {
	withRetention(t, 1, func(r *rig, want logs) {
		r.writeLogs(want, 1)
		time.Sleep(2 * smallLimits.JournalAge)
		r.tamper(func(tree disk.FS) {
			for name, content := range allFiles(t, tree) {
				if at := len(content) - 10; strings.HasSuffix(name, ".retained") {
					overwrite(t, tree, name, at, []byte{content[at] ^ 1})
				}
			}
		})
		if damaged := r.node.Stats().DamagedReplicas; damaged != 1 {
			t.Fatalf("%d replicas are damaged", damaged)
		}
	})
}

// Until the spill has been noted, a restart looks for the log in the segments.
func TestPowerIsCutAsSparseSegmentsAreDiscarded(t *testing.T) {
	withRetention(t, 1, func(r *rig, want logs) {
		var ids []stream.ExtentID
		for id := range stream.ExtentID(20) {
			ids = append(ids, 1+id)
		}
		r.writeLogs(want, ids...)
		time.Sleep(2*smallLimits.JournalAge + maintenanceInterval/2)
		r.delete(ids[:19]...)
		r.disk.SetLatency(time.Millisecond)
		for began := time.Now(); r.node.Stats().RetainedBytes > 0; time.Sleep(time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatal("one log in twenty keeps the segments")
			}
		}
		time.Sleep(maintenanceInterval / 5)
		r.crashAndRestart()
		r.wantLogs(logs{20: want[20]})
	})
}

func TestPowerCutsWhileSegmentsAreRetainedAndRecycled(t *testing.T) {
	for seed := range uint64(20) {
		withRetention(t, seed, func(r *rig, want logs) {
			for round := range stream.ExtentID(8) {
				r.disk.SetLatency(5 * time.Millisecond)
				open := 100 + round
				r.create(stream.Log, open)
				want[open] = r.grow(open, nil, 100)
				r.writeLogs(want, 4*round+1, 4*round+2, 4*round+3, 4*round+4)
				for _, id := range slices.Sorted(maps.Keys(want)) {
					if r.random.IntN(3) == 0 {
						r.delete(id)
						delete(want, id)
					}
				}
				before := r.node.Stats().RetainedBytes
				for began := time.Now(); r.node.Stats().RetainedBytes <= before && time.Since(began) < 2*smallLimits.JournalAge; {
					time.Sleep(10 * time.Millisecond)
				}
				time.Sleep(time.Duration(r.random.IntN(150)) * time.Millisecond)
				r.crashAndRestart()
				r.wantLogs(want)
			}
		})
	}
}

func TestPlanRetention(t *testing.T) {
	now := time.Now()
	var segments []journal.Segment
	for number := range uint64(8) {
		segments = append(segments, journal.Segment{Number: number, Bytes: 100, FilledAt: now})
	}
	needed := map[uint64]int64{0: 5, 1: 10, 2: 60, 3: 60, 4: 60, 5: 60, 6: 60, 7: 10}
	for roomBytes, want := range map[int64][]uint64{
		1000: {1, 2, 3, 4, 5, 6},
		500:  {1, 2, 3, 4, 5},
		0:    {4, 5}, // They wait for the next pass.
	} {
		plan := planRetention(segments[:6], segments[6:], needed, defaultLimits, roomBytes, now)
		if kept := slices.Sorted(maps.Keys(plan.kept)); !slices.Equal(kept, want) {
			t.Errorf("with room for %d bytes it keeps %v, want %v", roomBytes, kept, want)
		}
	}
}
