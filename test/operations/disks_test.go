package operations_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"strake/internal/admin"
	"strake/internal/node"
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
