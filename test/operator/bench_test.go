package operator

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"strake/internal/tools/bench"
	"strake/test/cluster"
)

func TestTheBenchmarkDeletesWhatItAddsAndChecksEveryAnswer(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	var report bench.Report
	c.JSON(&report, "bench", "depots", "--depots", "10", "--backlog", "10", "--document-bytes", "4096", "--retention", "50ms",
		"--clients", "8", "--cpus", "1", "--warmup", "0s", "--duration", "3s")
	if stage := report.Stages[0]; stage.Completed == 0 || stage.PayloadBytes == 0 || stage.Failed+stage.Wrong > 0 {
		t.Errorf("%d completed, with %d bytes; %d failed and %d were wrong: %v", stage.Completed, stage.PayloadBytes, stage.Failed, stage.Wrong, stage.Examples)
	}
	for _, repeat := range []string{"0", "1"} {
		c.JSON(&report, "bench", "depots", "--depots", "10", "--backlog", "10", "--document-bytes", "4096", "--seed", "1", "--history", "30000", "--repeat", repeat,
			"--clients", "8", "--cpus", "1", "--warmup", "0s", "--duration", "1s")
		if stage := report.Stages[0]; stage.Completed == 0 || stage.Failed+stage.Wrong > 0 {
			t.Errorf("on older rows, run %s completed %d; %d failed and %d were wrong: %v", repeat, stage.Completed, stage.Failed, stage.Wrong, stage.Examples)
		}
	}
	if _, err := c.Run("bench", "rows", "--switch", "cost-2us"); !strings.Contains(fmt.Sprint(err), "-tags experiments") {
		t.Errorf("with a switch and a normal build, got %v", err)
	}
}

// How large the effects are is a matter for a quiet machine, and journal/experiments.md has that.
func TestNodesThatWereBuiltForExperimentsFollowTheBenchmarksSwitches(t *testing.T) {
	t.Parallel()
	binary := filepath.Join(t.TempDir(), "strake")
	build := exec.Command("go", "build", "-tags", "experiments", "-o", binary, "strake/cmd/strake")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	c := cluster.StartWith(t, binary, cluster.Options{Racks: 3})
	if _, err := c.Run("bench", "rows", "--switch", "cost-3us"); !strings.Contains(fmt.Sprint(err), "cost-10us, cost-2us") {
		t.Errorf("with an unknown switch, got %v", err)
	}
	var report bench.Report
	c.JSON(&report, "bench", "rows", "--objects", "100", "--rate", "200", "--cpus", "1", "--warmup", "0s", "--duration", "2s", "--slot", "25ms", "--switch", "cost-10us")
	trial := report.Stages[0].Trial
	if len(trial.Slots) != 80 || !slices.Equal(trial.Switches, []string{"cost-10us", bench.Placebo}) || len(trial.Slots[79].Figures) == 0 {
		t.Errorf("got %+v", trial)
	}
}
