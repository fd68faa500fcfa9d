package local

import (
	"cmp"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/node"
	"strake/internal/object/account"
)

// Site is where a new node goes, in a cluster that Init made.
type Site struct {
	Host string
	Rack string // Empty, in a replacement, for the old node's.
	Port int    // The first of the node's ports; 0 for the next that the cluster has not used on Host.
}

// AddNode writes the folder of a new storage node, and lists it in the cluster's
// description. It joins when it is started.
func AddNode(cluster *admin.Cluster, roster coordinator.Roster, site Site, roles []admin.Role) (admin.Node, error) {
	if len(roles) == 0 {
		roles = storageRoles
	}
	if slices.Contains(roles, admin.Coordinator) {
		return admin.Node{}, fmt.Errorf("the cluster has %d coordinators for life; strake coordinator replace moves one", len(roster.Seats))
	}
	template := filepath.Join(cluster.Dir, cluster.With(admin.Frontend)[0].ID)
	config, err := node.ReadConfig(filepath.Join(template, ConfigFile))
	if err := cmp.Or(err, node.CheckRoles(roles)); err != nil {
		return admin.Node{}, err
	}
	hasOwnCertificate := config.TLS != nil && config.TLS.HTTPSCertFile != ""
	config.ID, config.Roles = unusedID(cluster, site.Rack), roles
	if !config.Has(admin.Frontend) {
		config.Accounts = nil
	}
	if err := settle(cluster, config, site); err != nil {
		return admin.Node{}, err
	}
	if hasOwnCertificate && config.Has(admin.Frontend) {
		own := InitOptions{HTTPSCertFile: filepath.Join(template, httpsCertFile), HTTPSKeyFile: filepath.Join(template, httpsKeyFile)}
		if err := useOwnCertificate(cluster.Dir, config, own); err != nil {
			return admin.Node{}, err
		}
	}
	return record(cluster, config, roster)
}

// unusedID names the next node of a rack.
func unusedID(cluster *admin.Cluster, rack string) string {
	for n := 1; ; n++ {
		id := fmt.Sprintf("%sn%d", rack, n)
		if _, taken := cluster.Node(id); !taken {
			return id
		}
	}
}

// ReplaceCoordinator rewrites the folder of the coordinator id for another
// machine, and gives the cluster's description the roster that follows this one.
func ReplaceCoordinator(cluster *admin.Cluster, roster coordinator.Roster, id string, site Site) (admin.Node, error) {
	seat := roster.Index(id)
	if seat < 0 {
		return admin.Node{}, fmt.Errorf("%s is not a coordinator", id)
	}
	config, err := node.ReadConfig(filepath.Join(cluster.Dir, id, ConfigFile))
	if err != nil {
		return admin.Node{}, err
	}
	site.Rack = cmp.Or(site.Rack, config.Rack)
	if err := settle(cluster, config, site); err != nil {
		return admin.Node{}, err
	}
	roster = coordinator.Roster{Version: roster.Version + 1, Seats: slices.Clone(roster.Seats)}
	roster.Seats[seat] = seatOf(config)
	return record(cluster, config, roster)
}

// settle gives a node its place and, if the cluster uses them, its certificate.
func settle(cluster *admin.Cluster, config *node.Config, site Site) error {
	if cluster.Account == account.Development().Name {
		return fmt.Errorf("%s is laid out by strake up: grow it with --racks or --nodes-per-rack, and empty a lost coordinator's data_dir", cluster.Dir)
	}
	port := cmp.Or(site.Port, nextPort(cluster, site.Host))
	if err := cmp.Or(checkHost(site.Host), node.CheckName("the rack", site.Rack), node.CheckName("the node", config.ID)); err != nil {
		return err
	}
	if port < 1 || port+portsPerNode > portLimit {
		return fmt.Errorf("port %d leaves no room for a node's %d", port, portsPerNode)
	}
	config.Rack, config.Network = site.Rack, node.Network{Host: site.Host, Listen: config.Network.Listen}
	assignPorts(config, port)
	if config.TLS == nil {
		return nil
	}
	authority, err := loadAuthority(cluster.Dir)
	if err != nil {
		return err
	}
	return certifyNode(cluster.Dir, authority, config, cluster.Domain)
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

// record stores a node's configuration, and its entry in the cluster's description.
func record(cluster *admin.Cluster, config *node.Config, roster coordinator.Roster) (admin.Node, error) {
	p, err := newPlan(cluster.Dir)
	if err != nil {
		return admin.Node{}, err
	}
	cluster.Coordinators, config.Coordinators = roster, roster
	described := describe(p.dir, p.binary, config)
	if i := slices.IndexFunc(cluster.Nodes, func(n admin.Node) bool { return n.ID == config.ID }); i >= 0 {
		cluster.Nodes[i] = described
	} else {
		cluster.Nodes = append(cluster.Nodes, described)
	}
	if err := writeConfig(p.dir, config); err != nil {
		return described, err
	}
	return described, node.WriteFile(filepath.Join(p.dir, admin.ClusterFile), cluster.Encode())
}
