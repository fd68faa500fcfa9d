package extent

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/disk"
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

// countingDisk counts the direct reads of the files that are opened through it.
type countingDisk struct {
	disk.FS
	reads *atomic.Int64
}

func (d countingDisk) Open(name string) (disk.File, error) {
	file, err := d.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return countingFile{file, d.reads}, nil
}

type countingFile struct {
	disk.File
	reads *atomic.Int64
}

func (f countingFile) ReadDirect(p []byte, offset int64, done func(error)) bool {
	f.reads.Add(1)
	return f.File.ReadDirect(p, offset, done)
}

func TestTheScrubOfARetainedLogMakesFewRequestsASecond(t *testing.T) {
	withRetention(t, 1, func(r *rig, want logs) {
		const appends = 500
		var reads atomic.Int64
		r.stop()
		r.limits.JournalBytes, r.wrap = 64<<20, func(tree disk.FS) disk.FS { return countingDisk{tree, &reads} }
		r.start()
		r.create(stream.Log, 1)
		r.seal(1, len(r.grow(1, nil, slices.Repeat([]int{3000}, appends)...)))
		var all, most int64
		for range (firstScrubAfter + 10*time.Second) / time.Second {
			time.Sleep(time.Second)
			inSecond := reads.Swap(0)
			all, most = all+inSecond, max(most, inSecond)
		}
		if limit := int64(2 * scrubBytesPerSecond / scrubReadCostBytes); all < appends/2 || most > limit {
			t.Errorf("the scrub made %d reads, and %d in one second; want most of its %d appends, and at most %d", all, most, appends, limit)
		}
	})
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
