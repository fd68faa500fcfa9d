package host

import "golang.org/x/sys/unix"

const (
	// bookkeepingStepBytes is the least that Go's runtime maps at a time for its own records.
	bookkeepingStepBytes = 64 << 10
	// More than this between two looks is not those records.
	maxNewBookkeepingBytes = 4 << 20
)

// bookkeeping follows the memory that Go's runtime maps outside the heap as that grows, most of it
// for mark bits. Left alone, each page is first read during a collection, which maps the shared page
// of zeros, and then written, which interrupts every processor. That was most of a collection's time.
//
// The runtime does not say where it maps. But Linux hands out addresses downwards, so
// what lies between the next free address now and at the last look is new.
type bookkeeping struct{ lastFree uintptr }

// populate has the kernel supply the pages that are new. A wrong guess costs only a little memory.
func (b *bookkeeping) populate() {
	free, _, errno := unix.Syscall6(unix.SYS_MMAP, 0, bookkeepingStepBytes, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS, ^uintptr(0), 0)
	if errno != 0 {
		return
	}
	_, _, _ = unix.Syscall(unix.SYS_MUNMAP, free, bookkeepingStepBytes, 0) // It is ours, so this cannot fail.
	last := b.lastFree
	b.lastFree = free
	if last < free || last-free > maxNewBookkeepingBytes {
		return
	}
	// Small steps, since the address space is locked during each. Linux knows the advice from version 5.14.
	for at := last; at > free; at -= bookkeepingStepBytes {
		_, _ = Block(unix.SYS_MADVISE, at, bookkeepingStepBytes, unix.MADV_POPULATE_WRITE, 0)
	}
}
