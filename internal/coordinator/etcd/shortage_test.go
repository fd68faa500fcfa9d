package etcd

import (
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"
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
		if r, _ := c.report(t.Context(), 0); r.Standing != absent {
			t.Errorf("it reported %+v", r)
		}
	})
	if c.inspected != nil {
		t.Errorf("it remembers %+v", *c.inspected)
	}
}

func TestPurgingGoesOnAfterAFailure(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		defer startPurging(dir, slog.New(slog.DiscardHandler))()
		synctest.Wait() // It has found no directory.
		logs := datadir.ToWALDir(dir)
		if err := os.MkdirAll(logs, 0o700); err != nil {
			t.Fatal(err)
		}
		for _, name := range []string{"1.wal", "2.wal", "3.wal", "4.wal", "5.wal"} {
			if err := os.WriteFile(filepath.Join(logs, name), nil, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(purgeInterval + time.Second)
		if left, _ := os.ReadDir(logs); len(left) != keptFiles || left[0].Name() != "3.wal" {
			t.Errorf("left %v", left)
		}
	})
}
