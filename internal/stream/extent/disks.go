package extent

import (
	"errors"
	"fmt"
	"slices"

	"strake/internal/disk"
	"strake/internal/stream"
)

// Disk is one of a node's disks.
type Disk struct {
	Name    string  // As its operator knows it.
	FS      disk.FS // The node's alone, until the disk is released or Run returns.
	Err     error   // Why there is no FS, if there is none.
	ForLogs bool    // It takes the logs, and other extents only if no other disk can.
	Hard    bool    // It takes only the copies that ask for a hard disk.
	Volume  uint64  // Disks with the same one share their free space, unless it is zero.

	// Prepare, if not nil, gives the disk in full, and only Name is needed here. It is for Open, and for work that may hang with the disk.
	Prepare func() Disk

	// These are for Open too. An Unlisted disk is opened only to be emptied, and must come after the others.
	// It is left out if it fails or hangs, or if a disk that has been Added since the last run is a whole copy of it.
	Unlisted, Added bool
}

var errReleased = errors.New("it has been taken out of service")

func (n *Node) stores() []*store { return *n.attached.Load() }

// Attach brings a disk into service while the node runs, in place of any of that name, which must
// have been released. If it cannot be opened, it is reported as failed.
func (n *Node) Attach(d Disk) error {
	n.changing.Take()
	defer n.changing.Release()
	if n.ctx.Err() != nil {
		return errClosed
	}
	s, err := openStore(&n.config, d)
	n.attachLocked(s)
	return err
}

// attachLocked needs changing.
func (n *Node) attachLocked(s *store) {
	n.placing.Lock()
	defer n.placing.Unlock()
	others := n.storesBut(s.name)
	for _, other := range others {
		s.inherit(other.managerEpoch())
	}
	dropDuplicates(s, others)
	if n.started {
		s.start()
	}
	// The order decides which disk takes the logs, so a disk keeps its place.
	at := slices.IndexFunc(n.stores(), func(other *store) bool { return other.name == s.name })
	if at < 0 {
		at = len(others)
	}
	n.attached.Store(new(slices.Insert(others, at, s)))
}

// Release stops using a disk, which counts as failed from then on unless it has been emptied. Its FS may then be closed.
func (n *Node) Release(name string) error {
	n.changing.Take()
	defer n.changing.Release()
	if s := n.storeNamed(name); s != nil {
		return s.release()
	} else if n.leftOpening[name] {
		return errUnanswered(name)
	}
	return nil
}

func errUnanswered(name string) error {
	return fmt.Errorf("%s cannot be released while calls to it are unanswered", name)
}

func (s *store) release() error {
	if s.stuck || s.status().Hung {
		return errUnanswered(s.name)
	}
	if !s.isEmptied() {
		s.health.release()
	}
	s.stop()
	s.close()
	return nil
}

// Detach forgets a disk that has been released, unless it is the last.
func (n *Node) Detach(name string) {
	n.changing.Take()
	defer n.changing.Release()
	n.placing.Lock()
	defer n.placing.Unlock()
	if others := n.storesBut(name); len(others) > 0 {
		n.attached.Store(&others)
	}
}

// storeNamed returns nil if there is none.
func (n *Node) storeNamed(name string) *store {
	for _, s := range n.stores() {
		if s.name == name {
			return s
		}
	}
	return nil
}

func (n *Node) storesBut(name string) []*store {
	return slices.DeleteFunc(slices.Clone(n.stores()), func(s *store) bool { return s.name == name })
}

// dropDuplicates leaves one replica of each extent that both a newcomer and another store have. That
// happens when a disk comes back after its replicas were made again on the same node, or under another
// name. In that case the store that failed only remembers them, and the newcomer has the bytes.
func dropDuplicates(newcomer *store, others []*store) {
	if len(others) == 0 {
		return
	}
	arrived := map[stream.ExtentID]stream.ReplicaState{}
	for _, r := range newcomer.inventory() {
		arrived[r.Extent] = r
	}
	for _, other := range others {
		status := other.status()
		for _, held := range other.table.states() {
			switch rival, both := arrived[held.Extent]; {
			case !both:
			case supplants(rival, held, status), newcomer.hard && !other.hard && rival == held && held.Sealed: // A move was interrupted at its end.
				other.table.discard(held.Extent)
			default:
				newcomer.table.discard(held.Extent)
			}
		}
	}
}

// supplants reports whether a replica that has arrived should stay, in place of one that a disk held.
func supplants(arrived, held stream.ReplicaState, disk stream.DiskStatus) bool {
	switch {
	case disk.Failure != "" && !disk.Hung:
		// It may only remember the replica. It removes no file, so what it does have is weighed when it is next opened.
		return true
	case held.Writable:
		return false
	case disk.Hung && !arrived.Damaged && arrived.Length >= held.Length:
		return true
	}
	return compareWorth(arrived, held) > 0
}

// Disks describes each disk. Those that share a volume each show an equal part of its free space.
func (n *Node) Disks() []stream.DiskStatus { return describe(n.stores()) }

func describe(stores []*store) []stream.DiskStatus {
	disks := make([]stream.DiskStatus, len(stores))
	for i, s := range stores {
		disks[i] = s.status()
	}
	for i, s := range stores {
		sharers := int64(1)
		for j, other := range stores {
			if j != i && s.volume != 0 && other.volume == s.volume && disks[j].Failure == "" && !other.leaving.Load() {
				sharers++
			}
		}
		disks[i].FreeBytes /= sharers
	}
	return disks
}
