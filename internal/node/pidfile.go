package node

import (
	"fmt"
	"os"
	"strconv"
	"syscall"
	"time"
)

// A process holds a lock on its pid file for as long as it lives. The lock, not
// the number in the file, says whether it does: numbers get reused.

// LockPIDFile locks the file at path and writes this process's ID to it. The
// lock lasts until the file is closed. A process that is just dying is waited for.
func LockPIDFile(path string) (*os.File, error) {
	const timeout, pause = 2 * time.Second, 20 * time.Millisecond
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	for deadline := time.Now().Add(timeout); syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &lock) != nil; time.Sleep(pause) {
		if time.Now().After(deadline) {
			file.Close()
			return nil, fmt.Errorf("already running, as process %d (%s)", RunningPID(path), path)
		}
	}
	if err := writePID(file); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

func writePID(file *os.File) error {
	pid := strconv.Itoa(os.Getpid()) + "\n"
	if _, err := file.WriteAt([]byte(pid), 0); err != nil {
		return err
	}
	return file.Truncate(int64(len(pid)))
}

// RunningPID returns the other process that has locked the pid file at path, or 0.
func RunningPID(path string) int {
	file, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer file.Close()
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	if err := syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock); err != nil || lock.Type == syscall.F_UNLCK {
		return 0
	}
	return max(0, int(lock.Pid))
}
