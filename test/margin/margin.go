// Package margin has tests log how near they came to a limit, so that a thin margin is seen before it fails a run.
// The runner of the tests closes with the thinnest.
package margin

import (
	"regexp"
	"strconv"
	"testing"
)

// Note logs a value beside the most that the test allows. It checks nothing.
func Note[T ~int | ~int64 | ~uint64 | ~float64](t testing.TB, what string, value, limit T) {
	t.Helper()
	t.Logf("%.0f%% of a limit: %s, %v of %v", 100*float64(value)/float64(limit), what, value, limit)
}

// Noted is what Note has logged.
type Noted struct {
	Percent int
	Text    string
}

var line = regexp.MustCompile(`: (\d+)% of a limit: (.*)`)

// Thinnest returns the note in a log that came nearest to its limit, or the zero Noted if there is none.
func Thinnest(log string) (thinnest Noted) {
	for _, found := range line.FindAllStringSubmatch(log, -1) {
		if percent, err := strconv.Atoi(found[1]); err == nil && percent > thinnest.Percent {
			thinnest = Noted{percent, found[2]}
		}
	}
	return thinnest
}
