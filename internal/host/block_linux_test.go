package host

import (
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"strake/test/must"
)

func TestABlockingCallGivesTheSameWithAPlainRuntime(t *testing.T) {
	defer func() { plain = false }()
	for _, plain = range []bool{false, true} {
		file := must.Get(os.CreateTemp(t.TempDir(), ""))
		defer file.Close()
		n, err := BlockOn(syscall.SYS_PWRITE64, file.Fd(), []byte("abc"), 3, 1)
		if got := string(must.Get(os.ReadFile(file.Name()))); n != 3 || err != nil || got != "\x00abc" {
			t.Errorf("plain %t: wrote %d bytes, %v, and the file has %q", plain, n, err, got)
		}
		if _, err := Block(syscall.SYS_FSYNC, ^uintptr(0), 0, 0, 0); err != syscall.EBADF {
			t.Errorf("plain %t: a sync of no file gave %v", plain, err)
		}
	}
}

func TestOnlyCallsThatDoNotSleepKeepTheirProcessor(t *testing.T) {
	time.Sleep(time.Millisecond) // A thread that has never slept cannot tell.
	timer := uintptr(must.Get(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)))
	defer unix.Close(int(timer))
	keepsAfter := func(wait time.Duration) bool {
		for range 100 {
			if err := unix.TimerfdSettime(int(timer), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(wait))}, nil); err != nil {
				t.Fatal(err)
			}
			if wait < quickCall/10 {
				time.Sleep(time.Millisecond) // It has rung by then.
			}
			must.Get(BlockOn(syscall.SYS_READ, timer, make([]byte, 8), 8, 0))
			if streakOf(syscall.SYS_READ, timer).Load() >= minQuickStreak {
				return true
			}
		}
		return false
	}
	if !keepsAfter(time.Nanosecond) {
		t.Error("calls that return at once give up their processor")
	}
	if keepsAfter(quickCall * 3 / 4) {
		t.Error("calls that sleep keep their processor")
	}
}
