package disk

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// openSynchronous bypasses the page cache where the file system allows, which
// makes a write and its sync one cheap system call.
func openSynchronous(path string) (SynchronousFile, error) {
	const flags = os.O_WRONLY | os.O_CREATE | unix.O_DSYNC
	file, err := os.OpenFile(path, flags|unix.O_DIRECT, fileMode)
	if errors.Is(err, unix.EINVAL) {
		file, err = os.OpenFile(path, flags, fileMode)
	}
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (f osFile) Sync() error {
	for {
		switch err := unix.Fdatasync(f.fd); err {
		case nil:
			return nil
		case unix.EINTR:
		default:
			return &fs.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
		}
	}
}

func (f osFile) ReadCached(p []byte, offset int64) bool {
	n, err := unix.Preadv2(f.fd, [][]byte{p}, offset, unix.RWF_NOWAIT)
	return err == nil && n == len(p)
}

func (f osFile) StartWriteback(offset, length int64) {
	_ = unix.SyncFileRange(f.fd, offset, length, unix.SYNC_FILE_RANGE_WRITE) // Sync reports any failure.
}
