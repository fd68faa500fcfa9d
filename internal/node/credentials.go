package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"strake/internal/admin"
	"strake/internal/certs"
	"strake/internal/rpc"
	"strake/internal/secret"
)

// credentials are the certificates of a node that uses TLS.
type credentials struct {
	files      *TLS
	renewedIn  string            // Where renewed certificates go. If it is empty, they replace those that the configuration names.
	authority  *x509.Certificate // It is read only at the start.
	own        *certs.Keeper     // For other nodes.
	public     *certs.Keeper     // The cluster's certificate for clients.
	operators  *certs.Keeper     // Nil unless the operator has given one to show to clients in its place.
	issuer     *certs.Keeper     // Nil unless the node issues certificates for clients.
	installing sync.Mutex
}

func openCredentials(config *Config) (*credentials, error) {
	files := config.TLS
	c := &credentials{files: files}
	if config.stateDir() != config.folder() {
		c.renewedIn = config.stateDir()
	}
	open := func(certFile, keyFile string) (*certs.Keeper, error) {
		return certs.OpenIn(config.folder(), func() string { return c.latest(certFile) }, keyFile)
	}
	var authorityErr, ownErr, publicErr, operatorsErr, issuerErr error
	c.authority, authorityErr = certs.Read(c.latest(files.CAFile))
	c.own, ownErr = open(files.CertFile, files.KeyFile)
	c.public, publicErr = open(cmp.Or(files.ShortLivedCertFile, files.CertFile), files.KeyFile)
	if publicErr != nil && c.isShortLived() { // It can be had again. Clients refuse the node's own until then.
		c.public, publicErr = open(files.CertFile, files.KeyFile)
	}
	if files.HTTPSCertFile != "" {
		c.operators, operatorsErr = open(files.HTTPSCertFile, files.HTTPSKeyFile)
	}
	if files.IssuerFile != "" {
		c.issuer, issuerErr = open(files.IssuerFile, files.IssuerFile)
	}
	return c, cmp.Or(authorityErr, ownErr, publicErr, operatorsErr, issuerErr)
}

func (c *credentials) forClients() *tls.Config { return cmp.Or(c.operators, c.public).Server() }

// forAdminPort lets one authority serve for all nodes, though only front-ends have the operator's certificate.
// Without the setting it leaves that in place for every caller that could accept it, such as a proxy that names no host.
func (c *credentials) forAdminPort() *tls.Config {
	config := c.public.Server()
	if c.operators == nil || c.files.HTTPSCertNotOnAdminPort {
		return config
	}
	config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		isNamed := func(k *certs.Keeper) bool { return k.Certificate().VerifyHostname(hello.ServerName) == nil }
		if hello.ServerName != "" && !isNamed(c.operators) && isNamed(c.public) {
			return c.public.Pair(), nil
		}
		return c.operators.Pair(), nil
	}
	return config
}

// renewed is where the renewal of a configured certificate is stored.
func (c *credentials) renewed(configured string) string {
	if c.renewedIn == "" {
		return configured
	}
	return filepath.Join(c.renewedIn, filepath.Base(configured))
}

// latest names the renewal of a configured certificate, unless the configuration has since been given a later one, or another key.
func (c *credentials) latest(configured string) string {
	renewal, err := certs.Read(c.renewed(configured))
	if err != nil {
		return configured
	}
	if given, err := certs.Read(configured); err == nil && (certs.KeyID(given) != certs.KeyID(renewal) || given.NotBefore.After(renewal.NotBefore)) {
		return configured
	}
	return c.renewed(configured)
}

// isShortLived reports whether the node itself renews the cluster's certificate for clients.
func (c *credentials) isShortLived() bool { return c.files.ShortLivedCertFile != "" }

func (c *credentials) isRenewalOverdue() bool {
	return time.Until(c.public.Certificate().NotAfter) < certs.ShortLifetime-24*time.Hour
}

// fromFiles lists the certificates that others may replace.
func (c *credentials) fromFiles() []*certs.Keeper {
	keepers := []*certs.Keeper{c.own}
	if !c.isShortLived() {
		keepers = append(keepers, c.public)
	}
	return slices.DeleteFunc(append(keepers, c.operators, c.issuer), func(k *certs.Keeper) bool { return k == nil })
}

func (c *credentials) reload() (err error) {
	for _, k := range c.fromFiles() {
		err = errors.Join(err, k.Reload())
	}
	return err
}

// expiry is when the first of the certificates in use expires, and when the first should have been renewed.
// One that is short-lived counts only once its renewal is overdue.
func (c *credentials) expiry() (end, due time.Time) {
	inUse := []*x509.Certificate{c.authority}
	for _, k := range c.fromFiles() {
		inUse = append(inUse, k.Certificate())
	}
	if c.isShortLived() && c.isRenewalOverdue() {
		inUse = append(inUse, c.public.Certificate())
	}
	var ends, dues []time.Time
	for _, cert := range inUse {
		ends, dues = append(ends, cert.NotAfter), append(dues, certs.Due(cert))
	}
	return slices.MinFunc(ends, time.Time.Compare), slices.MinFunc(dues, time.Time.Compare)
}

func (c *credentials) serve(endpoint *rpc.Endpoint) {
	admin.AskCertificate.Serve(endpoint, func(context.Context, rpc.None) ([]byte, error) { return certs.Encode(c.own.Certificate()), nil })
	admin.InstallCertificates.Serve(endpoint, func(_ context.Context, renewal admin.Renewal) (rpc.None, error) {
		if err := c.install(renewal); err != nil {
			return rpc.None{}, rpc.Errorf(rpc.Invalid, "%v", err)
		}
		return rpc.None{}, nil
	})
}

// install takes only certificates for the keys that the node has already, so a mistake cannot lock it out.
func (c *credentials) install(renewal admin.Renewal) error {
	own, ownErr := certs.Parse(renewal.Node)
	authority, authorityErr := certs.Parse(renewal.Authority)
	if err := cmp.Or(ownErr, authorityErr); err != nil {
		return err
	}
	if err := c.own.CheckRenewal(own, authority); err != nil {
		return err
	}
	if certs.KeyID(authority) != certs.KeyID(c.authority) {
		return errors.New("the authority has another key")
	}
	c.installing.Lock()
	defer c.installing.Unlock()
	// An issuer's file has its key, so it goes only where the operator has put one.
	if c.issuer != nil && renewal.Issuer != nil && c.renewedIn == "" && secret.Source(c.files.IssuerFile).IsInline() {
		if _, err := (certs.Pair{Cert: renewal.Issuer, Key: renewal.Issuer}).Load(); err != nil {
			return err
		}
		if err := WriteFile(c.files.IssuerFile, renewal.Issuer); err != nil {
			return err
		}
	}
	return cmp.Or(WriteFile(c.renewed(c.files.CAFile), renewal.Authority), WriteFile(c.renewed(c.files.CertFile), renewal.Node), c.reload())
}

// revoked reports whether a certificate belongs to a node that has been removed or replaced.
func (p *process) revoked(h certs.Holder) bool { return p.membership.Current().Refuses(h) }

// hasRevokedPeer is for connections that were made before their peer was shut out.
func (p *process) hasRevokedPeer(conn net.Conn) bool {
	secure, ok := conn.(interface{ ConnectionState() tls.ConnectionState })
	return ok && slices.ContainsFunc(secure.ConnectionState().PeerCertificates, func(cert *x509.Certificate) bool { return p.revoked(certs.HolderOf(cert)) })
}
