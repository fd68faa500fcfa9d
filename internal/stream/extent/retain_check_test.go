package extent

import (
	"strings"
	"testing"
	"time"

	"strake/internal/stream"
)

func TestTheScrubFindsDamageInARetainedLog(t *testing.T) {
	for _, appends := range []int{1000, 1100} {
		withRetention(t, 1, func(r *rig, want logs) {
			r.stop()
			r.limits.JournalBytes = 64 << 20
			r.start()
			r.create(stream.Log, 1)
			for range appends {
				want[1] = r.grow(1, want[1], 3500)
			}
			r.seal(1, len(want[1]))
			time.Sleep(2 * smallLimits.JournalAge)
			if r.node.Stats().RetainedBytes == 0 || !r.disk.Replace(want[1][100:140], make([]byte, 40)) {
				t.Fatal("nothing was retained and damaged")
			}
			time.Sleep(5 * time.Minute)
			if r.node.Stats().DamagedReplicas == 0 {
				t.Errorf("%d appends: the scrub reports a whole pass (%t), and has missed the damage", appends, r.node.Disks()[0].ScrubbedAt > 0)
			}
		})
	}
}

func TestARetainedSegmentThatVanishesIsNoticed(t *testing.T) {
	withRetention(t, 1, func(r *rig, want logs) {
		r.writeLogs(want, 1)
		time.Sleep(2 * smallLimits.JournalAge)
		files, err := r.tree.List("journal")
		r.ok(err)
		removed := 0
		for _, f := range files {
			if strings.HasSuffix(f.Name, ".retained") {
				r.ok(r.tree.Remove("journal/" + f.Name))
				removed++
			}
		}
		time.Sleep(5 * time.Minute)
		found := call(r, stream.Inspect, []stream.ExtentID{1})[0]
		if stats := r.node.Stats(); removed == 0 || !found.Corrupt && stats.DamagedReplicas == 0 && !stats.Failed && stats.RetainedBytes > 0 {
			t.Errorf("%d retained segments are gone, and verify finds %+v", removed, found)
		}
	})
}
