package etcd

import "testing"

func TestBallastBytes(t *testing.T) {
	const mib, database, start = 1 << 20, 2 << 20, 18 << 20
	for name, tc := range map[string]struct {
		held, free int64
		running    bool
		want       int64
	}{
		"a roomy disk gets one":        {0, 100 * mib, true, start},
		"a tight one does not":         {0, 50 * mib, true, 0},
		"it stays as the disk fills":   {start, 8 * mib, true, start},
		"it goes before a write fails": {start, 5 * mib, true, 0},
		"a start needs more room":      {start, 8 * mib, false, 0},
		"none is made during a start":  {0, 100 * mib, false, 0},
		"it grows with the database":   {start - mib, 100 * mib, true, start},
		"it is kept when that shrinks": {start + mib, 100 * mib, true, start + mib},
	} {
		if got := ballastBytes(tc.held, tc.free, database, tc.running); got != tc.want {
			t.Errorf("%s: got %d, want %d", name, got, tc.want)
		}
	}
}
