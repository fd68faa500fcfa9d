package operations_test

import (
	"errors"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"strake/internal/admin"
	"strake/test/cluster"
)

// start runs a cluster from strake init, with TLS.
func start(t *testing.T, racks ...string) *cluster.Cluster {
	c := cluster.Init(t, racks)
	c.StartNodes(c.IDs("")...)
	awaitHealthy(c)
	return c
}

func awaitHealthy(c *cluster.Cluster) { c.JSON(nil, "status", "--wait", "80s") }

// spread deals the load's containers, tables and queues out among the servers.
func spread(t *testing.T, c *cluster.Cluster, l *load) {
	var at []admin.Key
	for _, one := range l.clients {
		at = append(at, admin.BlobKey(one.name, "0"), admin.TableKey(one.name, "0"), admin.QueueKey(one.name))
	}
	if err := c.Admin.Scatter(t.Context(), c.Account, at); err != nil {
		t.Fatal(err)
	}
}

func wantRefusal(t *testing.T, c *cluster.Cluster, reason string, args ...string) {
	t.Helper()
	if _, err := c.Run(args...); err == nil || !strings.Contains(err.Error(), reason) {
		t.Errorf("strake %s: want a refusal with %q, got %v", strings.Join(args, " "), reason, err)
	}
}

// Each client stays with its own front-end, even while that one restarts.
func TestRollingRestart(t *testing.T) {
	t.Parallel()
	c := start(t, "a", "b", "c", "d")
	l := startLoad(t, c, c.IDs(admin.Frontend)...)
	spread(t, c, l)
	for _, n := range c.Nodes {
		if !n.Has(admin.Coordinator) {
			c.JSON(nil, "node", "drain", n.ID)
			if drained := c.Status().Node(n.ID); drained.Ranges > 0 {
				t.Errorf("after a drain: %+v", drained)
			}
		}
		c.Terminate(n.ID)
		c.StartNodes(n.ID)
		awaitHealthy(c)
		l.awaitRounds(c)
	}
	l.finish(c)
	c.AwaitVerified()
}

func TestAddAndRemoveNodesAndRacks(t *testing.T) {
	t.Parallel()
	c := start(t, "a", "b", "c", "c")
	l := startLoad(t, c, "an1", "an1")
	spread(t, c, l)
	wantRefusal(t, c, "racks", "node", "remove", "--rack", "c")
	wantRefusal(t, c, "racks", "node", "remove", "bn1")
	wantRefusal(t, c, "racks", "node", "drain", "bn1")
	wantRefusal(t, c, "remove it", "node", "drain", "bn1", "--for", "1000h")

	for _, rack := range []string{"d", "b"} {
		var added admin.Node
		c.JSON(&added, "node", "add", "--host", "127.0.0.1", "--rack", rack)
		c.Reload()
		c.StartNodes(added.ID)
		awaitHealthy(c)
	}
	viaNew := startLoad(t, c, "dn1")
	c.JSON(nil, "node", "remove", "bn1")
	c.Wipe("bn1")
	l.awaitRounds(c)
	c.JSON(nil, "node", "remove", "--rack", "c")
	c.Wipe("cn1", "cn2")
	c.JSON(nil, "verify")
	awaitHealthy(c)
	wantRefusal(t, c, "racks", "node", "remove", "dn1")
	l.finish(c)
	viaNew.finish(c)
}

func TestRotateBothKeys(t *testing.T) {
	t.Parallel()
	c := start(t, "a", "b", "c")
	frontends := c.IDs(admin.Frontend)
	retiring := c.Key
	c.Key = c.SecondKey // The helpers sign with c.Key.
	for slot, name := range []string{"key1", "key2"} {
		l := startLoad(t, c, frontends...)
		var rotated struct{ Keys []struct{ Value string } }
		c.JSON(&rotated, "account", "rotate", c.Account, name)
		inUse := c.Key
		c.Key = retiring
		for _, id := range frontends {
			queues := c.ClientsVia(id, cluster.NoRetries).Queues
			c.Await("the old key to be refused", func() error {
				if _, err := queues.GetServiceProperties(t.Context(), nil); err == nil || !strings.Contains(err.Error(), "AuthenticationFailed") {
					return errors.New("it is not")
				}
				return nil
			})
		}
		l.finish(c)
		retiring, c.Key = inUse, rotated.Keys[slot].Value
	}
	startLoad(t, c, frontends...).finish(c)
}

// Front-ends refuse everybody once their copy of the accounts is too old. They read
// it from a range, so that must not follow from the coordinators' being away.
func TestServingGoesOnWithoutCoordinators(t *testing.T) {
	t.Parallel()
	const longerThanAccountsAreTrusted = 35 * time.Second
	c := start(t, "a", "b", "c", "d")
	l := startLoad(t, c, c.IDs(admin.Frontend)...)
	spread(t, c, l)
	l.awaitRounds(c)
	c.Kill(c.IDs(admin.Coordinator)...)
	wantRefusal(t, c, "no coordinator leads", "status")
	for began := time.Now(); time.Since(began) < longerThanAccountsAreTrusted; {
		l.awaitRounds(c)
	}
	for _, n := range c.With(admin.Frontend) {
		if status, _ := get(t, c, n.Admin+"readyz"); status != http.StatusOK {
			t.Errorf("%s is not ready: %d", n.ID, status)
		}
	}
	c.StartNodes(c.IDs(admin.Coordinator)...)
	awaitHealthy(c)
	l.finish(c)
}

func TestDemo(t *testing.T) {
	// Preparing the data takes processors, and the acts take 40 s of waits, so each has a timeout of its own.
	output, err := cluster.RunInStages(t, "An ordinary day", "demo", "--act", "3s", "--rate", "300", "--port", strconv.Itoa(cluster.ReservePorts(t, 75)))
	for _, line := range []string{"A hot depot", "A stalled owner", "A lost rack", "Nothing was lost"} {
		if err != nil || !strings.Contains(output, line) {
			t.Fatalf("no %q: %v\n%s", line, err, output)
		}
	}
	if told, _, _ := strings.Cut(output, "A stalled owner"); strings.Contains(told, "Splits: 0") {
		t.Errorf("an act told of splits, and had none:\n%s", output)
	}
}
