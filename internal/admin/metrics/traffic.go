package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"strake/internal/admin/usage"
	"strake/internal/traffic"
)

// outcomes divides requests by their status.
func outcomes[N uint64 | float64](all, refused, denied, busy, failed N) map[string]N {
	return map[string]N{"ok": all - min(all, refused+busy+failed), "refused": refused - min(refused, denied), "denied": denied, "busy": busy, "failed": failed}
}

// histogram has the bound of every step-th bucket.
func (s sink) histogram(name, help string, t *traffic.Stats, step int, labelled ...labels) {
	buckets, below := map[float64]uint64{}, uint64(0)
	for i, n := range t.Latency[:traffic.LatencyBuckets-1] {
		below += n
		if i%step == step-1 {
			buckets[traffic.LatencyBound(i).Seconds()] = below
		}
	}
	desc, values := describe(name, help, labelled)
	s <- prometheus.MustNewConstHistogram(desc, t.Requests, t.LatencySum.Seconds(), buckets, values...)
}

func (s sink) requests(name, help string, t *traffic.Stats, whose labels) {
	for outcome, n := range outcomes(t.Requests, t.Refused, t.Denied, t.Busy, t.Failed) {
		s.counter(name, help, float64(n), whose, labels{"outcome": outcome})
	}
}

func (s sink) traffic(totals traffic.Totals) {
	for _, row := range totals.Operations {
		operation := labels{"service": row.Name.Service, "operation": row.Name.Operation}
		s.requests("operation_requests", "Requests answered, by operation. Denied is 401 or 403, and refused is any other 4xx.", &row.Stats, operation)
		s.histogram("operation_duration_seconds", "Latency, by operation.", &row.Stats, 1, operation)
	}
	for _, row := range totals.Accounts {
		account := labels{"account": row.Name.Account}
		s.requests("account_requests", "Requests answered, by account, with the same outcomes as an operation's.", &row.Stats, account)
		s.histogram("account_duration_seconds", "Latency, by account.", &row.Stats, 2, account)
		s.counter("account_request_bytes", "Bytes of request bodies, by account.", float64(row.Stats.BytesIn), account)
		s.counter("account_response_bytes", "Bytes of response bodies, by account.", float64(row.Stats.BytesOut), account)
	}
}

func (s sink) usage(u *usage.Usage) {
	for _, l := range u.Accounts {
		account := labels{"account": l.Account}
		s.gauge("cluster_account_full", "Whether the account holds more than it may, so that its writes are refused.", oneIf(l.Full), account)
		if l.QuotaBytes > 0 {
			s.gauge("cluster_account_quota_bytes", "The account's quota, if it has been given one.", float64(l.QuotaBytes), account)
		}
		if l.StoredBytes != nil {
			s.gauge("cluster_account_stored_bytes", "What the account holds, counting one copy.", float64(*l.StoredBytes), account)
		}
	}
	for _, l := range u.Resources {
		resource := labels{"account": l.Account, "service": l.Service, "name": l.Resource}
		for outcome, rate := range outcomes(l.Requests, l.Refused, l.Denied, l.Busy, l.Failed) {
			if !l.Unrated {
				s.gauge("cluster_resource_requests_per_second", "The last minute's rate, for the busiest containers, tables and queues.", rate, resource, labels{"outcome": outcome})
			}
		}
		if l.Requests > 0 {
			s.gauge("cluster_resource_p99_seconds", "The last minute's 99th percentile of latency, for the busiest of each.", l.P99Millis/1000, resource)
		}
		if l.StoredBytes != nil {
			s.gauge("cluster_resource_stored_bytes", "What each of the busiest holds, counting one copy.", float64(*l.StoredBytes), resource)
		}
		if l.Backlog != nil {
			queue := labels{"account": l.Account, "name": l.Resource}
			s.gauge("cluster_queue_messages", "Messages in each of the busiest queues, visible or not.", float64(l.Backlog.Messages), queue)
			s.gauge("cluster_queue_oldest_message_seconds", "The age of the oldest of them.", l.Backlog.OldestSeconds, queue)
		}
	}
}
