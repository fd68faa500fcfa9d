package host

import (
	"syscall"
	"unsafe"
)

// Offsets are passed in one word.
const _ = unsafe.Sizeof(uintptr(0)) - unsafe.Sizeof(int64(0))

// Block makes a system call that is expected to take long, and gives its Go
// processor to another thread first. Go's own calls keep theirs until a monitor
// notices, so a node that always has syncs in flight would either lose the use of a
// processor for each, or pay for a monitor that wakes every 20 µs.
func Block(trap, a1, a2, a3, a4 uintptr) (int, error) {
	return retry(func() (uintptr, syscall.Errno) { return block(trap, a1, a2, a3, a4) })
}

// BlockOn is Block for a call whose second argument points to memory.
func BlockOn(trap, a1 uintptr, memory []byte, a3, a4 uintptr) (int, error) {
	return retry(func() (uintptr, syscall.Errno) {
		return block(trap, a1, uintptr(unsafe.Pointer(unsafe.SliceData(memory))), a3, a4)
	})
}

func retry(call func() (uintptr, syscall.Errno)) (int, error) {
	for {
		switch n, errno := call(); errno {
		case 0:
			return int(n), nil
		case syscall.EINTR:
		default:
			return 0, errno
		}
	}
}

// block must not grow its stack, or call into the race detector, while it has no processor.
//
//go:nosplit
//go:norace
//go:uintptrescapes
func block(trap, a1, a2, a3, a4 uintptr) (uintptr, syscall.Errno) {
	if plain {
		n, _, errno := syscall.Syscall6(trap, a1, a2, a3, a4, 0, 0)
		return n, errno
	}
	entersyscallblock()
	n, _, errno := syscall.RawSyscall6(trap, a1, a2, a3, a4, 0, 0)
	exitsyscall()
	return n, errno
}

// The runtime has promised to keep these two as they are: see go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
