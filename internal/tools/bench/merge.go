package bench

import (
	"cmp"
	"errors"
	"slices"
)

// Merge combines the reports of generators that ran together, and leaves them as they are.
func Merge(reports []*Report) (*Report, error) {
	merged := reports[0].copy()
	for _, other := range reports[1:] {
		alike := func(a, b *Stage) bool { return a.Offered == b.Offered && len(a.Seconds) == len(b.Seconds) }
		if other.Seed != merged.Seed || !slices.EqualFunc(merged.Stages, other.Stages, alike) {
			return nil, errors.New("the reports are not of the same run")
		}
		for i, stage := range merged.Stages {
			stage.absorb(other.Stages[i])
		}
	}
	for _, stage := range merged.Stages {
		stage.summarize()
	}
	return merged, nil
}

// copy shares nothing that absorb changes.
func (r Report) copy() *Report {
	r.Stages = slices.Clone(r.Stages)
	for i, stage := range r.Stages {
		own := *stage
		own.Seconds, own.Examples = slices.Clone(own.Seconds), slices.Clone(own.Examples)
		r.Stages[i] = &own
	}
	return &r
}

// absorb keeps the servers' figures as they are, since each generator that can
// see the servers sees all of them.
func (s *Stage) absorb(other *Stage) {
	s.Completed += other.Completed
	s.Retries += other.Retries
	s.PayloadBytes += other.PayloadBytes
	s.Failed += other.Failed
	s.Wrong += other.Wrong
	s.GeneratorCPU += other.GeneratorCPU
	s.Examples = append(s.Examples, other.Examples...)[:min(maxExamples, len(s.Examples)+len(other.Examples))]
	for i := range s.Seconds {
		for c := range classCount {
			s.Seconds[i].Rest[c] = Histogram{}.add(s.Seconds[i].Rest[c]).add(other.Seconds[i].Rest[c])
			s.Seconds[i].Hot[c] = Histogram{}.add(s.Seconds[i].Hot[c]).add(other.Seconds[i].Hot[c])
		}
		s.Seconds[i].Vitals = s.Seconds[i].Vitals.beside(other.Seconds[i].Vitals)
		s.Seconds[i].Slow += other.Seconds[i].Slow
		s.Seconds[i].Slowest = slowestOf(slices.Concat(s.Seconds[i].Slowest, other.Seconds[i].Slowest), keptOf(s.Seconds[i].Slow))
		s.Seconds[i].Background = cmp.Or(s.Seconds[i].Background, other.Seconds[i].Background)
	}
}
