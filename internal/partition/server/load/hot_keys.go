package load

import (
	"cmp"
	"slices"
	"time"

	"strake/internal/partition"
)

// A key is listed as hot only if it was sampled this lately, and this often.
const (
	hotKeyAge        = 5 * time.Second
	minHotKeySamples = 3
)

// HotKeys estimates rates of requests. Keys are sampled by cost, so each sample counts for as many requests as it stands for.
func (m *Meter) HotKeys(now time.Duration) (hot []partition.HotKey) {
	type tally struct {
		samples  int
		requests float64
	}
	tallies := map[string]tally{}
	m.mu.Lock()
	since := max(now-hotKeyAge, m.startedAt)
	if len(m.samples) == maxSamples {
		since = max(since, m.samples[m.oldest].at)
	}
	for _, sample := range m.samples {
		if t := tallies[string(sample.boundary)]; sample.at > since {
			tallies[string(sample.boundary)] = tally{t.samples + 1, t.requests + sample.requests}
		}
	}
	m.mu.Unlock()
	for boundary, t := range tallies {
		if t.samples >= minHotKeySamples && now > since {
			hot = append(hot, partition.HotKey{Boundary: []byte(boundary), RequestsPerSecond: t.requests / (now - since).Seconds()})
		}
	}
	slices.SortFunc(hot, func(a, b partition.HotKey) int { return cmp.Compare(b.RequestsPerSecond, a.RequestsPerSecond) })
	return hot[:min(len(hot), partition.MaxHotKeys)]
}
