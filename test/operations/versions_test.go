package operations_test

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"strake/internal/format"
	"strake/test/cluster"
	"strake/test/must"
)

func wantNodeToRefuse(t *testing.T, command []string, reason string) {
	t.Helper()
	if _, err := cluster.Run(t, command[1:]...); err == nil || !strings.Contains(err.Error(), reason) {
		t.Errorf("want a refusal with %q, got %v", reason, err)
	}
}

func TestOtherFormatsAreRefused(t *testing.T) {
	t.Parallel()
	c := cluster.Init(t, []string{"a", "b", "c"}, "--no-tls")

	config := c.Nodes[0].Command[len(c.Nodes[0].Command)-1]
	later := strings.Replace(readFile(t, config), "format = 1", "format = 2\nnew_setting = true", 1)
	must.Succeed(t, os.WriteFile(config, []byte(later), 0o600))
	wantNodeToRefuse(t, c.Nodes[0].Command, "format is 2, and this version of strake knows only 1")

	for _, version := range []format.Version{1, 3, 4, 5, format.Newest + 1} {
		n := c.Nodes[1]
		label := cluster.Label(version, c.ID, n.ID)
		must.Succeed(t, os.MkdirAll(n.DataDir, 0o700))
		must.Succeed(t, os.WriteFile(filepath.Join(n.DataDir, "label.json"), label, 0o600))
		wantNodeToRefuse(t, n.Command, fmt.Sprintf("has format %d, which this version of strake cannot open", version))
		if files, _ := os.ReadDir(n.DataDir); len(files) != 1 || readFile(t, filepath.Join(n.DataDir, "label.json")) != string(label) {
			t.Error("the disk has been changed")
		}
	}

	for _, member := range c.Coordinators.Members {
		speakLaterFormat(t, member.Addr)
	}
	const refusal = `speaks "strake/2", and this node only "strake/1"`
	wantRefusal(t, c, refusal, "status")
	c.StartNodes("cn1")
	c.Await("the node to say why it cannot join", func() error {
		return unless(strings.Contains(strings.ReplaceAll(readFile(t, c.LogFile("cn1")), `\"`, `"`), refusal))
	})
}

func speakLaterFormat(t *testing.T, addr string) {
	listener, err := net.Listen("tcp", addr)
	must.Succeed(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				_, _ = conn.Write(append([]byte("strake/2"), make([]byte, 16)...))
				_, _ = io.Copy(io.Discard, conn)
			}()
		}
	}()
}
