package etcd

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"strake/internal/wait"
)

// withoutDescriptors affects the whole process, so its caller must not be a parallel test.
func withoutDescriptors(t *testing.T, work func()) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}); err != nil {
		t.Fatal(err)
	}
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)
	work()
}

func TestDiskThatIsInspectedWithoutDescriptorsIsNotCalledDamaged(t *testing.T) {
	c := &Coordinator{config: Config{Log: slog.New(slog.DiscardHandler)}, disk: disk(t.TempDir())}
	if err := os.Mkdir(c.disk.current(), 0o700); err != nil {
		t.Fatal(err)
	}
	withoutDescriptors(t, func() {
		if r, _ := c.report(t.Context(), 0); r.State != absent {
			t.Errorf("it reported %+v", r)
		}
	})
	if c.inspected != nil {
		t.Errorf("it remembers %+v", *c.inspected)
	}
}

// This is in real time: one test in virtual time would confine all of the package's to one thread.
func TestPurgingGoesOnAfterAFailure(t *testing.T) {
	logs, failed := datadir.ToWALDir(t.TempDir()), wait.NewSignal()
	log := slog.New(slog.NewTextHandler(logWriter(func(line string, _ ...any) {
		if strings.Contains(line, logs) {
			failed.Notify()
		}
	}), nil))
	defer startPurging(filepath.Dir(filepath.Dir(logs)), 10*time.Millisecond, log)()
	<-failed // It has found no directory.
	if err := os.MkdirAll(logs, 0o700); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"1.wal", "2.wal", "3.wal", "4.wal", "5.wal"} {
		if err := os.WriteFile(filepath.Join(logs, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	(&group{t: t}).await("the oldest logs to go", func() bool {
		left, _ := os.ReadDir(logs)
		return len(left) == keptFiles && left[0].Name() == "3.wal"
	})
}
