package operations_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"strake/internal/admin"
	"strake/internal/certs"
	"strake/test/cluster"
	"strake/test/must"
)

// certify has the issuer, or else the new key itself, sign the template. It writes the chain and the key as NAME.pem and NAME.key.
func certify(t *testing.T, path string, template x509.Certificate, life time.Duration, issuer *tls.Certificate) *tls.Certificate {
	key := must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template.Subject, template.BasicConstraintsValid = pkix.Name{CommonName: filepath.Base(path)}, true
	template.NotBefore, template.NotAfter = time.Now().Add(-time.Minute), time.Now().Add(life)
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: &template, PrivateKey: key}
	}
	var chain []byte
	for _, der := range append([][]byte{must.Get(x509.CreateCertificate(rand.Reader, &template, issuer.Leaf, key.Public(), issuer.PrivateKey))}, issuer.Certificate...) {
		chain = append(chain, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	must.Succeed(t, os.WriteFile(path+".pem", chain, 0o600))
	must.Succeed(t, os.WriteFile(path+".key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must.Get(x509.MarshalPKCS8PrivateKey(key))}), 0o600))
	return new(must.Get(tls.LoadX509KeyPair(path+".pem", path+".key")))
}

func shownToClients(n admin.Node, trusted *x509.Certificate) (*x509.Certificate, error) {
	trust := &tls.Config{RootCAs: x509.NewCertPool()}
	trust.RootCAs.AddCert(trusted)
	conn, err := tls.Dial("tcp", must.Get(url.Parse(n.Blob)).Host, trust)
	if err != nil {
		return nil, err
	}
	return conn.ConnectionState().PeerCertificates[0], conn.Close()
}

var (
	authority      = x509.Certificate{IsCA: true, KeyUsage: x509.KeyUsageCertSign}
	serverTemplate = x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}}
)

func TestAClusterTakesAFirmsAuthority(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	in := func(name string) string { return filepath.Join(t.TempDir(), name) }
	root, limited, path := certify(t, in("root"), authority, 5*year, nil), authority, in("for strake")
	limited.MaxPathLenZero, limited.PermittedDNSDomains = true, []string{"storage.test"}
	certify(t, path, limited, year, root)
	flags := []string{"--ca-cert", path + ".pem", "--ca-key", path + ".key"}

	hosts, refused := in("hosts"), in("refused")
	must.Succeed(t, os.WriteFile(hosts, []byte("a.other.test a\nb.storage.test b\nc.storage.test c\n"), 0o600))
	if _, err := cluster.Run(t, append([]string{"init", "--out", refused, "--hosts", hosts}, flags...)...); err == nil || !strings.Contains(err.Error(), "a.other.test") {
		t.Errorf("a host that the authority may not certify gives %v", err)
	}

	c := cluster.Init(t, []string{"a", "b", "c"}, flags...)
	c.StartNodes(c.IDs("")...)
	awaitHealthy(c)
	l, given := startLoad(t, c, "an1"), readFile(t, c.CAFile)
	added := addNode(c, "c")
	c.Reload()
	c.StartNodes(added.ID)
	awaitHealthy(c)
	c.JSON(nil, "certs", "renew")
	for _, n := range c.With(admin.Frontend) {
		if shown, err := shownToClients(n, root.Leaf); err != nil || time.Until(shown.NotAfter) > year {
			t.Errorf("a client that knows only the firm's root does not trust %s, or does for too long: %v", n.ID, err)
		}
	}
	if readFile(t, c.CAFile) != given {
		t.Error("a renewal has changed the firm's authority")
	}
	outsider := filepath.Join(c.Dir, "outsider")
	must.Succeed(t, os.Mkdir(outsider, 0o700))
	certify(t, filepath.Join(outsider, "node"), serverTemplate, year, root)
	if _, err := admin.AskHealth.Call(t.Context(), impersonate(t, c, "outsider").Peer(added.Addr), struct{}{}); err == nil {
		t.Error("any certificate of the firm's makes a member")
	}
	l.finish(c)
}

func TestAShortLivedCertificateIsHealthyAndItsRenewalIsNoticed(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	root, path := certify(t, filepath.Join(dir, "root"), authority, 24*time.Hour, nil), filepath.Join(dir, "https")
	certify(t, path, serverTemplate, time.Hour, root)
	c := cluster.Init(t, []string{"a", "b", "c"}, "--https-cert", path+".pem", "--https-key", path+".key")
	c.StartNodes(c.IDs("")...)
	awaitHealthy(c)
	frontend := c.With(admin.Frontend)[0]
	installed, pid := filepath.Join(c.Dir, frontend.ID, "https"), c.PID(frontend.ID)
	certify(t, installed, serverTemplate, 10*time.Second, root) // Six sevenths of its life have passed.
	c.AwaitStatus("a warning", func(s *admin.Status) bool { return strings.Contains(s.Verdict.Summary, "certificate of "+frontend.ID) })
	renewed := certify(t, installed, serverTemplate, time.Hour, root)
	awaitHealthy(c)
	if shown, err := shownToClients(frontend, root.Leaf); err != nil || !shown.Equal(renewed.Leaf) || c.PID(frontend.ID) != pid {
		t.Errorf("the renewed certificate is not shown by the same process: %v", err)
	}
}

func listFiles(t *testing.T, dir string) (files []string) {
	for _, entry := range must.Get(os.ReadDir(dir)) {
		files = append(files, entry.Name()+" "+readFile(t, filepath.Join(dir, entry.Name())))
	}
	return files
}

func TestANodeWritesNothingBesideItsConfigurationAndFetchesItsSecrets(t *testing.T) {
	t.Parallel()
	c, vault := cluster.Init(t, []string{"a", "b", "c"}), t.TempDir()
	must.Succeed(t, os.WriteFile(filepath.Join(vault, "token"), []byte(c.AdminToken+"\n"), 0o600))
	c.EditConfig("an1", c.AdminToken, "file:"+filepath.Join(vault, "token"))
	c.EditConfig("an1", c.Key, "command:cat "+filepath.Join(vault, "account"))
	c.EditConfig("an1", "id = 'an1'", "")
	mounted := map[string][]string{}
	for _, id := range []string{"an1", "c1"} {
		must.Succeed(t, os.Rename(filepath.Join(c.Dir, id, "node.key"), filepath.Join(vault, id)))
		c.EditConfig(id, "'node.key'", "'command:cat "+filepath.Join(vault, id)+"'")
		n := &c.Nodes[slices.IndexFunc(c.Nodes, func(n admin.Node) bool { return n.ID == id })]
		folder := filepath.Join(vault, "mounted-"+id)
		must.Succeed(t, os.CopyFS(folder, os.DirFS(filepath.Join(c.Dir, id))))
		n.Command = []string{n.Command[0], "node", "--config", filepath.Join(folder, "node.toml"), "--id", id, "--data-dir", n.DataDir, "--state-dir", filepath.Join(c.Dir, id)}
		for _, file := range must.Get(filepath.Glob(filepath.Join(c.Dir, id, "*"))) {
			must.Succeed(t, os.Remove(file))
		}
		mounted[folder] = listFiles(t, folder)
	}
	c.ExpectRefusalToStart("an1", "cannot get a key of the account "+c.Account+": cat failed")
	must.Succeed(t, os.WriteFile(filepath.Join(vault, "account"), []byte(c.Key), 0o600))
	c.StartNodes(c.IDs("")...)
	awaitHealthy(c)
	l := startLoad(t, c, "an1")
	l.finish(c)

	c.JSON(nil, "certs", "renew", "--valid-for", "90d")
	c.Restart("an1", "c1")
	awaitHealthy(c)
	for _, id := range []string{"an1", "c1"} {
		if n, _ := c.Node(id); daysLeft(c, n) != 90 {
			t.Errorf("after a restart, the certificate of %s lasts %d days", id, daysLeft(c, n))
		}
	}
	for folder, before := range mounted {
		if !slices.Equal(listFiles(t, folder), before) {
			t.Error("the node has written in", folder)
		}
	}
	if _, err := certs.Read(filepath.Join(c.Dir, "c1", "issuer.pem")); err == nil {
		t.Error("an issuer's key has been stored with the node's state")
	}
}
