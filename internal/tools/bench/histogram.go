package bench

import (
	"math/bits"
	"sync/atomic"
	"time"
)

// Buckets are one microsecond wide at first, and then about 3% of their value.
const (
	precisionBits = 5
	bucketCount   = 24 << precisionBits // Enough for four minutes.
)

func bucketOf(wait time.Duration) int {
	micros := uint64(max(0, wait.Microseconds()))
	shift := max(0, bits.Len64(micros)-precisionBits-1)
	return min(shift<<precisionBits+int(micros>>shift), bucketCount-1)
}

// upperBound is the least wait beyond a bucket, so figures err on the slow side.
func upperBound(bucket int) time.Duration {
	shift := max(0, bucket>>precisionBits-1)
	return time.Duration(bucket-shift<<precisionBits+1) << shift * time.Microsecond
}

// liveHistogram counts waits from many goroutines, without a lock.
type liveHistogram [bucketCount]atomic.Uint32

func (h *liveHistogram) snapshot() Histogram {
	counts := Histogram{}
	for bucket := range h {
		if n := h[bucket].Load(); n > 0 {
			counts[bucket] = int64(n)
		}
	}
	return counts
}

// Histogram counts waits by bucket. Those of several generators add up exactly.
type Histogram map[int]int64

func (h Histogram) add(other Histogram) Histogram {
	for bucket, n := range other {
		h[bucket] += n
	}
	return h
}

func (h Histogram) count() (total int64) {
	for _, n := range h {
		total += n
	}
	return total
}

// quantile is in milliseconds.
func (h Histogram) quantile(q float64) float64 {
	rank := q * float64(h.count())
	var seen int64
	for bucket := range bucketCount {
		seen += h[bucket]
		if seen > 0 && float64(seen) >= rank {
			return float64(upperBound(bucket).Microseconds()) / 1000
		}
	}
	return 0
}

// smoothQuantile is quantile for waits that are spread evenly within their buckets, so it shows changes smaller than a bucket.
func (h Histogram) smoothQuantile(q float64) float64 {
	rank := q * float64(h.count())
	for bucket := range bucketCount {
		if n := float64(h[bucket]); n < rank {
			rank -= n
		} else if n > 0 {
			from, to := time.Duration(0), upperBound(bucket)
			if bucket > 0 {
				from = upperBound(bucket - 1)
			}
			return (float64(from) + rank/n*float64(to-from)) / float64(time.Millisecond)
		}
	}
	return 0
}
