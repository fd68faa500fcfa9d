package coordinators

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"

	"strake/internal/admin"
	"strake/internal/stream"
	"strake/test/cluster"
	"strake/test/must"
)

// withdrawAndForget leaves a survivor that has missed a split of the catalog's range, and so that a container has been made private.
func withdrawAndForget(t *testing.T) (c *cluster.Cluster, readAnonymously func() int, refused int) {
	c, _ = startFive(t)
	ctx, clients := t.Context(), c.Clients()
	ledger := clients.Blobs.ServiceClient().NewContainerClient("ledger")
	must.Get(ledger.SetAccessPolicy(ctx, &container.SetAccessPolicyOptions{Access: new(container.PublicAccessTypeContainer)}))
	readAnonymously = func() int { return clients.Send(ctx, http.MethodGet, ledger.URL()+"?restype=container", "").StatusCode }
	if status := readAnonymously(); status != http.StatusOK {
		t.Fatalf("the public container answers %d", status)
	}
	c.Restart(all...) // So that each has all there is.
	c.AwaitHealthy()
	c.Kill("c5")
	at := c.Locate("blob", "ledger", "before")
	c.JSON(nil, "range", "split", at.Range, "--at", at.Key)
	must.Get(ledger.SetAccessPolicy(ctx, nil))
	refused = readAnonymously()
	c.Wipe("c1", "c2", "c3", "c4")
	c.StartNodes(all...)
	checkWaiting(t, c, "c1, c2, c3, c4 have lost their disks")
	return c, readAnonymously, refused
}

func checkRenewed(t *testing.T, c *cluster.Cluster, readAnonymously func() int, refused int) {
	if status := readAnonymously(); status != refused || status == http.StatusOK {
		t.Errorf("the private container answered %d, and after the recovery %d", refused, status)
	}
	if keys := must.Get(c.Run("account", "keys", c.Account)); strings.Contains(string(keys), c.Key) {
		t.Error("the account has its old key")
	}
}

func TestARecoveryBringsBackNoPublicAccess(t *testing.T) {
	c, readAnonymously, refused := withdrawAndForget(t)
	for _, command := range []string{"coordinator recover", "coordinator rebuild"} {
		_, err := c.Run(append(strings.Fields(command), "--accept-data-loss")...)
		if err == nil || !strings.Contains(err.Error(), "--keep-access") || !strings.Contains(err.Error(), "--renew-access") {
			t.Fatalf("with no choice, %s says: %v", command, err)
		}
	}
	c.JSON(nil, "coordinator", "recover", "--accept-data-loss", "--renew-access")
	forceSealsChoosing(c, "--renew-access")
	c.Await("the account to be reopened", func() error {
		if status := readAnonymously(); status == http.StatusServiceUnavailable {
			return errors.New("it answers 503")
		} else if status != refused {
			t.Fatalf("the private container answers %d", status)
		}
		return nil
	})
	checkRenewed(t, c, readAnonymously, refused)
}

// The command dies as soon as it has given the coordinators their order.
func TestAnInterruptedRecoveryLeavesTheAccountsClosed(t *testing.T) {
	c, readAnonymously, refused := withdrawAndForget(t)
	ctx := t.Context()
	order := must.Get(c.Admin.NextRecovery(ctx))
	must.Succeed(t, c.Admin.AllowRecovery(ctx, c.Coordinators.Members, order))
	c.AwaitStatus("the accounts to be closed, with every range served", func(s *admin.Status) bool {
		if causedBy("seal-waiting")(s) {
			_, _ = stream.ForceSeals.Call(ctx, c.Admin.Leader, nil)
		}
		return s.Serving() && causedBy("accounts-closed")(s)
	})
	if status := readAnonymously(); status != http.StatusServiceUnavailable {
		t.Errorf("the closed account answers %d", status)
	}
	c.JSON(nil, "account", "reopen", "--renew-access")
	checkRenewed(t, c, readAnonymously, refused)
	c.AwaitStatus("the verdict to clear", func(s *admin.Status) bool { return !causedBy("accounts-closed")(s) })
}

// The accounts' rows cannot be written, so they cannot say that the rebuild has lost nothing.
func TestARebuildWithTwoRacksServesReads(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 3})
	must.Get(c.Clients().Blobs.CreateContainer(t.Context(), "ledger", nil))
	c.AwaitStatus("a whole mirror", func(s *admin.Status) bool { return len(s.Streams.Mirror.Nodes) == 3 })
	coordinators, frontends := c.IDs(admin.Coordinator), c.IDs(admin.Frontend)
	c.Kill(frontends[2])
	c.Wipe(coordinators...)
	c.StartNodes(coordinators...)
	c.JSON(nil, "coordinator", "rebuild")
	ledger := c.ClientsVia(frontends[0], cluster.NoRetries).Blobs.ServiceClient().NewContainerClient("ledger")
	c.Await("a read", func() error { _, err := ledger.GetProperties(t.Context(), nil); return err })
}
