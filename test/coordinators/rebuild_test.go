package coordinators

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/fault"
	"strake/internal/local"
	"strake/internal/node"
	"strake/internal/object/account"
	"strake/internal/stream/mirror"
	"strake/test/cluster"
	"strake/test/must"
)

// Without its first word, it would match too what coordinators say that know of no incarnation.
const awaitsRebuild = "and no coordinator that answers has the cluster's metadata"

type rebuildReport struct {
	Doubt             string
	Unread, Strangers []string
}

func awaitMirror(c *cluster.Cluster) []string {
	return c.AwaitStatus("a whole mirror", func(s *admin.Status) bool { return len(s.Streams.Mirror.Nodes) == mirror.Width }).Streams.Mirror.Nodes
}

// loseCoordinators leaves them running on empty disks, and waiting for a rebuild.
func loseCoordinators(c *cluster.Cluster) {
	ids := c.IDs(admin.Coordinator)
	c.Wipe(ids...)
	c.StartNodes(ids...)
	c.Reload()
	c.Await("the coordinators to ask for a rebuild", func() error {
		if said, _ := c.Run("coordinator", "list"); strings.Count(said, awaitsRebuild) != len(ids) {
			return errors.New(said)
		}
		return nil
	})
}

// foundAnother leaves the coordinators leading an empty cluster. The storage nodes are paused meanwhile, or they would prevent that.
func foundAnother(t *testing.T, c *cluster.Cluster) {
	c.Pause(c.IDs(admin.Extent)...)
	c.BeginAnew(all...)
	c.StartNodes(all...)
	foundAgain(t, c)
	c.Resume(c.IDs(admin.Extent)...)
	c.Status()
}

// past is what a cluster has been through: splits, a merge, collections, a deleted container and a replaced key.
type past struct {
	*cluster.Cluster
	ledger     *cluster.Ledger
	document   []byte
	revokedKey string
}

func makePast(t *testing.T, c *cluster.Cluster, ledger *cluster.Ledger) *past {
	c.JSON(nil, "account", "rotate", c.Account, "key2") // The emulator's account begins with only one.
	p := &past{Cluster: c, ledger: ledger, revokedKey: must.Get(admin.Load(c.Dir)).SecondKey}
	blobs, ctx := c.Clients().Blobs, t.Context()
	for _, name := range []string{"documents", "gone"} {
		must.Get(blobs.CreateContainer(ctx, name, nil))
		must.Get(blobs.UploadBuffer(ctx, name, "first", []byte("first"), nil))
	}
	for i := range byte(4) {
		p.document = must.Get(io.ReadAll(io.LimitReader(rand.NewChaCha8([32]byte{i}), 1<<20)))
		must.Get(blobs.UploadBuffer(ctx, "documents", "overwritten", p.document, nil))
	}
	c.JSON(nil, "range", "merge", c.Status().Ranges[0].ID)
	c.JSON(nil, "range", "collect", c.Status().Ranges[0].ID)
	ledger.Record()
	must.Get(blobs.DeleteContainer(ctx, "gone", nil))
	c.JSON(nil, "account", "rotate", c.Account, "key2")
	return p
}

func (p *past) check(t *testing.T) {
	p.AwaitStatus("every range to have a new owner", func(s *admin.Status) bool {
		return s.Serving() && !slices.ContainsFunc(s.Ranges, func(r admin.RangeStatus) bool { return r.Epoch < coordinator.RecoveryStride })
	})
	p.ledger.Check(t)
	blobs, ctx := p.Clients().Blobs, t.Context()
	if got := must.Get(io.ReadAll(must.Get(blobs.DownloadStream(ctx, "documents", "overwritten", nil)).Body)); !bytes.Equal(got, p.document) {
		t.Error("the document is not the last that was written")
	}
	if _, err := blobs.DownloadStream(ctx, "gone", "first", nil); !bloberror.HasCode(err, bloberror.ContainerNotFound) {
		t.Errorf("reading from the deleted container: %v", err)
	}
	must.Get(blobs.CreateContainer(ctx, "gone", nil))
	if _, err := blobs.DownloadStream(ctx, "gone", "first", nil); !bloberror.HasCode(err, bloberror.BlobNotFound) {
		t.Errorf("reading from a new container of that name: %v", err)
	}
	must.Get(blobs.DeleteContainer(ctx, "gone", nil))
	revoked := p.Connect(strings.Replace(p.ConnectionString, p.Key, p.revokedKey, 1), cluster.NoRetries).Blobs
	p.Await("the replaced key to be refused", func() error {
		if _, err := revoked.DownloadStream(ctx, "documents", "first", nil); !bloberror.HasCode(err, bloberror.AuthenticationFailed) {
			return fmt.Errorf("it gets %v", err)
		}
		return nil
	})
	p.ledger.Record()
	if s := p.Status().Streams; s.OrphanedBytes > 0 {
		t.Errorf("no record explains %d bytes", s.OrphanedBytes)
	}
}

// The owners outlive the coordinators and go on writing. Then it all happens again, with every machine stopped.
func TestRebuildWithTheStorageNodesIntact(t *testing.T) {
	c, ledger := startFive(t)
	p := makePast(t, c, ledger)
	if _, err := c.Run("coordinator", "rebuild"); err == nil || !strings.Contains(err.Error(), "nothing to rebuild") {
		t.Fatalf("rebuilding a healthy cluster: %v", err)
	}
	loseCoordinators(c)
	must.Get(c.Clients().Blobs.UploadBuffer(t.Context(), "documents", "meanwhile", []byte("meanwhile"), nil))
	c.JSON(nil, "coordinator", "rebuild")
	p.check(t)
	must.Get(c.Clients().Blobs.DownloadBuffer(t.Context(), "documents", "meanwhile", make([]byte, 100), nil))

	c.Kill(c.IDs("")...)
	loseCoordinators(c)
	c.StartNodes(c.IDs(admin.Extent)...)
	c.Await("the nodes to answer", func() error {
		var report rebuildReport
		if _, err := c.Run("coordinator", "rebuild", "--dry-run"); err != nil {
			return err
		}
		if c.JSON(&report, "coordinator", "rebuild", "--dry-run"); len(report.Unread) > 0 {
			return errors.New(report.Unread[0] + " does not")
		}
		return nil
	})
	c.JSON(nil, "coordinator", "rebuild")
	p.check(t)
	c.Restart(all...) // What was installed is a disk like any other.
	p.check(t)
	c.AwaitVerified()
}

// Of the four nodes that hold the mirror, one is lost with its rack, and one goes back to before all that the test checks.
func TestRebuildWithARackMissingAndAnOldDisk(t *testing.T) {
	c, ledger := startFive(t)
	holders := slices.DeleteFunc(awaitMirror(c), func(id string) bool { return id == "r1n1" }) // The clients' front-end.
	c.Pause(holders[0])
	age := c.SaveDisk(holders[0])
	c.Resume(holders[0])
	p := makePast(t, c, ledger)
	awaitMirror(c)

	lost, _ := c.Node(holders[1])
	c.Wipe(slices.Concat(all, c.Rack(lost.Rack))...)
	age()
	left := slices.DeleteFunc(slices.Clone(all), func(id string) bool { return slices.Contains(c.Rack(lost.Rack), id) })
	c.StartNodes(left...)
	checkWaiting(t, c, awaitsRebuild)
	if _, err := c.Run("coordinator", "rebuild"); err == nil || !strings.Contains(err.Error(), "nodes in 2 racks could not be read") {
		t.Fatalf("rebuilding without two racks: %v", err)
	}
	c.StartNodes(holders[0])
	c.Await("the rebuild", func() error {
		_, err := c.Run("coordinator", "rebuild")
		return err
	})
	p.check(t)
	c.StartNodes(c.Rack(lost.Rack)...)
	c.AwaitVerified()
}

// A node that has forgotten everything too joins the empty cluster, and must not be taken for the real one.
func TestRebuildNamesANodeThatHasJoinedTheEmptyCluster(t *testing.T) {
	c, ledger := startFive(t)
	awaitMirror(c)
	c.Kill(all...)
	c.BeginAnew("r3n1")
	foundAnother(t, c)
	c.StartNodes("r3n1")
	c.AwaitStatus("it to join", func(s *admin.Status) bool { return len(s.Streams.Nodes) == 1 && s.Streams.Nodes[0].Up })
	if said, err := c.Run("coordinator", "rebuild", "--dry-run"); !strings.Contains(said, "Keep their disks") || strings.Contains(said, "empty") {
		t.Errorf("the operator is told: %s%v", said, err)
	}
	var report rebuildReport
	if c.JSON(&report, "coordinator", "rebuild"); !slices.Equal(report.Strangers, []string{"r3n1"}) || report.Doubt != "" {
		t.Errorf("the report is %+v", report)
	}
	ledger.Check(t)
	c.BeginAnew("r3n1")
	c.StartNodes("r3n1")
	c.AwaitHealthy()
	c.AwaitVerified()
}

// One coordinator keeps a disk from long ago. Going on from that would lose writes.
func TestRebuildOverASurvivorThatIsBehind(t *testing.T) {
	c, ledger := startFive(t)
	c.Kill("c5")
	p := makePast(t, c, ledger)
	c.Wipe("c1", "c2", "c3", "c4")
	c.StartNodes(all...)
	checkWaiting(t, c, "have lost their disks")
	c.JSON(nil, "coordinator", "rebuild")
	p.check(t)
}

// The coordinators were still working when the mirror was read, and so a range was split after that.
func TestRebuildRefusesAStateThatHasMovedOn(t *testing.T) {
	c, ledger := startFive(t)
	awaitMirror(c)
	early := must.Get(c.Admin.Recovery().ReadMirror(t.Context()))
	ledger.Record()
	foundAnother(t, c)
	if _, err := c.Admin.Recovery().Rebuild(t.Context(), early, account.AsBefore); err == nil || !strings.Contains(err.Error(), "while it was being read") {
		t.Fatalf("rebuilding from an early state: %v", err)
	}
	awaitVoting(t, c)
	c.JSON(nil, "coordinator", "rebuild")
	ledger.Check(t)
}

// One coordinator of a healthy cluster is cut off from the rest, and so knows no reason not to halt.
func TestARebuildThatIsRefusedLeavesNobodyHalted(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Flags: []string{"--allow-faults"}})
	c.AwaitStatus("a mirror", func(s *admin.Status) bool { return len(s.Streams.Mirror.Nodes) > 0 })
	const loner = "c3"
	cut := fault.State{Links: map[string]fault.Link{}}
	for _, n := range c.With(admin.Coordinator) {
		if n.ID != loner {
			cut.Links[n.Addr] = fault.Link{In: fault.AllPackets, Out: fault.AllPackets}
		}
	}
	faultFile := must.Get(node.LoadConfig(filepath.Join(c.Dir, loner, local.ConfigFile))).FaultFile
	c.Kill(loner)
	must.Succeed(t, fault.Set(faultFile, cut))
	c.StartNodes(loner)
	c.AwaitStatus("the others to lead", (*admin.Status).Serving)
	c.Await("it to accept a halt that the others refuse", func() error {
		_, err := c.Run("coordinator", "rebuild")
		if err == nil {
			t.Fatal("a healthy cluster was rebuilt")
		}
		if !bytes.Contains(must.Get(os.ReadFile(c.LogFile(loner))), []byte("an operator is rebuilding")) {
			return err
		}
		return nil
	})
	must.Succeed(t, fault.Set(faultFile, fault.State{}))
	awaitVoting(t, c)
}

func awaitVoting(t *testing.T, c *cluster.Cluster) {
	c.Await("every coordinator to vote", func() error {
		for _, state := range c.Admin.Coordinators(t.Context()) {
			if !state.Condition.Voting {
				return fmt.Errorf("%s says %q (%v)", state.Member.ID, state.Condition.Waiting, state.Err)
			}
		}
		return nil
	})
}

func saveCoordinators(c *cluster.Cluster) (restoreAll func()) {
	var restores []func()
	for _, id := range c.IDs(admin.Coordinator) {
		c.Pause(id)
		restores = append(restores, c.SaveDisk(id))
		c.Resume(id)
	}
	c.AwaitHealthy()
	return func() {
		for _, restore := range restores {
			restore()
		}
	}
}

func TestCoordinatorsFromOldCopiesServeNothingUntilTheyAreRebuilt(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	ledger := cluster.NewLedger(c)
	ledger.Record()
	restore := saveCoordinators(c)
	ledger.Record()
	c.Kill(c.IDs("")...)
	restore()
	c.StartNodes(c.IDs("")...)
	c.Reload()
	c.AwaitStatus("the verdict to say so", causedBy("coordinators-outdated"))
	c.JSON(nil, "coordinator", "rebuild")
	ledger.Check(t)
}

func TestCoordinatorsFromOldCopiesStopNoRangeThatIsServed(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	c.JSON(nil, "balancer", "off")
	ledger := cluster.NewLedger(c)
	ledger.Record()
	restore := saveCoordinators(c)
	ledger.Record()
	ledger.Check(t)
	c.Kill(c.IDs(admin.Coordinator)...)
	restore()
	c.StartNodes(c.IDs(admin.Coordinator)...)
	c.Reload()
	c.AwaitStatus("the verdict to say so", causedBy("coordinators-outdated"))
	for began := time.Now(); time.Since(began) < 5*time.Second && !t.Failed(); time.Sleep(time.Second / 4) { // A failover would come within that.
		ledger.CheckBlobs(t)
	}
	c.JSON(nil, "coordinator", "rebuild")
	ledger.Check(t)
}

// Heartbeats and small calls get through, so only the mirror shows that anything is wrong.
func TestALeaderThatCannotMirrorGivesWayAndNothingIsLost(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 5, Flags: []string{"--allow-faults"}})
	ledger := cluster.NewLedger(c)
	ledger.Record()
	leader := c.AwaitHealthy().Leaders.StreamManager
	heal := keepLargeChangesFromTheMirror(t, c, leader)
	c.Await("the splits", func() error { return makeLargeChange(t.Context(), c) })
	ledger.Record()
	c.AwaitStatus("another leader", func(s *admin.Status) bool { return s.Leaders.StreamManager != leader && s.Serving() })
	ledger.Record()

	heal()
	loseCoordinators(c)
	c.JSON(nil, "coordinator", "rebuild")
	ledger.Check(t)
}

// The coordinators are lost while the mirror is behind, since none of them could do better than another.
func TestARebuildFromAMirrorThatWasBehindLosesNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 4, Flags: []string{"--allow-faults"}})
	c.JSON(nil, "balancer", "off")
	blobs, coordinators := c.Clients().Blobs, c.IDs(admin.Coordinator)
	must.Get(blobs.CreateContainer(t.Context(), "book", nil))
	must.Get(blobs.UploadBuffer(t.Context(), "book", "early", []byte("early"), nil))
	acknowledged, owner := []string{"early"}, c.Locate("blob", "book", "late").Range
	awaitMirror(c)

	heal := keepLargeChangesFromTheMirror(t, c, coordinators...)
	const timeout = 5 * time.Second
	attempt := func(step func(context.Context) error) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return step(ctx)
	}
	_ = attempt(func(ctx context.Context) error { return makeLargeChange(ctx, c) }) // Its parts can get no logs.
	c.AwaitStatus("the verdict to say so", causedBy("mirror-behind"))
	for _, name := range []string{"late1", "late2"} {
		_, _ = c.Run("range", "collect", owner) // It moves on to new extents and drops the old ones, if it is let.
		if attempt(func(ctx context.Context) error {
			_, err := blobs.UploadBuffer(ctx, "book", name, []byte(name), nil)
			return err
		}) == nil {
			acknowledged = append(acknowledged, name)
		}
	}

	c.Kill(coordinators...)
	heal()
	loseCoordinators(c)
	c.JSON(nil, "coordinator", "rebuild")
	c.AwaitStatus("owners from after the rebuild", func(s *admin.Status) bool {
		return s.Serving() && !slices.ContainsFunc(s.Ranges, func(r admin.RangeStatus) bool { return r.Epoch < coordinator.RecoveryStride })
	})
	for _, name := range acknowledged {
		if got := must.Get(io.ReadAll(must.Get(blobs.DownloadStream(t.Context(), "book", name, nil)).Body)); string(got) != name {
			t.Errorf("%s holds %q", name, got)
		}
	}
}

// keepLargeChangesFromTheMirror has those coordinators lose their large packets to the storage nodes.
func keepLargeChangesFromTheMirror(t *testing.T, c *cluster.Cluster, ids ...string) (heal func()) {
	narrow := fault.State{Links: map[string]fault.Link{}}
	for _, n := range c.With(admin.Extent) {
		narrow.Links[n.Addr] = fault.Link{Out: fault.LargePackets}
	}
	set := func(state fault.State) {
		for _, id := range ids {
			must.Succeed(t, fault.Set(must.Get(node.LoadConfig(filepath.Join(c.Dir, id, local.ConfigFile))).FaultFile, state))
		}
	}
	set(narrow)
	for _, id := range ids {
		c.Await("the fault to begin", func() error {
			if log, _ := os.ReadFile(c.LogFile(id)); !strings.Contains(string(log), `\"out\":`) {
				return errors.New("it has not")
			}
			return nil
		})
	}
	return func() { set(fault.State{}) }
}

// makeLargeChange splits a range into so many parts that the change needs a large packet.
func makeLargeChange(ctx context.Context, c *cluster.Cluster) error {
	var boundaries [][]byte
	for i := range 12 {
		boundaries = append(boundaries, fmt.Appendf(nil, "zzz/%0200d", i))
	}
	return c.Admin.ScatterAt(ctx, boundaries)
}

func TestARebuildFromTwoRacksAsksOnceOneOfThemMayHaveAnOldDisk(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 3, NodesPerRack: 1})
	ledger := cluster.NewLedger(c)
	ledger.Record()
	c.AwaitStatus("a whole mirror", func(s *admin.Status) bool { return len(s.Streams.Mirror.Nodes) == 3 })
	c.Wipe(c.IDs(admin.Coordinator)...)
	c.Kill("r3n1")
	c.StartNodes(c.IDs(admin.Coordinator)...)
	var report rebuildReport
	if c.JSON(&report, "coordinator", "rebuild", "--dry-run"); report.Doubt != "" {
		t.Errorf("with two racks that have kept running: %s", report.Doubt)
	}
	c.Kill("r2n1")
	c.StartNodes("r2n1")
	c.Await("the restarted node", func() error {
		_, err := c.Run("coordinator", "rebuild")
		if err == nil {
			t.Fatal("the rebuild has asked nothing")
		} else if strings.Contains(err.Error(), "if r2n1 has come back with an old copy") {
			return nil
		}
		return err
	})
	c.StartNodes("r3n1")
	c.Await("the rebuild", func() error { _, err := c.Run("coordinator", "rebuild"); return err })
	ledger.Check(t)
}
