package cluster

import (
	"context"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"

	"strake/internal/admin"
	"strake/internal/local"
)

// EditConfig replaces some text in a node's configuration, from its next start.
func (c *Cluster) EditConfig(id, old, replacement string) {
	c.t.Helper()
	path := filepath.Join(c.Dir, id, local.ConfigFile)
	text, err := os.ReadFile(path)
	c.must(err)
	if !strings.Contains(string(text), old) {
		c.t.Fatalf("%s lacks %q", path, old)
	}
	c.must(os.WriteFile(path, []byte(strings.ReplaceAll(string(text), old, replacement)), 0o600))
}

// ExpectRefusalToStart runs a node that is stopped. It must exit with an error that contains the reason.
func (c *Cluster) ExpectRefusalToStart(id, reason string) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	defer cancel()
	args := c.node(id).Command
	command := exec.CommandContext(ctx, args[0], args[1:]...)
	command.SysProcAttr = EndWithParent()
	said, err := command.CombinedOutput()
	if err == nil || ctx.Err() != nil || !strings.Contains(string(said), reason) {
		c.t.Fatalf("%s ended with %v, and was to say %q:\n%s", id, err, reason, said)
	}
}

// ExpectKeys checks whether every front-end admits each key of the cluster's account, or refuses it.
func (c *Cluster) ExpectKeys(admitted map[string]bool) {
	c.t.Helper()
	for _, n := range c.With(admin.Frontend) {
		for key, want := range admitted {
			blobs := c.Connect(strings.ReplaceAll(c.ConnectionStringVia(n), c.Key, key), QuickRetries).Blobs
			_, err := blobs.NewListContainersPager(nil).NextPage(c.t.Context())
			refusal, _ := errors.AsType[*azcore.ResponseError](err)
			if want && err != nil || !want && (refusal == nil || refusal.StatusCode != http.StatusForbidden) {
				c.t.Errorf("%s answers the key %.8s with %v; it is good: %t", n.ID, key, err, want)
			}
		}
	}
}
