package local

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"strake/internal/admin"
	"strake/internal/certs"
	"strake/internal/disk"
	"strake/internal/node"
)

// In Kubernetes the chart in deploy/helm lays a cluster out. Its pods share one configuration and one certificate,
// and take their secrets from what KubernetesSecrets makes. Commands run in a pod whose directory DescribePods keeps.

// clusterIDFile is written last, so a directory that has it has every secret.
const clusterIDFile = "cluster-id"

var drawnSecrets = map[string]func() string{"admin-token": rand.Text, "key1": NewKey, "key2": NewKey}

// errLaidOutByChart refuses what a cluster in Kubernetes does in another way.
var errLaidOutByChart = errors.New("this cluster's nodes and certificates come from its chart and its Secrets; see docs/operations/kubernetes.md")

// releaseFile keeps the names that the Secrets were last made for, so that a renewal drops none.
const releaseFile = "release.json"

// Release names an installation of the chart, and the directory that keeps its secrets. An empty name means the last one, or else the default.
type Release struct {
	Dir       string         `json:"-"`
	New       bool           `json:"-"` // The secrets are to be drawn.
	Authority FirmsAuthority `json:"-"`

	Name          string   `json:"name"`
	Namespace     string   `json:"namespace"`
	ClusterDomain string   `json:"cluster_domain"`
	Hosts         []string `json:"hosts"` // Further names by which clients come.
	Domain        string   `json:"domain"`
}

// Recall fills in the names that are empty.
func (r *Release) Recall() error {
	last := Release{Name: "strake", Namespace: "default", ClusterDomain: "cluster.local"}
	if text, err := disk.ReadText(filepath.Join(r.Dir, releaseFile)); err == nil {
		if err := json.Unmarshal(text, &last); err != nil {
			return fmt.Errorf("%s: %w", filepath.Join(r.Dir, releaseFile), err)
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	r.Name, r.Namespace = cmp.Or(r.Name, last.Name), cmp.Or(r.Namespace, last.Namespace)
	r.ClusterDomain, r.Domain = cmp.Or(r.ClusterDomain, last.ClusterDomain), cmp.Or(r.Domain, last.Domain)
	if r.Hosts == nil {
		r.Hosts = last.Hosts
	}
	return nil
}

func (r Release) hosts() []string {
	service := r.Name + "." + r.Namespace + ".svc"
	hosts := hostsOf(&node.Config{Roles: storageRoles, Network: node.Network{
		Host: "*." + r.Name + "-nodes." + r.Namespace + ".svc." + r.ClusterDomain, ClientHost: service + "." + r.ClusterDomain,
	}}, r.Domain)
	if r.Authority == (FirmsAuthority{}) && admin.NodeAuthorityFile(r.Dir) != admin.CAFile { // A firm's may be barred from short names.
		hosts = append(hosts, service, r.Name+"."+r.Namespace, r.Name, "localhost")
	}
	return append(hosts, r.Hosts...)
}

func (r Release) check() error {
	problems := []error{checkDomain(r.Domain)}
	for _, name := range []string{r.Name, r.Namespace, r.ClusterDomain} {
		if !domainPattern.MatchString(name) || name != r.ClusterDomain && strings.Contains(name, ".") {
			problems = append(problems, fmt.Errorf("%q is not a name that Kubernetes takes", name))
		}
	}
	for _, host := range r.Hosts {
		problems = append(problems, checkHost(host))
	}
	_, err := os.Stat(filepath.Join(r.Dir, clusterIDFile))
	_, noCluster := admin.Load(r.Dir)
	switch {
	case r.New && (!errors.Is(err, fs.ErrNotExist) || !errors.Is(noCluster, fs.ErrNotExist)):
		problems = append(problems, fmt.Errorf("%s holds a cluster's secrets already, which would be lost", r.Dir))
	case !r.New && err != nil:
		problems = append(problems, fmt.Errorf("%s holds no secrets; give --new only for a new cluster, since fresh ones would replace an old one's master key", r.Dir))
	case !r.New && r.Authority != (FirmsAuthority{}):
		problems = append(problems, errors.New("--ca-cert goes with --new"))
	}
	return cmp.Or(problems...)
}

func (r Release) drawSecrets() error {
	p, err := newPlan(r.Dir)
	if err != nil {
		return err
	}
	files := map[string][]byte{}
	for name, draw := range drawnSecrets {
		files[name] = []byte(draw())
	}
	if err := writeFiles(p.dir, files); err != nil {
		return err
	}
	if _, err := p.newAuthority(r.Authority, r.hosts()); err != nil {
		return err
	}
	if err := makeMasterKey(p.dir); err != nil {
		return err
	}
	return node.WriteFile(filepath.Join(p.dir, clusterIDFile), []byte(p.cluster))
}

// KubernetesSecrets returns the files of each Secret that the chart mounts, by its name. The certificates are new each time, and the rest stays.
func KubernetesSecrets(r Release) (map[string]map[string][]byte, error) {
	err := r.check()
	if err == nil && r.New {
		err = r.drawSecrets()
	}
	if err != nil {
		return nil, err
	}
	authority, err := loadAuthority(r.Dir)
	if err := cmp.Or(err, certs.CheckAuthority(authority.nodes, r.hosts()...)); err != nil {
		return nil, err
	}
	shared, sharedErr := certs.Issue(authority.nodes, r.Name, r.hosts()...)
	operator, operatorErr := certs.Issue(authority.nodes, "operator")
	nodes, err := authority.filesFor(true, shared.Cert)
	masterKeys, _, masterErr := readMasterKeys(filepath.Join(r.Dir, node.MasterKeyFile))
	if err := cmp.Or(sharedErr, operatorErr, err, masterErr); err != nil {
		return nil, err
	}
	coordinators := map[string][]byte{node.MasterKeyFile: masterKeys}
	if issuer := nodes[issuerFile]; issuer != nil {
		coordinators[issuerFile] = issuer
		delete(nodes, issuerFile)
	}
	nodes[nodeKeyFile], nodes[admin.NodeCAFile] = shared.Key, authority.nodes.Cert
	for _, name := range append(slices.Collect(maps.Keys(drawnSecrets)), clusterIDFile) {
		if nodes[name], err = disk.ReadText(filepath.Join(r.Dir, name)); err != nil {
			return nil, err
		}
	}
	names, _ := json.Marshal(r) // They are only strings.
	return map[string]map[string][]byte{
		r.Name + "-nodes": nodes, r.Name + "-coordinators": coordinators,
		r.Name + "-operator": {admin.OperatorCertFile: operator.Cert, admin.OperatorKeyFile: operator.Key},
	}, node.WriteFile(filepath.Join(r.Dir, releaseFile), names)
}

// DescribePods makes dir a cluster's directory, or brings its list of nodes up to date. Each line of the file has a pod's name, its
// rack, its host and its configuration, which lies beside that file, as the operator's certificates do.
func DescribePods(dir, podsFile string) error {
	p, err := newPlan(dir)
	if err != nil {
		return err
	}
	if p.nodes, err = readPods(podsFile); err != nil {
		return err
	}
	if err := disk.MakeDirs(filepath.Join(dir, templateFolder)); err != nil {
		return err
	}
	lock, err := lockDescription(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	first := p.nodes[0]
	cluster, err := admin.Load(dir)
	if errors.Is(err, fs.ErrNotExist) {
		own := first.Accounts[0]
		cluster = &admin.Cluster{ID: first.Cluster, Account: own.Name, Key: own.Keys[0], SecondKey: own.Keys[len(own.Keys)-1], Coordinators: first.Coordinators, Dir: dir}
	} else if err != nil {
		return err
	} else if cluster.ID != first.Cluster {
		return fmt.Errorf("%s describes the cluster %s, and the Secrets are those of %s", dir, cluster.ID, first.Cluster)
	}
	cluster.Kubernetes, cluster.Encrypted, cluster.AdminToken, cluster.CAFile, cluster.Nodes = true, true, first.AdminToken, filepath.Join(p.dir, admin.CAFile), nil
	for _, config := range p.nodes {
		if !cluster.Coordinators.Removes(config.ID) {
			cluster.Nodes = append(cluster.Nodes, describe(p.dir, p.binary, config))
		}
	}
	if len(cluster.With(admin.Frontend)) == 0 {
		return errors.New("every front-end that the chart lists has been removed")
	}
	cluster.Dashboard = cluster.With(admin.Frontend)[0].Admin
	cluster.SetKeys(cluster.Key, cluster.SecondKey)
	mounted := map[string]string{admin.OwnCertificateFile: "tls.crt"} // That link dangles unless the chart has tls.httpsSecret.
	for _, name := range []string{admin.CAFile, admin.NodeCAFile, admin.OperatorCertFile, admin.OperatorKeyFile} {
		mounted[name] = name
	}
	for name, file := range mounted { // Links follow a renewal.
		if err := os.Symlink(filepath.Join(filepath.Dir(podsFile), file), filepath.Join(dir, name)); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return save(cluster)
}

func readPods(path string) (configs []*node.Config, err error) {
	text, err := disk.ReadText(path)
	if err != nil {
		return nil, err
	}
	for i, line := range strings.Split(strings.TrimSpace(string(text)), "\n") {
		fields := strings.Fields(line)
		if len(fields) != 4 {
			return nil, fmt.Errorf(`%s:%d: want "pod rack host configuration"`, path, i+1)
		}
		config, err := node.Overrides{ID: fields[0], Rack: fields[1], Host: fields[2]}.Load(filepath.Join(filepath.Dir(path), fields[3]))
		if err != nil {
			return nil, err
		}
		if len(config.Accounts) == 0 && (i == 0 || config.Has(admin.Frontend)) {
			return nil, fmt.Errorf("%s:%d: the first pod, and each front-end, must have an account", path, i+1)
		}
		configs = append(configs, config)
	}
	return configs, nil
}
