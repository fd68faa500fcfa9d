package partition

import "time"

// Skew is how far a tenant's run time is ahead of its cluster's. Rows hold their timers in run time, and reach a second site
// unchanged. So that site gives the tenant the run time of the first, and keeps the skew when it is promoted.
//
// Ranges keep it as a minimum version, so a later one prevails, and splits and merges inherit it.
type Skew struct {
	Change uint32        `cbor:"Change"` // It rises with each new skew.
	By     time.Duration `cbor:"By"`     // In whole steps.
}

// SkewScope, followed by a tenant's name, is the scope of its Skew.
const SkewScope = "$skew/"

// The low bits of a version count steps, for 68 years either way. The rest outlast a change in each second for 17 years.
const skewStep, skewBits, skewBias = 125 * time.Millisecond, 35, 1 << 34

// Then returns the next skew.
func (s Skew) Then(by time.Duration) Skew { return Skew{s.Change + 1, by.Round(skewStep)} }

// Guard is the minimum version that puts the skew in force.
func (s Skew) Guard(tenant string) Guard {
	return Guard{SkewScope + tenant, uint64(s.Change)<<skewBits | uint64(min(max(s.By/skewStep, -skewBias), skewBias-1)+skewBias)}
}

// SkewOf reverses Skew.Guard. It returns the zero Skew for a scope that has no version.
func SkewOf(version uint64) Skew {
	if version == 0 {
		return Skew{}
	}
	return Skew{uint32(version >> skewBits), time.Duration(int64(version&(1<<skewBits-1))-skewBias) * skewStep}
}
