package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	excerptLines = 400
	notableTime  = 20 * time.Second
)

// A report tells of a run as it goes.
type report struct {
	out   io.Writer
	began time.Time
	logs  string
}

func (r *report) clock(t time.Time) string {
	seconds := int(t.Sub(r.began).Seconds())
	return fmt.Sprintf("%2d:%02d", seconds/60, seconds%60)
}

func (r *report) printf(format string, args ...any) {
	fmt.Fprintf(r.out, "%s %s\n", r.clock(time.Now()), fmt.Sprintf(format, args...))
}

func (r *report) ended(result *result) {
	if result.err != nil {
		log, _ := os.ReadFile(result.log)
		r.printf("FAIL %s after %.0f s: %v\n%s\nThe whole log is %s", result, result.cost.seconds, result.err, excerpt(string(log)), result.log)
	}
}

func (r *report) progress(results []*result, q *queue) {
	_, failed, _ := tally(results)
	r.printf("%d done, %d of them failed; %d running, longest %s; %d waiting", len(results), len(failed), len(q.running), q.running[0], len(q.waiting))
}

var marker = regexp.MustCompile(`^(?:=== (?:RUN|CONT|NAME|PAUSE) +(\S*)|\s*--- (PASS|SKIP|FAIL): (\S+) \()`)

// excerpt leaves out what the subtests that passed have printed, and then the middle of a long log.
func excerpt(log string) string {
	all, passed := strings.Split(strings.TrimSpace(log), "\n"), map[string]bool{}
	for _, line := range all {
		if m := marker.FindStringSubmatch(line); m != nil && (m[2] == "PASS" || m[2] == "SKIP") && strings.Contains(m[3], "/") {
			passed[m[3]] = true
		}
	}
	var kept []string
	speaker := ""
	for _, line := range all {
		m := marker.FindStringSubmatch(line)
		if m != nil {
			speaker = m[1]
		}
		if !passed[speaker] && (m == nil || !passed[m[3]]) {
			kept = append(kept, fmt.Sprintf("%.2000s", line))
		}
	}
	if over := len(kept) - excerptLines; over > 0 {
		const head = excerptLines * 3 / 4
		kept = slices.Replace(kept, head, head+over, fmt.Sprintf("[%d lines are left out]", over))
	}
	return strings.Join(kept, "\n")
}

func tally(results []*result) (passed, failed, skipped []*result) {
	for _, r := range results {
		switch {
		case r.err != nil:
			failed = append(failed, r)
		case r.skipped:
			skipped = append(skipped, r)
		default:
			passed = append(passed, r)
		}
	}
	return passed, failed, skipped
}

// close prints the summary, and reports whether the run has failed. A test that was planned and did not finish counts as failed.
func (r *report) close(results []*result, planned int) bool {
	r.printSuites(results)
	r.printCriticalPath(results)
	if outcomes, err := os.ReadFile(filepath.Join(r.logs, knownBugsFile)); err == nil {
		fmt.Fprint(r.out, "\n", oneOfEachOutcome(string(outcomes)))
	}
	passed, failed, skipped := tally(results)
	r.printMargins(passed)
	fmt.Fprintln(r.out)
	for _, result := range skipped {
		fmt.Fprintln(r.out, "SKIP", result)
	}
	for _, result := range failed {
		fmt.Fprintln(r.out, "FAIL", result)
	}
	unfinished := planned - len(results)
	if unfinished > 0 {
		fmt.Fprintf(r.out, "The run was interrupted, and the %d tests that had not finished count as failed.\n", unfinished)
	}
	fmt.Fprintf(r.out, "It took %s. The logs are in %s\n", time.Since(r.began).Round(time.Second), r.logs)
	fmt.Fprintf(r.out, "%d passed, %d failed\n", len(passed), len(failed)+unfinished)
	return len(failed)+unfinished > 0
}

// oneOfEachOutcome keeps a line for each open bug that showed, and for each that did not. One may show in hundreds of seeds.
func oneOfEachOutcome(lines string) string {
	return strings.Join(slices.CompactFunc(slices.Sorted(strings.Lines(lines)), func(a, b string) bool {
		a, _, _ = strings.Cut(a, ":")
		b, _, _ = strings.Cut(b, ":")
		return a == b
	}), "")
}

func (r *report) printSuites(results []*result) {
	fmt.Fprintf(r.out, "\n%-12s %6s %12s %6s\n", "Suite", "Tests", "CPU minutes", "Ended")
	for _, suite := range append(suiteNames(), lintID.suite) {
		tests, cpuSeconds, ended := 0, 0.0, r.began
		for _, result := range results {
			if result.suite == suite {
				tests, cpuSeconds, ended = tests+1, cpuSeconds+result.cost.cpuSeconds, result.ended
			}
		}
		if tests > 0 {
			fmt.Fprintf(r.out, "%-12s %6d %12.1f %6s\n", suite, tests, cpuSeconds/60, r.clock(ended))
		}
	}
}

// printCriticalPath prints the chain of tests that ended the run, each of which waited for the one before.
func (r *report) printCriticalPath(results []*result) {
	if len(results) == 0 {
		return
	}
	var path []*result
	for step := results[len(results)-1]; step != nil; step = step.after {
		path = append(path, step)
	}
	slices.Reverse(path)
	line := func(from, to time.Time, what any) {
		fmt.Fprintf(r.out, "%s to %s  %v\n", r.clock(from), r.clock(to), what)
	}
	fmt.Fprintln(r.out, "\nThe critical path:")
	line(r.began, path[0].began, "compiling")
	for len(path) > 0 {
		brief := slices.IndexFunc(path, func(step *result) bool { return step.ended.Sub(step.began) >= notableTime })
		if brief < 0 {
			brief = len(path)
		}
		if brief > 1 {
			line(path[0].began, path[brief-1].ended, fmt.Sprint(brief, " short tests"))
		} else {
			line(path[0].began, path[0].ended, path[0])
		}
		path = path[max(brief, 1):]
	}
}
