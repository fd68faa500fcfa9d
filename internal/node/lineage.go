package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/membership"
	"strake/internal/rpc"
	"strake/internal/stream/extent"
	"strake/internal/wait"
)

// A node with extents stores its lineage beside node.toml before it talks to any node that follows it. Each disk's label
// says which lineage the replicas on that disk were made under. Other nodes store nothing that a branch could have numbered.

const (
	// lineageInterval is how often a node asks its leader, if it has seen no new term meanwhile.
	lineageInterval = 2 * time.Second

	lineageTimeout = 10 * time.Second

	seeBranches = `see "Branches" in docs/operations/recover.md`
)

// ErrStartAfresh ends a node that has left a branch, and asks for a new process. The node's caches go by the IDs of
// extents and ranges, which mean other things on the branch that it joins.
var ErrStartAfresh = errors.New("this node has left a branch of the cluster, and must be started again")

// lineageState is the lineage that a node follows.
type lineageState struct {
	changing sync.Mutex // Held while the node goes over to a leader's.

	mu      sync.Mutex
	lineage membership.Lineage

	refusal atomic.Pointer[string] // Why it does not follow its leader, or nil.
	left    wait.Signal            // It has given up its branch.
}

func (s *lineageState) current() membership.Lineage {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lineage
}

// waiting says why the node does not follow its leader, if it does not.
func (s *lineageState) waiting() string {
	if refusal := s.refusal.Load(); refusal != nil {
		return *refusal
	}
	return ""
}

// advance changes the lineage, if allowed says so of the present one.
func (s *lineageState) advance(next membership.Lineage, allowed func(own membership.Lineage) bool) (changed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lineage.Last().ID == next.Last().ID || !allowed(s.lineage) {
		return false
	}
	s.lineage = next
	return true
}

func always(membership.Lineage) bool { return true }

// announceLineage has the node talk to those that follow its present lineage, and to no others.
func (n *identity) announceLineage() {
	n.lineage.mu.Lock()
	defer n.lineage.mu.Unlock()
	n.endpoint.SetBranch(rpc.Branch(n.lineage.lineage.Last().ID))
}

// trackLineage follows the leader's lineage until ctx ends.
func (p *process) trackLineage(ctx context.Context) {
	for ctx.Err() == nil {
		newTerm := p.leader.NextChange()
		lineage, err := p.askForLineage(ctx)
		if err == nil && p.incarnation() != 0 { // Until the node has joined, the leader may be another incarnation's.
			refusal, interval := p.followLineage(lineage), lineageInterval
			p.noteRefusal(refusal)
			if refusal == nil { // A term has one lineage.
				interval *= 5
			}
			wait.Within(ctx, newTerm, wait.UntilTick(interval))
		} else {
			wait.Within(ctx, newTerm, joinPause)
		}
	}
}

// askForLineage asks the leader. The search for one passes over lower epochs, and so may never find that of another branch.
// A node that would go over to such a leader therefore asks each coordinator, once its own has been away for a while.
func (p *process) askForLineage(ctx context.Context) (membership.Lineage, error) {
	if !p.config.storesOrServes() || p.config.Has(admin.Extent) {
		return coordinator.Lineage.Call(ctx, p.leader, rpc.None{})
	}
	lineage, err := coordinator.Lineage.CallWithin(ctx, lineageTimeout, p.leader, rpc.None{})
	for _, member := range p.membership.Current().Members {
		if err != nil {
			lineage, err = coordinator.Lineage.CallWithin(ctx, lineageTimeout, member.Peer(p.endpoint), rpc.None{})
		}
	}
	return lineage, err
}

// endOnLeavingBranch fails with ErrStartAfresh, unless ctx ends first.
func (p *process) endOnLeavingBranch(ctx context.Context) error {
	if wait.For(ctx, p.lineage.left) {
		return ErrStartAfresh
	}
	return nil
}

func (p *process) noteRefusal(err error) {
	if err == nil {
		p.lineage.refusal.Store(nil)
	} else if reason := err.Error(); err != ErrStartAfresh && reason != p.lineage.waiting() {
		p.log.Error("this node does not follow the leading coordinator", "reason", reason)
		p.lineage.refusal.Store(&reason)
	}
}

// followLineage takes a leader's lineage, or says why the node must stay out.
func (p *process) followLineage(leader membership.Lineage) error {
	p.lineage.changing.Lock()
	defer p.lineage.changing.Unlock()
	own, storesExtents := p.lineage.current(), p.config.Has(admin.Extent)
	switch {
	case own.Last().ID == leader.Last().ID:
		return nil
	case !p.config.storesOrServes(): // A coordinator follows the state that it leads with.
		p.lineage.advance(leader, always)
		p.announceLineage()
		return nil
	case leader.Extends(own):
		return p.extendLineage(leader)
	case own.Extends(leader) || storesExtents && !leader.Supersedes(own):
		return fmt.Errorf("it has seen a recovery of which the leader knows nothing, and its data is untouched: its branch is %s; %s", own.Last().ID, seeBranches)
	}
	if storesExtents {
		if err := p.disks.leaveBranch(own, leader); err != nil {
			return err
		}
	}
	p.log.Warn("leaving a branch that has been given up, and starting afresh", "branch", own.Last().ID)
	p.lineage.left.Notify()
	return ErrStartAfresh
}

// extendLineage follows later recoveries of the node's own branch.
func (p *process) extendLineage(leader membership.Lineage) error {
	if p.disks != nil {
		if err := p.known.store(func(k *known) { k.Lineage = leader }); err != nil {
			return fmt.Errorf("it cannot store the leader's lineage: %w", err)
		}
	}
	p.lineage.advance(leader, leader.Extends)
	p.announceLineage()
	p.log.Info("following a recovery of the coordinators", "branch", leader.Last().ID)
	if p.disks != nil {
		for _, label := range p.disks.labels() {
			go label.extendLineage(leader) // One disk may hang.
		}
	}
	return nil
}

// labels returns the label of each disk that is open, by its directory.
func (k *diskKeeper) labels() map[string]*labelKeeper {
	k.mu.Lock()
	defer k.mu.Unlock()
	labels := map[string]*labelKeeper{}
	for dir, d := range k.open {
		labels[dir] = d.label
	}
	return labels
}

// leaveBranch stores the leader's lineage, and which disks the next start must clear of the node's own. It touches
// no disk, since one may hang, be full or have failed, and its label may not name the branch.
func (k *diskKeeper) leaveBranch(own, leader membership.Lineage) error {
	disks := k.node.Disks()
	err := k.known.store(func(next *known) {
		uncleared := map[string]membership.Lineage{}
		for _, d := range disks {
			uncleared[d.Name] = own
		}
		maps.Copy(uncleared, next.Uncleared) // Those have not been opened since an earlier branch.
		next.Lineage, next.Uncleared = leader, uncleared
	})
	if err != nil {
		return fmt.Errorf("it cannot store the leader's lineage: %w", err)
	}
	return nil
}

// checkLineage comes before a disk is opened. It clears one of an abandoned branch, and refuses one of any other.
func (k *diskKeeper) checkLineage(d extent.Disk, label *labelKeeper) error {
	stored, err := readLabelFile(d.Name, k.config)
	if err != nil { // A full disk may have no label yet.
		stored = label.current()
	}
	if k.lineage.advance(stored.Lineage, stored.Lineage.Extends) { // The node has lost the file beside node.toml.
		k.announceLineage()
	}
	own, recorded := k.lineage.current(), k.known.current()
	if !own.Extends(recorded.Lineage) && !recorded.Lineage.Extends(own) {
		return ErrStartAfresh
	}
	left, uncleared := recorded.Uncleared[d.Name]
	if uncleared && left.Extends(stored.Lineage) { // The label is behind, or has been made afresh.
		stored.Lineage = left
	}
	if err := k.clearAbandoned(d, label, own, stored.Lineage); err != nil || !uncleared {
		return err
	}
	return k.known.store(func(next *known) { // Before the disk takes a replica that has the ID of an abandoned one.
		next.Uncleared = maps.Clone(next.Uncleared)
		delete(next.Uncleared, d.Name)
	})
}

// clearAbandoned leaves only replicas of the node's own lineage on a disk whose replicas were made under another.
func (k *diskKeeper) clearAbandoned(d extent.Disk, label *labelKeeper, own, made membership.Lineage) error {
	switch {
	case own.Extends(made):
		return nil
	case !own.Supersedes(made):
		return fmt.Errorf("it is a disk of the branch %s, and this node follows %s; it was left untouched: %s", made.Last().ID, own.Last().ID, seeBranches)
	}
	discarded, err := extent.DiscardFromRecovery(extent.Config{Self: k.self, Log: k.log}, d, own.DiscardFrom(made))
	if err != nil {
		return fmt.Errorf("deleting the replicas of an abandoned branch: %w", err)
	}
	k.log.Warn("deleted the replicas of an abandoned branch", "disk", d.Name, "replicas", discarded)
	return label.replaceLineage(own)
}

// labelOf returns the label of a disk that has been checked.
func (k *diskKeeper) labelOf(dir string) *labelKeeper {
	if label, listed := k.diskLabels.Load(dir); listed && dir != filepath.Clean(k.config.DataDir) {
		return label.(*labelKeeper)
	}
	return k.label.Load()
}
