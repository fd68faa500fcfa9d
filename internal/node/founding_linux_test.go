package node

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"strake/test/must"
)

// The node would keep the stale disk's incarnation for good, and refuse its own disk when that answered.
func TestANodeTakesNoFoundingFromAStaleDiskWhileItsOwnHangs(t *testing.T) {
	t.Parallel()
	m, earlier := newMachine(t), newMachine(t)
	m.join(9)
	earlier.join(7)
	m.replace(m.config.Disks[0], earlier.config.Disks[0])
	m.loseSystemDisk()
	p, opened, answer := m.openWithAHungLabel(m.config.Disks[1])
	select {
	case err := <-opened:
		answer()
		t.Errorf("it went on with the founding %d: %v", p.incarnation(), err)
	case <-time.After(7 * time.Second): // Longer than a node waits for a disk that it can do without.
		answer()
		m.wantRefusal(<-opened, "different foundings")
	}
}

func TestANodeWithOtherDisksStartsThoughItsDataDirectoryIsNotMounted(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	unmount, _ := m.mountable(m.config.DataDir)
	m.join(7)
	unmount()
	ctx, cancel := context.WithTimeout(t.Context(), 6*dataDirHungAfter)
	defer cancel()
	k, disks, err := m.start(ctx)
	m.ok(append(disks, err)...)
	if !k.lacksDataDir() || !lacksLabel(m.config.DataDir) {
		t.Error("it uses the mount point")
	}
}

// openWithAHungLabel begins to open the data directory, while the label in dir cannot be read until answer is called.
func (m machine) openWithAHungLabel(dir string) (_ *process, _ <-chan error, answer func()) {
	answer = m.hangLabel(dir)
	p, opened := &process{identity: identity{config: m.config, log: slog.New(slog.DiscardHandler)}}, make(chan error, 1)
	go func() { opened <- p.openDataDir(m.Context()) }()
	return p, opened, answer
}

func (m machine) hangLabel(dir string) (answer func()) {
	label := filepath.Join(dir, labelFile)
	m.ok(os.MkdirAll(dir, 0o700), os.RemoveAll(label), syscall.Mkfifo(label, 0o600)) // Opening it hangs until it has a writer.
	return func() {
		writer := must.Get(os.OpenFile(label, os.O_RDWR, 0))
		m.ok(os.Remove(label), writer.Close())
	}
}

// The node holds just what one of the earlier incarnation does whose machine has been reinstalled.
func TestANodeTakesNoFoundingFromAStaleDiskWhileItsDataDirectoryIsNotMounted(t *testing.T) {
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
		t.Fatal("it keeps the stale incarnation, though its data directory is back")
	}
	m.wantRefusal(err, "different foundings")
}

func TestANodeThatKnowsItsFoundingStartsThoughItsDataDirectoryHangs(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.join(7)
	_, opened, _ := m.openWithAHungLabel(m.config.DataDir) // If it answered, the node would write there during the cleanup.
	select {
	case err := <-opened:
		m.ok(err)
	case <-time.After(8 * time.Second): // A disk counts as hung after 5 s.
		t.Error("the node still waits for that disk")
	}
}

func TestANodeWithAHungDiskTakesNoFoundingThatAnotherDiskContradicts(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.join(9)
	m.loseSystemDisk()
	defer m.hangLabel(m.config.Disks[1])()
	p := &process{identity: identity{config: m.config, log: slog.New(slog.DiscardHandler)}}
	p.known = must.Get(openKnown(m.config, p.log))
	leaders := []uint64{7, 7, 9}
	m.ok(p.learnIncarnationPastFaultyDisks(t.Context(), func(context.Context) (named uint64, _ error) {
		named, leaders = leaders[0], leaders[1:]
		return named, nil
	}))
	if p.incarnation() != 9 {
		t.Errorf("it has the founding %d", p.incarnation())
	}
}
