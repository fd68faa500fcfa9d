package host

import (
	"runtime/metrics"
	"time"
)

// SchedulingDelay returns a function that gives the mean time for which this process's
// goroutines have waited for a processor since it was last called. That counts the
// waits of their threads too, so it shows a shortage of processors whoever causes it.
// The function is not safe for concurrent use.
func SchedulingDelay() func() time.Duration {
	sample := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	var waits uint64
	var waited float64
	return func() time.Duration {
		earlierWaits, earlierWaited := waits, waited
		metrics.Read(sample)
		waits, waited = 0, 0
		histogram := sample[0].Value.Float64Histogram()
		for i, count := range histogram.Counts {
			waits, waited = waits+count, waited+float64(count)*max(0, histogram.Buckets[i])
		}
		return time.Duration((waited - earlierWaited) / float64(max(1, waits-earlierWaits)) * float64(time.Second))
	}
}
