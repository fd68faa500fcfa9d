// Package load measures what requests cost a range, and samples the keys that cause it. The balancer splits and moves ranges by that.
package load

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// What requests cost their owner, roughly. Only the proportions matter: unlike
// a measurement, this does not change when the server is overloaded.
const (
	RequestCost  = 20 * time.Microsecond
	commitCost   = 10 * time.Microsecond
	rowReadCost  = time.Microsecond
	rowWriteCost = 3 * time.Microsecond
	byteCost     = time.Nanosecond
)

const (
	loadWindow       = time.Second
	samplesPerSecond = 400
	maxSamples       = 512
	maxSampleAge     = 2 * time.Second

	// Samples from before a surge are reported only to make up this many.
	minReportedSamples = maxSamples / 4

	// Callers choose the keys that are sampled, which need not exist, and ranges are split at
	// them. These bound what a caller can put in the range map, and in a heartbeat.
	maxSampleBytes         = 1 << 10
	maxReportedSampleBytes = 64 << 10

	// A surge is reported at its own rate, and not averaged with the calm before it. It is
	// surgeFactor times that calm, and at least minSurgeRequests, which chance is not.
	surgeFactor      = 3
	minSurgeRequests = 100

	// A range that has had more than this, in a second or since its last report, ends its server's rest from heartbeats.
	CalmRequests, CalmBytes = 25, 128 << 10

	// maxSamplesPerRequest keeps one huge request from displacing all the others.
	maxSamplesPerRequest = maxSamples / 16
)

// Usage is what one request did.
type Usage struct {
	RowsRead, RowsWritten, Bytes int
	Scan                         interface{ Reached() []byte } // Its last, unless it has read many rows.
}

// Scanned is what a short scan that began at boundary covered, if that is more than one partition key.
func (u Usage) Scanned(boundary []byte) *keys.Interval {
	if u.Scan == nil {
		return nil
	}
	covered := keys.Interval{Start: boundary, End: keys.Shorten(u.Scan.Reached(), maxSampleBytes)}
	if !covered.EndsAfter(keys.AfterPartition(boundary)) {
		return nil
	}
	return &keys.Interval{Start: bytes.Clone(boundary), End: covered.End}
}

func (u Usage) cost() time.Duration {
	cost := RequestCost + time.Duration(u.RowsRead)*rowReadCost + time.Duration(u.Bytes)*byteCost
	if u.RowsWritten > 0 {
		cost += commitCost + time.Duration(u.RowsWritten)*rowWriteCost
	}
	return cost
}

// loadTotals are running totals, as they stood at one time.
type loadTotals struct {
	at              time.Duration
	requests, bytes int64
	cost            time.Duration
}

// secondsSince is the span over which to take a rate. A late heartbeat may be followed at once
// by the next, and so short a span would say nothing.
func (t loadTotals) secondsSince(then loadTotals) float64 {
	return max(t.at-then.at, partition.HeartbeatInterval/2).Seconds()
}

// surged reports whether requests came far faster from b to c than from a to b.
func surged(a, b, c loadTotals) bool {
	before, after := b.requests-a.requests, c.requests-b.requests
	return after >= minSurgeRequests && float64(after)*(b.at-a.at).Seconds() > surgeFactor*float64(before)*c.secondsSince(b)
}

type loadSample struct {
	at       time.Duration
	boundary []byte
	scanned  *keys.Interval
	requests float64 // How many requests like its own the sample stands for.
}

// Meter measures a range's load, and samples the keys that cause it.
type Meter struct {
	OnLoad func() // If set, it is called for each request beyond a calm load. It must not block.

	mu      sync.Mutex
	totals  loadTotals
	history []loadTotals // Oldest first, reaching back about loadWindow.

	costPerSample time.Duration // A key is sampled each time this much cost has built up.
	unsampled     time.Duration
	samples       []loadSample // A ring once it is full, with the first at oldest.
	oldest        int
	surgedAt      time.Duration // The keys from before this may not be where the load now falls.
	startedAt     time.Duration
}

func (m *Meter) Start(now time.Duration) {
	m.history, m.costPerSample, m.startedAt = []loadTotals{{at: now}}, RequestCost, now
}

func (m *Meter) Charge(key []byte, u Usage, now time.Duration) {
	cost := u.cost()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.totals.requests++
	m.totals.bytes += int64(u.Bytes)
	m.totals.cost += cost
	if m.OnLoad != nil {
		reported := m.history[len(m.history)-1]
		if m.totals.requests-reported.requests > CalmRequests || m.totals.bytes-reported.bytes > CalmBytes {
			m.OnLoad()
		}
	}
	m.unsampled = min(m.unsampled+cost, m.costPerSample*maxSamplesPerRequest)
	for ; m.unsampled >= m.costPerSample; m.unsampled -= m.costPerSample {
		m.sample(keys.Shorten(keys.Boundary(key), maxSampleBytes), u, now)
	}
}

func (m *Meter) sample(boundary []byte, u Usage, now time.Duration) {
	requests := max(float64(m.costPerSample)/float64(u.cost()), 1.0/maxSamplesPerRequest)
	if len(m.samples) < maxSamples {
		m.samples = append(m.samples, loadSample{now, bytes.Clone(boundary), u.Scanned(boundary), requests})
		return
	}
	slot := &m.samples[m.oldest]
	*slot = loadSample{now, append(slot.boundary[:0], boundary...), u.Scanned(boundary), requests}
	m.oldest = (m.oldest + 1) % maxSamples
}

// Fill puts the rates of the last loadWindow in a report, and suits the sampling to them.
func (m *Meter) Fill(report *partition.RangeReport, now time.Duration, withSamples bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for len(m.history) > 1 && now-m.history[1].at >= loadWindow {
		m.history = m.history[1:]
	}
	m.totals.at = now
	if last := len(m.history) - 1; surged(m.history[0], m.history[last], m.totals) {
		m.history = m.history[last:]
	}
	then := m.history[0]
	m.history = append(m.history, m.totals)

	seconds := m.totals.secondsSince(then)
	report.RequestsPerSecond = float64(m.totals.requests-then.requests) / seconds
	report.BytesPerSecond = float64(m.totals.bytes-then.bytes) / seconds
	report.Load = (m.totals.cost - then.cost).Seconds() / seconds
	m.costPerSample = max(RequestCost, time.Duration(report.Load*float64(time.Second))/samplesPerSecond)

	if withSamples {
		m.addSamples(report, now)
	}
}

func (m *Meter) NoteSurge(began time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.surgedAt = began
}

// addSamples gives a report the latest samples that fit in it.
func (m *Meter) addSamples(report *partition.RangeReport, now time.Duration) {
	for i, bytesLeft := len(m.samples)-1, maxReportedSampleBytes; i >= 0 && bytesLeft > 0; i-- {
		sample := m.samples[(m.oldest+i)%len(m.samples)]
		if now-sample.at > maxSampleAge || sample.at < m.surgedAt && len(report.Samples) >= minReportedSamples {
			break
		}
		report.Samples, bytesLeft = append(report.Samples, bytes.Clone(sample.boundary)), bytesLeft-len(sample.boundary)
		if sample.scanned != nil {
			report.Scans = append(report.Scans, *sample.scanned)
		}
	}
	slices.Reverse(report.Samples)
	slices.Reverse(report.Scans)
}

// RequestCount is how many requests have been charged.
func (m *Meter) RequestCount() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.totals.requests
}
