package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

const (
	dirMode  = 0o700
	fileMode = 0o600

	// A process that was just killed keeps its lock until the kernel has torn it down.
	lockTimeout    = time.Second
	lockRetryPause = 20 * time.Millisecond
)

// ErrInUse reports a tree that another process has.
var ErrInUse = errors.New("in use by another process")

// OS opens the real directory dir, making it if need be, and locks it until Close.
func OS(dir string) (FS, error) {
	if err := MakeDirs(filepath.Clean(dir)); err != nil {
		return nil, err
	}
	root, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := lock(root); err != nil {
		root.Close()
		return nil, fmt.Errorf("data directory %s: %w", dir, err)
	}
	return osFS{root, new(directReader), new(writeStarter)}, nil
}

func lock(dir *os.File) error {
	for waited := time.Duration(0); waited < lockTimeout; waited += lockRetryPause {
		if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX|unix.LOCK_NB); !errors.Is(err, unix.EWOULDBLOCK) {
			return err
		}
		time.Sleep(lockRetryPause)
	}
	return ErrInUse
}

// MakeDirs durably makes a directory and its parents.
func MakeDirs(dir string) error { return Owner{}.MakeDirs(dir) }

// MakeDirs is the package's, for directories that are to be the owner's.
func (o Owner) MakeDirs(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(dir)
	if err := o.MakeDirs(parent); err != nil {
		return err
	}
	if err := os.Mkdir(dir, dirMode); err == nil {
		o.takeDir(dir)
	} else if !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncDir(parent)
}

// SyncDir makes the names in a directory durable.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(osFile{dir}.syncAll(), dir.Close())
}

type osFS struct {
	root    *os.File
	reader  *directReader
	starter *writeStarter
}

func (o osFS) path(name string) string { return filepath.Join(o.root.Name(), name) }

func (o osFS) Create(name string) (File, error) {
	return o.open(name, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
}
func (o osFS) Rename(from, to string) error { return os.Rename(o.path(from), o.path(to)) }
func (o osFS) MakeDir(dir string) error     { return MakeDirs(o.path(dir)) }
func (o osFS) SyncDir(dir string) error     { return SyncDir(o.path(dir)) }

func (o osFS) Close() error {
	o.reader.close()
	o.starter.close()
	return o.root.Close()
}

// Open falls back on reading, because a disk that was remounted read-only still has its copies to give.
func (o osFS) Open(name string) (File, error) {
	file, err := o.open(name, os.O_RDWR)
	if errors.Is(err, unix.EROFS) || errors.Is(err, fs.ErrPermission) {
		return o.open(name, os.O_RDONLY)
	}
	return file, err
}

func (o osFS) Size(name string) (int64, error) {
	info, err := os.Stat(o.path(name))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (o osFS) OpenSynchronous(name string) (SynchronousFile, error) {
	return o.openSynchronous(o.path(name))
}

func (o osFS) open(name string, flags int) (File, error) {
	file, err := os.OpenFile(o.path(name), flags, fileMode)
	if err != nil {
		return nil, err
	}
	return &cachedFile{osFile: osFile{file}, reader: o.reader}, nil
}

func (o osFS) List(dir string) ([]Entry, error) {
	found, err := os.ReadDir(o.path(dir))
	if err != nil {
		return nil, err
	}
	entries := make([]Entry, 0, len(found))
	for _, entry := range found {
		if !entry.IsDir() {
			size, err := o.Size(filepath.Join(dir, entry.Name()))
			entries = append(entries, Entry{entry.Name(), size, err})
		}
	}
	return entries, nil
}

func (o osFS) FreeBytes() (int64, error) { return FreeBytes(o.root.Name()) }

type osFile struct{ *os.File }
