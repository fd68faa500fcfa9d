package local

import (
	"cmp"
	"os"
	"path/filepath"

	"strake/internal/admin"
	"strake/internal/certs"
	"strake/internal/node"
)

// Files that only a cluster with TLS has.
const (
	caKeyFile     = "ca.key" // In the cluster's directory, and on no node.
	nodeCertFile  = "node.pem"
	nodeKeyFile   = "node.key"
	httpsCertFile = "https.pem"
	httpsKeyFile  = "https.key"
)

// certify makes an authority, and certificates for the operator and every node.
func (p *plan) certify(options InitOptions) error {
	authority, err := certs.NewAuthority("Strake cluster " + p.cluster)
	if err != nil {
		return err
	}
	operator, err := certs.Issue(authority, "operator")
	if err != nil {
		return err
	}
	err = writeFiles(p.dir, map[string][]byte{
		admin.CAFile: authority.Cert, caKeyFile: authority.Key,
		admin.OperatorCertFile: operator.Cert, admin.OperatorKeyFile: operator.Key,
	})
	for _, config := range p.nodes {
		if err == nil {
			err = certifyNode(p.dir, authority, config)
		}
		if err == nil && options.HTTPSCertFile != "" && config.Has(admin.Frontend) {
			err = useOwnCertificate(p.dir, config, options)
		}
	}
	return err
}

func certifyNode(dir string, authority certs.Pair, config *node.Config) error {
	pair, err := certs.Issue(authority, config.ID, config.Network.Host, "localhost", loopback)
	if err != nil {
		return err
	}
	config.TLS = &node.TLS{CAFile: admin.CAFile, CertFile: nodeCertFile, KeyFile: nodeKeyFile}
	return writeFiles(filepath.Join(dir, config.ID), map[string][]byte{
		admin.CAFile: authority.Cert, nodeCertFile: pair.Cert, nodeKeyFile: pair.Key,
	})
}

func useOwnCertificate(dir string, config *node.Config, options InitOptions) error {
	cert, certErr := os.ReadFile(options.HTTPSCertFile)
	key, keyErr := os.ReadFile(options.HTTPSKeyFile)
	if err := cmp.Or(certErr, keyErr); err != nil {
		return err
	}
	config.TLS.HTTPSCertFile, config.TLS.HTTPSKeyFile = httpsCertFile, httpsKeyFile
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
