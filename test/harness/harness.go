// Package harness runs a whole cluster inside a test, in virtual time.
//
// Package node wires each node, exactly as it does for a process, so the front-ends, the object commands and
// the managers are all real. The network, the disks of extents and the coordinators' store are in memory.
// Use test/cluster for what needs a process, a socket, TLS or etcd.
package harness

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/coordinator/coordinatortest"
	"strake/internal/format"
	"strake/internal/node"
	"strake/internal/rpc/rpctest"
	"strake/internal/secret"
	"strake/internal/stream/keyring"
	"strake/test/cluster"
	"strake/test/must"
)

const (
	coordinators = 3

	// Addresses are from a block that is reserved for documentation. Nothing is ever sent to a real one.
	hostFormat   = "192.0.2.%d"
	clientAddr   = "192.0.2.253:1"
	operatorAddr = "192.0.2.254:1"

	outsideFormat = "127.0.0.1:%d"

	// Each write to the network, and each sync, takes between one and two times this.
	latency = 500 * time.Microsecond

	pollInterval = 100 * time.Millisecond
	awaitTimeout = 2 * time.Minute
)

// Options describe a cluster. Each rack has one node with the roles extent, partition and frontend.
// There are three coordinators besides.
type Options struct {
	Racks int    // By default, four.
	Seed  uint64 // Of the network's delays, and of what a power cut does to unsynced writes.

	Format format.Version // By default, the newest.

	HardDisks    bool // Each storage node has one.
	NoEncryption bool
}

// Cluster is a running cluster. Only the test's own goroutine may stop and start its nodes.
type Cluster struct {
	*admin.Cluster
	Admin   *admin.Client
	HTTP    *http.Client     // Reaches the front-ends and the admin ports.
	Network *rpctest.Network // For faults that Cluster has no method for. It knows each node by its Addr.
	Log     *slog.Logger     // What it is given is kept among the nodes' logs.

	t        *testing.T
	store    coordinatortest.Memory
	machines map[string]*machine

	firstHost, outsidePorts, others int

	clockOffset atomic.Int64 // See SetClocks.
}

// Run starts a cluster, waits until it serves, and calls test with the T of its virtual time.
// The test fails if a node stops by itself or leaves a goroutine behind, and the nodes' log is then kept.
func Run(t *testing.T, options Options, test func(*testing.T, *Cluster)) {
	t.Helper()
	var logged bytes.Buffer
	defer keepIfFailed(t, &logged)
	synctest.Test(t, func(t *testing.T) {
		c := &Cluster{t: t, Network: rpctest.NewNetwork(), Log: slog.New(slog.NewTextHandler(&logged, nil))}
		c.Network.SetLatency(randomLatency(options.Seed))
		c.start(options)
		test(t, c)
	})
}

// StartAnother starts a second or a third cluster on the same network. Its nodes and its account have the same names.
func (c *Cluster) StartAnother(options Options) *Cluster {
	other := &Cluster{t: c.t, Network: c.Network, Log: c.Log.With("site", "second"), firstHost: 100 + 50*c.others}
	c.others++
	other.start(options)
	return other
}

func (c *Cluster) start(options Options) {
	c.machines = map[string]*machine{}
	c.describe(options)
	c.Admin = admin.ConnectOver(c.Network.Host(operatorAddr), c.Cluster)
	c.HTTP = &http.Client{Transport: &http.Transport{DialContext: c.Dial, MaxIdleConnsPerHost: 256, DisableCompression: true}}
	c.t.Cleanup(c.stop)
	for _, n := range c.Nodes {
		c.Start(n.ID)
	}
	c.AwaitHealthy()
}

func keepIfFailed(t *testing.T, logged *bytes.Buffer) {
	if t.Failed() {
		file := must.Get(os.CreateTemp("", "strake-harness-*.log"))
		defer file.Close()
		must.Get(logged.WriteTo(file))
		t.Log("the nodes' log is in", file.Name())
	}
}

func randomLatency(seed uint64) func(from, to string) time.Duration {
	var mu sync.Mutex
	random := rand.New(rand.NewPCG(seed, 0))
	return func(_, _ string) time.Duration {
		mu.Lock()
		defer mu.Unlock()
		return latency + time.Duration(random.Int64N(int64(latency)))
	}
}

// describe lays the cluster out, and writes each node's configuration.
func (c *Cluster) describe(options Options) {
	c.Cluster = &admin.Cluster{ID: fmt.Sprint("harness", c.firstHost), Account: "harness", AdminToken: "harness", Dir: c.t.TempDir()}
	c.Coordinators = coordinator.Membership{Version: 1, Format: cmp.Or(options.Format, format.Newest)}
	var networks []node.Network
	add := func(id, rack string, roles ...admin.Role) {
		host := fmt.Sprintf(hostFormat, c.firstHost+1+len(c.Nodes))
		ports := node.Network{Host: host, Listen: host, RPCPort: 7000, AdminPort: 7001, RaftPort: 7002, BlobPort: 10000, QueuePort: 10001, TablePort: 10002}
		n := admin.Node{ID: id, Rack: rack, Roles: roles, Addr: ports.Addr(ports.RPCPort), Admin: "http://" + ports.Addr(ports.AdminPort)}
		if n.Has(admin.Coordinator) {
			c.Coordinators.Members = append(c.Coordinators.Members, coordinator.Member{ID: id, Addr: n.Addr, RaftAddr: ports.Addr(ports.RaftPort)})
		} else {
			url := func(port int) string { return "http://" + ports.Addr(port) + "/" + c.Account }
			n.Blob, n.Queue, n.Table = url(ports.BlobPort), url(ports.QueuePort), url(ports.TablePort)
		}
		c.Nodes, networks = append(c.Nodes, n), append(networks, ports)
	}
	for i := range coordinators {
		add(fmt.Sprint("c", i+1), fmt.Sprint("r", i+1), admin.Coordinator)
	}
	for i := range cmp.Or(options.Racks, 4) {
		add(fmt.Sprint("n", i+1), fmt.Sprint("r", i+1), admin.Frontend, admin.Partition, admin.Extent)
	}
	c.SetKeys(base64.StdEncoding.EncodeToString(bytes.Repeat([]byte("key!"), 16)), "")
	masterKey := keyring.NewMasterText()
	must.Succeed(c.t, os.WriteFile(filepath.Join(c.Dir, node.MasterKeyFile), []byte(masterKey), 0o600))
	for i, n := range c.Nodes {
		config := node.Config{
			Format: node.ConfigFormat, Cluster: c.ID, ID: n.ID, Rack: n.Rack, Roles: n.Roles, DataDir: "data", PIDFile: "unused", Memory: 256 << 20,
			AdminToken: c.AdminToken, Network: networks[i], Coordinators: c.Coordinators, Accounts: []node.Account{{Name: c.Account, Keys: []string{c.Key}}},
		}
		if options.HardDisks && n.Has(admin.Extent) {
			config.HardDisks = []string{"../" + hardDiskDir}
		}
		path := filepath.Join(c.Dir, n.ID, "node.toml")
		must.Succeed(c.t, os.Mkdir(filepath.Dir(path), 0o700))
		if n.Has(admin.Coordinator) && c.Coordinators.Format >= format.V9 && !options.NoEncryption {
			config.MasterKey = secret.File(node.MasterKeyFile)
			must.Succeed(c.t, os.WriteFile(filepath.Join(c.Dir, n.ID, node.MasterKeyFile), []byte(masterKey), 0o600))
		}
		must.Succeed(c.t, os.WriteFile(path, config.Encode(), 0o600))
		c.machines[n.ID] = newMachine(c, n, path, options.Seed<<8+uint64(i))
	}
}

func (c *Cluster) stop() {
	c.HTTP.CloseIdleConnections()
	c.Admin.Close()
	c.Network.Heal()
	for _, n := range c.Nodes {
		c.Kill(n.ID)
	}
	time.Sleep(2 * time.Minute) // A goroutine that is left after this fails the test.
}

// Dial connects a client to a node's HTTP port. It is for an http.Transport.
func (c *Cluster) Dial(ctx context.Context, _, addr string) (net.Conn, error) {
	return c.Network.Host(clientAddr).Dial(ctx, addr)
}

// ListenOutside opens a port that the nodes can reach. Like all the others, it is in memory.
func (c *Cluster) ListenOutside() (net.Listener, error) {
	c.outsidePorts++
	addr := fmt.Sprintf(outsideFormat, c.outsidePorts)
	return c.Network.Host(addr).Listen(addr)
}

// IDs lists the nodes that play role.
func (c *Cluster) IDs(role admin.Role) (ids []string) {
	for _, n := range c.With(role) {
		ids = append(ids, n.ID)
	}
	return ids
}

// Clients points Microsoft's SDKs at the first front-end, with retries that ride out a failover.
func (c *Cluster) Clients() cluster.Clients {
	return c.ClientsVia(c.IDs(admin.Frontend)[0], cluster.QuickRetries)
}

// ClientsVia points them at the front-end on the node id.
func (c *Cluster) ClientsVia(id string, retry policy.RetryOptions) cluster.Clients {
	return must.Get(cluster.NewClients(c.ConnectionStringVia(c.machine(id).Node), c.HTTP, retry))
}

// Await fails the test unless check succeeds within two minutes.
func (c *Cluster) Await(what string, check func() error) {
	c.t.Helper()
	for deadline := time.Now().Add(awaitTimeout); ; time.Sleep(pollInterval) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			c.t.Fatalf("waited %s for %s: %v", awaitTimeout, what, err)
		}
	}
}

// AwaitHealthy returns once every node is up, every range is served, and every extent has three copies.
func (c *Cluster) AwaitHealthy() {
	c.t.Helper()
	c.Await("a healthy cluster", func() error {
		ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
		defer cancel()
		status, err := c.Admin.Status(ctx)
		if err == nil && (len(status.Nodes) < len(c.Nodes) || !status.AllUp() || !status.Serving() || status.Extents.UnderReplicated > 0) {
			return fmt.Errorf("the nodes are %+v, the ranges %+v, and the extents %+v", status.Nodes, status.Ranges, status.Extents)
		}
		return err
	})
}

// Leader waits for a coordinator to lead, and returns its ID.
func (c *Cluster) Leader() (id string) {
	c.t.Helper()
	c.Await("a leader", func() error {
		states := c.Admin.Coordinators(c.t.Context())
		for _, state := range states {
			if state.Condition.Leading {
				id = state.Member.ID
				return nil
			}
		}
		return fmt.Errorf("none leads: %s", admin.ExplainLeaderless(states))
	})
	return id
}
