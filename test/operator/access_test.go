package operator

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"

	"strake/internal/admin"
	"strake/internal/local"
	"strake/internal/node"
	"strake/test/cluster"
	"strake/test/must"
)

// useEveryService creates something in each, with every host's name leading to one port of a front-end.
func useEveryService(t *testing.T, c *cluster.Cluster, frontend admin.Node, name string) {
	clients := c.Connect(c.DomainConnectionString, cluster.QuickRetries)
	clients.HTTP.Transport.(*http.Transport).DialContext = func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, must.Get(url.Parse(frontend.Blob)).Host)
	}
	must.Get(clients.Blobs.CreateContainer(t.Context(), name, nil))
	must.Get(clients.Queues.CreateQueue(t.Context(), name, nil))
	must.Get(clients.Tables.CreateTable(t.Context(), name, nil))
	must.Get(c.Clients().Queues.NewQueueClient(name).GetProperties(t.Context(), nil)) // The usual ports serve the same things.
}

func TestUpServesAzuresHostNamesAndKeepsItsAuthority(t *testing.T) {
	t.Parallel()
	_, err := cluster.Run(t, "up", "--dir", t.TempDir(), "--tls", "--domain", "example.com:443")
	wantOneLine(t, err, "--domain must be")

	c := cluster.Start(t, cluster.Options{Racks: 3, Flags: []string{"--tls", "--domain", "storage.example"}})
	useEveryService(t, c, c.With(admin.Frontend)[0], "before")
	trusting := c.Clients()
	c.Stop()
	c.Up()
	must.Get(trusting.Blobs.CreateContainer(t.Context(), "after", nil))
}

func TestInitAndNodeAddCertifyTheDomain(t *testing.T) {
	t.Parallel()
	c := cluster.Init(t, []string{"a", "b", "c"}, "--domain", "storage.example")
	c.StartNodes(c.IDs("")...)
	c.AwaitHealthy()
	c.JSON(nil, "node", "add", "--host", "127.0.0.1", "--rack", "d")
	c.Reload()
	c.StartNodes("dn1")
	c.AwaitHealthy()
	for _, frontend := range c.With(admin.Frontend) {
		useEveryService(t, c, frontend, "via"+frontend.ID)
	}
}

func TestUpListensBeyondLoopbackWithAFreshKey(t *testing.T) {
	t.Parallel()
	const wellKnown = "Eby8vdM02xNOcqFlqUwJPLlmEtlCDXJ1OUzFT50uSRZ6IFsuFq2UVErCz4I6tq/K1SZFPTOtr/KBHBeksoGMGw=="
	const elsewhere = "127.0.0.2" // Only a socket that is not bound to 127.0.0.1 answers there.
	c := cluster.Start(t, cluster.Options{Racks: 3, Flags: []string{"--listen", "0.0.0.0", "--host", elsewhere}})
	if !strings.Contains(c.ConnectionString, elsewhere) {
		t.Errorf("the connection string is %s", c.ConnectionString)
	}
	first := c.Clients()
	must.Get(first.Blobs.CreateContainer(t.Context(), "fresh", nil))
	emulator := c.Connect(strings.Replace(c.ConnectionString, c.Key, wellKnown, 1), cluster.NoRetries)
	if _, err := emulator.Blobs.CreateContainer(t.Context(), "public", nil); !bloberror.HasCode(err, bloberror.AuthenticationFailed) {
		t.Errorf("the emulator's key gave %v", err)
	}
	for _, n := range c.Nodes {
		if conn, err := net.Dial("tcp", strings.Replace(n.Addr, "127.0.0.1", elsewhere, 1)); err == nil {
			conn.Close()
			t.Errorf("the internal port of %s listens beyond 127.0.0.1", n.ID)
		}
	}
	c.Stop()
	c.Up()
	must.Get(first.Blobs.CreateContainer(t.Context(), "kept", nil))
}

func TestUpChangesTheKeyOfAClusterThatHasRun(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 3})
	wellKnown := c.Key
	restart := func(flags ...string) string {
		c.Stop()
		c.UpWith(cluster.Binary(t), flags...)
		return c.Key
	}
	fresh := restart("--listen", "0.0.0.0", "--host", "127.0.0.2")
	c.ExpectKeys(map[string]bool{fresh: true})
	c.ExpectKeys(map[string]bool{wellKnown: false})
	if key := restart(); key != fresh {
		t.Error("a plain start has changed the key")
	}
	restart("--emulator-key")
	c.ExpectKeys(map[string]bool{fresh: false, wellKnown: true})
}

// The description has a key that the cluster does not know, as it has once a loss has taken a rotation.
func TestUpStartsThoughTheClusterHasForgottenItsLatestKey(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 3})
	known, forgotten := c.Key, local.NewKey()
	c.Stop()
	described := must.Get(admin.Load(c.Dir))
	must.Succeed(t, local.Update(described, func() error { described.SetKeys(forgotten, ""); return nil }))
	c.Up()
	if c.Key != known {
		t.Error("the description does not have the key that works")
	}
	c.ExpectKeys(map[string]bool{known: true, forgotten: false})
}

func TestVersion(t *testing.T) {
	if flag, command := must.Get(cluster.Run(t, "--version")), must.Get(cluster.Run(t, "version")); flag != command {
		t.Errorf("--version gives %q, and version %q", flag, command)
	}
}

func TestKillingUpLeavesNoNodeBehind(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 3})
	c.Pause(c.Nodes[0].ID)
	must.Succeed(t, syscall.Kill(node.RunningPID(filepath.Join(c.Dir, "up.pid")), syscall.SIGKILL))
	for _, id := range c.IDs("") {
		c.Await(id+" to end", func() error {
			if c.PID(id) != 0 {
				return errors.New("it is running")
			}
			return nil
		})
	}
}

func TestNodesOnOneHostShareItsMemory(t *testing.T) {
	c := cluster.Init(t, []string{"a", "b", "c"})
	if config := must.Get(node.ReadConfig(c.With(admin.Partition)[0].Command[3])); config.NodesOnHost != 3 {
		t.Errorf("it shares with %d", config.NodesOnHost)
	}
}
