package fault

import (
	"sync"
	"time"

	"strake/internal/disk"
)

const hardBytesPerSecond = 150e6

// HardFS is FS for a hard disk.
func (i *Injector) HardFS(inner disk.FS) disk.FS {
	return hardFiles{files{inner, i, new(sync.Map)}, &arm{injector: i}}
}

// arm serves one call at a time, in the order in which they came. Any seeks that does not go on where the last ended.
type arm struct {
	injector *Injector

	mu     sync.Mutex
	name   string
	offset int64
	freeAt time.Time
}

func (a *arm) seeks() bool { return a.injector.current.Load().Seek > 0 }

// move returns once so many bytes of a file would have been read or written.
func (a *arm) move(name string, offset int64, bytes int) {
	seek := a.injector.current.Load().Seek
	if seek == 0 {
		return
	}
	a.mu.Lock()
	if name == a.name && offset == a.offset {
		seek = 0
	}
	a.name, a.offset = name, offset+int64(bytes)
	a.freeAt = time.Now().Add(max(0, time.Until(a.freeAt)) + seek + time.Duration(float64(bytes)/hardBytesPerSecond*float64(time.Second)))
	done := a.freeAt
	a.mu.Unlock()
	time.Sleep(time.Until(done))
}

// sync costs a seek, as a file system's own records do.
func (a *arm) sync() { a.move("", -1, 1) }

type hardFiles struct {
	files
	arm *arm
}

func (f hardFiles) Create(name string) (disk.File, error) {
	inner, err := f.files.Create(name)
	return f.onArm(name, inner, err)
}

func (f hardFiles) Open(name string) (disk.File, error) {
	inner, err := f.files.Open(name)
	return f.onArm(name, inner, err)
}

func (f hardFiles) onArm(name string, inner disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return hardFile{inner, name, f.arm}, nil
}

func (f hardFiles) OpenSynchronous(name string) (disk.SynchronousFile, error) {
	inner, err := f.files.OpenSynchronous(name)
	if err != nil {
		return nil, err
	}
	return hardJournal{inner, name, f.arm}, nil
}

func (f hardFiles) SyncDir(dir string) error {
	f.arm.sync()
	return f.files.SyncDir(dir)
}

func (f hardFiles) FreeBytes() (int64, error) {
	if capacity := f.injector.current.Load().HardCapacity; capacity > 0 {
		return max(0, capacity-f.usedBytes()), nil
	}
	return f.files.FreeBytes()
}

type hardFile struct {
	disk.File
	name string
	arm  *arm
}

func (f hardFile) ReadAt(p []byte, offset int64) (int, error) {
	f.arm.move(f.name, offset, len(p))
	return f.File.ReadAt(p, offset)
}

func (f hardFile) ReadCached(p []byte, offset int64) bool {
	return !f.arm.seeks() && f.File.ReadCached(p, offset)
}

func (f hardFile) ReadDirect(p []byte, offset int64, done func(error)) bool {
	return !f.arm.seeks() && f.File.ReadDirect(p, offset, done)
}

func (f hardFile) WriteAt(p []byte, offset int64) (int, error) {
	f.arm.move(f.name, offset, len(p))
	return f.File.WriteAt(p, offset)
}

func (f hardFile) WriteDirect(p []byte, offset int64) error {
	f.arm.move(f.name, offset, len(p))
	return f.File.WriteDirect(p, offset)
}

func (f hardFile) Sync() error {
	f.arm.sync()
	return f.File.Sync()
}

type hardJournal struct {
	disk.SynchronousFile
	name string
	arm  *arm
}

func (f hardJournal) WriteAt(p []byte, offset int64) (int, error) {
	f.arm.move(f.name, offset, len(p))
	return f.SynchronousFile.WriteAt(p, offset)
}
