// Package usage says who uses a cluster: the requests, the refusals, the latency and the space of each account, and
// of the busiest containers, tables and queues. The leading coordinator collects it for the dashboard and the metrics.
//
// Invariants:
//  1. Nothing is asked of any node unless somebody asks for a Usage.
//  2. Every list but those of the operations and the nodes has a fixed bound.
//  3. A figure that could not be had is absent, and never zero.
package usage

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"strake/internal/admin"
	"strake/internal/object/account"
	"strake/internal/traffic"
)

// A Usage lists so many accounts, and so many of each service's resources. As many more queues are listed for their backlog.
const (
	MaxAccounts  = 100
	MaxResources = 10
	MaxLargest   = 20
)

// startsApart is how far apart the front-ends of a cluster may begin, when they are started together.
const startsApart = 5 * time.Second

// Usage is the traffic of about the last minute. Each list has the busiest, or the slowest, first.
type Usage struct {
	Accounts   []Line `json:"accounts"`
	Resources  []Line `json:"resources"`
	Operations []Line `json:"operations"`
	Nodes      []Line `json:"nodes"` // By the front-end that took the request.

	Largest *Largest `json:"largest,omitempty"` // Nil until the first weighing has ended.

	UnlistedAccounts int      `json:"unlisted_accounts"`
	Silent           []string `json:"silent"`              // The front-ends whose traffic is missing.
	Restarted        []string `json:"restarted,omitempty"` // Those that began well after the others, so that their earlier traffic is missing.

	Slowest        []traffic.Record `json:"slowest"`
	SlowestEarlier []traffic.Record `json:"slowest_earlier"` // As in traffic.Report.
}

// Line describes an account, a resource, an operation or a node.
type Line struct {
	traffic.Name
	Node string `json:"node,omitempty"`

	// These are rates, a second. They count what the fields of traffic.Stats do.
	Requests float64 `json:"requests_per_second"`
	Refused  float64 `json:"refused_per_second"`
	Denied   float64 `json:"denied_per_second"`
	Busy     float64 `json:"busy_per_second"`
	Failed   float64 `json:"failed_per_second"`
	Bytes    float64 `json:"bytes_per_second,omitempty"` // A resource has none.

	P50Millis float64 `json:"p50,omitempty"`
	P99Millis float64 `json:"p99,omitempty"`

	StoredBytes *int64 `json:"stored_bytes,omitempty"` // An estimate, which counts one copy.

	// These are for an account.
	QuotaBytes int64 `json:"quota_bytes,omitempty"`
	Full       bool  `json:"full,omitempty"`

	Backlog *Backlog `json:"backlog,omitempty"` // For a queue.
	Unrated bool     `json:"unrated,omitempty"` // It is listed for its backlog alone, and its rates are not known.

	sum traffic.Stats
}

// Backlog is queue.Backlog with names for JSON.
type Backlog struct {
	Messages      int64   `json:"messages"`
	OldestSeconds float64 `json:"oldest_seconds"`
}

// add counts what one front-end has seen over a span of time.
func (l *Line) add(s *traffic.Stats, span time.Duration) {
	rate := func(n uint64) float64 { return float64(n) / span.Seconds() }
	l.Requests += rate(s.Requests)
	l.Refused += rate(s.Refused)
	l.Denied += rate(s.Denied)
	l.Busy += rate(s.Busy)
	l.Failed += rate(s.Failed)
	l.Bytes += rate(s.BytesIn + s.BytesOut)
	l.sum.Add(s)
}

func (l *Line) withQuantiles() Line {
	l.P50Millis, l.P99Millis = traffic.Millis(l.sum.Quantile(0.5)), traffic.Millis(l.sum.Quantile(0.99))
	return *l
}

// table gathers lines by name.
type table map[traffic.Name]*Line

func (t table) line(name traffic.Name) *Line {
	if t[name] == nil {
		t[name] = &Line{Name: name}
	}
	return t[name]
}

func (t table) add(rows []traffic.Row, span time.Duration) {
	for i := range rows {
		t.line(rows[i].Name).add(&rows[i].Stats, span)
	}
}

// ranked lists the lines. Full accounts come first, then the busiest, and then the largest.
func (t table) ranked() []Line {
	rank := func(l *Line) (full int, stored int64) {
		if l.Full {
			full = 1
		}
		if l.StoredBytes != nil {
			stored = *l.StoredBytes
		}
		return full, stored
	}
	lines := make([]Line, 0, len(t))
	for _, l := range slices.SortedFunc(maps.Values(t), func(a, b *Line) int {
		aFull, aStored := rank(a)
		bFull, bStored := rank(b)
		return cmp.Or(bFull-aFull, cmp.Compare(b.Requests, a.Requests), cmp.Compare(bStored, aStored), a.Name.Compare(b.Name))
	}) {
		lines = append(lines, l.withQuantiles())
	}
	return lines
}

// commonSpan is the least time over which a rate may be added to others. A front-end that has just started has taken its
// clients from the rest, whose rates still include those.
func commonSpan(reports []admin.Answer[traffic.Report]) (span time.Duration) {
	for _, answer := range reports {
		span = max(span, answer.Value.Span)
	}
	return min(span, traffic.Window)
}

// boundQuantiles keeps the estimates, which come from wide buckets, from exceeding the slowest request.
func (u *Usage) boundQuantiles(lists ...[]Line) {
	for _, lines := range lists {
		for i := 0; i < len(lines) && len(u.Slowest) > 0; i++ {
			lines[i].P50Millis, lines[i].P99Millis = min(lines[i].P50Millis, u.Slowest[0].Millis), min(lines[i].P99Millis, u.Slowest[0].Millis)
		}
	}
}

// Merge adds up the front-ends' reports.
func Merge(reports []admin.Answer[traffic.Report]) *Usage {
	u, resources, operations := new(Usage), table{}, table{}
	least := commonSpan(reports)
	for _, answer := range reports {
		report, node := answer.Value, Line{Node: answer.Node}
		if answer.Err != nil {
			u.Silent = append(u.Silent, answer.Node)
			continue
		}
		if report.Span < least-startsApart {
			u.Restarted = append(u.Restarted, answer.Node)
		}
		resources.add(report.Resources, max(report.Span, least))
		operations.add(report.Operations, max(report.Span, least))
		for _, row := range report.Operations {
			node.add(&row.Stats, report.Span)
		}
		u.Nodes = append(u.Nodes, node.withQuantiles())
		u.Slowest = traffic.Slowest(append(u.Slowest, report.Slowest...), traffic.MaxSlowest)
		u.SlowestEarlier = traffic.Slowest(append(u.SlowestEarlier, report.SlowestEarlier...), traffic.MaxSlowest)
	}
	slices.SortStableFunc(u.Nodes, func(a, b Line) int { return cmp.Compare(b.P99Millis, a.P99Millis) })
	u.Operations = operations.ranked()
	u.setAccounts(reports, space{}, nil)
	listed := map[string]int{}
	for _, l := range resources.ranked() {
		if listed[l.Service] < MaxResources {
			listed[l.Service]++
			u.Resources = append(u.Resources, l)
		}
	}
	u.boundQuantiles(u.Nodes, u.Operations, u.Resources)
	return u
}

// setAccounts lists the accounts that have had traffic, hold anything or have limits.
func (u *Usage) setAccounts(reports []admin.Answer[traffic.Report], weighed space, limits map[string]account.Limit) {
	known, least := weighed.accountLines(limits), commonSpan(reports)
	for _, answer := range reports {
		known.add(answer.Value.Accounts, max(answer.Value.Span, least))
	}
	for _, l := range known {
		l.StoredBytes = weighed.ofAccount(l.Account)
	}
	u.Accounts, u.UnlistedAccounts = known.ranked()[:min(len(known), MaxAccounts)], max(0, len(known)-MaxAccounts)
	u.boundQuantiles(u.Accounts)
}
