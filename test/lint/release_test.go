package lint

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"strake/test/must"
)

// Both engines are stand-ins, and make only prints its commands.
func TestAReleaseHasAnImageOnlyIfAnEngineRuns(t *testing.T) {
	for _, running := range []string{"none", "podman", "docker"} {
		standIns := t.TempDir()
		for _, engine := range []string{"podman", "docker"} {
			must.Succeed(t, os.WriteFile(filepath.Join(standIns, engine), []byte("#!/bin/sh\ntest "+engine+" = "+running+"\n"), 0o700))
		}
		command := exec.Command("env", "-u", "ENGINE", "-u", "MAKEFLAGS", "make", "--dry-run", "--directory", "../..", "release")
		command.Env = append(os.Environ(), "PATH="+standIns+string(os.PathListSeparator)+os.Getenv("PATH"))
		printed := string(must.Get(command.CombinedOutput()))
		for _, engine := range []string{"podman", "docker"} {
			if strings.Contains(printed, engine+" build") != (engine == running) {
				t.Errorf("while %s runs, a release would do this:\n%s", running, printed)
			}
		}
	}
}
