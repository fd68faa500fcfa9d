package local

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"strake/internal/admin"
	"strake/internal/certs"
	"strake/internal/coordinator"
	"strake/internal/node"
	"strake/internal/object/account"
	"strake/internal/stream"
)

// Site is where a new node goes, in a cluster that Init made.
type Site struct {
	Host string
	Rack string // Empty, in a replacement, for the old node's.
	Port int    // The first of the node's ports; 0 for the next that the cluster has not used on Host.
}

// AddNode writes the folder of a new storage node, and lists it in the cluster's
// description. It joins when it is started. Its name is not that of any of joined, which the description may lack.
func AddNode(cluster *admin.Cluster, membership coordinator.Membership, joined []string, site Site, roles []admin.Role) (added admin.Node, err error) {
	err = updateWith(cluster, membership, func() (err error) {
		added, err = addNode(cluster, joined, site, roles)
		return err
	})
	return added, err
}

// updateWith is Update, but first adds to the description's membership what is new in the one that the command has heard.
func updateWith(cluster *admin.Cluster, heard coordinator.Membership, change func() error) error {
	return Update(cluster, func() error {
		cluster.Coordinators, _ = cluster.Coordinators.Merge(heard)
		return change()
	})
}

func addNode(cluster *admin.Cluster, joined []string, site Site, roles []admin.Role) (admin.Node, error) {
	membership := cluster.Coordinators
	if len(roles) == 0 {
		roles = storageRoles
	}
	if slices.Contains(roles, admin.Coordinator) {
		return admin.Node{}, fmt.Errorf("the cluster has %d coordinators for life; strake coordinator replace moves one", len(membership.Members))
	}
	template := filepath.Join(cluster.Dir, templateFolder)
	config, err := readTemplate(cluster)
	if err := cmp.Or(err, node.CheckRoles(roles)); err != nil {
		return admin.Node{}, err
	}
	templates := *cmp.Or(config.TLS, new(node.TLS))
	config.ID, config.Roles, config.MasterKey = unusedID(cluster, joined, site.Rack), roles, ""
	if !config.Has(admin.Frontend) {
		config.Accounts = nil
	}
	if err := settle(cluster, config, site, certs.Succession{}); err != nil {
		return admin.Node{}, err
	}
	if templates.HTTPSCertFile != "" && config.Has(admin.Frontend) {
		own := InitOptions{HTTPSCertFile: filepath.Join(template, httpsCertFile), HTTPSKeyFile: filepath.Join(template, httpsKeyFile)}
		if err := useOwnCertificate(cluster.Dir, config, own, templates.HTTPSCertNotOnAdminPort); err != nil {
			return admin.Node{}, err
		}
	}
	return record(cluster, config, membership)
}

// templateFolder is in the directory of a cluster from Init. No node has that name.
const templateFolder = "template"

func readTemplate(cluster *admin.Cluster) (*node.Config, error) {
	if cluster.Kubernetes {
		return nil, errLaidOutByChart
	}
	if cluster.Account == account.Development().Name {
		return nil, fmt.Errorf("%s is laid out by strake up: grow it with --racks or --nodes-per-rack, and empty a lost coordinator's data_dir", cluster.Dir)
	}
	return node.ReadConfig(filepath.Join(cluster.Dir, templateFolder, ConfigFile))
}

// unusedID names the next node of a rack.
func unusedID(cluster *admin.Cluster, joined []string, rack string) string {
	for n := 1; ; n++ {
		id := fmt.Sprintf("%sn%d", rack, n)
		_, noFolder := os.Lstat(filepath.Join(cluster.Dir, id, ConfigFile))
		if _, taken := cluster.Node(id); !taken && noFolder != nil && !cluster.Coordinators.Removes(id) && !slices.Contains(joined, id) {
			return id
		}
	}
}

// maxCertifiedPredecessors keeps a certificate small. A node that has missed more replacements of one coordinator hears of them from another.
const maxCertifiedPredecessors = 64

// ReplaceCoordinator rewrites the folder of the coordinator id for another
// machine, and gives the cluster's description the membership that follows this one. The running coordinators know their racks better than that.
func ReplaceCoordinator(cluster *admin.Cluster, membership coordinator.Membership, id string, site Site, running ...admin.NodeStatus) (replacement admin.Node, err error) {
	err = updateWith(cluster, membership, func() (err error) {
		replacement, err = replaceCoordinator(cluster, id, site, running)
		return err
	})
	return replacement, err
}

// rackOf is empty for a coordinator that does not run, and has been replaced through another copy of the directory.
func rackOf(cluster *admin.Cluster, running []admin.NodeStatus, member coordinator.Member) string {
	if i := slices.IndexFunc(running, func(n admin.NodeStatus) bool { return n.Addr == member.Addr }); i >= 0 {
		return running[i].Rack
	}
	if described, _ := cluster.Node(member.ID); described.Addr == member.Addr {
		return described.Rack
	}
	return ""
}

// checkCoordinatorMayMove lets a coordinator stay in a rack that has too many already. Another whose rack is unknown
// may be in the new one. It counts unless this one's is unknown too, or else neither could ever be replaced.
func checkCoordinatorMayMove(cluster *admin.Cluster, running []admin.NodeStatus, moving coordinator.Member, to string) error {
	from, inRack := rackOf(cluster, running, moving), 1
	if stream.RackKey(from) == stream.RackKey(to) {
		return nil
	}
	var unknown []string
	for _, other := range cluster.Coordinators.Members {
		if rack := rackOf(cluster, running, other); rack == "" && from != "" {
			unknown = append(unknown, other.ID)
		} else if stream.RackKey(rack) == stream.RackKey(to) {
			inRack++
		}
	}
	err := checkMinority(to, inRack+len(unknown), len(cluster.Coordinators.Members))
	if err != nil && len(unknown) > 0 {
		return fmt.Errorf("%w if it has %s, which this copy of the directory is too old to tell; start that first, or use a later copy", err, strings.Join(unknown, ", "))
	}
	return err
}

func replaceCoordinator(cluster *admin.Cluster, id string, site Site, running []admin.NodeStatus) (admin.Node, error) {
	membership := cluster.Coordinators
	member := membership.Index(id)
	if member < 0 {
		return admin.Node{}, fmt.Errorf("%s is not a coordinator", id)
	}
	config, err := readTemplate(cluster)
	if err != nil {
		return admin.Node{}, err
	}
	oldKey, err := KeyToRevoke(cluster, membership, id)
	if err != nil {
		return admin.Node{}, err
	}
	old, _ := cluster.Node(id)
	config.ID, config.Roles, config.Accounts, config.BlobHosts, config.Memory = id, []admin.Role{admin.Coordinator}, nil, nil, 0
	if earlier, err := node.ReadConfig(filepath.Join(cluster.Dir, id, ConfigFile)); err == nil { // The operator may have moved its key.
		config.MasterKey = cmp.Or(config.MasterKey, earlier.MasterKey)
	}
	site.Rack = cmp.Or(site.Rack, old.Rack)
	if err := checkCoordinatorMayMove(cluster, running, membership.Members[member], site.Rack); err != nil {
		return admin.Node{}, err
	}
	predecessors := membership.Predecessors(id)
	succession := certs.Succession{Replaces: predecessors[max(0, len(predecessors)-maxCertifiedPredecessors):]}
	if err := settle(cluster, config, site, succession); err != nil {
		return admin.Node{}, err
	}
	membership.Version, membership.Members = membership.Version+1, slices.Clone(membership.Members)
	membership.Members[member] = memberOf(config)
	replacement := coordinator.Replacement{Member: memberOf(config), KeyID: rand.Text(), Replaces: predecessors}
	if config.TLS != nil {
		cert, err := certs.Read(filepath.Join(cluster.Dir, id, nodeCertFile))
		if err != nil {
			return admin.Node{}, err
		}
		replacement.KeyID = certs.KeyID(cert)
		membership.Removed = append(slices.Clip(membership.Removed), coordinator.Removal{KeyID: oldKey})
	}
	membership.Replacements = append(slices.Clip(membership.Replacements), replacement)
	return record(cluster, config, membership)
}

// settle gives a node its place and, if the cluster uses them, its certificate.
func settle(cluster *admin.Cluster, config *node.Config, site Site, succession certs.Succession) error {
	port := cmp.Or(site.Port, nextPort(cluster, site.Host))
	if err := cmp.Or(checkHost(site.Host), node.CheckName("the rack", site.Rack), node.CheckName("the node", config.ID)); err != nil {
		return err
	}
	if err := checkRack(placement{host: site.Host, rack: site.Rack}, placementsOf(cluster, config.ID)); err != nil {
		return err
	}
	if port < 1 || port+portsPerNode > portLimit {
		return fmt.Errorf("port %d leaves no room for a node's %d", port, portsPerNode)
	}
	config.Rack, config.Network = site.Rack, node.Network{Host: site.Host, Listen: config.Network.Listen}
	assignPorts(config, port)
	config.NodesOnHost = 0
	for _, n := range cluster.With(admin.Partition) {
		if host, _, _ := net.SplitHostPort(n.Addr); machineOf(host) == machineOf(site.Host) && config.Has(admin.Partition) {
			config.NodesOnHost = max(config.NodesOnHost, 1) + 1
		}
	}
	if config.TLS == nil {
		return nil
	}
	authority, err := loadAuthority(cluster.Dir)
	if err != nil {
		return err
	}
	return certifyNode(cluster.Dir, authority, config, cluster.Domain, succession)
}

// nextPort follows the last port in use on host, or else is the cluster's lowest.
func nextPort(cluster *admin.Cluster, host string) int {
	lowest, next := portLimit, 0
	for _, n := range cluster.Nodes {
		nodeHost, rpcPort, _ := net.SplitHostPort(n.Addr)
		last, _ := strconv.Atoi(rpcPort) // The last of the node's ports.
		lowest = min(lowest, last+1-portsPerNode)
		if machineOf(nodeHost) == machineOf(host) {
			next = max(next, last+1)
		}
	}
	return max(lowest, next)
}

// record stores a node's configuration, and enters it in the cluster's description.
func record(cluster *admin.Cluster, config *node.Config, membership coordinator.Membership) (admin.Node, error) {
	p, err := newPlan(cluster.Dir)
	if err != nil {
		return admin.Node{}, err
	}
	cluster.Coordinators, config.Coordinators = membership, membership
	described := describe(p.dir, p.binary, config)
	if i := slices.IndexFunc(cluster.Nodes, func(n admin.Node) bool { return n.ID == config.ID }); i >= 0 {
		cluster.Nodes[i] = described
	} else {
		cluster.Nodes = append(cluster.Nodes, described)
	}
	return described, writeConfig(cluster, config)
}

// Forget drops from the cluster's description the nodes that the membership has removed.
func Forget(cluster *admin.Cluster, membership coordinator.Membership) error {
	return updateWith(cluster, membership, func() error {
		cluster.Nodes = slices.DeleteFunc(cluster.Nodes, func(n admin.Node) bool { return cluster.Coordinators.Removes(n.ID) })
		if frontends := cluster.With(admin.Frontend); len(frontends) > 0 {
			cluster.Dashboard = frontends[0].Admin
			cluster.SetKeys(cluster.Key, cluster.SecondKey)
		}
		return nil
	})
}
