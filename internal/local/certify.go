package local

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"strake/internal/admin"
	"strake/internal/certs"
	"strake/internal/disk"
	"strake/internal/frontend/rest"
	"strake/internal/node"
)

// Files that only a cluster with TLS has.
const (
	issuerFile         = "issuer.pem"
	shortLivedCertFile = "short-lived.pem"
	nodeCertFile       = "node.pem"
	nodeKeyFile        = "node.key"
	httpsCertFile      = "https.pem"
	httpsKeyFile       = "https.key"
)

var domainPattern = regexp.MustCompile(`^([a-z0-9]([a-z0-9-]*[a-z0-9])?\.)*[a-z]([a-z0-9-]*[a-z0-9])?$`)

func checkDomain(domain string) error {
	if domain != "" && !domainPattern.MatchString(domain) {
		return fmt.Errorf("--domain must be a DNS name in lower case with no port, such as storage.example.com; %q is not", domain)
	}
	return nil
}

// authorities are a cluster's two. Their keys are in its directory, and on no node.
type authorities struct {
	nodes, clients certs.Pair
	nodesFile      string // The name of the first one's certificate.
}

// areSeparate is false for a cluster whose nodes show clients their own certificates.
func (a authorities) areSeparate() bool { return a.nodesFile != admin.CAFile }

func keyFileOf(certFile string) string { return strings.TrimSuffix(certFile, ".pem") + ".key" }

// FirmsAuthority names the files of an authority that a firm has made for this cluster alone. The zero value is none.
type FirmsAuthority struct{ CertFile, KeyFile string }

func (f FirmsAuthority) load(hosts ...string) (pair certs.Pair, err error) {
	if f.CertFile == "" || f.KeyFile == "" {
		return pair, errors.New("--ca-cert and --ca-key go together")
	}
	cert, certErr := disk.ReadText(f.CertFile)
	key, keyErr := disk.ReadText(f.KeyFile)
	pair = certs.Pair{Cert: cert, Key: key}
	return pair, cmp.Or(certErr, keyErr, certs.CheckAuthority(pair, hosts...))
}

// newAuthority makes the cluster's certificate authorities, and stores them. A firm's is the only one, since it may be allowed none below it.
func (p *plan) newAuthority(firms FirmsAuthority, hosts []string) (authorities, error) {
	if firms != (FirmsAuthority{}) {
		pair, err := firms.load(hosts...)
		if err == nil {
			err = writeFiles(p.dir, map[string][]byte{admin.CAFile: pair.Cert, keyFileOf(admin.CAFile): pair.Key})
		}
		return authorities{pair, pair, admin.CAFile}, err
	}
	nodes, nodesErr := certs.NewAuthority("Strake nodes " + p.cluster)
	clients, clientsErr := certs.NewClientAuthority("Strake cluster " + p.cluster)
	if err := cmp.Or(nodesErr, clientsErr); err != nil {
		return authorities{}, err
	}
	// The clients' comes last, since it would pass for the only one if this were interrupted.
	err := writeFiles(p.dir, map[string][]byte{admin.NodeCAFile: nodes.Cert, keyFileOf(admin.NodeCAFile): nodes.Key})
	if err == nil {
		err = writeFiles(p.dir, map[string][]byte{admin.CAFile: clients.Cert, keyFileOf(admin.CAFile): clients.Key})
	}
	return authorities{nodes, clients, admin.NodeCAFile}, err
}

func loadAuthority(dir string) (authorities, error) {
	load := func(certFile string) (certs.Pair, error) {
		cert, certErr := disk.ReadText(filepath.Join(dir, certFile))
		key, keyErr := disk.ReadText(filepath.Join(dir, keyFileOf(certFile)))
		return certs.Pair{Cert: cert, Key: key}, cmp.Or(certErr, keyErr)
	}
	nodesFile := admin.NodeAuthorityFile(dir)
	nodes, nodesErr := load(nodesFile)
	clients, clientsErr := load(admin.CAFile)
	return authorities{nodes, clients, nodesFile}, cmp.Or(nodesErr, clientsErr)
}

// certify makes certificates for the operator and every node.
func (p *plan) certify(authority authorities, options InitOptions) error {
	operator, err := certs.Issue(authority.nodes, "operator")
	if err != nil {
		return err
	}
	err = writeFiles(p.dir, map[string][]byte{admin.OperatorCertFile: operator.Cert, admin.OperatorKeyFile: operator.Key})
	for _, config := range p.nodes {
		if err == nil {
			err = certifyNode(p.dir, authority, config, p.domain, certs.Succession{})
		}
		if err == nil && options.HTTPSCertFile != "" && config.Has(admin.Frontend) {
			err = useOwnCertificate(p.dir, config, options, true)
		}
	}
	return err
}

// hostsOf lists the names by which a node is reached.
func hostsOf(config *node.Config, domain string) []string {
	hosts := []string{config.Network.Host, config.Network.ForClients().Host}
	if domain != "" && config.Has(admin.Frontend) {
		for _, label := range rest.HostLabels {
			hosts = append(hosts, "*."+label+"."+domain)
		}
	}
	return slices.Compact(hosts)
}

func certifyNode(dir string, authority authorities, config *node.Config, domain string, succession certs.Succession) error {
	hosts := hostsOf(config, domain)
	if own, err := certs.Parse(authority.nodes.Cert); err == nil && certs.IsFromOwnAuthority(own) { // A firm's may be barred from these.
		hosts = append(hosts, "localhost", loopback)
	} else if err := certs.CheckAuthority(authority.nodes, hosts...); err != nil {
		return err
	}
	pair, err := certs.IssueSuccessor(authority.nodes, config.ID, succession, slices.Compact(hosts)...)
	if err != nil {
		return err
	}
	config.TLS = &node.TLS{CAFile: authority.nodesFile, CertFile: nodeCertFile, KeyFile: nodeKeyFile}
	files, err := authority.filesFor(config.Has(admin.Coordinator), pair.Cert)
	if err != nil {
		return err
	}
	files[nodeKeyFile] = pair.Key
	if files[shortLivedCertFile] != nil {
		config.TLS.ShortLivedCertFile = shortLivedCertFile
	}
	if files[issuerFile] != nil {
		config.TLS.IssuerFile = issuerFile
	}
	return writeFiles(filepath.Join(dir, config.ID), files)
}

// filesFor returns the certificates for a node's folder, by name, given the node's own.
func (a authorities) filesFor(isCoordinator bool, cert []byte) (files map[string][]byte, err error) {
	files = map[string][]byte{admin.CAFile: a.clients.Cert, nodeCertFile: cert}
	if !a.areSeparate() {
		return files, nil
	}
	files[a.nodesFile] = a.nodes.Cert
	own, ownErr := certs.Parse(cert)
	signer, signerErr := a.clients.Load()
	if err := cmp.Or(ownErr, signerErr); err != nil {
		return nil, err
	}
	files[shortLivedCertFile], err = certs.IssueForClients(signer, own, time.Now())
	if err == nil && isCoordinator {
		files[issuerFile], err = certs.NewIssuer(a.clients, own.Subject.CommonName)
	}
	return files, err
}

func useOwnCertificate(dir string, config *node.Config, options InitOptions, notOnAdminPort bool) error {
	cert, certErr := disk.ReadText(options.HTTPSCertFile)
	key, keyErr := disk.ReadText(options.HTTPSKeyFile)
	if err := cmp.Or(certErr, keyErr); err != nil {
		return err
	}
	config.TLS.HTTPSCertFile, config.TLS.HTTPSKeyFile, config.TLS.HTTPSCertNotOnAdminPort = httpsCertFile, httpsKeyFile, notOnAdminPort
	return writeFiles(filepath.Join(dir, config.ID), map[string][]byte{httpsCertFile: cert, httpsKeyFile: key})
}

func writeFiles(dir string, files map[string][]byte) error {
	err := os.MkdirAll(dir, 0o700)
	for name, content := range files {
		if err == nil {
			err = node.WriteFile(filepath.Join(dir, name), content)
		}
	}
	return err
}
