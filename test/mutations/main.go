// Mutations shows that the checks can fail. It breaks each safety rule in the
// real code, in turn, and prints a table of what noticed. The sources are never
// changed: the compiler is given an overlay.
//
//	go run ./test/mutations [-rule N] [-match TEXT] [-seeds N] [-workers N] [-every-check]
//
// It fails if a mutation goes unnoticed, or no longer fits the code.
package main

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/test/known"
)

var (
	onlyRule = flag.Int("rule", 0, "break only this rule")
	match    = flag.String("match", "", "try only the mutations whose descriptions contain this")
	seeds    = flag.Int("seeds", 50, "how many seeds of the simulation each mutation faces")
	workers  = flag.Int("workers", runtime.NumCPU(), "how many mutations are tried at once")

	everyCheck = flag.Bool("every-check", false, "go on to the other checks after one has noticed, which takes far longer")
)

// serverPackage has the slowest tests of any that a mutation may face as its own.
const serverPackage = "./internal/partition/server"

// verdict is what each kind of check said of one mutation. It is empty if that saw nothing wrong.
type verdict struct{ hint, seeds, scenarios, model, ownTests string }

func main() {
	flag.Parse()
	chosen := slices.DeleteFunc(mutations, func(m mutation) bool {
		return *onlyRule != 0 && m.rule != *onlyRule || !strings.Contains(m.what, *match)
	})
	slices.SortStableFunc(chosen, func(a, b mutation) int { return a.rule - b.rule })
	verdicts, failures := make([]verdict, len(chosen)), make([]error, len(chosen))
	scenarioTurns := make(chan struct{}, max(1, *workers/8)) // A run of the scenarios takes 14 GiB.
	var group errgroup.Group
	group.SetLimit(*workers)
	for _, i := range longestFirst(chosen) {
		group.Go(func() error {
			m, began := chosen[i], time.Now()
			if verdicts[i], failures[i] = m.try(scenarioTurns); failures[i] == nil && verdicts[i] == (verdict{}) {
				failures[i] = fmt.Errorf("nothing noticed")
			}
			fmt.Fprintf(os.Stderr, "tried in %.0f s: %s: %s\n", time.Since(began).Seconds(), m.what, cmp.Or(verdicts[i].hint, verdicts[i].ownTests, verdicts[i].model, verdicts[i].scenarios, verdicts[i].seeds, "NOT NOTICED"))
			return failures[i]
		})
	}
	failed := group.Wait() != nil

	fmt.Printf("| rule | broken so that | random runs, of %d | scenarios and model | the hinted test, or the package's own tests |\n| --- | --- | --- | --- | --- |\n", *seeds)
	for i, m := range chosen {
		v := verdicts[i]
		fmt.Printf("| %d | %s | %s | %s | %s |\n", m.rule, m.what, v.seeds, strings.Trim(v.scenarios+"; "+v.model, "; "), cmp.Or(v.hint, v.ownTests))
	}
	for i, m := range chosen {
		if failures[i] != nil {
			fmt.Fprintf(os.Stderr, "FAILED: rule %d, %s: %v\n", m.rule, m.what, failures[i])
		}
	}
	if failed {
		os.Exit(1)
	}
}

// longestFirst returns the order in which to try mutations, so that no long one is left to run alone at the end.
func longestFirst(chosen []mutation) []int {
	var longest, long, short []int
	for i, m := range chosen {
		switch {
		case m.hint() != "":
			short = append(short, i)
		case slices.Contains(m.ownTests(), serverPackage):
			longest = append(longest, i)
		default:
			long = append(long, i)
		}
	}
	return slices.Concat(longest, long, short)
}

func (m mutation) try(scenarioTurns chan struct{}) (v verdict, err error) {
	dir, err := os.MkdirTemp("", "strake-mutation-")
	if err != nil {
		return v, err
	}
	defer os.RemoveAll(dir)
	overlay, err := m.writeOverlay(dir)
	if err != nil {
		return v, err
	}
	build := []string{"build", "-overlay", overlay}
	for _, e := range m.edits {
		build = append(build, "./internal/"+path.Dir(e.file))
	}
	if output, err := exec.Command("go", build...).CombinedOutput(); err != nil {
		return v, fmt.Errorf("it does not build: %s", output)
	}
	settled := func() bool { return v != (verdict{}) && !*everyCheck }
	test := func(args ...string) string {
		if settled() {
			return ""
		}
		flags := []string{"test", "-overlay", overlay, "-vet=off", "-count=1", "-timeout=15m", fmt.Sprint("-failfast=", !*everyCheck)}
		command := exec.Command("go", append(flags, args...)...)
		command.Env = append(os.Environ(), "TMPDIR="+dir, known.LenientVariable+"=1")
		output, _ := command.CombinedOutput() // It is meant to fail.
		return string(output)
	}
	// The quickest checks come first.
	if hint := m.hint(); hint != "" && !*everyCheck {
		packages, err := packagesWith(hint)
		if err != nil {
			return v, err
		}
		if len(packages) > 0 {
			v.hint = failedTests(test(append(packages, "-run=^"+hint+"$")...))
		}
		if !settled() {
			fmt.Fprintf(os.Stderr, "hints.txt is out of date: %s: %s\n", m.what, hint)
		}
	}
	v.ownTests = failedTests(test(m.ownTests()...))
	if path.Base(m.edits[0].file) == "sealrule.go" && failedTests(test("./test/model", "-run=Promises")) != "" {
		v.model = "the model"
	}
	if !settled() {
		scenarioTurns <- struct{}{}
		v.scenarios = failedTests(test("./test/simulation", "-skip=TestRandomFaults|TestOneSeed"))
		<-scenarioTurns
	}
	v.seeds = failedSeeds(test("./test/simulation", "-run=TestRandomFaults", "-workers=1", fmt.Sprint("-seeds=", *seeds)))
	return v, nil
}

// ownTests returns the arguments that make go test run the tests of the code that m breaks.
func (m mutation) ownTests() []string {
	own := []string{"./internal/" + path.Dir(m.edits[0].file)}
	if own[0] == "./internal/stream/extent" { // What a replica promises its writer is tested where there is a writer.
		own = append(own, "./internal/stream/client")
	}
	if m.edits[0].file == "stream/client/stored.go" { // Only a backup reads so.
		own = append(own, "./test/backup/virtual")
	}
	if strings.HasPrefix(own[0], serverPackage+"/") { // A range's parts are tested in a range.
		own = append(own, serverPackage)
	}
	if m.rule == 12 { // Revocation spans the object commands and the front-end, and is tested where they meet.
		own = append(own, "./internal/frontend", "./internal/frontend/auth")
	}
	if own[0] == "./internal/object/catalog" || own[0] == "./internal/object/tagindex" { // Only containers have a policy or an index.
		own = append(own, "./internal/object/blob")
	}
	if own[0] == "./internal/object/blob" && m.rule == 14 { // A rename that is finished late is tested where its steps are made.
		own = append(own, "./internal/frontend/datalake")
	}
	if slices.ContainsFunc(siteMutations, func(other mutation) bool { return other.what == m.what }) {
		own = append(own, "./test/sites", "-skip=RealClusters")
	}
	return own
}

func (m mutation) writeOverlay(dir string) (string, error) {
	replace := map[string]string{}
	for i, e := range m.edits {
		original := filepath.Join("internal", e.file)
		source, err := os.ReadFile(original)
		if err != nil {
			return "", err
		}
		if n := strings.Count(string(source), e.old); n != 1 {
			return "", fmt.Errorf("%s has %q %d times, not once", original, e.old, n)
		}
		replace[original] = filepath.Join(dir, fmt.Sprint(i, ".go"))
		if err := os.WriteFile(replace[original], []byte(strings.Replace(string(source), e.old, e.new, 1)), 0o600); err != nil {
			return "", err
		}
	}
	encoded, err := json.Marshal(struct{ Replace map[string]string }{replace})
	if err != nil {
		return "", err
	}
	overlay := filepath.Join(dir, "overlay.json")
	return overlay, os.WriteFile(overlay, encoded, 0o600)
}

var (
	seedFailure = regexp.MustCompile(`seed \d+: (?:VIOLATION \[(.+?)\]|(panic))`)
	testFailure = regexp.MustCompile(`(?m)^--- FAIL: (\w+)|^(panic):`)
)

// failedSeeds counts the runs that failed, and names the check that spoke most often.
func failedSeeds(output string) string {
	counts, commonest := map[string]int{}, ""
	failures := seedFailure.FindAllStringSubmatch(output, -1)
	for _, failure := range failures {
		check := failure[1] + failure[2]
		counts[check]++
		if counts[check] > counts[commonest] {
			commonest = check
		}
	}
	if len(failures) == 0 {
		return ""
	}
	return fmt.Sprintf("%d, *%s*", len(failures), commonest)
}

func failedTests(output string) string {
	failures := testFailure.FindAllStringSubmatch(output, -1)
	if len(failures) == 0 {
		return ""
	}
	first := "`" + failures[0][1] + failures[0][2] + "`"
	if len(failures) > 1 {
		first += fmt.Sprintf(" and %d more", len(failures)-1)
	}
	return first
}
