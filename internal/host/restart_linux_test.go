package host

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"sort"
	"strings"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The package slices stands for foreign code.
var crashes = map[string]struct {
	crash    func(cancel func())
	restarts bool
}{
	"a foreign panic": {func(func()) { _ = slices.Repeat(os.Args, -1) }, true},
	"a foreign fault": {func(func()) {
		page, _ := unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE)
		sort.Ints(unsafe.Slice((*int)(unsafe.Pointer(&page[0])), 2))
	}, true},
	"a foreign recursion": {func(func()) {
		debug.SetMaxStack(1 << 20)
		cycle := &struct{ sort.Interface }{}
		cycle.Interface = sort.Reverse(cycle)
		sort.Sort(cycle)
	}, true},
	"our own panic, under foreign code": {func(func()) {
		sort.Search(1, func(int) bool { panic("broken invariant:\nsort.Search") })
	}, false},
	"a foreign panic, too late": {func(cancel func()) {
		cancel()
		_ = slices.Repeat(os.Args, -1)
	}, false},
}

func TestOnlyAForeignCrashRestartsTheProcess(t *testing.T) {
	const childVariable = "STRAKE_TEST_CRASH"
	if name := os.Getenv(childVariable); name != "" {
		crashOnce(t, crashes[name].crash)
		return
	}
	for name, tc := range crashes {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"="+name, "TMPDIR="+t.TempDir())
		child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		output, err := child.CombinedOutput()
		restarted := bytes.Contains(output, fmt.Appendf(nil, "%d has kept \"its file\" and the signal 9", child.Process.Pid))
		if restarted != tc.restarts || (err == nil) != tc.restarts || !strings.Contains(string(output), "created by") {
			t.Errorf("%s: %v\n%s", name, err, output)
		}
	}
}

func crashOnce(t *testing.T, crash func(cancel func())) {
	if kept := Restarted(); kept != nil {
		content := make([]byte, 100)
		n, _ := kept.ReadAt(content, 0)
		fmt.Printf("%d has kept %q and the signal %d\n", os.Getpid(), content[:n], parentDeathSignal)
		return
	}
	kept, err := os.CreateTemp("", "kept")
	if err != nil {
		t.Fatal(err)
	}
	defer kept.Close()
	_, _ = kept.WriteString("its file")
	cancel, err := RestartAtCrash(kept, "slices.", "sort.")
	if err != nil {
		t.Fatal(err)
	}
	go crash(cancel)
	select {}
}
