package node

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/disk"
	"strake/internal/membership"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/stream"
	"strake/internal/wait"
	"strake/test/must"
)

// Two recoveries have number 1, and a third goes on from one of them.
var (
	kept      = membership.Lineage{{ID: membership.RecoveryID{1}, Number: 1}}
	abandoned = membership.Lineage{{ID: membership.RecoveryID{2}, Number: 1}}
	chosen    = kept.After(membership.NewOrder(0, kept, abandoned), membership.RecoveryID{3})
)

const (
	beforeBranch stream.ExtentID = 7
	inBranch     stream.ExtentID = coordinator.RecoveryStride + 7
)

// extentProcess is a running node with the extent role.
type extentProcess struct {
	*process
	t      *testing.T
	leader *rpc.Endpoint
	stop   func()
}

func (m machine) run() extentProcess {
	network := rpctest.NewNetwork()
	p := &process{platform: osPlatform{}, identity: identity{config: m.config, log: slog.New(slog.DiscardHandler), endpoint: network.Endpoint(m, "n")}, self: rpc.Node{ID: "n"}}
	p.outside.disk, p.leader = func(real disk.FS) disk.FS { return real }, coordinator.NewLeader(p.endpoint, nil)
	m.ok(p.openDataDir(m.Context()))
	p.announceLineage()
	m.ok(p.keepIncarnation(9), p.addExtentNode())
	ctx, cancel := context.WithCancel(m.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = p.parts[0].run(ctx) })
	stop := func() { cancel(); running.Wait() }
	m.Cleanup(stop)
	return extentProcess{p, m.T, network.Endpoint(m, "leader"), stop}
}

func (p extentProcess) create(lineage membership.Lineage, ids ...stream.ExtentID) error {
	p.leader.SetBranch(rpc.Branch(lineage.Last().ID))
	_, err := stream.Create.Call(p.t.Context(), p.leader.Peer("n"), stream.CreateRequest{Kind: stream.Log, Extents: ids})
	return err
}

func (p extentProcess) wantReplicas(want ...stream.ExtentID) {
	p.t.Helper()
	var got []stream.ExtentID
	self := p.endpoint.Peer("n")
	for _, r := range slices.Concat(must.Get(stream.Inventory.Call(p.t.Context(), self, 0)), must.Get(stream.ListMirror.Call(p.t.Context(), self, rpc.None{})).Replicas) {
		got = append(got, r.Extent)
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		p.t.Errorf("it holds %v, want %v, on %+v", got, want, p.disks.node.Disks())
	}
}

var allOfBranch = []stream.ExtentID{beforeBranch, inBranch, stream.FirstMirrorID + beforeBranch, stream.FirstMirrorID + inBranch}

func onAbandonedBranch(t *testing.T) (machine, extentProcess) {
	m := newMachine(t)
	p := m.run()
	m.ok(p.followLineage(abandoned), p.create(abandoned, allOfBranch...))
	return m, p
}

func (m machine) loseKnown() { m.ok(os.Remove(filepath.Join(filepath.Dir(m.config.path), KnownFile))) }

func TestANodeObeysNoLeaderBeforeItHasStoredThatLeadersLineage(t *testing.T) {
	m := newMachine(t)
	p := m.run()
	m.wantRefusal(p.create(kept, inBranch), "another recovery")
	m.loseKnown()
	m.ok(os.MkdirAll(filepath.Join(p.known.path, "in the way"), 0o700))
	m.wantRefusal(p.followLineage(kept), "cannot store")
	m.wantRefusal(p.create(kept, inBranch), "another recovery")
	m.ok(os.RemoveAll(p.known.path))
	m.ok(p.followLineage(kept), p.create(kept, inBranch))
}

func TestANodeStaysOutOfAnotherBranchWhateverItStillHas(t *testing.T) {
	for name, lose := range map[string]func(machine){
		"everything":      func(machine) {},
		"only its labels": machine.loseKnown,
		"only its folder": func(m machine) {
			for _, dir := range m.config.Disks {
				m.ok(os.WriteFile(filepath.Join(dir, labelFile), []byte("damaged"), 0o600))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			m, p := onAbandonedBranch(t)
			for _, label := range p.disks.labels() {
				m.ok(label.extendLineage(abandoned)) // Or else it is under way.
			}
			p.stop()
			lose(m)
			p = m.run()
			later := kept.After(membership.NewOrder(0, kept), membership.RecoveryID{4})
			for _, leader := range []membership.Lineage{nil, kept, later} {
				m.wantRefusal(p.followLineage(leader), "its data is untouched")
				m.wantRefusal(p.create(leader, inBranch+1), "another recovery")
			}
			p.wantReplicas(allOfBranch...)
		})
	}
}

func TestANodeOfAnAbandonedBranchKeepsOnlyWhatItHadBefore(t *testing.T) {
	m, p := onAbandonedBranch(t)
	if err := p.followLineage(chosen); err != ErrStartAfresh {
		t.Fatal(err)
	}
	m.wantRefusal(p.create(chosen, inBranch), "another recovery")
	p.stop()
	p = m.run()
	p.wantReplicas(beforeBranch, stream.FirstMirrorID+beforeBranch)
	m.ok(p.create(chosen, inBranch)) // The chosen branch has an extent with that ID too.
	p.stop()
	m.run().wantReplicas(beforeBranch, inBranch, stream.FirstMirrorID+beforeBranch)
}

// So it is after a crash in the middle of the change, too.
func TestAnOldDiskOfAnAbandonedBranchIsClearedAndOneOfAnotherIsRefused(t *testing.T) {
	for name, tc := range map[string]struct {
		lineage membership.Lineage
		want    []stream.ExtentID
	}{"abandoned": {chosen, []stream.ExtentID{beforeBranch, stream.FirstMirrorID + beforeBranch}}, "another": {kept, nil}} {
		t.Run(name, func(t *testing.T) {
			old, p := onAbandonedBranch(t)
			m := newMachine(t)
			m.ok(p.disks.labels()[old.config.Disks[0]].extendLineage(abandoned))
			p.stop()
			p = m.run()
			m.ok(p.followLineage(tc.lineage))
			for _, label := range p.disks.labels() {
				m.ok(label.extendLineage(tc.lineage))
			}
			p.stop()
			m.replace(m.config.Disks[0], old.config.Disks[0]) // It has the logs.
			p = m.run()
			p.wantReplicas(tc.want...)
			if failure := p.disks.node.Disks()[0].Failure; (failure != "") != (tc.want == nil) {
				t.Errorf("the disk's failure is %q", failure)
			}
		})
	}
}

func TestDamageToALabelsLineageIsNoticed(t *testing.T) {
	m, p := onAbandonedBranch(t)
	dir := m.config.Disks[0]
	m.ok(p.disks.labels()[dir].extendLineage(abandoned))
	l := must.Get(readLabelFile(dir, m.config))
	l.Lineage = kept
	other := t.TempDir()
	m.ok(writeJSON(filepath.Join(other, labelFile), l))
	_, err := readLabelFile(other, m.config)
	m.wantRefusal(err, "damaged")
}

// Its caches hold blocks and locations by extent ID, and another branch has other extents with those IDs.
func TestANodeWithoutExtentsChangesBranchOnlyByStartingAfresh(t *testing.T) {
	p := &process{identity: identity{config: &Config{Roles: []admin.Role{admin.Partition}}, log: slog.New(slog.DiscardHandler), endpoint: rpctest.NewNetwork().Endpoint(t, "n")}}
	must.Succeed(t, p.followLineage(abandoned))
	for _, leader := range []membership.Lineage{kept, chosen} {
		if err := p.followLineage(leader); err != ErrStartAfresh || !abandoned.Extends(p.lineage.current()) {
			t.Errorf("it follows %v: %v", p.lineage.current(), err)
		}
	}
	if err := p.followLineage(nil); err == nil || err == ErrStartAfresh {
		t.Errorf("for a leader that is an old copy: %v", err)
	}
}

// A disk may have been full when its label was to record the branch, and a label may be damaged at any time.
func TestADiskIsClearedOfAnAbandonedBranchThoughItsLabelDoesNotNameIt(t *testing.T) {
	for name, spoil := range map[string]func(m machine, dir string){
		"behind": func(m machine, dir string) {
			m.ok(must.Get(openLabel(dir, m.config, 9, slog.New(slog.DiscardHandler))).replaceLineage(nil))
		},
		"damaged": func(m machine, dir string) {
			m.ok(os.WriteFile(filepath.Join(dir, labelFile), []byte("damaged"), 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			m, p := onAbandonedBranch(t)
			p.awaitLabels(abandoned)
			if err := p.followLineage(chosen); err != ErrStartAfresh {
				t.Fatal(err)
			}
			p.stop()
			spoil(m, m.config.Disks[0])
			p = m.run()
			p.wantReplicas(beforeBranch, stream.FirstMirrorID+beforeBranch)

			m.ok(p.create(chosen, inBranch)) // The same fault must not cost the chosen branch its replicas.
			p.stop()
			spoil(m, m.config.Disks[0])
			m.run().wantReplicas(beforeBranch, inBranch, stream.FirstMirrorID+beforeBranch)
		})
	}
}

// awaitLabels returns once each label names the lineage, and nothing is about to write one.
func (p extentProcess) awaitLabels(lineage membership.Lineage) {
	for dir, label := range p.disks.labels() {
		for found, _ := readLabelFile(dir, p.config); !found.Lineage.Extends(lineage); found, _ = readLabelFile(dir, p.config) {
			time.Sleep(time.Millisecond)
		}
		label.current() // It waits for the write to end.
	}
}

func TestAHungDiskKeepsNoNodeInAnAbandonedBranch(t *testing.T) {
	m, p := onAbandonedBranch(t)
	p.awaitLabels(abandoned)
	label := p.disks.labels()[m.config.Disks[1]]
	label.mu.Lock() // As during a write that never ends.
	defer label.mu.Unlock()
	left := make(chan error, 1)
	go func() { left <- p.followLineage(chosen) }()
	select {
	case err := <-left:
		if err != ErrStartAfresh {
			t.Fatal(err)
		}
	case <-time.After(20 * time.Second):
		t.Fatal("it waits for the disk")
	}
}

// It stores no later lineage, so it would leave the old one at every start.
func TestANodeThatHasGivenUpTheExtentRoleForgetsItsBranch(t *testing.T) {
	m, p := onAbandonedBranch(t)
	p.awaitLabels(abandoned)
	p.stop()
	config := *m.config
	config.Roles = []admin.Role{admin.Frontend}
	again := &process{identity: identity{config: &config, log: slog.New(slog.DiscardHandler), endpoint: rpctest.NewNetwork().Endpoint(t, "n")}}
	m.ok(again.openDataDir(t.Context()), again.followLineage(chosen))
}

// Its own leader had the higher epoch, so no search finds the other.
func TestAFrontEndWhoseLeaderIsLostFindsThatOfAnotherBranch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		coordinator.Lineage.Serve(network.Endpoint(t, "c2"), func(context.Context, rpc.None) (membership.Lineage, error) { return kept, nil })
		roster := coordinator.Membership{Members: []coordinator.Member{{Addr: "c1"}, {Addr: "c2"}}}
		m := newMachine(t)
		m.config.Roles = []admin.Role{admin.Frontend}
		p := &process{platform: osPlatform{}, identity: identity{config: m.config, log: slog.New(slog.DiscardHandler), endpoint: network.Endpoint(t, "n")}}
		p.leader, p.membership = coordinator.NewLeader(p.endpoint, roster.Addrs()), coordinator.NewMembershipKeeper(roster, func(coordinator.Membership) {})
		p.lineage.left = wait.NewSignal()
		m.ok(p.openDataDir(t.Context()), p.keepIncarnation(9), p.followLineage(abandoned))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		go p.trackLineage(ctx)
		if err := p.endOnLeavingBranch(ctx); err != ErrStartAfresh {
			t.Errorf("after a minute it still follows %v", p.lineage.current())
		}
		cancel()
		time.Sleep(time.Minute) // Lets the probes end.
	})
}
