package local

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"regexp"
	"slices"
	"strings"

	"strake/internal/admin"
	"strake/internal/node"
	"strake/internal/stream"
)

// placement is one node of a cluster on many machines.
type placement struct {
	id, host, rack string
	roles          []admin.Role
}

var (
	hostPattern    = regexp.MustCompile(`^[A-Za-z0-9_]([A-Za-z0-9._-]*[A-Za-z0-9])?$`)
	coordinatorJob = []admin.Role{admin.Coordinator}
)

func checkHost(host string) error {
	if net.ParseIP(host) == nil && !hostPattern.MatchString(host) {
		return fmt.Errorf("%q is not a host's name or address", host)
	}
	return nil
}

// parseHosts reads lines of the form "host rack [role,role...]". A coordinator is
// always a node of its own, so a line that gives it other roles too makes two nodes.
func parseHosts(text string) ([]placement, error) {
	var storage, coordinators []placement
	for i, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		p, err := parseHostLine(fields)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
		if at := slices.Index(p.roles, admin.Coordinator); at >= 0 {
			coordinators = append(coordinators, placement{host: p.host, rack: p.rack, roles: coordinatorJob})
			p.roles = slices.Delete(p.roles, at, at+1)
		}
		if len(p.roles) > 0 {
			storage = append(storage, p)
		}
	}
	if len(coordinators) == 0 {
		coordinators = onePerRack(storage)
		coordinators = coordinators[:min(len(coordinators), coordinatorsFor(len(coordinators)))]
	}
	if err := checkPlacements(storage, coordinators); err != nil {
		return nil, err
	}
	inRack := map[string]int{}
	for i, p := range storage {
		inRack[p.rack]++
		storage[i].id = fmt.Sprintf("%sn%d", p.rack, inRack[p.rack])
	}
	for i := range coordinators {
		coordinators[i].id, coordinators[i].roles = fmt.Sprintf("c%d", i+1), coordinatorJob
	}
	return append(storage, coordinators...), nil
}

func parseHostLine(fields []string) (placement, error) {
	if len(fields) < 2 || len(fields) > 3 {
		return placement{}, errors.New(`want "host rack [role,role...]"`)
	}
	p := placement{host: fields[0], rack: fields[1], roles: storageRoles}
	if len(fields) == 3 {
		p.roles = nil
		for role := range strings.SplitSeq(fields[2], ",") {
			if !slices.Contains(p.roles, admin.Role(role)) {
				p.roles = append(p.roles, admin.Role(role))
			}
		}
	}
	return p, cmp.Or(checkHost(p.host), node.CheckName("the rack", p.rack), node.CheckRoles(p.roles))
}

// onePerRack returns a placement from each rack, the first of them on as many machines as it can find.
func onePerRack(placements []placement) (chosen []placement) {
	racks, machines := map[string]bool{}, map[string]bool{}
	for _, mayShare := range []bool{false, true} {
		for _, p := range placements {
			if machine := machineOf(p.host); !racks[p.rack] && (mayShare || !machines[machine]) {
				racks[p.rack], machines[machine], chosen = true, true, append(chosen, p)
			}
		}
	}
	return chosen
}

// Warnings describes each machine that the cluster takes for several racks. That is
// allowed, since tests need it, but the promises then do not hold.
func Warnings(cluster *admin.Cluster) (warnings []string) {
	byMachine := map[string][]admin.Node{}
	for _, n := range cluster.Nodes {
		host, _, _ := net.SplitHostPort(n.Addr)
		byMachine[machineOf(host)] = append(byMachine[machineOf(host)], n)
	}
	for _, machine := range slices.Sorted(maps.Keys(byMachine)) {
		racks, coordinators := map[string]bool{}, 0
		for _, n := range byMachine[machine] {
			if racks[n.Rack] = true; n.Has(admin.Coordinator) {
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

func checkPlacements(storage, coordinators []placement) error {
	with := func(role admin.Role) []placement {
		return slices.DeleteFunc(slices.Clone(storage), func(p placement) bool { return !slices.Contains(p.roles, role) })
	}
	inRack, crowded := map[string]int{}, ""
	for _, p := range coordinators {
		inRack[p.rack]++
		if inRack[p.rack] > len(coordinators)/2 {
			crowded = p.rack
		}
	}
	switch racks := len(onePerRack(with(admin.Extent))); {
	case racks < stream.Replicas:
		return fmt.Errorf("extent nodes are needed in %d racks, and are in %d", stream.Replicas, racks)
	case len(with(admin.Frontend)) == 0 || len(with(admin.Partition)) == 0:
		return errors.New("a cluster needs a frontend node and a partition node")
	case len(coordinators) != 3 && len(coordinators) != 5:
		return fmt.Errorf("name 3 or 5 coordinators, or none to have them chosen, not %d", len(coordinators))
	case crowded != "":
		return fmt.Errorf("a majority of the coordinators would be lost with the rack %s", crowded)
	}
	return nil
}
