package host

import (
	"os"
	"syscall"
	"testing"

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
