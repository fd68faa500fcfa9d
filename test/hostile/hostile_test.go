// Package hostile_test sends slow, huge and senseless requests to every port of
// a cluster without TLS, where a stranger can talk to the internal ones too.
package hostile_test

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"strake/internal/admin"
	"strake/internal/rpc"
	"strake/test/cluster"
	"strake/test/margin"
	"strake/test/must"
)

const (
	crowd        = 1500 // Connections at once.
	floodBytes   = 512 << 20
	maxGrowthMiB = 256

	// stalledAfter is how long an attacker goes on offering bytes that a node does not take.
	stalledAfter = 2 * time.Second

	siegeLength = 3 * time.Second
	redialPause = 100 * time.Millisecond
	maxWait     = 4 * time.Second // For those who are not attacking. It is less than any timeout that would end an attack.
)

// peakMiB is the most memory that a process has had resident, and so needs Linux.
func peakMiB(t *testing.T, pid int) (mib int) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, line, found := strings.Cut(string(status), "VmHWM:")
	if _, scanErr := fmt.Sscan(line, &mib); err != nil || !found || scanErr != nil {
		t.Fatalf("the node has died: %v", err)
	}
	return mib >> 10
}

func hostOf(t *testing.T, address string) string {
	parsed, err := url.Parse(address)
	must.Succeed(t, err)
	return parsed.Host
}

func start(t *testing.T) *cluster.Cluster {
	c := cluster.Init(t, []string{"a", "b", "c", "d"}, "--no-tls")
	c.StartNodes(c.IDs("")...)
	c.AwaitHealthy()
	return c
}

func TestEveryPortWithstandsAbuse(t *testing.T) {
	c := start(t)
	ledger := cluster.NewLedger(c)
	ledger.Record()
	a, b, d := c.Nodes[0], c.Nodes[1], c.Nodes[3]
	members := c.Coordinators.Members
	for _, port := range []struct {
		name, node, addr string
		attacks          []attack
	}{
		{"blob", a.ID, hostOf(t, a.Blob), httpAttacks("PUT /strake/c/b")},
		{"table", b.ID, hostOf(t, b.Table), httpAttacks("POST /strake/$batch")},
		{"admin", d.ID, hostOf(t, d.Admin), httpAttacks("POST /debug/pprof/symbol")},
		{"rpc", c.Nodes[2].ID, c.Nodes[2].Addr, rpcAttacks(t, c.Nodes[2].Addr)},
		{"coordinator's rpc", members[0].ID, members[0].Addr, rpcAttacks(t, members[0].Addr)},
		{"raft", members[1].ID, members[1].RaftAddr, httpAttacks("POST /raft", "POST /raft/snapshot", "POST /leases", "GET /members/hashkv")},
	} {
		pid := c.PID(port.node)
		before := peakMiB(t, pid)
		for _, attack := range port.attacks {
			withdraw := attack.run(t, port.addr)
			ledger.Check(t)
			withdraw()
			t.Logf("%s, %s: +%d MiB", port.name, attack.name, peakMiB(t, pid)-before)
		}
		growth := peakMiB(t, pid) - before
		if margin.Note(t, "the growth in MiB", growth, maxGrowthMiB); growth > maxGrowthMiB {
			t.Errorf("the %s port made its node grow by %d MiB", port.name, growth)
		}
	}
	c.AwaitHealthy()
	ledger.Record()
	ledger.Check(t)
}

// These calls come from one who knows the cluster's ID. Some of the bodies decode,
// and are then obeyed, so only survival is asked for.
func TestSenselessCallsCrashNoNode(t *testing.T) {
	c := start(t)
	cluster.NewLedger(c).Record()
	bodies := [][]byte{nil, {0xf6}, {0xa0}, {0x80}, {0x40}, {0x60}, {0x81, 0xa0}, {0x81, 0x01}, {0x01}, bytes.Repeat([]byte{0x81}, 10_000), bytes.Repeat([]byte{0xff}, 64), make([]byte, 64)}
	for n := range 64 {
		bodies = append(bodies, noise(1+n), bytes.Repeat([]byte{1}, 1+n))
	}
	const services, methodsEach = 6, 0x30
	var calls []byte
	for method := range services * methodsEach {
		for _, body := range bodies {
			calls = append(append(calls, rpcHeader(uint16((1+method/methodsEach)<<8|method%methodsEach), len(body))...), body...)
		}
	}
	for _, n := range c.Nodes {
		conn, err := net.Dial("tcp", n.Addr)
		must.Succeed(t, err)
		_ = conn.SetDeadline(time.Now().Add(stalledAfter))
		go conn.Write(append(rpcGreeting(admin.WireID(c.ID)), calls...))
		_, _ = io.Copy(io.Discard, conn) // Until the deadline, since some calls wait.
		conn.Close()
	}
	for _, n := range c.Nodes {
		if _, err := admin.AskHealth.Call(t.Context(), c.Admin.Endpoint.Peer(n.Addr), rpc.None{}); err != nil {
			t.Errorf("%s: %v", n.ID, err)
		}
	}
}

func TestStrangersCannotUseUpAFrontEndsConnections(t *testing.T) {
	const moreThanItTakes = 9000
	c := start(t)
	n := c.Nodes[0]
	before := peakMiB(t, c.PID(n.ID))
	for range 3 { // In waves, each of which fits in the kernel's backlog.
		for _, opening := range []string{"", "GET / HTTP/1.1\r\nA: " + strings.Repeat("a", 30_000), "GET /strake?comp=list HTTP/1.1\r\nHost: a\r\n\r\n"} {
			defer attack{connections: moreThanItTakes / 9, opening: []byte(opening)}.run(t, hostOf(t, n.Blob))()
		}
	}
	_, err := c.ClientsVia(n.ID, cluster.NoRetries).Blobs.CreateContainer(t.Context(), "served", nil)
	must.Succeed(t, err)
	growth := peakMiB(t, c.PID(n.ID)) - before
	margin.Note(t, "the growth in MiB", growth, maxGrowthMiB)
	if growth > maxGrowthMiB {
		t.Errorf("the node grew by %d MiB", growth)
	}
}

func TestStrangersCannotUseUpAnAdminOrEtcdPort(t *testing.T) {
	c := start(t)
	for _, target := range []string{c.Nodes[0].Admin + "healthz", "http://" + c.Coordinators.Members[0].RaftAddr + "/version"} {
		stop := besiege(t, hostOf(t, target), crowd, []byte("GET / HTTP/1.1\r\nA: "))
		client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
		servedPromptly(t, target, func() error {
			response, err := client.Get(target)
			if err == nil {
				response.Body.Close()
			}
			return err
		})
		stop()
	}
	c.AwaitHealthy()
}

// A node gives up a dial after a few seconds, so one that only waits its turn behind strangers never gets in.
func TestStrangersCannotUseUpAnRPCPort(t *testing.T) {
	c := start(t)
	addr := c.Nodes[0].Addr
	defer besiege(t, addr, 3*crowd, nil)()
	servedPromptly(t, "a new caller each time", func() error {
		caller := rpc.NewEndpoint("", rpc.TCP{}, slog.New(slog.DiscardHandler))
		defer caller.Close()
		caller.Identify(rpc.Identity{Cluster: admin.WireID(c.ID)})
		_, err := admin.AskHealth.Call(t.Context(), caller.Peer(addr), rpc.None{})
		return err
	})
}
