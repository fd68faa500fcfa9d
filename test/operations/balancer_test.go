package operations_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"strake/test/must"
)

// adminPort stands in for that of a front-end, whose address it returns. Its certificate is for other names, as an operator's own would be.
func adminPort(t *testing.T, ready *atomic.Bool) string {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/readyz" || !ready.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	server.Listener.Close()
	server.Listener = must.Get(net.Listen("tcp", "127.0.0.2:0"))
	server.StartTLS()
	t.Cleanup(server.Close)
	return fmt.Sprint("127.0.0.2:", server.Listener.Addr().(*net.TCPAddr).Port-3)
}

// The kernel's part needs root, and is left to make conformance.
func TestTheBalancerFollowsTheFrontendsThatAreReady(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil || runtime.GOOS != "linux" {
		t.Skip("the script needs Linux and curl")
	}
	t.Parallel()
	stubs := t.TempDir()
	must.Succeed(t, os.Symlink(must.Get(exec.LookPath("true")), filepath.Join(stubs, "nft")))
	must.Succeed(t, os.Symlink(must.Get(exec.LookPath("true")), filepath.Join(stubs, "sysctl")))
	var ready [2]atomic.Bool
	frontends := []string{adminPort(t, &ready[0]), adminPort(t, &ready[1])}
	script := exec.Command("../../deploy/balance.sh", "127.0.0.3:443", frontends[0], frontends[1])
	script.Env = append(os.Environ(), "PATH="+stubs+":"+os.Getenv("PATH"))
	lines := bufio.NewScanner(must.Get(script.StdoutPipe()))
	must.Succeed(t, script.Start())
	stop := func() { _ = script.Process.Kill() }
	defer func() { stop(); _ = script.Wait() }()
	defer time.AfterFunc(time.Minute, stop).Stop()

	for i, frontend := range frontends {
		ready[i].Store(true)
		ready[1-i].Store(false)
		for lines.Text() != "forwarding to "+frontend {
			if !lines.Scan() {
				t.Fatalf("it never forwarded to %s alone", frontend)
			}
		}
	}
}
