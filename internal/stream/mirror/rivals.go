package mirror

import (
	"cmp"
	"fmt"
	"strings"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// Recoveries at format 6 are in no lineage, so only their epochs tell them apart.

// rivalsOf lists the nodes that last followed a recovery with a lower number than the given one, if it may have known nothing of that one.
// Only a recovery that had to skip numbers can have missed one whose snapshot is complete.
func rivalsOf(nodes []rpc.Node, reports []stream.MirrorReport, incarnation, recovery uint64) (rivals []rpc.Node) {
	for i, report := range reports {
		if seen := report.Manager.Recovery(); report.Incarnation == incarnation && seen > coordinator.RecoverySkip && seen < recovery {
			rivals = append(rivals, nodes[i])
		}
	}
	if len(racksOf(rivals)) < leastQuorum {
		return nil
	}
	return rivals
}

// refuseMixture fails if the nodes follow two recoveries that both have that number. Their changes have the same numbers too.
func refuseMixture(nodes []rpc.Node, reports []stream.MirrorReport, incarnation, recovery uint64) error {
	var first coordinator.Epoch
	var these, others []string
	for i, report := range reports {
		if report.Incarnation != incarnation || report.Manager.RecoveryBase() != recovery*coordinator.RecoveryStride {
			continue
		}
		first = cmp.Or(first, report.Manager)
		if report.Manager.Rivals(first) {
			others = append(others, nodes[i].ID)
		} else {
			these = append(these, nodes[i].ID)
		}
	}
	if others == nil {
		return nil
	}
	return fmt.Errorf("%s followed one recovery, and %s another with the same number: stop the nodes of the one whose writes you give up, until the rebuild is over",
		strings.Join(these, ", "), strings.Join(others, ", "))
}
