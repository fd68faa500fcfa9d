package certs

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"time"
)

// KeyID names the key that a certificate is for. It stays the same when that is renewed.
func KeyID(cert *x509.Certificate) string {
	const keptBytes = 16
	sum := sha256.Sum256(cert.RawSubjectPublicKeyInfo)
	return hex.EncodeToString(sum[:keptBytes])
}

// Holder is whom a certificate is for. It too stays the same when that is renewed.
type Holder struct {
	Name, KeyID string
	Succession
}

// Succession says which earlier machines of the same name a certificate replaces. It is zero for the first.
type Succession struct {
	Replaces   []string // Their keys.
	Generation int64    // Only format 6 gave one.
}

// HolderOf reads a certificate that has been verified.
func HolderOf(cert *x509.Certificate) Holder {
	generation, _ := strconv.ParseInt(cert.Subject.SerialNumber, 10, 64) // The first has none.
	return Holder{cert.Subject.CommonName, KeyID(cert), Succession{cert.Subject.OrganizationalUnit, generation}}
}

// Parse decodes the first certificate in some PEM.
func Parse(encoded []byte) (*x509.Certificate, error) {
	block, _ := pem.Decode(encoded)
	if block == nil {
		return nil, errors.New("there is no certificate in it")
	}
	return x509.ParseCertificate(block.Bytes)
}

// Encode is the reverse of Parse.
func Encode(cert *x509.Certificate) []byte { return encodeCert(cert.Raw) }

func encodeCert(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

func encodeKey(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})
}

// Notice is the most warning that is given of a certificate's end.
const Notice = 30 * 24 * time.Hour

// ownName matches that of each authority that Strake makes.
var ownName = regexp.MustCompile(`^Strake ((nodes|cluster) [0-9a-f]{16}|issuer \S+)$`)

// IsFromOwnAuthority reports whether a certificate is from an authority that Strake has made, or is one.
func IsFromOwnAuthority(cert *x509.Certificate) bool {
	return ownName.MatchString(cert.Issuer.CommonName)
}

// Due is when a certificate should have been renewed. An operator renews the cluster's own. Another may be
// short-lived, and the programs that renew those do so when a third of its life is left, so a quarter is late.
func Due(cert *x509.Certificate) time.Time {
	if IsFromOwnAuthority(cert) {
		return cert.NotAfter.Add(-Notice)
	}
	return cert.NotAfter.Add(-min(Notice, cert.NotAfter.Sub(cert.NotBefore)/4))
}

// Renew has the authority certify the same key and names again, for validity from now. Old may
// have expired, or be the authority's own. The key does not change, so only one file does.
func Renew(authority Pair, old *x509.Certificate, validity time.Duration) ([]byte, error) {
	issuer, err := authority.Load()
	if err != nil {
		return nil, err
	}
	if err := old.CheckSignatureFrom(issuer.Leaf); err != nil {
		return nil, fmt.Errorf("the certificate of %s is not from this authority: %w", old.Subject.CommonName, err)
	}
	template, now := *old, time.Now()
	template.SerialNumber, template.NotBefore, template.NotAfter = nil, now.Add(-backdate), now.Add(validity)
	return certify(&template, old.PublicKey, issuer)
}
