package fault

import (
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"strake/internal/disk"
)

// FS disturbs the calls that go through inner.
func (i *Injector) FS(inner disk.FS) disk.FS { return files{inner, i, new(sync.Map)} }

// LimitProcess fails every write of the process to any file from when its disk
// is to fail or fill, for the sake of etcd, which opens its files by itself. Only
// a restart undoes that. It returns when ctx ends.
func (i *Injector) LimitProcess(ctx context.Context) error {
	if _, err := i.await(ctx, func(s State) bool { return s.SyncFails || s.DiskFull }); err != nil {
		return nil
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{}); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

// Stall returns once the disk is not hung, or ctx has ended.
func (i *Injector) Stall(ctx context.Context) {
	_, _ = i.await(ctx, func(s State) bool { return !s.DiskHangs })
}

// awaitDisk returns the state once the disk is not hung.
func (i *Injector) awaitDisk() State {
	state, _ := i.await(context.Background(), func(s State) bool { return !s.DiskHangs }) // Its context never ends.
	return state
}

func (i *Injector) beforeWrite() error {
	switch state := i.awaitDisk(); {
	case state.ReadOnly:
		return syscall.EROFS
	case state.DiskFull:
		return syscall.ENOSPC
	}
	return nil
}

// write may report success for a write that it has dropped, which leaves stale bytes or zeros, or
// that it has put on an earlier page.
func (i *Injector) write(to io.WriterAt, p []byte, offset int64) (int, error) {
	if odds := i.current.Load().LiesOneIn; odds == 0 || rand.IntN(odds) > 0 {
		return to.WriteAt(p, offset)
	}
	if pages := offset / disk.PageBytes; pages > 0 && rand.IntN(2) == 0 {
		return to.WriteAt(p, offset-(1+rand.Int64N(pages))*disk.PageBytes)
	}
	return len(p), nil
}

func (i *Injector) beforeSync() error {
	state := i.awaitDisk()
	if state.SyncFails {
		return syscall.EIO
	}
	time.Sleep(state.SyncDelay)
	return nil
}

type files struct {
	disk.FS
	injector *Injector
	dirs     *sync.Map // Has the name of each that has been made.
}

func (f files) MakeDir(dir string) error {
	f.dirs.Store(dir, nil)
	return f.FS.MakeDir(dir)
}

func (f files) Create(name string) (disk.File, error) {
	if err := f.injector.beforeWrite(); err != nil {
		return nil, err
	}
	return f.wrap(f.FS.Create(name))
}

func (f files) Open(name string) (disk.File, error) { return f.wrap(f.FS.Open(name)) }

func (f files) wrap(inner disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return file{inner, f.injector}, nil
}

func (f files) OpenSynchronous(name string) (disk.SynchronousFile, error) {
	inner, err := f.FS.OpenSynchronous(name)
	if err != nil {
		return nil, err
	}
	return synchronousFile{inner, f.injector}, nil
}

func (f files) SyncDir(dir string) error {
	if err := f.injector.beforeSync(); err != nil {
		return err
	}
	return f.FS.SyncDir(dir)
}

func (f files) FreeBytes() (int64, error) {
	if state := f.injector.current.Load(); state.DiskFull || state.LowOnSpace {
		return 0, nil
	} else if state.FreeBytes > 0 {
		return state.FreeBytes, nil
	} else if state.Capacity > 0 {
		return max(0, state.Capacity-f.usedBytes()), nil
	}
	return f.FS.FreeBytes()
}

func (f files) usedBytes() (sum int64) {
	for dir := range f.dirs.Range {
		entries, _ := f.List(dir.(string)) // What cannot be listed takes no room.
		for _, entry := range entries {
			sum += entry.Size
		}
	}
	return sum
}

type file struct {
	disk.File
	injector *Injector
}

func (f file) ReadAt(p []byte, offset int64) (int, error) {
	f.injector.awaitDisk()
	return f.File.ReadAt(p, offset)
}

func (f file) ReadDirect(p []byte, offset int64, done func(error)) bool {
	return !f.injector.current.Load().DiskHangs && f.File.ReadDirect(p, offset, done)
}

func (f file) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.injector.beforeWrite(); err != nil {
		return 0, err
	}
	return f.injector.write(f.File, p, offset)
}

func (f file) WriteDirect(p []byte, offset int64) error {
	if f.injector.current.Load().LiesOneIn > 0 {
		_, err := f.WriteAt(p, offset)
		return err
	}
	if err := f.injector.beforeWrite(); err != nil {
		return err
	}
	return f.File.WriteDirect(p, offset)
}

func (f file) Sync() error {
	if err := f.injector.beforeSync(); err != nil {
		return err
	}
	return f.File.Sync()
}

type synchronousFile struct {
	disk.SynchronousFile
	injector *Injector
}

func (f synchronousFile) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.injector.beforeWrite(); err != nil {
		return 0, err
	}
	if err := f.injector.beforeSync(); err != nil {
		return 0, err
	}
	return f.injector.write(f.SynchronousFile, p, offset)
}
