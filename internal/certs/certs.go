// Package certs makes and loads a cluster's certificates.
//
// A certificate from the nodes' authority is what makes a program a member or an
// operator of the cluster. Clients trust a second authority, under which each
// coordinator has an issuer, and are shown only certificates that last some days.
package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"strconv"
	"time"

	"strake/internal/disk"
)

// Lifetime is how long a new certificate lasts.
const Lifetime = 10 * 365 * 24 * time.Hour

// backdate lets a node with a slow clock accept a new certificate.
const backdate = 7 * 24 * time.Hour

// Pair is a certificate and its private key, in PEM.
type Pair struct{ Cert, Key []byte }

// Load parses the pair of an authority.
func (p Pair) Load() (*tls.Certificate, error) {
	loaded, err := tls.X509KeyPair(p.Cert, p.Key)
	if err != nil {
		return nil, fmt.Errorf("reading the certificate authority: %w", err)
	}
	return &loaded, nil
}

// NewAuthority makes a self-signed authority.
func NewAuthority(name string) (Pair, error) {
	return sign(&x509.Certificate{
		Subject: pkix.Name{CommonName: name},
		IsCA:    true, MaxPathLenZero: true,
		KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
	}, nil)
}

// Issue has the authority certify name, as a caller and as a server at hosts.
func Issue(authority Pair, name string, hosts ...string) (Pair, error) {
	return IssueSuccessor(authority, name, Succession{}, hosts...)
}

// IssueSuccessor is Issue for one of several machines that have had that name in turn.
func IssueSuccessor(authority Pair, name string, succession Succession, hosts ...string) (Pair, error) {
	issuer, err := authority.Load()
	if err != nil {
		return Pair{}, err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	}
	template.Subject.OrganizationalUnit = succession.Replaces
	if succession.Generation > 0 {
		template.Subject.SerialNumber = strconv.FormatInt(succession.Generation, 10)
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return sign(template, issuer)
}

// sign certifies a fresh key, by itself if issuer is nil.
func sign(template *x509.Certificate, issuer *tls.Certificate) (Pair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return Pair{}, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	now := time.Now()
	template.NotBefore, template.NotAfter, template.BasicConstraintsValid = now.Add(-backdate), now.Add(Lifetime), true
	cert, err := certify(template, key.Public(), issuer)
	if err != nil {
		return Pair{}, err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	return Pair{Cert: cert, Key: encodeKey(encodedKey)}, err
}

// certify returns a certificate in PEM. One from a firm's authority does not outlast that, and is followed by its chain, since clients may know only the root.
func certify(template *x509.Certificate, key any, issuer *tls.Certificate) ([]byte, error) {
	isFirms := issuer.Leaf != template && !IsFromOwnAuthority(issuer.Leaf)
	if isFirms && template.NotAfter.After(issuer.Leaf.NotAfter) {
		template.NotAfter = issuer.Leaf.NotAfter
	}
	der, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key, issuer.PrivateKey)
	chain := encodeCert(der)
	for i := 0; isFirms && i < len(issuer.Certificate); i++ {
		chain = append(chain, encodeCert(issuer.Certificate[i])...)
	}
	return chain, err
}

// CheckAuthority accepts a firm's authority if it can certify those hosts, as servers and as callers.
func CheckAuthority(authority Pair, hosts ...string) error {
	issuer, err := authority.Load()
	if err != nil {
		return err
	}
	trial, err := Issue(authority, "trial", hosts...)
	if err != nil {
		return err
	}
	cert, err := Parse(trial.Cert)
	for _, use := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		if err == nil {
			_, err = cert.Verify(x509.VerifyOptions{Roots: poolOf(issuer.Leaf), KeyUsages: []x509.ExtKeyUsage{use}})
		}
	}
	if err != nil {
		return fmt.Errorf("the authority %q cannot certify the nodes: %w", issuer.Leaf.Subject.CommonName, err)
	}
	return nil
}

// Pool loads the authorities in caFile.
func Pool(caFile string) (*x509.CertPool, error) {
	encoded, err := disk.ReadText(caFile)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(encoded) {
		return nil, fmt.Errorf("%s holds no certificate", caFile)
	}
	return pool, nil
}

// LeadsTo reports whether some authorities trust a chain's first certificate, or did until it expired. Both are in PEM.
func LeadsTo(chain, authorities []byte) bool {
	leaf, err := Parse(chain)
	if err != nil {
		return false
	}
	options := x509.VerifyOptions{Roots: x509.NewCertPool(), Intermediates: x509.NewCertPool(), CurrentTime: time.Now()}
	options.Roots.AppendCertsFromPEM(authorities)
	options.Intermediates.AppendCertsFromPEM(chain)
	if options.CurrentTime.After(leaf.NotAfter) { // The nodes may have been given a later one.
		options.CurrentTime = leaf.NotAfter
	}
	_, err = leaf.Verify(options)
	return err == nil
}
