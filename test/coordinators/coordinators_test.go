// Package coordinators tests on real processes that a coordinator with
// an empty, old or damaged disk never helps the cluster to forget.
package coordinators

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/test/cluster"
)

var all = []string{"c1", "c2", "c3", "c4", "c5"}

func startFive(t *testing.T) (*cluster.Cluster, *cluster.Ledger) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 5})
	ledger := cluster.NewLedger(c)
	ledger.Record()
	return c, ledger
}

// withUnevenLogs stops all five. Only c1, c2 and c3 have the ledger's last
// entry, and ageC1 gives c1 a disk from before it.
func withUnevenLogs(t *testing.T) (c *cluster.Cluster, ledger *cluster.Ledger, ageC1 func()) {
	c, ledger = startFive(t)
	c.Kill("c1")
	ageC1 = c.SaveDisk("c1")
	c.StartNodes("c1")
	c.AwaitHealthy()
	c.Kill("c4", "c5")
	ledger.Record()
	c.Kill(all...)
	return c, ledger, ageC1
}

// checkWaiting watches the running coordinators for longer than an election takes.
func checkWaiting(t *testing.T, c *cluster.Cluster, reason string) {
	t.Helper()
	const watch = 3 * time.Second
	waiting := func() (err error) {
		for _, state := range c.Admin.Coordinators(t.Context()) {
			if state.Condition.Voting {
				t.Fatalf("%s votes", state.Member.ID)
			}
			if c.PID(state.Member.ID) != 0 && !strings.Contains(state.Condition.Waiting, reason) {
				err = fmt.Errorf("%s says %q (%v)", state.Member.ID, state.Condition.Waiting, state.Err)
			}
		}
		return err
	}
	c.Await("the coordinators to say why they wait", waiting)
	for began := time.Now(); time.Since(began) < watch; time.Sleep(watch / 30) {
		c.Await("the coordinators to go on waiting", waiting)
	}
}

func TestOneRejoinsWhateverItsDisk(t *testing.T) {
	c, ledger := startFive(t)
	c.Kill("c5") // With c4 killed too below, a majority needs c1 to have truly caught up.
	c.Kill("c1")
	age := c.SaveDisk("c1")
	for name, spoil := range map[string]func(){
		"sound":            func() {},
		"old":              age,
		"empty":            func() { c.Wipe("c1") },
		"damaged log":      func() { damage(t, c, "c1", "*.wal") },
		"damaged database": func() { damage(t, c, "c1", "db") },
		"damaged label":    func() { damage(t, c, "c1", "label.json") },
	} {
		t.Log("the disk is", name)
		spoil()
		c.StartNodes("c1")
		c.AwaitStatus("c1 to be up", func(s *admin.Status) bool { return s.Node("c1").State == admin.Up })
		c.Kill("c4")
		ledger.Record()
		c.StartNodes("c4")
		c.AwaitStatus("c4 to be up", func(s *admin.Status) bool { return s.Node("c4").State == admin.Up })
		c.Kill("c1")
	}
	ledger.Check(t)
}

// damage overwrites some of every page of a dead node's files of that name.
func damage(t *testing.T, c *cluster.Cluster, id, pattern string) {
	n, _ := c.Node(id)
	hit := false
	err := filepath.WalkDir(n.DataDir, func(path string, _ fs.DirEntry, err error) error {
		if matched, _ := filepath.Match(pattern, filepath.Base(path)); !matched || err != nil {
			return err
		}
		content, err := os.ReadFile(path)
		for at := 24; at < len(content); at += 509 {
			content[at], hit = ^content[at], true
		}
		return errors.Join(err, os.WriteFile(path, content, 0o600))
	})
	if err != nil || !hit {
		t.Fatalf("damaging %s of %s: %v", pattern, id, err)
	}
}

// Left to itself, etcd would let c1, c4 and c5 elect a leader that lacks the last entry.
func TestFullStopWithOneBadDisk(t *testing.T) {
	for _, kind := range []string{"old", "empty", "damaged"} {
		t.Run(kind, func(t *testing.T) {
			c, ledger, age := withUnevenLogs(t)
			map[string]func(){"old": age, "empty": func() { c.Wipe("c1") }, "damaged": func() { damage(t, c, "c1", "db") }}[kind]()
			c.StartNodes("c1", "c4", "c5")
			checkWaiting(t, c, "4 of the 5 coordinators must compare logs")
			if kind == "old" {
				if _, err := c.Run("status"); err == nil || !strings.Contains(err.Error(), "no answer from c2, c3") {
					t.Errorf("strake status says: %v", err)
				}
			}
			c.StartNodes("c2")
			if kind == "old" {
				ledger.Check(t)
			} else { // For all that they know, c2's disk is old and only c3 has the entry.
				checkWaiting(t, c, "c3 may be the only one left with a committed change")
			}
			c.StartNodes("c3")
			c.AwaitHealthy()
			ledger.Check(t)
		})
	}
}

func TestFullStopWithAnOldDiskAndAnEmptyOne(t *testing.T) {
	c, ledger, age := withUnevenLogs(t)
	age()
	c.Wipe("c2")
	c.KillAll()
	c.Up()
	ledger.Check(t)
}

// All five answer, and none has the last entry.
func TestFullStopWithAnOldDiskAndTwoEmptyOnes(t *testing.T) {
	c, _, age := withUnevenLogs(t)
	age()
	c.Wipe("c2", "c3")
	c.StartNodes(all...)
	checkWaiting(t, c, "c2, c3 have lost their disks")
}

// The others cannot tell this from the case above, so they wait; but going on loses nothing.
func TestFullStopWithTwoEmptyDisksAndThreeSoundOnes(t *testing.T) {
	c, ledger, _ := withUnevenLogs(t)
	c.Wipe("c2", "c3")
	c.StartNodes(all...)
	checkWaiting(t, c, "c2, c3 have lost their disks")
	c.JSON(nil, "coordinator", "recover", "--accept-data-loss", "--keep-access")
	c.AwaitHealthy()
	ledger.Check(t)
}

func TestTwoAtATimeLoseTheirDisksWhileTheOthersRun(t *testing.T) {
	c, ledger := startFive(t)
	for _, pair := range [][]string{{"c1", "c2"}, {"c3", "c4"}, {"c5", "c1"}} {
		c.Wipe(pair...)
		c.StartNodes(pair...)
		c.AwaitHealthy()
		ledger.Record()
	}
	ledger.Check(t)
}

func TestThreeRestartWhileTwoKeepRunning(t *testing.T) {
	c, ledger := startFive(t)
	c.Pause("c1")
	age := c.SaveDisk("c1")
	c.Resume("c1")
	c.AwaitHealthy()
	c.Pause("c4", "c5") // They will wake with short logs, and never having restarted.
	ledger.Record()
	c.Kill("c1", "c2", "c3")
	age()
	c.Resume("c4", "c5")
	c.StartNodes("c1", "c2", "c3")
	c.AwaitHealthy()
	ledger.Check(t)
}

func TestThreeOfThreeMustCompare(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	ledger := cluster.NewLedger(c)
	c.Kill("c3")
	ledger.Record()
	c.Kill("c2")
	c.Wipe("c1")
	c.StartNodes("c1", "c3")
	checkWaiting(t, c, "3 of the 3")
	c.StartNodes("c2")
	ledger.Check(t)
}

// Kills land while members are copying, installing and electing.
func TestKillsWhileRejoining(t *testing.T) {
	c, ledger := startFive(t)
	random := rand.New(rand.NewPCG(7, 7))
	for range 8 {
		c.Wipe(all[random.IntN(len(all))])
		for range 4 {
			victims := slices.DeleteFunc(slices.Clone(all), func(id string) bool { return c.PID(id) != 0 && random.IntN(2) == 0 })
			c.Restart(victims...)
			time.Sleep(time.Duration(random.IntN(150)) * time.Millisecond)
		}
		c.AwaitHealthy()
		ledger.Check(t)
		ledger.Record()
	}
}

func TestLostMajorityNeedsTheOperator(t *testing.T) {
	c, ledger := startFive(t)
	c.Restart(all...) // So that each has all there is.
	c.AwaitHealthy()
	c.Kill(all...)
	c.Wipe("c1", "c2", "c3", "c4")
	c.StartNodes("c1", "c2", "c3", "c4")
	checkWaiting(t, c, "no answer from c5")
	c.StartNodes("c5")
	checkWaiting(t, c, "c1, c2, c3, c4 have lost their disks")
	if _, err := c.Run("coordinator", "recover"); err == nil {
		t.Fatal("recovered without being told to accept a loss")
	}
	c.JSON(nil, "coordinator", "recover", "--accept-data-loss", "--keep-access")
	c.AwaitHealthy()
	ledger.Check(t)

	ledger.Record()
	status := c.Status()
	newest := status.Ranges[len(status.Ranges)-1]
	id, _ := strconv.ParseUint(newest.ID, 10, 64)
	oldest := status.Ranges[0]
	c.JSON(nil, "range", "move", oldest.ID, "--to", slices.DeleteFunc(c.IDs(admin.Partition), func(id string) bool { return id == oldest.Owner })[0])
	if epoch := c.Status().Ranges[0].Epoch; min(id, epoch, uint64(status.Streams.Manager)) < coordinator.RecoveryStride {
		t.Errorf("manager %d gave out the ID %d and the epoch %d, and so may reuse what it has forgotten", status.Streams.Manager, id, epoch)
	}
	c.AwaitVerified()
}

// Managers that knew of no extent would delete them all.
func TestAllDisksLostLeavesTheExtentsAlone(t *testing.T) {
	c, ledger := startFive(t)
	c.Kill(all...)
	var restores []func()
	for _, id := range all {
		restores = append(restores, c.SaveDisk(id))
	}
	foundAnother(t, c)
	c.Restart("r2n1")
	for _, id := range []string{"r1n1", "r2n1"} {
		c.Await(id+" to say that it refuses the new coordinators", func() error {
			if log, _ := os.ReadFile(c.LogFile(id)); !strings.Contains(string(log), "began afresh") {
				return errors.New("it has not")
			}
			return nil
		})
	}
	if heard := c.Status().Streams.Nodes; len(heard) > 0 {
		t.Fatalf("the new managers have heard from %+v", heard)
	}
	c.Reinstall(all...) // They would refuse their own disks, having been in another incarnation since.
	for _, restore := range restores {
		restore()
	}
	c.StartNodes(all...)
	c.AwaitHealthy()
	ledger.Check(t)
}

func TestEveryCoordinatorIsReplaced(t *testing.T) {
	t.Parallel()
	c := cluster.Init(t, []string{"a", "b", "c"})
	c.StartNodes(c.IDs("")...)
	c.AwaitHealthy()
	ledger := cluster.NewLedger(c)
	if _, err := c.Run("coordinator", "replace", "c1", "--host", "127.0.0.1"); err == nil {
		t.Fatal("replaced a coordinator that is running")
	}
	oldC1 := filepath.Join(t.TempDir(), "c1")
	for _, id := range c.IDs(admin.Coordinator) {
		c.Kill(id)
		if id == "c1" {
			if err := os.CopyFS(oldC1, os.DirFS(filepath.Join(c.Dir, id))); err != nil {
				t.Fatal(err)
			}
		}
		c.Wipe(id)
		c.JSON(nil, "coordinator", "replace", id, "--host", "127.0.0.1")
		c.Reload()
		c.StartNodes(id)
		c.AwaitHealthy()
		if id == "c1" {
			if _, err := cluster.Run(t, "node", "--config", filepath.Join(oldC1, "node.toml")); err == nil || !strings.Contains(err.Error(), "has been replaced") {
				t.Errorf("the old c1 came back, and ended with: %v", err)
			}
		}
		ledger.Record()
	}
	c.Restart(c.IDs("")...) // The storage nodes' own configurations name no coordinator that exists.
	c.AwaitHealthy()
	ledger.Check(t)
}

func TestFailover(t *testing.T) {
	c, ledger := startFive(t)
	for name, fault := range map[string]func(...string){"killed": c.Kill, "paused": c.Pause, "terminated": c.Terminate} {
		leader := c.AwaitHealthy().Leaders.StreamManager
		began := time.Now()
		fault(leader)
		if err := c.Admin.AwaitLeader(t.Context()); err != nil {
			t.Fatal(err)
		}
		t.Logf("%s after the leader was %s, another answered", time.Since(began).Round(time.Millisecond), name)
		ledger.Record()
		c.Resume(leader)
		if c.PID(leader) == 0 {
			c.StartNodes(leader)
		}
	}
	c.AwaitHealthy()
	ledger.Check(t)
}

// No other coordinator hears them either.
func TestTheLeadStaysWhileEveryNodeIsPaused(t *testing.T) {
	c, ledger := startFive(t)
	epoch := c.Status().Streams.Manager
	c.Pause(c.IDs(admin.Extent)...)
	status := c.AwaitStatus("a long silence", func(s *admin.Status) bool { return s.Streams.Nodes[0].Silence > 6*time.Second })
	if status.Streams.Manager > epoch+1 { // A busy machine may cause one election.
		t.Errorf("the lead has gone round, from term %d to %d", epoch, status.Streams.Manager)
	}
	c.Resume(c.IDs(admin.Extent)...)
	c.AwaitHealthy()
	ledger.Check(t)
}
