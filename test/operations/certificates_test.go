package operations_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"strake/internal/admin"
	"strake/internal/certs"
	"strake/internal/rpc"
	"strake/test/cluster"
	"strake/test/must"
)

// daysLeft is how long the certificate lasts that a node shows to a new connection from another.
func daysLeft(c *cluster.Cluster, n admin.Node) int {
	operator := must.Get(certs.Open(filepath.Join(c.Dir, admin.OperatorCertFile), filepath.Join(c.Dir, admin.OperatorKeyFile)))
	authority := must.Get(certs.Read(filepath.Join(c.Dir, admin.NodeCAFile)))
	conn := must.Get(tls.Dial("tcp", n.Addr, operator.Mutual(authority, func(certs.Holder) bool { return false })))
	defer conn.Close()
	return int(time.Until(conn.ConnectionState().PeerCertificates[0].NotAfter).Round(24*time.Hour).Hours() / 24)
}

func TestCertificatesAreRenewedAndReloadedUnderLoad(t *testing.T) {
	t.Parallel()
	c := start(t, "a", "b", "c")
	l := startLoad(t, c, c.IDs(admin.Frontend)...)
	frontend := c.With(admin.Frontend)[0]
	pid, file := c.PID(frontend.ID), filepath.Join(c.Dir, frontend.ID, "node.pem")

	c.JSON(nil, "certs", "renew", "--valid-for", "10d")
	expiring := must.Get(os.ReadFile(file))
	c.AwaitStatus("a warning", func(s *admin.Status) bool { return strings.Contains(s.Verdict.Summary, "strake certs renew") })
	c.JSON(nil, "certs", "renew", "--valid-for", "90d")
	awaitHealthy(c)
	if days := daysLeft(c, frontend); days != 90 {
		t.Errorf("the renewed certificate lasts %d days", days)
	}

	for content, want := range map[string]string{"garbage": "cannot reload", string(expiring): "reloaded the certificates"} {
		must.Succeed(t, errors.Join(os.WriteFile(file, []byte(content), 0o600), syscall.Kill(pid, syscall.SIGHUP)))
		c.Await("the node to say: "+want, func() error { return unless(strings.Contains(readFile(t, c.LogFile(frontend.ID)), want)) })
		l.awaitRounds(c)
	}
	if days := daysLeft(c, frontend); days != 10 || c.PID(frontend.ID) != pid {
		t.Errorf("after SIGHUP the certificate lasts %d days, and the process is %d where it was %d", days, c.PID(frontend.ID), pid)
	}
	l.finish(c)
}

func TestClientsTrustANodeOnlyByACertificateThatItMustRenew(t *testing.T) {
	t.Parallel()
	c := start(t, "a", "b", "c")
	frontend := c.With(admin.Frontend)[0]
	folder, trust := filepath.Join(c.Dir, frontend.ID), must.Get(c.ClientTLS())
	own := must.Get(certs.Read(filepath.Join(folder, "node.pem")))
	if _, err := own.Verify(x509.VerifyOptions{Roots: trust.RootCAs}); err == nil {
		t.Error("clients trust the certificate that a node has for years")
	}

	clients := certs.Pair{Cert: must.Get(os.ReadFile(c.CAFile)), Key: must.Get(os.ReadFile(filepath.Join(c.Dir, "ca.key")))}
	expired := must.Get(certs.IssueForClients(must.Get(clients.Load()), own, time.Now().Add(-2*certs.ShortLifetime)))
	c.JSON(nil, "certs", "renew") // The coordinators get new issuers.
	for _, stored := range [][]byte{expired, []byte("garbage")} {
		c.Kill(frontend.ID)
		must.Succeed(t, os.WriteFile(filepath.Join(folder, "short-lived.pem"), stored, 0o600))
		c.StartNodes(frontend.ID)
		c.Await("clients to trust the node again", func() error {
			conn, err := tls.Dial("tcp", must.Get(url.Parse(frontend.Blob)).Host, trust)
			if err != nil {
				return err
			}
			if end := conn.ConnectionState().PeerCertificates[0].NotAfter; time.Until(end) > certs.ShortLifetime {
				t.Errorf("clients are shown a certificate that lasts until %s", end)
			}
			return conn.Close()
		})
	}
	awaitHealthy(c)

	asker, issuer := impersonate(t, c, frontend.ID), c.With(admin.Coordinator)[0].Addr
	foreign := must.Get(certs.Issue(must.Get(certs.NewAuthority("another")), frontend.ID, "bank.example"))
	if _, err := admin.IssueForClients.Call(t.Context(), asker.Peer(issuer), foreign.Cert); rpc.CodeOf(err) != rpc.Invalid {
		t.Errorf("a coordinator was asked to certify hosts that the operator never did: %v", err)
	}
}

// impersonate calls others with a node's certificate, as whoever has its folder could.
func impersonate(t *testing.T, c *cluster.Cluster, id string) *rpc.Endpoint {
	folder := filepath.Join(c.Dir, id)
	keeper := must.Get(certs.Open(filepath.Join(folder, "node.pem"), filepath.Join(folder, "node.key")))
	config := keeper.Mutual(must.Get(certs.Read(filepath.Join(c.Dir, admin.NodeAuthorityFile(c.Dir)))), func(certs.Holder) bool { return false })
	endpoint := rpc.NewEndpoint("", rpc.TCP{TLS: config}, slog.New(slog.DiscardHandler))
	endpoint.Identify(rpc.Identity{Cluster: admin.WireID(c.ID)})
	t.Cleanup(endpoint.Close)
	return endpoint
}

func TestARemovedNodeIsShutOutAndForgotten(t *testing.T) {
	t.Parallel()
	c := start(t, "a", "b", "c", "c")
	l := startLoad(t, c, "an1")
	removed, _ := c.Node("cn1")
	thief := impersonate(t, c, removed.ID)
	answersThief := func(n admin.Node) bool {
		_, err := admin.AskHealth.Call(t.Context(), thief.Peer(n.Addr), rpc.None{})
		return err == nil
	}
	for _, n := range c.Nodes {
		if !answersThief(n) {
			t.Fatalf("%s does not answer a member", n.ID)
		}
	}

	c.JSON(nil, "node", "remove", removed.ID)
	c.Await("the node to stop", func() error { return unless(c.PID(removed.ID) == 0) })
	wantNodeToRefuse(t, removed.Command, "has been removed")
	c.Reload()
	if _, listed := c.Node(removed.ID); listed || strings.Contains(must.Get(c.Run("status", "--json")), removed.ID) {
		t.Errorf("%s is still in cluster.json or in the status", removed.ID)
	}
	for _, n := range c.Nodes {
		c.Await(n.ID+" to refuse the certificate", func() error { return unless(!answersThief(n)) })
	}

	// A new node needs no other's folder, gets a name of its own, and refuses the certificate too.
	hidden := filepath.Join(c.Dir, "an1", "node.toml")
	must.Succeed(t, os.Rename(hidden, hidden+".moved"))
	var added admin.Node
	c.JSON(&added, "node", "add", "--host", "127.0.0.1", "--rack", "c")
	c.Reload()
	c.StartNodes(added.ID)
	awaitHealthy(c)
	if added.ID != "cn3" || answersThief(added) {
		t.Errorf("the new node is %s, or answers the certificate", added.ID)
	}
	l.finish(c)
}

func TestARemovedNodeOfALocalClusterStaysGone(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Restart: true})
	c.JSON(nil, "node", "remove", "r1n1")
	c.JSON(nil, "account", "rotate", c.Account, "key1")
	c.Stop()
	c.Up()
	if ids := fmt.Sprint(c.IDs(admin.Frontend)); ids != "[r2n1 r3n1 r4n1]" {
		t.Errorf("the front-ends are %s", ids)
	}
	must.Get(c.Clients().Blobs.CreateContainer(t.Context(), "with-the-new-key", nil))
}

func TestRemovingANodeReplacesKeysOnlyWhenAsked(t *testing.T) {
	t.Parallel()
	c := start(t, "a", "b", "c", "c", "c")
	c.JSON(nil, "account", "create", "second")
	keysOf := func(account string) []string {
		var shown struct{ Keys []struct{ Value string } }
		c.JSON(&shown, "account", "keys", account)
		return []string{shown.Keys[0].Value, shown.Keys[1].Value}
	}
	allKeys := func() []string { return slices.Concat(keysOf(c.Account), keysOf("second")) }
	before := allKeys()

	said := must.Get(c.Run("node", "remove", "cn2"))
	if !strings.Contains(said, "still valid") || strings.Count(said, "key2") != 2 || strings.Contains(said, before[0]) {
		t.Errorf("the command said: %s", said)
	}
	if !slices.Equal(allKeys(), before) {
		t.Error("keys were replaced unasked")
	}
	c.Reload()
	must.Get(c.Clients().Blobs.CreateContainer(t.Context(), "with-the-old-key", nil))

	c.JSON(nil, "node", "remove", "cn3", "--rotate-keys")
	if slices.ContainsFunc(allKeys(), func(key string) bool { return slices.Contains(before, key) }) {
		t.Error("a key that the node knew is still valid")
	}
	c.Reload()
	must.Get(c.Clients().Blobs.CreateContainer(t.Context(), "with-the-new-key", nil))
}

func TestClientsAreShownANodesNewNamesWithoutARestart(t *testing.T) {
	t.Parallel()
	c := start(t, "a", "b", "c")
	frontend, trust := c.With(admin.Frontend)[0], must.Get(c.ClientTLS())
	read := func(name string) []byte { return must.Get(os.ReadFile(filepath.Join(c.Dir, name))) }
	trust.ServerName = "blobs.example.com"
	pair := must.Get(certs.Issue(certs.Pair{Cert: read("node-ca.pem"), Key: read("node-ca.key")}, frontend.ID, "127.0.0.1", trust.ServerName))
	for name, content := range map[string][]byte{"node.key": pair.Key, "node.pem": pair.Cert} {
		must.Succeed(t, os.WriteFile(filepath.Join(c.Dir, frontend.ID, name), content, 0o600))
	}
	c.Await("clients to be shown the name", func() error {
		conn, err := tls.Dial("tcp", must.Get(url.Parse(frontend.Blob)).Host, trust)
		if err != nil {
			return err
		}
		return conn.Close()
	})
}
