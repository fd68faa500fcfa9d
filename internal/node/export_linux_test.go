package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"strake/test/must"
)

// StartsWithAHungLabel reports whether a node gets past its data directory in time, while the label there or on
// another disk cannot be read. It is exported because this package has a known of its own.
func StartsWithAHungLabel(t *testing.T, joined, inDataDir bool, timeout time.Duration) (started bool) {
	m := newMachine(t)
	if joined {
		m.join(7)
	}
	dir := m.config.Disks[0]
	if inDataDir {
		dir = m.config.DataDir
	}
	_, opened, answer := m.openWithAHungLabel(dir)
	select {
	case err := <-opened:
		m.ok(err)
		return true
	case <-time.After(timeout):
	}
	answer()
	m.ok(<-opened)
	return false
}

// openWithAHungLabel begins to open the data directory, while the label in dir cannot be read until answer is called.
func (m machine) openWithAHungLabel(dir string) (_ *process, _ <-chan error, answer func()) {
	label := filepath.Join(dir, labelFile)
	m.ok(os.MkdirAll(dir, 0o700), os.RemoveAll(label), syscall.Mkfifo(label, 0o600)) // Opening it hangs until it has a writer.
	p, opened := &process{config: m.config, log: slog.New(slog.DiscardHandler)}, make(chan error, 1)
	go func() { opened <- p.openDataDir(m.Context()) }()
	return p, opened, func() {
		writer := must.Get(os.OpenFile(label, os.O_RDWR, 0))
		m.ok(os.Remove(label), writer.Close())
	}
}

// KeepsAStaleIncarnation reports whether a node that has lost known.json does, if it lists only a stale disk,
// and its data directory is mounted only after one start.
func KeepsAStaleIncarnation(t *testing.T) bool {
	m, earlier := newMachine(t), newMachine(t)
	m.config.Disks = m.config.Disks[:1]
	unmount, mount := m.mountable(m.config.DataDir)
	m.join(9)
	earlier.join(7)
	m.replace(m.config.Disks[0], earlier.config.Disks[0])
	m.ok(os.Remove(filepath.Join(filepath.Dir(m.config.path), KnownFile)))
	unmount()
	m.start(t.Context())
	mount()
	k, _, err := m.start(t.Context())
	m.wantIncarnation(m.config.DataDir, 9)
	if k.incarnation() == 7 {
		return true
	}
	m.wantRefusal(err, "different foundings")
	return false
}
