package local

import (
	"fmt"
	"path/filepath"

	"strake/internal/admin"
	"strake/internal/certs"
	"strake/internal/coordinator"
)

// KeyToRevoke returns the ID of the key with which a node takes part, or "" if it has none of its own. If the description
// is too old to know it, the certificate in the node's folder will do. The node's own word will not: it may be a thief's.
func KeyToRevoke(cluster *admin.Cluster, membership coordinator.Membership, id string) (string, error) {
	n, _ := cluster.Node(id)
	if cluster.CAFile == "" || cluster.Kubernetes || n.KeyID != "" && !membership.Revokes(n.KeyID) {
		return n.KeyID, nil
	}
	authority, err := certs.Read(filepath.Join(cluster.Dir, admin.NodeAuthorityFile(cluster.Dir)))
	if err != nil {
		return "", err
	}
	path := filepath.Join(cluster.Dir, id, nodeCertFile)
	cert, err := certs.Read(path)
	if err != nil || cert.Subject.CommonName != id || cert.CheckSignatureFrom(authority) != nil || membership.Revokes(certs.KeyID(cert)) {
		return "", fmt.Errorf("%s does not know the present key of %s, so its certificate could not be revoked; "+
			"use the latest copy of this directory, or put that certificate at %s", admin.ClusterFile, id, path)
	}
	return certs.KeyID(cert), nil
}
