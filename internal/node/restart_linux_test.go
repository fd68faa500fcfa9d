package node

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"strake/test/must"
)

func TestAFreshStartLocksThePIDFileAgain(t *testing.T) {
	config := &Config{PIDFile: filepath.Join(t.TempDir(), "pid")}
	unlocked := must.Get(unix.Open(config.PIDFile, unix.O_RDWR|unix.O_CREAT, 0o600))
	t.Setenv("STRAKE_RESTARTED", fmt.Sprint(os.Getpid(), unlocked, 0))
	kept := must.Get(ownPIDFile(config, slog.New(slog.DiscardHandler)))
	defer kept.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	must.Succeed(t, unix.FcntlFlock(kept.Fd(), unix.F_OFD_GETLK, &lock)) // This kind sees the process's own.
	if int(kept.Fd()) != unlocked || int(lock.Pid) != os.Getpid() {
		t.Errorf("the file %d has the lock %+v", kept.Fd(), lock)
	}
}
