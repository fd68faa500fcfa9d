package operations_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"strake/internal/admin"
	"strake/internal/node"
	"strake/internal/stream"
	"strake/test/cluster"
	"strake/test/must"
)

// With three racks of one node, every replica that a disk loses must be made again on its own node.
func TestLoseReplaceAddAndRemoveDisks(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 3, Flags: []string{"--disks", "3"}})
	l := startLoad(t, c, "r1n1", "r2n1")
	n, _ := c.Node("r1n1")
	pid := c.PID(n.ID)
	awaitDisks := func(what string, want int, as func(admin.DiskStatus) bool) {
		c.Await(what, func() error {
			status := c.Status()
			matching := slices.DeleteFunc(status.Node(n.ID).Disks, func(d admin.DiskStatus) bool { return !as(d) })
			return unless(len(matching) == want && status.Node(n.ID).State == admin.Up && status.Extents.UnderReplicated == 0)
		})
		l.awaitRounds(c)
	}
	working := func(d admin.DiskStatus) bool { return d.Failure == "" }
	reconfigure := func(change func(*node.Config)) {
		path := n.Command[len(n.Command)-1]
		config := must.Get(node.ReadConfig(path))
		change(config)
		must.Succeed(t, node.WriteFile(path, config.Encode()))
	}

	c.Await("the files to go", func() error { return os.RemoveAll(n.Disks[0]) }) // It has the logs.
	awaitDisks("one disk to fail", 2, working)
	if verdict := c.Status().Verdict; verdict.Level != admin.Degraded || !strings.Contains(verdict.Summary, n.Disks[0]) {
		t.Errorf("the verdict is %+v", verdict)
	}
	c.AwaitVerified()

	reconfigure(func(config *node.Config) { config.LogDisk = "quick" })
	awaitDisks("it to be replaced, and another added", 4, working)
	reconfigure(func(config *node.Config) { config.Disks = config.Disks[:1] })
	awaitDisks("two to be given up", 2, func(admin.DiskStatus) bool { return true })
	awaitHealthy(c)
	if c.PID(n.ID) != pid {
		t.Error("the node has restarted")
	}

	// The node starts without a disk that is another's, and leaves that as it is.
	other, _ := c.Node("r2n1")
	c.Terminate(n.ID)
	label := readFile(t, filepath.Join(other.Disks[0], "label.json"))
	must.Succeed(t, os.WriteFile(filepath.Join(n.Disks[0], "label.json"), []byte(label), 0o600))
	c.StartNodes(n.ID)
	awaitDisks("a stranger's disk to be refused", 1, func(d admin.DiskStatus) bool { return strings.Contains(d.Failure, "of the node r2n1") })
	l.finish(c)
	c.AwaitVerified()
}

func editDisks(t *testing.T, n admin.Node, disks ...string) {
	path := n.Command[len(n.Command)-1]
	config := must.Get(node.ReadConfig(path))
	config.Disks = disks
	must.Succeed(t, node.WriteFile(path, config.Encode()))
}

// The first disk to go is the data directory.
func TestAHealthyVerdictCoversAnEditOfTheDisks(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 3})
	nodes := c.Admin.Cluster.With(admin.Extent)
	wantOnlyTheNewDisk := func(n admin.Node) {
		t.Helper()
		var status admin.Status
		c.JSON(&status, "status", "--all", "--wait", "80s")
		if disks := status.Node(n.ID).Disks; len(disks) != 1 || filepath.Base(disks[0].Path) != "new" {
			t.Fatalf("the verdict is healthy, and %s has the disks %+v", n.ID, disks)
		}
	}
	for _, n := range nodes {
		editDisks(t, n, ".", "new")
	}
	awaitHealthy(c)
	for _, n := range nodes {
		editDisks(t, n, "new")
		wantOnlyTheNewDisk(n)
	}
	c.Terminate(nodes[0].ID)
	c.StartNodes(nodes[0].ID)
	wantOnlyTheNewDisk(nodes[0])
	c.AwaitVerified()

	must.Succeed(t, node.WriteFile(nodes[0].Command[len(nodes[0].Command)-1], []byte("disks = [")))
	if status := c.Status(); status.Verdict.Level == admin.Healthy || !strings.Contains(status.Node(nodes[0].ID).Note, "cannot be read") {
		t.Errorf("after a faulty edit the verdict is %+v", status.Verdict)
	}
}

func TestDisksThatAreTakenOffEveryListAtOnceAreEmptiedFirst(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 3, Flags: []string{"--disks", "2"}})
	l := startLoad(t, c, "r1n1", "r2n1")
	l.awaitRounds(c)
	nodes := c.Admin.Cluster.With(admin.Extent)
	for _, n := range nodes {
		editDisks(t, n, "new")
	}
	awaitHealthy(c)
	for _, n := range nodes {
		for _, dir := range n.Disks {
			must.Succeed(t, os.RemoveAll(dir))
		}
	}
	l.finish(c)
	c.AwaitVerified()
}

func TestDisksAreEmptiedThoughTheirNodesRestart(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 3, Flags: []string{"--disks", "2"}})
	ledger := cluster.NewLedger(c)
	ledger.Record()
	nodes := c.Admin.Cluster.With(admin.Extent)
	c.Kill(nodes[0].ID) // It learns of the edit only as it starts.
	for _, n := range nodes {
		editDisks(t, n, "new")
	}
	c.AwaitStatus("the others to have their new disks", func(s *admin.Status) bool {
		return !slices.ContainsFunc(nodes[1:], func(n admin.Node) bool {
			return !slices.ContainsFunc(s.Node(n.ID).Disks, func(d admin.DiskStatus) bool { return filepath.Base(d.Path) == "new" })
		})
	})
	c.Kill(nodes[1].ID, nodes[2].ID)
	for _, n := range nodes[1:] {
		editDisks(t, n, "newer")
	}
	c.StartNodes(c.IDs(admin.Extent)...)
	awaitHealthy(c)
	for _, n := range nodes {
		if disks := c.Status().Node(n.ID).Disks; len(disks) != 1 {
			t.Errorf("the verdict is healthy, and %s has the disks %+v", n.ID, disks)
		}
		for _, dir := range n.Disks {
			must.Succeed(t, os.RemoveAll(dir))
		}
	}
	ledger.Check(t)
	c.AwaitVerified()
}

func TestANodeStartsWithoutADataDirectoryThatHangs(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 3})
	n, _ := c.Node("r1n1")
	editDisks(t, n, "../other")
	awaitHealthy(c)
	ledger := cluster.NewLedger(c)
	ledger.Record()

	c.Kill(n.ID)
	label := filepath.Join(n.DataDir, "label.json")
	must.Succeed(t, os.Rename(label, label+".sound"))
	must.Succeed(t, syscall.Mkfifo(label, 0o600)) // Opening it hangs until it has a writer.
	c.StartNodes(n.ID)
	c.AwaitStatus("the node to run on its other disk", func(s *admin.Status) bool {
		disks := s.Node(n.ID).Disks
		return s.Node(n.ID).State == admin.Up && len(disks) == 2 && disks[0].Failure != "" && disks[1].Failure == ""
	})
	ledger.Record() // That takes all three racks.

	writer := must.Get(os.OpenFile(label, os.O_RDWR, 0))
	must.Succeed(t, os.Rename(label+".sound", label))
	must.Succeed(t, writer.Close())
	awaitHealthy(c)
	ledger.Check(t)
	c.AwaitVerified()
}

func TestANodeThatKnowsNoFoundingStartsWithoutAFaultyDisk(t *testing.T) {
	t.Parallel()
	c := start(t, "a", "b", "c")
	hang := func(label string) error { return syscall.Mkfifo(label, 0o600) } // Opening it hangs until it has a writer.
	fail := func(label string) error { return os.Mkdir(label, 0o700) }
	reinstalled, _ := c.Node("an1")
	editDisks(t, reinstalled, "../sound", "../faulty")
	awaitHealthy(c)
	ledger := cluster.NewLedger(c)
	ledger.Record()
	c.Kill(reinstalled.ID)
	must.Succeed(t, errors.Join(os.RemoveAll(reinstalled.DataDir), os.Remove(filepath.Join(c.Dir, reinstalled.ID, node.KnownFile))))

	cases := []struct {
		node  admin.Node
		dir   string
		spoil func(label string) error
	}{{reinstalled, "../faulty", hang}, {addNode(c, "d"), "../faulty", hang}, {addNode(c, "e"), "../faulty", fail}, {addNode(c, "f"), ".", hang}}
	c.Reload()
	for _, tc := range cases {
		editDisks(t, tc.node, "../sound", tc.dir)
		label := filepath.Join(tc.node.DataDir, tc.dir, "label.json")
		must.Succeed(t, errors.Join(os.MkdirAll(filepath.Dir(label), 0o700), os.RemoveAll(label), tc.spoil(label)))
		c.StartNodes(tc.node.ID)
	}
	for _, tc := range cases {
		c.AwaitStatus(tc.node.ID+" to run on its sound disk", func(s *admin.Status) bool {
			failed := map[bool]int{}
			for _, d := range s.Node(tc.node.ID).Disks {
				failed[d.Failure != ""]++
			}
			return s.Node(tc.node.ID).State == admin.Up && failed[true] == 1 && failed[false] == 1
		})
	}
	ledger.Record()
	ledger.Check(t)
}

func TestANodeWhoseLabelHangsHearsOfEveryRemovalAndTakesANewDisk(t *testing.T) {
	t.Parallel()
	c := start(t, "a", "b", "c")
	n, _ := c.Node("an1")
	label := filepath.Join(n.DataDir, "label.json")
	must.Succeed(t, syscall.Mkfifo(label+".hung", 0o600)) // Opening it hangs until it has a writer.
	must.Succeed(t, os.Rename(label+".hung", label))
	for _, rack := range []string{"d", "e"} {
		removed := addNode(c, rack)
		c.JSON(nil, "node", "remove", removed.ID)
		c.Await("the node to hear of the removal of "+removed.ID, func() error {
			copied, err := os.ReadFile(filepath.Join(c.Dir, n.ID, "label-copy", "label.json"))
			if err == nil && !strings.Contains(string(copied), removed.KeyID) {
				err = errors.New("it still accepts that key")
			}
			return err
		})
	}
	c.Reload()
	editDisks(t, n, "../other")
	if disks := c.AwaitHealthy().Node(n.ID).Disks; len(disks) != 2 {
		t.Errorf("the node has the disks %+v", disks)
	}
}

func TestACoordinatorWhoseLabelHangsIsNotListedAsDown(t *testing.T) {
	t.Parallel()
	c := start(t, "a", "b", "c")
	n, _ := c.Node("c3")
	label := filepath.Join(n.DataDir, "label.json")
	// A follower does this in the next probe of its disk. If that hung too, the list would rightly blame the whole disk.
	c.Await("the coordinator to record the founding", func() error {
		var stored struct{ Founding string }
		must.Succeed(t, json.Unmarshal([]byte(readFile(t, label)), &stored))
		if stored.Founding == "0" {
			return errors.New("its label has none")
		}
		return nil
	})
	must.Succeed(t, syscall.Mkfifo(label+".hung", 0o600)) // Opening it hangs until it has a writer.
	must.Succeed(t, os.Rename(label+".hung", label))
	c.JSON(nil, "node", "remove", addNode(c, "d").ID)
	c.Await("the list to say what is wrong", func() error {
		var listed struct {
			Coordinators []struct{ ID, State, Note string }
		}
		c.JSON(&listed, "coordinator", "list")
		for _, row := range listed.Coordinators {
			if row.ID == n.ID && row.State != "down" && strings.Contains(row.Note, "membership") {
				return nil
			}
		}
		return fmt.Errorf("it has %+v", listed.Coordinators)
	})
}

func TestACoordinatorsOtherRolesStartWithoutADataDirectoryThatHangs(t *testing.T) {
	t.Parallel()
	c := cluster.Init(t, []string{"a", "b", "c"})
	n, _ := c.Node("c3")
	path := n.Command[len(n.Command)-1]
	config := must.Get(node.ReadConfig(path))
	config.Roles, config.Disks = append(config.Roles, admin.Extent), []string{"../other"}
	must.Succeed(t, node.WriteFile(path, config.Encode()))
	c.StartNodes(c.IDs("")...)
	stores := func(s *admin.Status) bool {
		return slices.ContainsFunc(s.Streams.Nodes, func(other stream.NodeStatus) bool { return other.Node.ID == n.ID && other.Up })
	}
	c.AwaitStatus("the coordinator to store", stores)
	awaitHealthy(c)

	c.Kill(n.ID)
	c.AwaitStatus("it to be missed", func(s *admin.Status) bool { return !stores(s) })
	label := filepath.Join(n.DataDir, "label.json")
	must.Succeed(t, os.Rename(label, label+".sound"))
	must.Succeed(t, syscall.Mkfifo(label, 0o600)) // Opening it hangs until it has a writer.
	c.StartNodes(n.ID)
	if status := c.AwaitStatus("it to store again", stores); status.Node(n.ID).State == admin.Up {
		t.Errorf("it counts as a coordinator without its disk: %+v", status.Node(n.ID))
	}

	writer := must.Get(os.OpenFile(label, os.O_RDWR, 0))
	must.Succeed(t, os.Rename(label+".sound", label))
	must.Succeed(t, writer.Close())
	awaitHealthy(c)
}
