package mirror

import (
	"context"
	"slices"

	"strake/internal/rpc"
	"strake/internal/stream"
)

// answer is what one node said of itself, and of the others.
type answer struct {
	node      rpc.Node
	report    stream.MirrorReport
	whole     bool // The report lists all that the node was given.
	nodeLists []stream.NodeList
}

func ask(ctx context.Context, endpoint *rpc.Endpoint, n rpc.Node) answer {
	report, err := stream.ListMirror.CallWithin(ctx, callTimeout, n.Peer(endpoint), rpc.None{})
	a := answer{node: n, report: report}
	if err == nil {
		a.nodeLists, err = stream.RecallNodeList.CallWithin(ctx, callTimeout, n.Peer(endpoint), rpc.None{})
	}
	a.whole = err == nil && !report.DiskFailed && !report.DiskIsNew && report.Manager != 0
	return a
}

// survey asks the listed nodes, and every other that one of those who answer knows of, since the list may
// be older than the nodes that have the mirror. It leaves out those that have been shut out, or have retired.
func survey(ctx context.Context, endpoint *rpc.Endpoint, listed []rpc.Node) (nodes []rpc.Node, reports []stream.MirrorReport, whole []bool) {
	var answers []answer
	known, shutOut := map[string]bool{}, map[string]bool{}
	for _, n := range listed {
		known[n.ID] = true
	}
	for next := listed; len(next) > 0; {
		round := make([]answer, len(next))
		forEach(next, func(i int, n rpc.Node) { round[i] = ask(ctx, endpoint, n) })
		answers, next = append(answers, round...), nil
		for _, a := range round {
			next = append(next, a.teach(known, shutOut)...)
		}
		next = slices.DeleteFunc(next, func(n rpc.Node) bool { return shutOut[n.ID] })
	}
	tenures := latestTenures(answers)
	for _, a := range answers {
		if a.whole || !shutOut[a.node.ID] && !tenures[a.node.ID].IsOver() {
			nodes, reports, whole = append(nodes, a.node), append(reports, a.report), append(whole, a.whole)
		}
	}
	return nodes, reports, whole
}

// teach adds what the node knows of others, and returns those that are new.
func (a answer) teach(known, shutOut map[string]bool) (fresh []rpc.Node) {
	for _, nodeList := range a.nodeLists {
		for _, id := range nodeList.ShutOut {
			shutOut[id] = true
		}
		for _, n := range nodeList.Nodes {
			if !known[n.ID] {
				known[n.ID], fresh = true, append(fresh, n)
			}
		}
	}
	return fresh
}

// latestTenures passes over the lists from before a recovery, which may have taken a retirement back.
func latestTenures(answers []answer) map[string]stream.Tenure {
	tenures := map[string]stream.Tenure{}
	var recoveries uint64
	for _, a := range answers {
		for _, nodeList := range a.nodeLists {
			if nodeList.Recoveries < recoveries {
				continue
			} else if nodeList.Recoveries > recoveries {
				recoveries = nodeList.Recoveries
				clear(tenures)
			}
			for _, n := range nodeList.Tenures {
				tenures[n.ID] = max(tenures[n.ID], n.Tenure)
			}
		}
	}
	return tenures
}
