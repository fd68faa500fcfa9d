package host

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sort"
	"strings"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"strake/test/must"
)

const childVariable = "STRAKE_TEST_CRASH"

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

func TestAProcessWhoseBinaryHasBeenRemovedStartsAfresh(t *testing.T) {
	if os.Getenv(childVariable) != "" {
		crashOnce(t, func(cancel func()) {
			must.Succeed(t, os.Remove(os.Args[0]))
			crashes["a foreign panic"].crash(cancel)
		})
		return
	}
	binary := filepath.Join(t.TempDir(), "binary")
	must.Succeed(t, os.WriteFile(binary, must.Get(os.ReadFile(os.Args[0])), 0o700))
	child := exec.CommandContext(t.Context(), binary, "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1", "TMPDIR="+t.TempDir())
	if output, err := child.CombinedOutput(); err != nil || !bytes.Contains(output, []byte("has kept")) {
		t.Errorf("%v\n%s", err, output)
	}
}

// The report is more than a pipe holds, so the crash lasts until it has been read.
func TestAProcessThatIsToldToStopWhileItCrashesEnds(t *testing.T) {
	if os.Getenv(childVariable) != "" {
		signal.Notify(make(chan os.Signal, 1), syscall.SIGTERM)
		crashOnce(t, func(func()) { panic("foreign" + strings.Repeat("\n"+strings.Repeat("x", 100), 1000)) })
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1", "TMPDIR="+t.TempDir())
	reader, writer, err := os.Pipe()
	must.Succeed(t, err)
	defer reader.Close()
	must.Get(unix.FcntlInt(writer.Fd(), unix.F_SETPIPE_SZ, 64<<10))
	child.Stderr = writer
	must.Succeed(t, errors.Join(child.Start(), writer.Close()))
	must.Get(io.CopyN(io.Discard, reader, 1000))
	must.Succeed(t, child.Process.Signal(syscall.SIGTERM))
	must.Get(io.Copy(io.Discard, reader))
	if err := child.Wait(); child.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGTERM {
		t.Errorf("it ended with %v", err)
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
	cancel, err := RestartAtCrash(kept, "slices.", "sort.", "panic: foreign")
	if err != nil {
		t.Fatal(err)
	}
	go crash(cancel)
	select {}
}
