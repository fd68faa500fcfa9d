package journal

import (
	"testing"

	"strake/internal/disk"
)

// reservingFS can give a segment space without writing it.
type reservingFS struct {
	disk.FS
	noJournal bool
}

func (r reservingFS) KeepsNoJournal() bool { return r.noJournal }

func (r reservingFS) OpenSynchronous(name string) (disk.SynchronousFile, error) {
	file, err := r.FS.Create(name)
	return reservingFile{file}, err
}

type reservingFile struct{ disk.File }

func (f reservingFile) Reserve(size int64) error { return f.Truncate(size) }

func TestZerosAreWrittenOnlyWhereTheySaveMoreThanTheyCost(t *testing.T) {
	for name, tc := range map[string]struct {
		noJournal  bool
		batchPages int
		wantZeros  bool
	}{
		"a light load":                          {true, 1, true},
		"batches that outweigh an inode":        {true, 2, false},
		"the same, where a sync costs a commit": {false, 2, true},
		"batches that outweigh a commit":        {false, 4, false},
	} {
		f := newFixture(t)
		f.tree = disk.Watch(reservingFS{f.tree, tc.noJournal})
		f.reopen()
		fill := func(segments int) (zeroedBytes int64) {
			before := f.Usage().ZeroedBytes
			for range segments * segmentPages / tc.batchPages {
				f.ok(f.Tend(1 << 30))
				var batch Batch
				batch.Add(Record{Data: make([]byte, tc.batchPages*disk.PageBytes-100)})
				write, err := f.Begin(&batch)
				f.ok(err)
				f.ok(write.Wait())
				f.Finish(write)
			}
			return f.Usage().ZeroedBytes - before
		}
		if _, later := fill(3), fill(3); later > 0 != tc.wantZeros {
			t.Errorf("%s: %d bytes of zeros were written", name, later)
		}
	}
}
