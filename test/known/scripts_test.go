//go:build scripts

package known_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"strake/test/cluster"
	"strake/test/known"
	"strake/test/must"
)

var long = flag.Bool("long", false, "run the long scripts, and not the quick ones")

const scriptTimeout = 15 * time.Minute

func TestOpenBugs(t *testing.T) {
	scripts := slices.DeleteFunc(slices.Clone(known.Scripts), func(script known.Script) bool { return script.Long != *long })
	if len(scripts) == 0 {
		t.Skip("no open bug has a script of this kind")
	}
	python, strake := pythonWith(t, "open-bugs", "scripts/requirements.txt"), cluster.Binary(t)
	environment := append(os.Environ(), "PYTHONDONTWRITEBYTECODE=1", "no_proxy=*", "NO_PROXY=*")
	for _, release := range []cluster.Release{cluster.Format2, cluster.Format6, cluster.Format7} {
		environment = append(environment, "STRAKE_"+strings.ToUpper(string(release))+"="+release.Binary(t))
	}
	for _, script := range scripts {
		t.Run(script.Bug(), func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
			defer cancel()
			// In a namespace of processes, all that the script has started ends with it.
			command := exec.CommandContext(ctx, "unshare", "--net", "--pid", "--mount-proc", "--kill-child",
				"sh", "-c", `ip link set lo up || exit 2; "$@"; exit`, "sh", python, must.Get(filepath.Abs(filepath.Join("scripts", script.Path))), strake)
			command.Env = environment
			printed, err := command.CombinedOutput()
			output := strings.TrimSpace(string(printed))
			var symptom error
			if command.ProcessState.ExitCode() == 1 && !strings.Contains(output, "Traceback (most recent call last)") && !strings.HasPrefix(output, "unshare:") {
				symptom = fmt.Errorf("%s", output)
			} else if err != nil {
				t.Fatalf("the script could not set its case up: %v\n%s", err, output)
			}
			known.Bug(t, script.Bug(), symptom)
		})
	}
}

// Most scripts are too long for CI to run, so this is what notices that one has been broken.
func TestTheScriptsPassTheirLinterAndTypeChecker(t *testing.T) {
	python := pythonWith(t, "script-checkers", "scripts/checkers.txt")
	for _, args := range [][]string{
		{"ruff", "check", "--no-cache", "."},
		{"ruff", "format", "--no-cache", "--diff", "."},
		{"mypy", "--strict", "--cache-dir", t.TempDir(), "."},
	} {
		command := exec.CommandContext(t.Context(), python, append([]string{"-m"}, args...)...)
		command.Dir = "scripts/capacity"
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", strings.Join(args, " "), err, output)
		}
	}
}

// pythonWith returns the interpreter of an environment in .cache, which has the packages that a file lists.
func pythonWith(t *testing.T, name, requirements string) string {
	environment := must.Get(filepath.Abs("../../.cache/" + name))
	python := filepath.Join(environment, "bin", "python")
	for _, step := range [][]string{
		{"python3", "-m", "venv", environment},
		{python, "-m", "pip", "install", "--quiet", "--disable-pip-version-check", "--requirement", requirements},
	} {
		if output, err := exec.Command(step[0], step[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", strings.Join(step, " "), err, output)
		}
	}
	return python
}
