package node

import (
	"context"
	"testing"
	"time"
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
