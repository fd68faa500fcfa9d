package journal

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"strake/internal/admission"
	"strake/internal/disk"
	"strake/internal/disk/disktest"
	"strake/internal/stream/extent/scheduler"
	"strake/test/must"
)

const (
	largeSegmentBytes = 2*freeStepBytes + disk.PageBytes
	plenty            = 1 << 40
)

// openFiles is a disk that knows the size of each segment that is open, whether or not it has a name.
type openFiles struct {
	disk.FS
	sizes map[*sizedFile]int64
}

type sizedFile struct {
	disk.File
	in *openFiles
}

func (o *openFiles) Open(name string) (disk.File, error) {
	file, err := o.FS.Open(name)
	if err != nil {
		return nil, err
	}
	sized := &sizedFile{file, o}
	o.sizes[sized] = largeSegmentBytes
	return sized, nil
}

func (f *sizedFile) Truncate(size int64) error {
	f.in.sizes[f] = size
	return f.File.Truncate(size)
}

func (f *sizedFile) Close() error {
	delete(f.in.sizes, f)
	return f.File.Close()
}

func (o *openFiles) bytes() (sum int64) {
	for _, size := range o.sizes {
		sum += size
	}
	return sum
}

// aboutToRemove returns a journal that has released the segments with records 1 and 2, and has no use for them.
// Record 3 is in the current segment, and one more is ready.
func aboutToRemove(t *testing.T, memory *disktest.Memory) (*Journal, *openFiles) {
	files := &openFiles{must.Get(memory.Mount()), map[*sizedFile]int64{}}
	j := must.Get(Open(Config{FS: files, MinSegmentBytes: largeSegmentBytes, MaxSegmentBytes: largeSegmentBytes}, new(transcript)))
	for extent := range uint64(3) {
		must.Succeed(t, j.Tend(plenty))
		var batch Batch
		batch.Add(Record{Extent: extent + 1, Data: dataOf(extent + 1)})
		must.Get(writeBatch(j, &batch))
		j.current.used = j.current.size
	}
	must.Succeed(t, j.Tend(plenty))
	j.Release(j.current.number)
	j.segmentBytes *= 2 // Segments that are too small for the load are not recycled.
	return j, files
}

func TestARemovedSegmentIsFreedInSteps(t *testing.T) {
	j, files := aboutToRemove(t, disktest.NewMemory(1))
	must.Succeed(t, j.Tend(plenty))
	if names := must.Get(files.List(dir)); len(names) != 2 {
		t.Errorf("the journal's files are %v", names)
	}
	var steps []int64
	for range j.StepsToFree() {
		before := files.bytes()
		j.FreeStep()
		steps = append(steps, before-files.bytes())
	}
	if want := slices.Repeat([]int64{freeStepBytes, freeStepBytes, disk.PageBytes}, 2); !slices.Equal(steps, want) {
		t.Errorf("the steps freed %v, want %v", steps, want)
	}
}

func TestADiskThatIsShortGetsTheSpaceAtOnce(t *testing.T) {
	const short = largeSegmentBytes
	for name, free := range map[string]func(*Journal) error{
		"when the segments are removed": func(j *Journal) error { return j.Tend(short) },
		"while they are being freed": func(j *Journal) error {
			must.Succeed(t, j.Tend(plenty))
			j.FreeStep()
			return j.Tend(short)
		},
	} {
		j, files := aboutToRemove(t, disktest.NewMemory(1))
		must.Succeed(t, free(j))
		if held := files.bytes(); held != 2*largeSegmentBytes {
			t.Errorf("%s: open files hold %d bytes", name, held)
		}
	}
}

func TestCloseFreesRemovedSegments(t *testing.T) {
	j, files := aboutToRemove(t, disktest.NewMemory(1))
	must.Succeed(t, j.Tend(plenty))
	j.Close()
	if len(files.sizes) > 0 {
		t.Errorf("%d files are still open", len(files.sizes))
	}
}

func TestASegmentWhoseRemovalMayNotLastIsNotCutShort(t *testing.T) {
	memory := disktest.NewMemory(1)
	j, _ := aboutToRemove(t, memory)
	memory.FailNextSync()
	if j.Tend(plenty) == nil {
		t.Fatal("the sync did not fail")
	}
	if j.StepsToFree() > 0 {
		t.Error("a segment would be cut short, though a crash could bring its name back")
	}
}

func TestACrashWhileSegmentsAreFreedLeavesThemWholeOrGone(t *testing.T) {
	const changes = 2 * 4 * 2 // Each segment has a removal and three truncations, with their syncs.
	for run := range 3 * changes {
		memory := disktest.NewMemory(uint64(run))
		j, _ := aboutToRemove(t, memory)
		memory.CrashAfter(1 + run%changes)
		_ = j.Tend(plenty) // The crash may come here.
		for range j.StepsToFree() {
			j.FreeStep()
		}

		tree, found := must.Get(memory.Mount()), new(transcript)
		must.Get(Open(Config{FS: tree}, found))
		if !slices.Contains([]string{"123", "23", "3"}, found.String()) {
			t.Errorf("run %d replayed %q", run, found)
		}
		if used, want := memory.UsedBytes(), int64(found.Len()+1)*largeSegmentBytes; used != want {
			t.Errorf("run %d replayed %q from %d bytes, want %d", run, found, used, want)
		}
	}
}

// BenchmarkWritesBesideRemovals times batches on the real disk for as long as it takes to free 512 MiB.
func BenchmarkWritesBesideRemovals(b *testing.B) {
	const segments, size = 32, 16 << 20
	for _, freeBytes := range []int64{0, plenty} {
		b.Run(fmt.Sprint("steps=", freeBytes > 0), func(b *testing.B) {
			tree := must.Get(disk.OS(b.TempDir()))
			defer tree.Close()
			j := must.Get(Open(Config{FS: tree, MinSegmentBytes: size, MaxSegmentBytes: size}, new(transcript)))
			defer j.Close()
			paced := scheduler.New()
			var took []time.Duration
			var freeing time.Duration
			for b.Loop() {
				for range segments + 2 {
					must.Succeed(b, j.create(size, true))
				}
				removed := slices.Clone(j.ready[len(j.ready)-segments:])
				j.ready = j.ready[:len(j.ready)-segments]
				done := make(chan struct{})
				var writing sync.WaitGroup
				writing.Go(func() { took = append(took, timeBatches(j, paced, done)...) })
				began := time.Now()
				for _, s := range removed {
					must.Succeed(b, j.remove(s, freeBytes))
				}
				for range j.StepsToFree() {
					must.Succeed(b, paced.Run(b.Context(), admission.Scrub, 0, func(_, _ int64) error { j.FreeStep(); return nil }))
				}
				must.Succeed(b, j.create(disk.PageBytes, true)) // The file system commits, and so discards whatever it has put off.
				freeing += time.Since(began)
				time.Sleep(200 * time.Millisecond) // The discards may outlast the commit.
				close(done)
				writing.Wait()
			}
			slices.Sort(took)
			for name, share := range map[string]float64{"p50-ms": 0.5, "p90-ms": 0.9, "p99-ms": 0.99, "max-ms": 1} {
				b.ReportMetric(took[int(share*float64(len(took)-1))].Seconds()*1000, name)
			}
			b.ReportMetric(freeing.Seconds()*1000/float64(b.N), "freeing-ms")
		})
	}
}

func timeBatches(j *Journal, paced *scheduler.Scheduler, done <-chan struct{}) (took []time.Duration) {
	for ticks := time.Tick(time.Millisecond); ; {
		var batch Batch
		batch.Add(Record{Extent: 1, Data: dataOf(1)})
		began := time.Now()
		must.Get(writeBatch(j, &batch))
		took = append(took, time.Since(began))
		paced.NoteSync(took[len(took)-1])
		select {
		case <-done:
			return took
		case <-ticks:
		}
	}
}
