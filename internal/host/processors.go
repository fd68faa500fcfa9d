package host

import "runtime/metrics"

// Processors asks Go's scheduler how busy it is, which takes a few microseconds. It is not safe for concurrent use.
type Processors struct{ samples []metrics.Sample }

// AnyIdle reports whether a goroutine that became ready now would have a processor to itself.
func (p *Processors) AnyIdle() bool {
	running, runnable, processors := p.read()
	return running+runnable < processors
}

// AreBacklogged reports whether as many goroutines wait for the processors as there are of those.
func (p *Processors) AreBacklogged() bool {
	_, runnable, processors := p.read()
	return runnable >= processors
}

func (p *Processors) read() (running, runnable, processors uint64) {
	if p.samples == nil {
		p.samples = []metrics.Sample{
			{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/gomaxprocs:threads"},
		}
	}
	metrics.Read(p.samples)
	return p.samples[0].Value.Uint64(), p.samples[1].Value.Uint64(), p.samples[2].Value.Uint64()
}
