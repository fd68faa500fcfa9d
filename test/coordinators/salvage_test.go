package coordinators

import (
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"

	"strake/internal/admin"
	"strake/internal/stream"
	"strake/test/cluster"
	"strake/test/must"
)

func causedBy(code string) func(*admin.Status) bool {
	return func(s *admin.Status) bool {
		return slices.ContainsFunc(s.Verdict.Causes, func(cause admin.Cause) bool { return cause.Code == code })
	}
}

func awaitHealthyVerdict(c *cluster.Cluster) {
	c.AwaitStatus("a healthy verdict", func(s *admin.Status) bool { return s.Verdict.Level == admin.Healthy })
}

func forceSealsUntilServing(c *cluster.Cluster) { forceSealsChoosing(c, "--keep-access") }

func forceSealsChoosing(c *cluster.Cluster, access string) {
	c.AwaitStatus("every range to be served", func(s *admin.Status) bool {
		if causedBy("seal-waiting")(s) {
			c.JSON(nil, "extent", "force-seal", "--accept-data-loss", access)
		}
		return s.Serving()
	})
}

// The survivor has missed a split, which flushed a range and deleted the log that the survivor knows of.
func TestRecoveryFromASurvivorThatIsBehindSaysSo(t *testing.T) {
	c, ledger := startFive(t)
	c.Restart(all...) // So that each has all there is.
	c.AwaitHealthy()
	c.Kill("c5")
	ledger.Record()
	c.Wipe("c1", "c2", "c3", "c4")
	c.StartNodes(all...)
	checkWaiting(t, c, "c1, c2, c3, c4 have lost their disks")
	c.JSON(nil, "coordinator", "recover", "--accept-data-loss", "--keep-access")
	forgotten := c.AwaitStatus("the verdict to tell of the loss", func(s *admin.Status) bool {
		return s.AllUp() && causedBy("writes-forgotten")(s)
	}).Streams.Orphaned
	forceSealsUntilServing(c)

	blobs := c.Clients().Blobs
	for name, want := range map[string]string{"entry0000": "0", "entry0001": "1"} {
		response, err := blobs.DownloadStream(t.Context(), "ledger", name, nil)
		if name == "entry0001" && bloberror.HasCode(err, bloberror.BlobNotFound) {
			must.Get(blobs.UploadBuffer(t.Context(), "ledger", name, []byte(want), nil)) // From here on it must stay, like the rest.
			continue
		}
		must.Succeed(t, err)
		if got := string(must.Get(io.ReadAll(response.Body))); got != want {
			t.Errorf("%s holds %q", name, got)
		}
	}
	ledger.Record()

	c.Restart(c.IDs(admin.Extent)...) // So that what follows is counted on their disks afresh.
	if kept := c.AwaitHealthy().Streams.Orphaned; kept < forgotten {
		t.Errorf("of %d replicas without a record, only %d have been kept", forgotten, kept)
	}
	c.JSON(nil, "extent", "drop-unexplained", "--accept-data-loss")
	awaitHealthyVerdict(c)
	ledger.Check(t)
	c.AwaitVerified()
}

// The owner outlives the coordinators, and writes to a log of which the survivor has not heard.
func TestWritesAfterARecoveryAreKept(t *testing.T) {
	c, _ := startFive(t)
	c.Restart(all...)
	c.AwaitHealthy()
	c.Kill("c5")
	upload := func(name string) {
		must.Get(c.Clients().Blobs.UploadBuffer(t.Context(), "ledger", name, []byte(name), nil))
	}
	owner := c.Locate("blob", "ledger", "later").Owner
	for _, id := range c.IDs(admin.Extent) { // Uses up the spare extents.
		if id != owner {
			c.Restart(id)
			c.AwaitStatus(id+" to be up", func(s *admin.Status) bool { return s.Node(id).State == admin.Up })
			upload("latched" + id)
		}
	}
	c.Wipe("c1", "c2", "c3", "c4")
	c.StartNodes(all...)
	checkWaiting(t, c, "c1, c2, c3, c4 have lost their disks")
	c.JSON(nil, "coordinator", "recover", "--accept-data-loss", "--keep-access")
	forceSealsUntilServing(c)

	upload("later")
	c.Restart(c.Locate("blob", "ledger", "later").Owner)
	forceSealsUntilServing(c)
	must.Get(c.Clients().Blobs.DownloadBuffer(t.Context(), "ledger", "later", make([]byte, 100), nil))
}

// The coordinators cannot tell nodes that are off from nodes that serve an old owner behind a cut.
func TestARecoveryWaitsForThreeRacksUntilTheyAreWrittenOff(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{NodesPerRack: 2})
	ledger := cluster.NewLedger(c)
	ledger.Record()
	coordinators, silent := c.IDs(admin.Coordinator), []string{"r1n1", "r2n1", "r3n1"}
	c.Restart(coordinators...) // So that each has all there is.
	c.AwaitHealthy()
	c.Kill(coordinators...)
	c.Kill(silent...)
	c.Wipe(coordinators[1:]...)
	c.StartNodes(coordinators...)
	checkWaiting(t, c, "have lost their disks")
	c.JSON(nil, "coordinator", "recover", "--accept-data-loss", "--keep-access")

	if status := c.AwaitStatus("the verdict to tell of the wait", causedBy("recovery-waiting")); status.Serving() {
		t.Error("ranges have new owners already")
	}
	var answer struct{ Nodes []string }
	c.JSON(&answer, "node", "write-off", "--accept-data-loss")
	if !slices.Equal(answer.Nodes, silent) || causedBy("recovery-waiting")(c.Status()) {
		t.Errorf("%v were written off, and the verdict is %+v", answer.Nodes, c.Status().Verdict)
	}
	c.StartNodes(silent...)
	ledger.Check(t)
}

func TestALogWithOneRestartedReplicaWaitsForTheOperator(t *testing.T) {
	c, ledger := startFive(t)
	blobs := c.Clients().Blobs
	must.Get(blobs.UploadBuffer(t.Context(), "ledger", "latest", []byte("only in the log"), nil))
	replicas := c.Locate("blob", "ledger", "latest").LogReplicas
	storage := c.IDs(admin.Extent)
	c.Pause(storage...)
	c.Kill(storage...)
	c.Wipe(replicas[1:]...)
	c.StartNodes(storage...)

	status := c.AwaitStatus("the verdict to tell of the wait", func(s *admin.Status) bool {
		absent := func(n stream.NodeStatus) bool { return !n.Up }
		return !slices.ContainsFunc(s.Streams.Nodes, absent) && causedBy("seal-waiting")(s)
	})
	if !slices.ContainsFunc(status.Verdict.Causes, func(cause admin.Cause) bool { return strings.Contains(cause.Text, "extent force-seal") }) {
		t.Errorf("the verdict does not name the way out: %+v", status.Verdict)
	}
	if _, err := c.Run("extent", "force-seal"); err == nil || c.Status().Serving() {
		t.Fatal("it went on without being told to accept a loss")
	}
	forceSealsUntilServing(c)
	ledger.Check(t)
	must.Get(blobs.DownloadBuffer(t.Context(), "ledger", "latest", make([]byte, 100), nil))
	awaitHealthyVerdict(c)
	c.AwaitVerified()
}

// An operator who is about to force a seal must know which nodes it would give up.
func TestNodesThatRunAreNotCalledDownWhileTheAccountsWaitForASeal(t *testing.T) {
	c := cluster.Start(t, cluster.Options{Racks: 3})
	c.NewAccount("acme")
	storage := c.IDs(admin.Extent)
	c.Pause(storage...)
	c.Kill(storage...)
	c.Wipe(storage[1:]...)
	c.StartNodes(storage...)

	status := c.AwaitStatus("every node to wait for the accounts", func(s *admin.Status) bool {
		other := func(id string) bool { return s.Node(id).Note != "it has not read the accounts yet" }
		return !slices.ContainsFunc(storage, other) && causedBy("seal-waiting")(s)
	})
	for _, id := range storage {
		if n := status.Node(id); n.State != admin.Unready {
			t.Errorf("%s is %s: %s", id, n.State, n.Note)
		}
	}
	saysDown := func(cause admin.Cause) bool { return strings.Contains(cause.Text, " down.") }
	if slices.ContainsFunc(status.Verdict.Causes, saysDown) || !causedBy("frontends-down")(status) || !causedBy("nodes-down")(status) {
		t.Errorf("the verdict is %+v", status.Verdict)
	}
}
