package node

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"syscall"

	"strake/internal/coordinator/etcd"
	"strake/internal/host"
)

// RestartNotice is the first line that a node logs once it has started afresh.
const RestartNotice = "etcd has crashed, and this node has started afresh"

// ownPIDFile locks the file, unless the process has held it since before a crash.
func ownPIDFile(config *Config, log *slog.Logger) (*os.File, error) {
	if kept := host.Restarted(); kept != nil {
		log.Error(RestartNotice)
		// Before Linux 5.11, a process with several threads loses its locks when it executes anything.
		if err := syscall.FcntlFlock(kept.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK}); err != nil {
			return nil, fmt.Errorf("already running (%s): %w", config.PIDFile, err)
		}
		_ = writePID(kept) // It has changed only off Linux, and a full disk must not end the node.
		return kept, nil
	}
	return LockPIDFile(config.PIDFile)
}

// outliveEtcd has the process start afresh if etcd crashes, but not once it has been told to stop.
func outliveEtcd(ctx context.Context, pidFile *os.File, log *slog.Logger) (cancel func()) {
	cancel, err := host.RestartAtCrash(pidFile, etcd.CrashMarks...)
	if err != nil {
		log.Warn("this process will end if etcd crashes", "error", err)
	}
	context.AfterFunc(ctx, cancel)
	return cancel
}
