package coordinators

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/object/account"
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

// awaitAnswer allows for a front-end that has yet to read the accounts again, and for no answer of 200 meanwhile.
func awaitAnswer(t *testing.T, c *cluster.Cluster, readAnonymously func() int, want int) {
	c.Await(fmt.Sprint("the private container to answer ", want), func() error {
		status := readAnonymously()
		if status == http.StatusOK {
			t.Fatal("the private container is public again")
		} else if status != want {
			return fmt.Errorf("it answers %d", status)
		}
		return nil
	})
}

func checkRenewed(t *testing.T, c *cluster.Cluster, readAnonymously func() int, refused int) {
	c.AwaitStatus("the accounts to be open", func(s *admin.Status) bool {
		keys, err := c.Run("account", "keys", c.Account)
		return err == nil && !strings.Contains(string(keys), c.Key) && !causedBy("accounts-closed")(s)
	})
	awaitAnswer(t, c, readAnonymously, refused)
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
	if must.Get(admin.Load(c.Dir)).Key == c.Key {
		t.Error("the description keeps the old key, which a restore would bring back")
	}
	forceSealsChoosing(c, "--renew-access")
	checkRenewed(t, c, readAnonymously, refused)
}

// The command dies as soon as it has given the coordinators their order.
func TestAnInterruptedRecoveryLeavesTheAccountsClosed(t *testing.T) {
	c, readAnonymously, refused := withdrawAndForget(t)
	ctx := t.Context()
	order := must.Get(c.Admin.Recovery().NextRecovery(ctx))
	must.Succeed(t, c.Admin.Recovery().AllowRecovery(ctx, c.Coordinators.Members, order))
	c.AwaitStatus("the accounts to be closed, with every range served", func(s *admin.Status) bool {
		if causedBy("seal-waiting")(s) {
			_, _ = stream.ForceSeals.Call(ctx, c.Admin.Leader, nil)
		}
		return s.Serving() && causedBy("accounts-closed")(s)
	})
	awaitAnswer(t, c, readAnonymously, http.StatusServiceUnavailable)
	c.JSON(nil, "account", "reopen", "--renew-access")
	if keys := must.Get(c.Run("account", "keys", c.Account)); !strings.Contains(keys, must.Get(admin.Load(c.Dir)).Key) {
		t.Error("the description does not have the new key")
	}
	checkRenewed(t, c, readAnonymously, refused)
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

// The first is given a state that is all snapshot, as it is just after the mirror has moved.
func TestRebuildsThatLoseNothingCloseNoAccount(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{Racks: 3}), t.Context()
	for _, folded := range []bool{true, false} {
		c.AwaitStatus("a whole mirror", func(s *admin.Status) bool { return len(s.Streams.Mirror.Nodes) == 3 })
		c.JSON(nil, "range", "split", c.Status().Ranges[0].ID, "--at", fmt.Sprint(c.Account, "/", folded)) // The mirror then has changes.
		c.Wipe(c.IDs(admin.Coordinator)...)
		c.StartNodes(c.IDs(admin.Coordinator)...)
		found := must.Get(c.Admin.Recovery().ReadMirror(ctx))
		if folded {
			var ops []coordinator.Op
			must.Succeed(t, found.State.Replay(func(op coordinator.Op) error { ops = append(ops, op); return nil }))
			ops = slices.DeleteFunc(coordinator.Net(ops), func(op coordinator.Op) bool { return op.Value == nil })
			found.State = coordinator.State{Sequence: found.State.Last(), Chunks: [][]byte{coordinator.EncodeOps(ops)}}
		}
		must.Get(c.Admin.Recovery().Rebuild(ctx, found, account.AsBefore))
		must.Get(c.ClientsVia(c.IDs(admin.Frontend)[0], cluster.QuickRetries).Blobs.CreateContainer(ctx, fmt.Sprint("folded-", folded), nil))
	}
	var sealed struct{ Access string }
	if c.JSON(&sealed, "extent", "force-seal", "--accept-data-loss", "--renew-access"); sealed.Access != "unchanged" {
		t.Errorf("a forced seal of nothing calls access %q", sealed.Access)
	}
	c.ExpectKeys(map[string]bool{c.Key: true})
}
