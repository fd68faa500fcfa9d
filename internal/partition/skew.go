package partition

import "time"

// Skew is how far a tenant's run time is ahead of its cluster's. Rows hold their timers in run time, and reach a second site
// unchanged. So that site gives the tenant the run time of the first, and keeps the skew when it is promoted.
type Skew struct {
	Change uint32        `cbor:"Change"` // It rises with each new skew.
	By     time.Duration `cbor:"By"`     // In whole steps.
}

// Skews has that of each tenant.
var Skews = NewRegister("$skew/", Skew.Version, SkewOf)

// The low bits of a version count steps, for 68 years either way. The rest outlast a change in each second for 17 years.
const skewStep, skewBits, skewBias = 125 * time.Millisecond, 35, 1 << 34

// Then returns the next skew.
func (s Skew) Then(by time.Duration) Skew { return Skew{s.Change + 1, by.Round(skewStep)} }

// Version encodes the skew, so that a later one is greater.
func (s Skew) Version() uint64 {
	return uint64(s.Change)<<skewBits | uint64(min(max(s.By/skewStep, -skewBias), skewBias-1)+skewBias)
}

// SkewOf reverses Skew.Version. It returns the zero Skew for zero.
func SkewOf(version uint64) Skew {
	if version == 0 {
		return Skew{}
	}
	return Skew{uint32(version >> skewBits), time.Duration(int64(version&(1<<skewBits-1))-skewBias) * skewStep}
}
