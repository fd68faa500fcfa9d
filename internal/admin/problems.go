package admin

import (
	"fmt"
	"strings"
	"time"

	"strake/internal/health"
)

// NodeHealth is how a node's callers find it, if that is not healthy.
type NodeHealth struct {
	State    string `json:"state"`
	Seen     string `json:"seen"`
	Done     string `json:"done"`
	Seconds  int64  `json:"seconds"`  // In this state.
	Failures int    `json:"failures"` // Each doubles its probation.
}

// describeHealth says what was seen of a node, which has been relieved of so many ranges, and what was done.
func describeHealth(v health.Status, relieved int) *NodeHealth {
	var done string
	state := v.State.String()
	switch v.State {
	case health.Healthy:
		state, done = "strained", fmt.Sprintf("its machine is spared ranges, logs and clients for at least another %v", v.Left.Round(time.Second))
	case health.Recovering:
		done = fmt.Sprintf("it is on probation for another %v, and gets new work only if no other node can take it", v.Left.Round(time.Second))
	case health.SlowDisk:
		done = "logs, new extents and reads go to other nodes"
	default:
		done = "logs, new extents and reads go to other nodes, and it fails /readyz"
	}
	if relieved > 0 {
		done = count(relieved, "range was", "ranges were") + " taken from it; " + done
	}
	return &NodeHealth{State: state, Seen: v.Seen, Done: done, Seconds: int64(v.For.Seconds()), Failures: v.Failures}
}

func (h *NodeHealth) String() string { return h.State + ": " + h.Seen + "; " + h.Done }

func nodesFailSlow(s *Status) string {
	var texts, others []string
	for _, n := range s.Nodes {
		slow := n.Health != nil && (n.Health.State == health.FailSlow.String() || n.Health.State == health.SlowDisk.String())
		switch {
		case !slow || n.IsRemoved():
		case len(texts) == 0:
			texts = append(texts, fmt.Sprintf("Node %s is limping: %s. So %s.", n.ID, n.Health.Seen, n.Health.Done))
		default:
			others = append(others, n.ID)
		}
	}
	return strings.TrimSpace(strings.Join(append(texts, sentence(others, "Node %s is limping too.", "Nodes %s are limping too.")), " "))
}

func linksFailing(s *Status) string {
	var links []string
	for _, l := range s.Partitions.BadLinks {
		links = append(links, fmt.Sprintf("from %s to %s", l.From, l.To))
	}
	return sentence(links, "The link %s is cut or too slow.", "The links %s are cut or too slow.")
}
