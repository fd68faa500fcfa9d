package local

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/admin"
	"strake/internal/certs"
	"strake/internal/node"
	"strake/internal/rpc"
)

const (
	renewalsAtOnce = 32
	renewalTimeout = 10 * time.Second
)

// Renewed says what became of one node's certificate.
type Renewed struct {
	Node      string `json:"node"`
	Installed bool   `json:"installed"`         // The node has it, and is using it.
	Problem   string `json:"problem,omitempty"` // Why not.
}

// RenewOperator renews the certificates of the authority and the operator, in the cluster's directory.
// It needs no node, so it works after they have all expired.
func RenewOperator(cluster *admin.Cluster, validity time.Duration) error {
	if cluster.Kubernetes {
		return errLaidOutByChart
	}
	if cluster.CAFile == "" {
		return errors.New("this cluster uses no certificates")
	}
	authority, err := loadAuthority(cluster.Dir)
	if err != nil {
		return err
	}
	type renewal struct {
		signer   certs.Pair
		validity time.Duration
	}
	renewals := map[string]renewal{
		admin.CAFile:           {authority.clients, max(validity, certs.Lifetime)},
		authority.nodesFile:    {authority.nodes, max(validity, certs.Lifetime)},
		admin.OperatorCertFile: {authority.nodes, validity},
	}
	for name, r := range renewals {
		path := filepath.Join(cluster.Dir, name)
		old, err := certs.Read(path)
		if err != nil {
			return err
		}
		if old.IsCA && !certs.IsFromOwnAuthority(old) { // The firm renews that.
			continue
		}
		renewed, err := certs.Renew(r.signer, old, r.validity)
		if err != nil {
			return err
		}
		if err := node.WriteFile(path, renewed); err != nil {
			return err
		}
	}
	return nil
}

// RenewNodes gives every node a new certificate. It goes to the node itself, and to its
// folder in the cluster's directory if that is still there.
func RenewNodes(ctx context.Context, client *admin.Client, validity time.Duration) ([]Renewed, error) {
	authority, err := loadAuthority(client.Cluster.Dir)
	if err != nil {
		return nil, err
	}
	outcomes := make([]Renewed, len(client.Cluster.Nodes))
	var renewing errgroup.Group
	renewing.SetLimit(renewalsAtOnce)
	for i, n := range client.Cluster.Nodes {
		renewing.Go(func() error {
			outcomes[i] = Renewed{Node: n.ID, Installed: true}
			if err := renewNode(ctx, client, n, authority, validity); err != nil {
				outcomes[i] = Renewed{Node: n.ID, Problem: err.Error()}
			}
			return nil
		})
	}
	err = renewing.Wait()
	return append(outcomes, undescribed(ctx, client)...), err
}

// undescribed reports the nodes that have joined, and that the description lacks. It cannot tell which keys are theirs.
func undescribed(ctx context.Context, client *admin.Client) (outcomes []Renewed) {
	joined, _ := client.Joined(ctx) // Renewal must work while nothing else does.
	for _, id := range joined {
		if _, described := client.Cluster.Node(id); !described {
			outcomes = append(outcomes, Renewed{Node: id, Problem: "it is not in " + admin.ClusterFile + "; use the latest copy of this directory"})
		}
	}
	return outcomes
}

func renewNode(ctx context.Context, client *admin.Client, n admin.Node, authority authorities, validity time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	folder, peer := filepath.Join(client.Cluster.Dir, n.ID), n.Member().Peer(client.Endpoint)
	old, err := certs.Read(filepath.Join(folder, nodeCertFile))
	hasFolder := !errors.Is(err, os.ErrNotExist)
	if !hasFolder {
		old, err = askCertificate(ctx, peer)
	}
	if err != nil {
		return err
	}
	if certs.KeyID(old) != n.KeyID {
		return fmt.Errorf("its key is not the one in %s", admin.ClusterFile)
	}
	renewed, err := certs.Renew(authority.nodes, old, validity)
	if err != nil {
		return err
	}
	files, err := authority.filesFor(n.Has(admin.Coordinator), renewed)
	if err != nil {
		return err
	}
	_, installErr := admin.InstallCertificates.Call(ctx, peer, admin.Renewal{Node: renewed, Authority: authority.nodes.Cert, Issuer: files[issuerFile]})
	if hasFolder {
		err = writeFiles(folder, files)
	}
	if err == nil && installErr != nil && hasFolder {
		return fmt.Errorf("%w; copy %s to it from %s", installErr, strings.Join(slices.Sorted(maps.Keys(files)), ", "), folder)
	}
	return cmp.Or(err, installErr)
}

func askCertificate(ctx context.Context, peer *rpc.Peer) (*x509.Certificate, error) {
	encoded, err := admin.AskCertificate.Call(ctx, peer, rpc.None{})
	if err != nil {
		return nil, err
	}
	return certs.Parse(encoded)
}
