package local

import (
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"

	"strake/internal/admin"
	"strake/internal/stream"
)

// checkRack refuses a node whose place would have Strake take one rack or one machine for two racks, and
// keep several copies there. It allows what some other node does already, and any layout on loopback.
func checkRack(added placement, others []placement) error {
	machine := machineOf(added.host)
	knownRack := slices.ContainsFunc(others, func(p placement) bool { return p.rack == added.rack })
	knownPlace := slices.ContainsFunc(others, func(p placement) bool { return p.rack == added.rack && machineOf(p.host) == machine })
	for _, other := range others {
		if !knownRack && stream.RackKey(other.rack) == stream.RackKey(added.rack) {
			return fmt.Errorf("the racks %s and %s differ only in spelling; give one rack one name, and different racks different names", other.rack, added.rack)
		}
		if !knownPlace && machine != loopback && machineOf(other.host) == machine {
			return fmt.Errorf("the host %s would be in the racks %s and %s, so losing it could lose data; for a test on one machine, use 127.0.0.1", added.host, other.rack, added.rack)
		}
	}
	return nil
}

// placementsOf lists the cluster's nodes, but for the one with that ID.
func placementsOf(cluster *admin.Cluster, except string) (placements []placement) {
	for _, n := range cluster.Nodes {
		if n.ID != except {
			host, _, _ := net.SplitHostPort(n.Addr)
			placements = append(placements, placement{n.ID, host, n.Rack, n.Roles})
		}
	}
	return placements
}

// IsOnLoopback reports whether a cluster can only be on one machine, as one for development or for a test is.
func IsOnLoopback(cluster *admin.Cluster) bool {
	return !slices.ContainsFunc(placementsOf(cluster, ""), func(p placement) bool { return machineOf(p.host) != loopback })
}

// Warnings describes each machine that the cluster takes for several racks. That is
// allowed on loopback, since tests need it, but the promises then do not hold.
func Warnings(cluster *admin.Cluster) (warnings []string) {
	byMachine := map[string][]placement{}
	for _, p := range placementsOf(cluster, "") {
		byMachine[machineOf(p.host)] = append(byMachine[machineOf(p.host)], p)
	}
	for _, machine := range slices.Sorted(maps.Keys(byMachine)) {
		racks, coordinators := map[string]bool{}, 0
		for _, p := range byMachine[machine] {
			racks[p.rack] = true
			if slices.Contains(p.roles, admin.Coordinator) {
				coordinators++
			}
		}
		if len(racks) > 1 {
			warnings = append(warnings, fmt.Sprintf(
				"the host %s is in %d racks (%s), and has %d of the %d coordinators. Strake takes racks to fail separately, "+
					"so losing that one host can lose data or stop the cluster. Use this layout only for tests.",
				machine, len(racks), strings.Join(slices.Sorted(maps.Keys(racks)), ", "), coordinators, len(cluster.With(admin.Coordinator))))
		}
	}
	return warnings
}
