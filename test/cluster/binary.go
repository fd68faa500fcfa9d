package cluster

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// Binary returns the path of strake: $STRAKE_BINARY, or else a build of this tree.
func Binary(t testing.TB) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

var build = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("STRAKE_BINARY"); path != "" {
		return path, nil
	}
	root, err := moduleRoot()
	if err != nil {
		return "", err
	}
	dir := filepath.Join(root, "bin", "test")
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	// Packages under test take turns, and all but the first find it up to date.
	lock, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	path := filepath.Join(dir, "strake")
	command := exec.Command("go", "build", "-o", path, "./cmd/strake")
	command.Dir, command.Env = root, append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building strake: %w\n%s", err, output)
	}
	return path, nil
})

func moduleRoot() (string, error) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("finding the module: %w", err)
	}
	return filepath.Dir(strings.TrimSpace(string(module))), nil
}

const portsPerBlock = 100

// testPorts avoids the ports that the kernel gives to outgoing connections, from low to high: one of those
// could take a node's port while the node is down. If they leave too few, ok is false.
func testPorts(low, high int) (first, last int, ok bool) {
	const usualFirst, usualLast, lowest, highest = 24000, 32700, 1100, 65500
	const wanted = usualLast - usualFirst
	below, above := low/portsPerBlock*portsPerBlock, (high/portsPerBlock+1)*portsPerBlock
	switch {
	case low >= usualLast || high < usualFirst:
		return usualFirst, usualLast, true
	case below-lowest >= wanted/2:
		return max(lowest, below-wanted), below, true
	case highest-above >= wanted/2:
		return above, min(highest, above+wanted), true
	}
	return usualFirst, usualLast, false
}

// outgoingPorts are Linux's defaults where they cannot be read.
func outgoingPorts() (low, high int) {
	low, high = 32768, 60999
	if setting, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		_, _ = fmt.Sscan(string(setting), &low, &high)
	}
	return low, high
}

// ReservePorts returns the first of n consecutive free ports, which no other test
// in any process takes until this one ends. If other tests hold them all, it waits.
func ReservePorts(t testing.TB, n int) int {
	t.Helper()
	firstTestPort, lastTestPort, ok := testPorts(outgoingPorts())
	if !ok {
		t.Logf("outgoing connections may take nearly any port here, and so a node's; to prevent that, set net.ipv4.ip_local_reserved_ports=%d-%d", firstTestPort, lastTestPort)
	}
	blocks := (n + portsPerBlock - 1) / portsPerBlock
	for deadline := time.Now().Add(Timeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		for first := firstTestPort; first+blocks*portsPerBlock <= lastTestPort; first += portsPerBlock {
			if release, ok := holdBlocks(first, blocks); ok {
				if portsAreFree(first, n) {
					t.Cleanup(release)
					return first
				}
				release()
			}
		}
	}
	t.Fatalf("no %d consecutive ports are free", n)
	return 0
}

// holdBlocks reserves each block by binding its first port for UDP, which no node
// uses. A test that crashes so leaves no reservation behind.
func holdBlocks(first, blocks int) (release func(), ok bool) {
	var markers []net.PacketConn
	release = func() {
		for _, marker := range markers {
			marker.Close()
		}
	}
	for block := range blocks {
		marker, err := net.ListenPacket("udp", fmt.Sprintf("127.0.0.1:%d", first+block*portsPerBlock))
		if err != nil {
			release()
			return nil, false
		}
		markers = append(markers, marker)
	}
	return release, true
}

// portsAreFree dials rather than listens: a listener would live on for a moment
// in any child that another test was just forking.
func portsAreFree(first, n int) bool {
	for port := first; port < first+n; port++ {
		if conn, err := net.Dial("tcp", fmt.Sprintf("127.0.0.1:%d", port)); err == nil {
			conn.Close()
			return false
		}
	}
	return true
}
