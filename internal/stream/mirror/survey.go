package mirror

import (
	"context"
	"slices"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// answer is what one node said of itself, and of the others.
type answer struct {
	node     coordinator.Member
	report   stream.MirrorReport
	whole    bool // The report lists all that the node was given.
	censuses []stream.Census
}

func ask(ctx context.Context, endpoint *rpc.Endpoint, n coordinator.Member) answer {
	report, err := stream.ListMirror.CallWithin(ctx, callTimeout, n.Peer(endpoint), rpc.None{})
	a := answer{node: n, report: report}
	if err == nil {
		a.censuses, err = stream.RecallCensus.CallWithin(ctx, callTimeout, n.Peer(endpoint), rpc.None{})
	}
	a.whole = err == nil && !report.DiskFailed && report.Manager != 0
	return a
}

// survey asks the listed nodes, and every other that one of those who answer knows of, since the list may
// be older than the nodes that have the mirror. It leaves out those that have been shut out.
func survey(ctx context.Context, endpoint *rpc.Endpoint, listed []coordinator.Member) (nodes []coordinator.Member, reports []stream.MirrorReport, whole []bool) {
	var answers []answer
	known, shutOut := map[string]bool{}, map[string]bool{}
	for _, n := range listed {
		known[n.ID] = true
	}
	for next := listed; len(next) > 0; {
		round := make([]answer, len(next))
		forEach(next, func(i int, n coordinator.Member) { round[i] = ask(ctx, endpoint, n) })
		answers, next = append(answers, round...), nil
		for _, a := range round {
			next = append(next, a.teach(known, shutOut)...)
		}
		next = slices.DeleteFunc(next, func(n coordinator.Member) bool { return shutOut[n.ID] })
	}
	for _, a := range answers {
		if a.whole || !shutOut[a.node.ID] {
			nodes, reports, whole = append(nodes, a.node), append(reports, a.report), append(whole, a.whole)
		}
	}
	return nodes, reports, whole
}

// teach adds what the node knows of others, and returns those that are new.
func (a answer) teach(known, shutOut map[string]bool) (fresh []coordinator.Member) {
	for _, census := range a.censuses {
		for _, id := range census.ShutOut {
			shutOut[id] = true
		}
		for _, n := range census.Nodes {
			if !known[n.ID] {
				known[n.ID], fresh = true, append(fresh, n)
			}
		}
	}
	return fresh
}
