package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"strake/test/margin"
	"strake/test/must"
)

// loggingTo writes what a test logs to a file, as go test would print it.
type loggingTo struct {
	testing.TB
	file *os.File
}

func (l loggingTo) Logf(format string, args ...any) {
	fmt.Fprintf(l.file, "    a_test.go:1: "+format+"\n", args...)
}

func TestTheThinnestMarginsAreNamedByTheirWorstRuns(t *testing.T) {
	ran := func(test string, seconds ...time.Duration) *result {
		log := must.Get(os.Create(filepath.Join(t.TempDir(), "log")))
		defer log.Close()
		for _, s := range seconds {
			margin.Note(loggingTo{t, log}, "the gap", s*time.Second, 10*time.Second)
		}
		return &result{job: &job{testID: testID{"race", "p", test}}, log: log.Name()}
	}
	out := new(strings.Builder)
	(&report{out: out}).printMargins([]*result{ran("Near", 8), ran("Far", 2), ran("Silent"), ran("Repeated", 1, 9, 8), ran("Repeated", 8)})
	const want = "\nThe tests that came nearest to a limit:\n  90%  race p Repeated: the gap, 9s of 10s\n  80%  race p Near: the gap, 8s of 10s\n"
	if out.String() != want {
		t.Errorf("got %q, want %q", out, want)
	}
}
