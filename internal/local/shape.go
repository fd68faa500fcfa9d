package local

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/netip"
	"path/filepath"
	"runtime"
	"slices"

	"strake/internal/accesslog"
	"strake/internal/admin"
	"strake/internal/node"
	"strake/internal/object/account"
	"strake/internal/stream"
)

// Defaults for a new local cluster.
const (
	DefaultRacks        = 5
	DefaultNodesPerRack = 2
	DefaultPort         = 10000
)

const (
	storageID       = "r%dn%d"
	loopback        = "127.0.0.1"
	maxTotalMemory  = 15 << 30 // Unless that leaves a node less than ampleNodeMemory.
	ampleNodeMemory = 1536 << 20
	minNodeMemory   = 64 << 20

	maxDisks = 64

	minNodeCPUs, maxCoordinatorCPUs = 2, 4
)

// Shape is the size and place of a local cluster. A zero field means what the
// cluster in the directory has, or else the default.
type Shape struct{ Racks, NodesPerRack, Port, Disks, HardDisks int }

// Options describe a local cluster.
type Options struct {
	Shape
	Access
	Dir          string
	CPUs         int        // For each storage node; 0 for a share of the machine.
	Memory       node.Bytes // Likewise.
	LogLevel     slog.Level
	NoRestart    bool
	NoEncryption bool
	AccessLog    *accesslog.Config // Nil for none.

	// AllowFaults gives each node a fault file, and leaves restarts to whoever writes those.
	AllowFaults bool
}

func (o Options) check() error {
	if o.CPUs < 0 {
		return errors.New("--cpus must not be negative")
	}
	return cmp.Or(checkMemory(o.Memory), o.Access.check())
}

func checkMemory(budget node.Bytes) error {
	if budget != 0 && budget < node.MinMemory {
		return fmt.Errorf("--memory must be at least %s", node.MinMemory)
	}
	return nil
}

// shapeOf goes by the names that addLocalNodes gave, since some of those nodes may have been removed.
func shapeOf(cluster *admin.Cluster) (s Shape) {
	var ids []string
	for _, n := range cluster.Nodes {
		ids = append(ids, n.ID)
		if len(n.Disks) > 0 && (s.Disks == 0 || len(n.Disks) < s.Disks) { // Some may have been given more by hand.
			s.Disks = len(n.Disks)
		}
		if len(n.HardDisks) > 0 && (s.HardDisks == 0 || len(n.HardDisks) < s.HardDisks) {
			s.HardDisks = len(n.HardDisks)
		}
	}
	for _, removal := range cluster.Coordinators.Removed {
		ids = append(ids, removal.ID)
	}
	for _, id := range ids {
		var rack, place int
		if _, err := fmt.Sscanf(id, storageID, &rack, &place); err == nil {
			s.Racks, s.NodesPerRack = max(s.Racks, rack), max(s.NodesPerRack, place)
		}
	}
	if members := cluster.Coordinators.Members; len(members) > 0 {
		first, _ := netip.ParseAddrPort(members[0].Addr) // The last port of the second node.
		s.Port = int(first.Port()) + 1 - 2*portsPerNode
	}
	return s
}

// resolve fills in what was left unsaid. Earlier is zero for a new cluster.
func (s Shape) resolve(earlier Shape) (Shape, error) {
	s.Racks = cmp.Or(s.Racks, earlier.Racks, DefaultRacks)
	s.NodesPerRack = cmp.Or(s.NodesPerRack, earlier.NodesPerRack, DefaultNodesPerRack)
	s.Port = cmp.Or(s.Port, earlier.Port, DefaultPort)
	s.Disks = cmp.Or(s.Disks, earlier.Disks, 1)
	s.HardDisks = cmp.Or(s.HardDisks, earlier.HardDisks)
	switch {
	case s.HardDisks < 0 || s.HardDisks > maxDisks:
		return s, fmt.Errorf("--hard-disks-per-node must be between 0 and %d", maxDisks)
	case s.HardDisks < earlier.HardDisks:
		return s, fmt.Errorf("the nodes in this directory have %d hard disks each, and can get more but not fewer", earlier.HardDisks)
	case s.Disks < 1 || s.Disks > maxDisks:
		return s, fmt.Errorf("--disks must be between 1 and %d", maxDisks)
	case s.Disks < earlier.Disks:
		return s, fmt.Errorf("the nodes in this directory have %d disks each, and can get more but not fewer", earlier.Disks)
	case s.Racks < stream.Replicas:
		return s, fmt.Errorf("--racks must be at least %d, since every write goes to that many", stream.Replicas)
	case s.NodesPerRack < 1:
		return s, errors.New("--nodes-per-rack must be at least 1")
	case s.Racks < earlier.Racks || s.NodesPerRack < earlier.NodesPerRack:
		return s, fmt.Errorf("the cluster in this directory has %d racks of %d nodes, and can grow but not shrink", earlier.Racks, earlier.NodesPerRack)
	case s.Port < 1 || s.Racks > portLimit || s.NodesPerRack > portLimit || s.Port+s.Ports() > portLimit:
		return s, fmt.Errorf("--port %d leaves no room for the cluster's %d ports", s.Port, s.Ports())
	}
	return s, nil
}

// Ports is how many consecutive ports, at most, a cluster of this shape takes.
func (s Shape) Ports() int { return (s.Racks*s.NodesPerRack + coordinatorsFor(s.Racks)) * portsPerNode }

// layOut writes the configurations of a local cluster, new or not.
func layOut(options Options) (*admin.Cluster, error) {
	p, err := newPlan(options.Dir)
	if err != nil {
		return nil, err
	}
	earlier, err := admin.Load(p.dir)
	if errors.Is(err, fs.ErrNotExist) {
		earlier = &admin.Cluster{ID: p.cluster, Encrypted: !options.NoEncryption}
	} else if err != nil {
		return nil, err
	} else if earlier.Account != account.Development().Name {
		return nil, fmt.Errorf("%s was made by strake init; start its nodes with strake node", p.dir)
	}
	if options.NoEncryption && earlier.Encrypted {
		return nil, fmt.Errorf("the cluster in %s is encrypted, which --no-encryption cannot undo", p.dir)
	}
	shape, err := options.resolve(shapeOf(earlier))
	if err != nil {
		return nil, err
	}
	p.cluster, p.account, p.accessLog = earlier.ID, options.account(earlier.Key), options.AccessLog
	keepsDataDir := slices.ContainsFunc(earlier.Nodes, func(n admin.Node) bool { return slices.Contains(n.Disks, n.DataDir) })
	p.addLocalNodes(shape, cmp.Or(len(earlier.Coordinators.Members), coordinatorsFor(shape.Racks)), keepsDataDir, options)
	p.nodes = slices.DeleteFunc(p.nodes, func(config *node.Config) bool { return earlier.Coordinators.Removes(config.ID) })
	if err := p.keepDisks(earlier, options.Disks, options.HardDisks); err != nil {
		return nil, err
	}
	p.keepKeys(earlier)
	if err := p.open(options.Access, earlier); err != nil {
		return nil, err
	}
	membership := p.membership(earlier.Coordinators.Version)
	membership.Removed, membership.Format = earlier.Coordinators.Removed, cmp.Or(earlier.Coordinators.Format, membership.Format)
	if !slices.Equal(membership.Members, earlier.Coordinators.Members) {
		membership.Version++
	}
	// It may be a copy, and the original may run at the addresses that it has on record. The two must refuse each other.
	p.move = earlier.Move
	if len(earlier.Coordinators.Members) > 0 && !slices.Equal(membership.Members, earlier.Coordinators.Members) {
		p.move = hex.EncodeToString(randomBytes(8))
	}
	p.encrypted = earlier.Encrypted
	if p.encrypted && len(earlier.Coordinators.Members) == 0 {
		if err := makeMasterKey(p.dir); err != nil {
			return nil, err
		}
	}
	cluster, err := p.write(membership)
	if err != nil {
		return nil, err
	}
	if len(earlier.Coordinators.Members) == 0 { // Its ID has only now been drawn, whatever directories have been made for it.
		if err := node.WriteFile(filepath.Join(p.dir, unfoundedFile), []byte(cluster.ID)); err != nil {
			return nil, err
		}
	}
	return cluster, node.WriteFile(filepath.Join(p.dir, admin.LayoutFile), cluster.Encode())
}

// addLocalNodes gives the first ports to the first front-end and the next to the
// coordinators, so that those stay where they are as the cluster grows.
func (p *plan) addLocalNodes(shape Shape, coordinators int, keepsDataDir bool, options Options) {
	count := shape.Racks * shape.NodesPerRack
	portOf := func(slot int) int { return shape.Port + slot*portsPerNode }
	for i := range count {
		rack, slot := fmt.Sprintf("r%d", 1+i/shape.NodesPerRack), i
		if i > 0 {
			slot += coordinators
		}
		config := p.add(fmt.Sprintf(storageID, 1+i/shape.NodesPerRack, 1+i%shape.NodesPerRack), rack, storageRoles, loopback, loopback, portOf(slot))
		config.CPUs, config.LogLevel = cmp.Or(options.CPUs, shareOfCPUs(runtime.GOMAXPROCS(0), count)), options.LogLevel
		config.Memory = cmp.Or(options.Memory, shareOfMemory(node.MachineMemory(), count))
		config.Disks, config.HardDisks = diskNames(shape.Disks, keepsDataDir), withMoreHardDisks(nil, shape.HardDisks)
	}
	for i := 1; i <= coordinators; i++ {
		config := p.add(fmt.Sprintf("c%d", i), fmt.Sprintf("r%d", i), []admin.Role{admin.Coordinator}, loopback, loopback, portOf(i))
		config.CPUs, config.LogLevel = min(max(runtime.GOMAXPROCS(0), minNodeCPUs), maxCoordinatorCPUs), options.LogLevel
	}
	if options.AllowFaults {
		for _, config := range p.nodes {
			config.FaultFile = "faults.json"
		}
	}
}

// shareOfCPUs hands out a little more than there is, so that a node can get through a
// collection or a flush quickly. Far more wastes time: idle threads spin looking for work.
func shareOfCPUs(cores, nodes int) int {
	const spare = 2
	even := (cores + nodes - 1) / nodes
	return even + min(even, spare)
}

// shareOfMemory leaves half of the machine for its page cache and for clients.
func shareOfMemory(machine node.Bytes, nodes int) node.Bytes {
	const mebibyte = 1 << 20
	most := max(maxTotalMemory/node.Bytes(nodes), ampleNodeMemory)
	return min(max(machine/2/node.Bytes(nodes), minNodeMemory), most) / mebibyte * mebibyte
}
