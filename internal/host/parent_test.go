package host

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"testing"

	"strake/test/must"
)

func TestAParentRestartsItsChildOnlyAfterAForeignCrash(t *testing.T) {
	expectRestartsAfterForeignCrashes(t, restartFromParent, restartedByParent)
}

func TestAForeignCrashRestartsTheProcessOnThisSystem(t *testing.T) {
	expectRestartsAfterForeignCrashes(t, RestartAtCrash, Restarted)
}

// The package slices stands for foreign code.
func expectRestartsAfterForeignCrashes(t *testing.T, arm func(*os.File, ...string) (func(), error), restarted func() *os.File) {
	const variable, notice = "STRAKE_TEST_CRASH", "it has started afresh"
	cases := map[string]struct {
		crash    func(cancel func())
		report   string
		restarts bool
	}{
		"a foreign panic":           {func(func()) { _ = slices.Repeat(os.Args, -1) }, "slices.Repeat", true},
		"our own panic":             {func(func()) { panic("broken invariant") }, "broken invariant", false},
		"a foreign panic, too late": {func(cancel func()) { cancel(); _ = slices.Repeat(os.Args, -1) }, "slices.Repeat", false},
	}
	if name := os.Getenv(variable); name != "" {
		if restarted() == nil {
			go cases[name].crash(must.Get(arm(must.Get(os.Open(os.DevNull)), "slices.")))
			select {}
		}
		fmt.Println(notice)
		return
	}
	for name, tc := range cases {
		parent := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		parent.Env = append(os.Environ(), variable+"="+name)
		output, err := parent.CombinedOutput()
		asPlanned := bytes.Contains(output, []byte(tc.report)) && bytes.Contains(output, []byte("created by"))
		if bytes.Contains(output, []byte(notice)) != tc.restarts || (err == nil) != tc.restarts || !asPlanned {
			t.Errorf("%s: %v\n%s", name, err, output)
		}
	}
}
