package main

import "sync"

// A process is what the kernel says of one at some moment.
type process struct {
	id, parent      int
	cpuSeconds, mib float64
}

// A meter adds up what each job's processes use. It samples them, since the kernel
// tells a parent nothing of the nodes that were killed together with their own parent.
type meter struct {
	mu     sync.Mutex
	owners map[int]*usage // By process ID.
}

type usage struct {
	cpuSeconds map[int]float64 // By process ID.
	peakMiB    float64
}

func newMeter() *meter { return &meter{owners: map[int]*usage{}} }

// watch meters a process and its descendants until stop is called.
func (m *meter) watch(id int) (stop func() cost) {
	m.mu.Lock()
	defer m.mu.Unlock()
	u := &usage{cpuSeconds: map[int]float64{id: 0}}
	m.owners[id] = u
	return func() cost {
		m.mu.Lock()
		defer m.mu.Unlock()
		total := cost{mib: u.peakMiB}
		for id, seconds := range u.cpuSeconds {
			total.cpuSeconds += seconds
			if m.owners[id] == u {
				delete(m.owners, id)
			}
		}
		return total
	}
}

func (m *meter) sample() { m.add(processes()) }

func (m *meter) add(all []process) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for found := true; found; {
		found = false
		for _, p := range all {
			if m.owners[p.id] == nil && m.owners[p.parent] != nil {
				m.owners[p.id], found = m.owners[p.parent], true
			}
		}
	}
	mib := map[*usage]float64{}
	for _, p := range all {
		if u := m.owners[p.id]; u != nil {
			mib[u] += p.mib
			u.cpuSeconds[p.id], u.peakMiB = p.cpuSeconds, max(u.peakMiB, mib[u])
		}
	}
}
