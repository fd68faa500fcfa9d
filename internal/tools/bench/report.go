package bench

import (
	"fmt"
	"time"
)

// WindowSeconds is the span over which latency is judged during a surge or a fault.
const WindowSeconds = 5

// Report is the outcome of a run.
type Report struct {
	Workload string   `json:"workload"`
	Seed     uint64   `json:"seed"`
	Surge    Surge    `json:"surge"`
	Stages   []*Stage `json:"stages"`
}

// Stage is what was measured at one rate. Summary follows from the rest.
type Stage struct {
	Offered   int           `json:"offered_per_second"` // Zero for a closed loop.
	Started   time.Time     `json:"started"`
	Duration  time.Duration `json:"duration_ns"`
	Summary   Summary       `json:"summary"`
	Completed int64         `json:"completed"`
	Retries   int64         `json:"retries"`
	Failed    int64         `json:"failed"`
	Wrong     int64         `json:"wrong"`
	Examples  []string      `json:"examples,omitempty"`

	// These are of single attempts, and only where there was a Crowd.
	Admitted         Latency   `json:"admitted,omitzero"`
	Refused          Latency   `json:"refused,omitzero"`
	AdmittedBySecond []Latency `json:"admitted_by_second,omitempty"`

	ServerCPU     time.Duration `json:"server_cpu_ns"`
	GeneratorCPU  time.Duration `json:"generator_cpu_ns"`
	BytesWritten  int64         `json:"bytes_written"`
	PayloadBytes  int64         `json:"payload_bytes"`  // Of the rows, messages and blobs that were sent.
	ResidentBytes []int64       `json:"resident_bytes"` // Of all servers, each second.
	Seconds       []Second      `json:"seconds"`

	Trial *Trial `json:"experiment,omitempty"`
}

// Second describes the requests that were due in one second.
type Second struct {
	Rest, Hot [classCount]Histogram // Their waits, by class.
	Vitals    Vitals

	Slow    int64         `json:",omitempty"` // So many took over SlowAfter.
	Slowest []SlowRequest `json:",omitempty"` // At most maxSlowest of those, the slowest first. If there are none, the slowest of all.

	Background *Background `json:",omitempty"`
}

// Latency summarises some requests. Times are in milliseconds.
type Latency struct {
	Name     string  `json:"name"`
	Requests int64   `json:"requests"`
	P50      float64 `json:"p50_ms"`
	P99      float64 `json:"p99_ms"`
	P999     float64 `json:"p999_ms"`
	Worst    float64 `json:"worst_ms"`
	Target   float64 `json:"target_p99_ms,omitempty"`
}

// Summary has the figures that a stage is judged by.
type Summary struct {
	Rate          float64   `json:"requests_per_second"`
	All           Latency   `json:"all"`
	Hot           Latency   `json:"hot"`
	Rest          Latency   `json:"rest"`
	Classes       []Latency `json:"classes"`
	WorstSecond   float64   `json:"worst_second_p99_ms"`
	Gap           float64   `json:"gap_ms"` // The longest wait of any small request.
	WithinTargets bool      `json:"within_targets"`

	// These list the windows, by their first second, in which some class missed its target.
	HotMisses  []int `json:"hot_windows_over_target"`
	RestMisses []int `json:"rest_windows_over_target"`

	ServerMicros    float64 `json:"server_cpu_us_per_request"`
	GeneratorMicros float64 `json:"generator_cpu_us_per_request"`
}

type selector func(c class, hot bool) bool

func anyRequest(class, bool) bool        { return true }
func hotRequest(_ class, hot bool) bool  { return hot }
func restRequest(_ class, hot bool) bool { return !hot }
func smallRequest(c class, _ bool) bool  { return c != classBlobGet && c != classBlobPut }

func gather(seconds []Second, selected selector) Histogram {
	sum := Histogram{}
	for _, second := range seconds {
		for c := range classCount {
			if selected(c, false) {
				sum.add(second.Rest[c])
			}
			if selected(c, true) {
				sum.add(second.Hot[c])
			}
		}
	}
	return sum
}

func latency(name string, h Histogram) Latency {
	return Latency{Name: name, Requests: h.count(), P50: h.quantile(0.5), P99: h.quantile(0.99), P999: h.quantile(0.999), Worst: h.quantile(1)}
}

func byClass(seconds []Second, selected selector) (latencies []Latency, withinTargets bool) {
	withinTargets = true
	for wanted, about := range classes {
		l := latency(about.name, gather(seconds, func(c class, hot bool) bool { return c == class(wanted) && selected(c, hot) }))
		l.Target = about.targetMs
		if l.Requests > 0 {
			latencies = append(latencies, l)
			withinTargets = withinTargets && l.P99 <= l.Target
		}
	}
	return latencies, withinTargets
}

func missedWindows(seconds []Second, selected selector) []int {
	missed := []int{}
	for start := 0; start < len(seconds); start += WindowSeconds {
		if _, ok := byClass(seconds[start:min(start+WindowSeconds, len(seconds))], selected); !ok {
			missed = append(missed, start)
		}
	}
	return missed
}

func (s *Stage) span(from, to int) []Second {
	return s.Seconds[min(from, len(s.Seconds)):min(to, len(s.Seconds))]
}

// Between summarises the latencies of the requests that were due from one second until another.
func (s *Stage) Between(from, to int) Summary {
	seconds := s.span(from, to)
	sum := Summary{
		All:  latency("all", gather(seconds, anyRequest)),
		Hot:  latency("the hot depot or key", gather(seconds, hotRequest)),
		Rest: latency("the rest", gather(seconds, restRequest)),
		Gap:  gather(seconds, smallRequest).quantile(1),

		HotMisses: missedWindows(seconds, hotRequest), RestMisses: missedWindows(seconds, restRequest),
	}
	sum.Classes, sum.WithinTargets = byClass(seconds, anyRequest)
	for i := range seconds {
		sum.WorstSecond = max(sum.WorstSecond, gather(seconds[i:i+1], anyRequest).quantile(0.99))
	}
	return sum
}

func (s *Stage) summarize() {
	sum, completed := s.Between(0, len(s.Seconds)), float64(max(1, s.Completed))
	sum.Rate = float64(s.Completed) / s.Duration.Seconds()
	sum.ServerMicros = float64(s.ServerCPU.Microseconds()) / completed
	sum.GeneratorMicros = float64(s.GeneratorCPU.Microseconds()) / completed
	sum.WithinTargets = sum.WithinTargets && s.Failed+s.Wrong == 0
	s.Summary = sum
}

// Err is not nil if any answer was wrong, which voids the run, or if the servers did not follow an experiment.
func (r *Report) Err() error {
	for _, stage := range r.Stages {
		if stage.Wrong > 0 {
			return fmt.Errorf("%d answers were wrong, so the run is void", stage.Wrong)
		}
		if stage.Trial != nil && stage.Trial.Failure != "" {
			return fmt.Errorf("the switches were not measured: %s", stage.Trial.Failure)
		}
	}
	return nil
}
