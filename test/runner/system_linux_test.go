package main

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"
)

func TestAProcessIsKeptOffTheReservedCores(t *testing.T) {
	for barred, want := range map[int]int{0: runtime.NumCPU(), 1: max(1, runtime.NumCPU()-1), 5000: 1} {
		command, printed, ended := exec.Command("nproc"), new(strings.Builder), make(chan error)
		command.Stdout, command.Env = printed, []string{}
		go func() {
			err := start(command, barred, true)
			if err == nil {
				err = command.Wait()
			}
			ended <- err
		}()
		if err := <-ended; err != nil || printed.String() != fmt.Sprintln(want) {
			t.Errorf("with %d cores barred it had %q, want %d: %v", barred, printed, want, err)
		}
	}
}

func TestTheKernelListsThisProcess(t *testing.T) {
	if !slices.ContainsFunc(processes(), func(p process) bool { return p.id == os.Getpid() && p.parent == os.Getppid() && p.mib > 1 }) {
		t.Error("it is missing, or has no memory")
	}
}
