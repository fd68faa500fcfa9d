package traffic

import (
	"cmp"
	"math/bits"
	"net/http"
	"slices"
	"time"
)

// LatencyBuckets is the number of buckets in a histogram of latency. Each is
// twice as wide as the one before, and the last has no upper bound.
const LatencyBuckets = 18

const firstBucket = 125 * time.Microsecond

// LatencyBound is the time below which lie all the requests in a bucket.
func LatencyBound(bucket int) time.Duration { return firstBucket << bucket }

// LatencyBucket is the bucket that counts a time.
func LatencyBucket(took time.Duration) int {
	return min(bits.Len64(uint64(took/firstBucket)), LatencyBuckets-1)
}

// Stats counts requests.
type Stats struct {
	Requests uint64 `cbor:"Requests"`
	Refused  uint64 `cbor:"Refused"` // 4xx.
	Busy     uint64 `cbor:"Busy"`    // 503.
	Failed   uint64 `cbor:"Failed"`  // Any other 5xx.

	Denied uint64 `cbor:"Denied,omitempty"` // Those of the refused that got 401 or 403.

	// Of bodies.
	BytesIn  uint64 `cbor:"BytesIn"`
	BytesOut uint64 `cbor:"BytesOut"`

	// Latency runs from a request's headers to the start of its response.
	Latency    [LatencyBuckets]uint64 `cbor:"Latency"`
	LatencySum time.Duration          `cbor:"LatencySum"`
}

// count adds n like requests.
func (s *Stats) count(n uint64, status int, took time.Duration) {
	switch {
	case status < http.StatusBadRequest:
	case status == http.StatusServiceUnavailable:
		s.Busy += n
	case status >= http.StatusInternalServerError:
		s.Failed += n
	case status == http.StatusUnauthorized || status == http.StatusForbidden:
		s.Denied += n
		fallthrough
	default:
		s.Refused += n
	}
	s.Requests += n
	s.Latency[LatencyBucket(took)] += n
	s.LatencySum += time.Duration(n) * took
}

func (s *Stats) countBytes(in, out int64) {
	s.BytesIn += uint64(in)
	s.BytesOut += uint64(out)
}

// Add counts the requests of other too.
func (s *Stats) Add(other *Stats) {
	s.Requests += other.Requests
	s.Refused += other.Refused
	s.Busy += other.Busy
	s.Failed += other.Failed
	s.Denied += other.Denied
	s.BytesIn += other.BytesIn
	s.BytesOut += other.BytesOut
	s.LatencySum += other.LatencySum
	for i, n := range other.Latency {
		s.Latency[i] += n
	}
}

// Since returns what has been counted after an earlier reading. It reports false if the counting has begun again.
func (s Stats) Since(then Stats) (_ Stats, ok bool) {
	ok = true
	less := func(now, then uint64) uint64 {
		ok = ok && now >= then
		return now - then
	}
	s.Requests, s.Refused, s.Denied = less(s.Requests, then.Requests), less(s.Refused, then.Refused), less(s.Denied, then.Denied)
	s.Busy, s.Failed = less(s.Busy, then.Busy), less(s.Failed, then.Failed)
	s.BytesIn, s.BytesOut = less(s.BytesIn, then.BytesIn), less(s.BytesOut, then.BytesOut)
	s.LatencySum -= then.LatencySum
	for i, n := range then.Latency {
		s.Latency[i] = less(s.Latency[i], n)
	}
	return s, ok
}

// Quantile estimates the latency below which that fraction of the requests lie. It is 0 if there were none.
func (s *Stats) Quantile(q float64) time.Duration {
	rank, lower := q*float64(s.Requests), time.Duration(0)
	for i, n := range s.Latency {
		upper := LatencyBound(i)
		if n > 0 && rank <= float64(n) {
			return lower + time.Duration(float64(upper-lower)*rank/float64(n))
		}
		rank, lower = rank-float64(n), upper
	}
	return 0
}

// SlowestAtLeast is a latency that the slowest request is sure to have reached.
func (s *Stats) SlowestAtLeast() (least time.Duration) {
	rest, lower := s.LatencySum, time.Duration(0)
	for i, n := range s.Latency {
		if n > 0 { // If this bucket is the last, its requests took at least the rest of the time.
			least = max(lower, rest/time.Duration(n))
		}
		lower = LatencyBound(i)
		rest -= time.Duration(n) * lower
	}
	return least
}

// Name says which requests are meant. A field that is empty stands for all.
type Name struct {
	Service   string `cbor:"Service,omitempty" json:"service,omitempty"`
	Operation string `cbor:"Operation,omitempty" json:"operation,omitempty"`
	Account   string `cbor:"Account,omitempty" json:"account,omitempty"`
	Resource  string `cbor:"Resource,omitempty" json:"resource,omitempty"` // A container, a table or a queue.
}

// Compare orders names.
func (n Name) Compare(other Name) int {
	return cmp.Or(cmp.Compare(n.Account, other.Account), cmp.Compare(n.Service, other.Service),
		cmp.Compare(n.Resource, other.Resource), cmp.Compare(n.Operation, other.Operation))
}

// Row counts the requests of one name.
type Row struct {
	Name  Name  `cbor:"Name"`
	Stats Stats `cbor:"Stats"`
}

// Tally adds requests up by name.
type Tally map[Name]*Stats

// Of returns a name's counts, for adding to.
func (t Tally) Of(name Name) *Stats {
	if t[name] == nil {
		t[name] = new(Stats)
	}
	return t[name]
}

// Busiest lists the names that have had requests, the busiest first, and at most so many of each service.
func (t Tally) Busiest(most int) (rows []Row) {
	for name, stats := range t {
		if stats.Requests > 0 {
			rows = append(rows, Row{name, *stats})
		}
	}
	slices.SortFunc(rows, func(a, b Row) int {
		if a.Stats.Requests != b.Stats.Requests {
			return cmp.Compare(b.Stats.Requests, a.Stats.Requests)
		}
		return a.Name.Compare(b.Name)
	})
	listed := map[string]int{}
	return slices.DeleteFunc(rows, func(row Row) bool {
		listed[row.Name.Service]++
		return listed[row.Name.Service] > most
	})
}
