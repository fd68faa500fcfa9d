package host

import (
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// Offsets are passed in one word.
const _ = unsafe.Sizeof(uintptr(0)) - unsafe.Sizeof(int64(0))

// A call is quick if it did not sleep and took less than quickCall, like most writes to the page cache.
// Handing over a processor for one of those leaves it idle while another thread waits for a core.
const quickCall, minQuickStreak = time.Millisecond, 4

// quickStreaks counts the latest calls that were quick, by descriptor and system call. Those that
// share an entry may be misjudged. A slow one then keeps its processor until Go's monitor notices.
var quickStreaks [1024][8]atomic.Uint32

// Block makes a system call on a descriptor, and gives its Go processor to another thread
// first, unless such calls have lately been quick. Go's own calls keep theirs until a monitor
// notices, so a node that always has syncs in flight would either lose the use of a
// processor for each, or pay for a monitor that wakes every 20 µs.
func Block(trap, a1, a2, a3, a4 uintptr) (int, error) {
	return retry(func() (uintptr, syscall.Errno) { return block(new(syscall.Rusage), trap, a1, a2, a3, a4) })
}

// BlockOn is Block for a call whose second argument points to memory.
func BlockOn(trap, a1 uintptr, memory []byte, a3, a4 uintptr) (int, error) {
	return retry(func() (uintptr, syscall.Errno) {
		return block(new(syscall.Rusage), trap, a1, uintptr(unsafe.Pointer(unsafe.SliceData(memory))), a3, a4)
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
func block(scratch *syscall.Rusage, trap, a1, a2, a3, a4 uintptr) (uintptr, syscall.Errno) {
	if plain {
		n, _, errno := syscall.Syscall6(trap, a1, a2, a3, a4, 0, 0)
		return n, errno
	}
	streak := streakOf(trap, a1)
	if streak.Load() >= minQuickStreak {
		entersyscall()
	} else {
		entersyscallblock()
	}
	began, before := nanotime(), sleeps(scratch)
	n, _, errno := syscall.RawSyscall6(trap, a1, a2, a3, a4, 0, 0)
	quick := before > 0 && sleeps(scratch) == before && nanotime()-began < int64(quickCall)
	exitsyscall()
	streak.Add(1)
	if !quick {
		streak.Store(0)
	}
	return n, errno
}

func streakOf(trap, fd uintptr) *atomic.Uint32 {
	return &quickStreaks[fd%uintptr(len(quickStreaks))][trap%uintptr(len(quickStreaks[0]))]
}

// sleeps is how often this thread has slept, or zero on a system that does not count that.
//
//go:nosplit
//go:norace
func sleeps(usage *syscall.Rusage) int64 {
	_, _, _ = syscall.RawSyscall6(syscall.SYS_GETRUSAGE, syscall.RUSAGE_THREAD, uintptr(unsafe.Pointer(usage)), 0, 0, 0, 0)
	return usage.Nvcsw
}

// YieldInPlace lets the goroutines run that wait for the caller's processor, and keeps Go from preempting the caller for another
// 10 ms. Unlike runtime.Gosched it wakes no other thread, and does nothing for goroutines that wait in Go's global queue.
func YieldInPlace() {
	if plain {
		runtime.Gosched()
	} else {
		goyield()
	}
}

// The runtime has promised to keep these as they are: see go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

//go:linkname entersyscall runtime.entersyscall
func entersyscall()

//go:linkname goyield runtime.goyield
func goyield()

//go:linkname nanotime runtime.nanotime
func nanotime() int64
