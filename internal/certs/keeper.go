package certs

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/disk"
	"strake/internal/secret"
)

// ErrRevoked refuses a peer whose key has been shut out of the cluster.
var ErrRevoked = errors.New("the peer's certificate has been revoked")

// RefusedAsRevoked reports whether a call failed because the peer answered with ErrRevoked. Only a peer
// that has proved itself can send that alert, and an expired or a foreign certificate earns another.
func RefusedAsRevoked(err error) bool {
	return err != nil && strings.HasSuffix(err.Error(), "remote error: tls: bad certificate")
}

// Keeper holds a certificate that may be replaced on disk while connections are made with it.
type Keeper struct {
	dir      string
	certFile func() string
	keyFile  string
	current  atomic.Pointer[tls.Certificate]

	mu     sync.Mutex
	loaded []byte // What the certificate's file held when it was last taken.
}

// Open loads a certificate and its key.
func Open(certFile, keyFile string) (*Keeper, error) {
	return OpenIn("", func() string { return certFile }, keyFile)
}

// OpenIn is Open for a certificate whose file may change its name. In place of either file there may be a secret.Source, which starts from dir.
func OpenIn(dir string, certFile func() string, keyFile string) (*Keeper, error) {
	k := &Keeper{dir: dir, certFile: certFile, keyFile: keyFile}
	return k, k.Reload()
}

// Reload reads the files again. If that fails, the certificate that was in use stays so.
func (k *Keeper) Reload() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	certFile := k.certFile()
	cert, certErr := k.read(certFile)
	key, keyErr := k.read(k.keyFile)
	pair, err := tls.X509KeyPair(cert, key)
	if err := cmp.Or(certErr, keyErr, err); err != nil {
		return fmt.Errorf("loading the certificate %s: %w", certFile, err)
	}
	k.current.Store(&pair)
	k.loaded = cert
	return nil
}

// IsOutdated reports whether the certificate's file has changed since it was loaded. It runs no command.
func (k *Keeper) IsOutdated() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	cert, err := disk.ReadText(k.certFile())
	return err == nil && !bytes.Equal(cert, k.loaded)
}

func (k *Keeper) read(file string) ([]byte, error) {
	if source := secret.Source(file); !source.IsInline() {
		text, err := source.Fetch(k.dir)
		return []byte(text), err
	}
	return disk.ReadText(file)
}

// Replace starts to use a chain for the key that another Keeper has, unless that is not valid at the given time.
func (k *Keeper) Replace(chain []byte, holder *Keeper, now time.Time) error {
	key, err := x509.MarshalPKCS8PrivateKey(holder.Pair().PrivateKey)
	if err != nil {
		return err
	}
	pair, err := tls.X509KeyPair(chain, encodeKey(key))
	if err != nil {
		return err
	}
	if now.Before(pair.Leaf.NotBefore) || now.After(pair.Leaf.NotAfter) {
		return fmt.Errorf("the new certificate is for %s to %s, so its issuer's clock or this one is wrong", pair.Leaf.NotBefore.Format(time.DateOnly), pair.Leaf.NotAfter.Format(time.DateOnly))
	}
	k.current.Store(&pair)
	return nil
}

// Pair is the certificate in use, with its key.
func (k *Keeper) Pair() *tls.Certificate { return k.current.Load() }

// Certificate is the one in use.
func (k *Keeper) Certificate() *x509.Certificate { return k.current.Load().Leaf }

// Server returns settings for serving clients that show no certificate.
func (k *Keeper) Server() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return k.current.Load(), nil },
	}
}

// Mutual returns settings, for both dialling and listening, under which each end must
// show a certificate from the authority, which has not been revoked.
func (k *Keeper) Mutual(authority *x509.Certificate, revoked func(Holder) bool) *tls.Config {
	config, pool := k.Server(), poolOf(authority)
	config.RootCAs, config.ClientCAs = pool, pool
	config.ClientAuth, config.MinVersion = tls.RequireAndVerifyClientCert, tls.VersionTLS13
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return k.current.Load(), nil }
	config.VerifyConnection = func(state tls.ConnectionState) error { // It is called for resumed sessions too.
		if revoked(HolderOf(state.PeerCertificates[0])) {
			return ErrRevoked
		}
		return nil
	}
	return config
}

// CheckRenewal accepts a certificate that could take the place of the one in use.
func (k *Keeper) CheckRenewal(renewed, authority *x509.Certificate) error {
	if KeyID(renewed) != KeyID(k.Certificate()) {
		return errors.New("the certificate is for another key")
	}
	_, err := renewed.Verify(x509.VerifyOptions{Roots: poolOf(authority), CurrentTime: time.Now()})
	return err
}

func poolOf(authority *x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	pool.AddCert(authority)
	return pool
}

// Read returns the first certificate in a file.
func Read(certFile string) (*x509.Certificate, error) {
	encoded, err := disk.ReadText(certFile)
	if err != nil {
		return nil, err
	}
	cert, err := Parse(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", certFile, err)
	}
	return cert, nil
}
