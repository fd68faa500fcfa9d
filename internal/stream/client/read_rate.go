package client

import (
	"sync"
	"time"
)

// rateDecay is what each slower read leaves of a peak, which so halves in about twenty of them.
const rateDecay = 0.97

// peakRate estimates how fast this node's link receives, from the quickest of its recent reads. Queues, disks
// and round trips only slow a read, so the link is at least that fast.
type peakRate struct {
	mu             sync.Mutex
	bytesPerSecond float64 // Zero until a read has been observed.
}

// observe ignores a short read, whose time is mostly its round trip.
func (p *peakRate) observe(bytes int, took time.Duration) {
	if bytes < bulkReadBytes {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.bytesPerSecond = max(rateDecay*p.bytesPerSecond, float64(bytes)/max(took, time.Microsecond).Seconds())
}

// timeFor is zero while the rate is unknown.
func (p *peakRate) timeFor(bytes int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.bytesPerSecond == 0 {
		return 0
	}
	return time.Duration(float64(bytes) / p.bytesPerSecond * float64(time.Second))
}
