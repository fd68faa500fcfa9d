package disk

import (
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// cachedFile is a file that is written through the page cache, and may be read either way.
type cachedFile struct {
	osFile
	reader *directReader

	// A read that must not wait still starts the disk on what is missing, and fills the cache with
	// it. So once one has missed, the cache is asked first what it has.
	missed atomic.Bool

	opening  sync.Once
	directFD int // Zero if there is none.
}

// noCachestat is set on kernels before 6.5, which cannot say what they have cached.
var noCachestat atomic.Bool

func (f *cachedFile) ReadCached(p []byte, offset int64) bool {
	n, _ := f.with("read", func(fd uintptr) (int, error) {
		if f.missed.Load() && !isCached(fd, offset, int64(len(p))) {
			return 0, nil
		}
		return unix.Preadv2(int(fd), [][]byte{p}, offset, unix.RWF_NOWAIT)
	})
	if n < len(p) && !f.missed.Load() {
		f.missed.Store(true)
	}
	return n == len(p)
}

func isCached(fd uintptr, offset, length int64) bool {
	var stat unix.Cachestat_t
	if noCachestat.Load() || unix.Cachestat(uint(fd), &unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}, &stat, 0) != nil {
		noCachestat.Store(true)
		return false
	}
	page := int64(unix.Getpagesize())
	return int64(stat.Cache) > (offset+length-1)/page-offset/page
}

// ReadAt fills the cache. If the kernel cannot be asked, that is the cue to try the cache again.
func (f *cachedFile) ReadAt(p []byte, offset int64) (int, error) {
	if noCachestat.Load() {
		f.missed.Store(false)
	}
	return f.osFile.ReadAt(p, offset)
}

func (f *cachedFile) ReadDirect(p []byte, offset int64, done func(error)) bool {
	f.opening.Do(func() { // By its descriptor, since it may have been renamed.
		f.directFD, _ = f.with("open", func(fd uintptr) (int, error) {
			return unix.Open(fmt.Sprint("/proc/self/fd/", fd), unix.O_RDONLY|unix.O_DIRECT|unix.O_CLOEXEC, 0)
		})
	})
	return f.directFD > 0 && len(p) > 0 && f.reader.start(f.directFD, p, offset, done)
}

func (f *cachedFile) Close() error {
	f.opening.Do(func() {})
	if f.directFD > 0 {
		_ = unix.Close(f.directFD) // It was only read.
		f.directFD = 0
	}
	return f.osFile.Close()
}
