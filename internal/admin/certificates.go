package admin

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"strake/internal/certs"
	"strake/internal/rpc"
)

// NodeAuthorityFile names the certificate of the authority that certifies nodes and operators, in a cluster's directory.
// A cluster that was set up with only one authority keeps it, since its clients trust that one.
func NodeAuthorityFile(dir string) string {
	if _, err := os.Stat(filepath.Join(dir, NodeCAFile)); errors.Is(err, fs.ErrNotExist) {
		return CAFile
	}
	return NodeCAFile
}

// Renewal is a node's certificate and its authority's, in PEM, for the keys that those have already.
type Renewal struct {
	Node      []byte `cbor:"Node"`
	Authority []byte `cbor:"Authority"`

	Issuer []byte `cbor:"Issuer,omitempty"` // A new one with its key, for a coordinator that has one.
}

// What a node that uses TLS can be asked.
var (
	AskCertificate      = rpc.Procedure[rpc.None, []byte]{ID: 0x0602, Name: "node.certificate"}
	InstallCertificates = rpc.Procedure[Renewal, rpc.None]{ID: 0x0603, Name: "node.install-certificates"}

	// IssueForClients has a coordinator answer a node's own certificate with a short-lived chain for the same key and hosts.
	IssueForClients = rpc.Procedure[[]byte, []byte]{ID: 0x0608, Name: "node.issue-for-clients"}
)

func certificatesExpiring(s *Status) string {
	var ids []string
	var first time.Time
	for _, n := range s.Nodes {
		if expiry := n.CertificateExpiry; !expiry.IsZero() && s.At.After(cmp.Or(n.certificateDue, expiry.Add(-certs.Notice))) {
			ids = append(ids, n.ID)
			if first.IsZero() || expiry.Before(first) {
				first = expiry
			}
		}
	}
	when := " on " + first.Format(time.DateOnly) + ". See strake certs renew --help."
	return sentence(ids, "A certificate of %s expires"+when, "Certificates of %s expire, the first"+when)
}
