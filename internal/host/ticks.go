package host

// Ticks say how some processors have spent their time, in the kernel's units. Stolen time is what a hypervisor gave to others.
type Ticks struct{ Busy, Idle, Stolen int64 }

// Since leaves out what had been spent by an earlier reading.
func (t Ticks) Since(earlier Ticks) Ticks {
	return Ticks{t.Busy - earlier.Busy, t.Idle - earlier.Idle, t.Stolen - earlier.Stolen}
}

// Add sums two readings.
func (t Ticks) Add(other Ticks) Ticks {
	return Ticks{t.Busy + other.Busy, t.Idle + other.Idle, t.Stolen + other.Stolen}
}

// BusyShare is the share of all the time that was used.
func (t Ticks) BusyShare() float64 { return t.share(t.Busy) }

// StolenShare is the share of all the time that was stolen.
func (t Ticks) StolenShare() float64 { return t.share(t.Stolen) }

// Stolen returns a function that gives the share of the machine's time that has been stolen since
// it was last called. The function is not safe for concurrent use.
func Stolen() func() float64 {
	last := ReadTicks()
	return func() float64 {
		earlier := last
		last = ReadTicks()
		return min(max(last.Since(earlier).StolenShare(), 0), 1) // A migration may set the counters back.
	}
}

func (t Ticks) share(part int64) float64 {
	return float64(part) / float64(max(1, t.Busy+t.Idle+t.Stolen))
}
