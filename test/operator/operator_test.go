// Package operator tests the commands and files that operators and their tools rely on.
package operator

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"strake/internal/admin"
	"strake/internal/local"
	"strake/internal/node"
	"strake/test/cluster"
	"strake/test/must"
)

func wantOneLine(t *testing.T, err error, containing string) {
	t.Helper()
	if err == nil || strings.Contains(err.Error(), "\n") || !strings.Contains(err.Error(), containing) {
		t.Errorf("want one line with %q, got: %v", containing, err)
	}
}

// wantFields checks an object's field names and their JSON types.
func wantFields(t *testing.T, object any, fields map[string]any) {
	t.Helper()
	for name, example := range fields {
		if got := object.(map[string]any)[name]; fmt.Sprintf("%T", got) != fmt.Sprintf("%T", example) {
			t.Errorf("%q is %#v, and should be a %T", name, got, example)
		}
	}
}

func TestCommandsAndTheirJSON(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	c.JSON(nil, "balancer", "off")
	clients, ctx, number, list := c.Clients(), t.Context(), 0.0, []any{}
	_, err := clients.Tables.CreateTable(ctx, "Parcels", nil)
	must.Succeed(t, err)
	for _, depot := range []string{"a", "b", "c", "d"} {
		_, err := clients.Tables.NewClient("Parcels").UpsertEntity(ctx, []byte(`{"PartitionKey":"`+depot+`","RowKey":"1"}`), nil)
		must.Succeed(t, err)
	}
	_, err = clients.Blobs.CreateContainer(ctx, "scans", nil)
	must.Succeed(t, err)

	var got map[string]any
	encoded, err := os.ReadFile(filepath.Join(c.Dir, "cluster.json"))
	must.Succeed(t, errors.Join(err, json.Unmarshal(encoded, &got)))
	wantFields(t, got, map[string]any{"account": "", "key": "", "connection_string": "", "dashboard": "", "ca_file": nil})
	wantFields(t, got["nodes"].([]any)[0], map[string]any{
		"id": "", "rack": "", "roles": list, "data_dir": "", "pid_file": "", "command": list, "internal_ports": list, "blob": "", "queue": "", "table": "",
	})
	c.JSON(&got, "status")
	wantFields(t, got["leaders"], map[string]any{"stream_manager": "", "partition_manager": ""})
	wantFields(t, got["nodes"].([]any)[0], map[string]any{"id": "", "rack": "", "state": ""})
	wantFields(t, got["ranges"].([]any)[0], map[string]any{"id": "", "start": "", "end": "", "owner": "", "epoch": number, "state": "", "requests_per_second": number})
	wantFields(t, got["extents"], map[string]any{"total": number, "open": number, "under_replicated": number, "lost": number, "bytes": number})
	for _, what := range [][]string{{"table", "Parcels", "a"}, {"blob", "scans", "a/b"}, {"queue", "dispatch"}} {
		c.JSON(&got, append([]string{"locate"}, what...)...)
		wantFields(t, got, map[string]any{"range": "", "owner": "", "epoch": number, "log_replicas": list})
		if len(got["log_replicas"].([]any)) != 3 {
			t.Errorf("locate %s: %v", what, got)
		}
	}

	var result struct{ Ranges []admin.RangeStatus }
	c.JSON(&result, "range", "split", c.Locate("table", "Parcels", "a").Range)
	if len(result.Ranges) != 2 {
		t.Fatalf("a split gave %+v", result)
	}
	left, right := result.Ranges[0], result.Ranges[1]
	other := slices.DeleteFunc(c.IDs(admin.Partition), func(id string) bool { return id == right.Owner })[0]
	c.JSON(&result, "range", "move", right.ID, "--to", other)
	if c.Locate("table", "Parcels", "d").Owner != other {
		t.Errorf("a move to %s gave %+v", other, result)
	}
	c.JSON(nil, "range", "collect", right.ID)
	c.JSON(&result, "range", "merge", left.ID)
	if len(result.Ranges) != 1 || result.Ranges[0].End != right.End {
		t.Errorf("a merge gave %+v", result)
	}
	c.JSON(&got, "verify")
	wantFields(t, got, map[string]any{"extents": number, "under_replicated": number, "same_rack": number, "length_mismatch": number, "checksum_mismatch": number})

	for command, complaint := range map[string]string{
		"range split 999999":    "999999",
		"range split first":     "not a range",
		"range move 1":          `"to"`,
		"locate table Absent a": "TableNotFound",
		"locate table Parcels":  "usage",
		"node drain nobody":     "nobody",
		"stats":                 "unknown",
	} {
		_, err := c.Run(strings.Fields(command)...)
		wantOneLine(t, err, complaint)
	}
}

func TestUpBringsTheSameClusterBack(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	ledger := cluster.NewLedger(c)
	ledger.Record()
	_, err := c.Run("up")
	wantOneLine(t, err, "already running")
	_, err = cluster.Run(t, c.Nodes[0].Command[1:]...)
	wantOneLine(t, err, "already running")

	c.Restart("r2n1", "r3n1") // These are no longer its children.
	c.AwaitHealthy()
	c.Pause("r3n1", "r4n1")
	c.Stop()
	for _, id := range c.IDs("") {
		if c.PID(id) != 0 {
			t.Errorf("%s has outlived strake up", id)
		}
	}
	_, err = c.Run("status")
	wantOneLine(t, err, "is the cluster running?")
	_, err = c.Run("up", "--racks", "3")
	wantOneLine(t, err, "not shrink")

	c.Up()
	ledger.Check(t)
	ledger.Record()
	c.KillAll()
	c.Up()
	ledger.Check(t)
	c.AwaitVerified()
}

func TestUpRestartsNodes(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Restart: true})
	ledger := cluster.NewLedger(c)
	ledger.Record()
	c.Kill(c.IDs("")...)
	c.AwaitHealthy()
	ledger.Check(t)
}

func TestUpRefusesATakenPort(t *testing.T) {
	t.Parallel()
	port := cluster.ReservePorts(t, 100)
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port+1))
	must.Succeed(t, err)
	defer listener.Close()
	_, err = cluster.Run(t, "up", "--dir", t.TempDir(), "--port", strconv.Itoa(port))
	wantOneLine(t, err, strconv.Itoa(port+1))
}

// The kernel takes a killed node's lock on its pid file before it closes its sockets.
func TestUpWaitsForAPortThatAKilledNodeStillHas(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 3})
	c.KillAll()
	config := must.Get(node.ReadConfig(filepath.Join(c.Dir, c.Nodes[0].ID, local.ConfigFile)))
	node.AwaitPorts(config)
	listener := must.Get(net.Listen("tcp", config.Network.Addr(config.Network.AdminPort)))
	time.AfterFunc(time.Second, func() { listener.Close() })
	c.Up()
}

func TestConfigWithATypo(t *testing.T) {
	t.Parallel()
	c := cluster.Init(t, []string{"a", "b", "c"}, "--no-tls")
	path := filepath.Join(c.Dir, "an1", "node.toml")
	sound, err := os.ReadFile(path)
	must.Succeed(t, err)
	for _, tc := range []struct{ right, wrong, complaint string }{
		{"data_dir =", "data_dri =", `unknown setting "data_dri"`},
		{"rpc_port =", "rcp_port =", `unknown setting "network.rcp_port"`},
		{"'extent'", "'extant'", `unknown role "extant"`},
		{"'256MiB'", "'lots'", "not a size"},
		{"'INFO'", "'loud'", "loud"},
		{"cpus = 0", "cpus = 'two'", "node.toml:"},
		{"[network]", "[network", "node.toml:"},
		{"format = 1", "format = 2", "knows only 1"},
		{"admin_token =", "# admin_token =", "admin_token must be set"},
	} {
		must.Succeed(t, os.WriteFile(path, []byte(strings.Replace(string(sound), tc.right, tc.wrong, 1)), 0o600))
		_, err := cluster.Run(t, "node", "--config", path)
		wantOneLine(t, err, tc.complaint)
	}
	if _, err := os.Stat(c.Nodes[0].DataDir); err == nil {
		t.Error("a bad configuration touched the disk")
	}
}

func TestStrangersAreRefused(t *testing.T) {
	t.Parallel()
	c, other := cluster.Start(t, cluster.Options{}), cluster.Init(t, []string{"r1", "r2", "r3"}, "--no-tls")
	c.Kill("r1n1", "r2n1")
	_, err := cluster.Run(t, append(other.Nodes[0].Command[1:], "--data-dir", c.Nodes[0].DataDir)...)
	wantOneLine(t, err, "is a disk of the cluster "+c.ID)
	_, err = cluster.Run(t, append(c.Nodes[1].Command[1:], "--data-dir", c.Nodes[0].DataDir)...)
	wantOneLine(t, err, "is the disk of the node r1n1")

	other.Coordinators = c.Coordinators
	must.Succeed(t, os.WriteFile(filepath.Join(other.Dir, admin.ClusterFile), other.Encode(), 0o600))
	_, err = other.Run("status")
	wantOneLine(t, err, "another cluster")
}

func TestInitWithTLS(t *testing.T) {
	t.Parallel()
	c := cluster.Init(t, []string{"a", "b", "c extent", "c frontend", "d partition"})
	_, err := cluster.Run(t, "init", "--out", c.Dir, "--hosts", filepath.Join(c.Dir, "absent"))
	wantOneLine(t, err, "absent")
	for _, id := range slices.Backward(c.IDs("")) {
		c.StartNodes(id)
	}
	c.AwaitHealthy()
	ledger := cluster.NewLedger(c)
	ledger.Record()
	ledger.Check(t)

	web := c.Clients().HTTP
	get := func(url, token string) int {
		request, err := http.NewRequest(http.MethodGet, url, nil)
		must.Succeed(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := web.Do(request)
		if err != nil {
			return 0
		}
		response.Body.Close()
		return response.StatusCode
	}
	member := c.Coordinators.Members[0]
	for _, tc := range []struct {
		url, token string
		want       int
	}{
		{c.Dashboard + "readyz", "", http.StatusOK},
		{c.Dashboard + "debug/pprof/", "guess", http.StatusUnauthorized},
		{c.Dashboard + "debug/pprof/", c.AdminToken, http.StatusOK},
		{"https://" + member.RaftAddr + "/members", "", 0}, // We have shown no certificate.
	} {
		if got := get(tc.url, tc.token); got != tc.want {
			t.Errorf("%s: got %d, want %d", tc.url, got, tc.want)
		}
	}
	unsecured := *c.Cluster
	unsecured.CAFile = ""
	intruder, err := admin.Connect(&unsecured)
	must.Succeed(t, err)
	defer intruder.Close()
	if state := intruder.Coordinators(t.Context())[0]; state.Err == nil {
		t.Error("a coordinator answered without TLS")
	}
}

func TestNodesComeAndGo(t *testing.T) {
	t.Parallel()
	c := cluster.Init(t, []string{"a", "b", "c"}, "--no-tls")
	c.StartNodes(c.IDs("")...)
	c.AwaitHealthy()
	ledger := cluster.NewLedger(c)
	ledger.Record()
	for _, verb := range []string{"drain", "remove"} {
		_, err := c.Run("node", verb, "bn1")
		wantOneLine(t, err, "racks")
	}

	var added admin.Node
	c.JSON(&added, "node", "add", "--host", "127.0.0.1", "--rack", "d")
	c.Reload()
	c.StartNodes(added.ID)
	c.AwaitHealthy()
	older := c.ClientsVia("an1", cluster.QuickRetries).Blobs
	must.Get(older.CreateContainer(t.Context(), "copies", nil))
	must.Get(older.UploadBuffer(t.Context(), "copies", "source", []byte("data"), nil))
	copied := older.ServiceClient().NewContainerClient("copies").NewBlobClient("copy")
	if _, err := copied.StartCopyFromURL(t.Context(), added.Blob+"/copies/source", nil); err != nil {
		t.Errorf("a copy whose source names the new node: %v", err)
	}
	owner := c.Status().Ranges[0].Owner
	c.JSON(nil, "node", "drain", owner)
	if n := c.Status().Node(owner); n.Ranges != 0 || n.AdminState != "draining" {
		t.Errorf("after a drain: %+v", n)
	}
	c.Terminate(owner)
	c.StartNodes(owner)
	c.AwaitStatus("the restart to end the drain", func(s *admin.Status) bool { return s.AllUp() && s.Node(owner).AdminState == "serving" })
	c.JSON(nil, "node", "drain", "--rack", "c")
	c.JSON(nil, "node", "undrain", "--rack", "c")

	ledger.Record()
	c.JSON(nil, "node", "remove", "bn1")
	c.Wipe("bn1")
	c.JSON(nil, "verify")
	ledger.Check(t)
}
