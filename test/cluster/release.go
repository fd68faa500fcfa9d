package cluster

import (
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"strake/internal/format"
)

// Release is the commit of an earlier build.
type Release string

// The builds whose stored data this one must open.
const (
	Format1 Release = "711b7a7" // By strake import.
	Format2 Release = "ee19a51"
	Format6 Release = "38e9842"
	Format7 Release = "4ec3250f"
	Format8 Release = "82e5cbd1" // Version 0.8.0.
	Format9 Release = "78625918" // Version 0.9.0.
)

var releaseBuilds sync.Mutex

// Binary returns the path of the release's strake. That is strake-COMMIT in $STRAKE_RELEASES, or else
// it is built from the repository's history, once, and kept in the user's cache, where every clone finds it.
func (r Release) Binary(t testing.TB) string {
	t.Helper()
	name := "strake-" + string(r)
	if dir := os.Getenv("STRAKE_RELEASES"); dir != "" {
		return filepath.Join(dir, name)
	}
	releaseBuilds.Lock()
	defer releaseBuilds.Unlock()
	root, err := moduleRoot()
	if err != nil {
		t.Fatal(err)
	}
	cache, err := os.UserCacheDir()
	if err != nil || os.MkdirAll(filepath.Join(cache, "strake"), 0o755) != nil {
		cache = filepath.Join(root, ".cache")
	}
	path := filepath.Join(cache, "strake", name)
	if _, err := os.Stat(path); err == nil {
		return path
	}
	if err := r.build(root, t.TempDir(), path); err != nil {
		t.Fatalf("cannot build the release %s, which this test runs: %v\n"+
			"It needs a clone with that commit (git fetch --unshallow), or a directory in STRAKE_RELEASES that holds %s.", r, err, name)
	}
	return path
}

func (r Release) build(root, scratch, path string) error {
	archive, unfinished := filepath.Join(scratch, "source.tar"), fmt.Sprint(path, ".", os.Getpid())
	for _, step := range [][]string{
		{"git", "-C", root, "archive", "--output", archive, string(r)},
		{"tar", "-xf", archive},
		{"go", "build", "-buildvcs=false", "-ldflags", "-X strake/internal/node.release=" + string(r), "-o", unfinished, "./cmd/strake"},
	} {
		command := exec.Command(step[0], step[1:]...)
		command.Dir, command.Env = scratch, append(os.Environ(), "CGO_ENABLED=0")
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w\n%s", strings.Join(step, " "), err, output)
		}
	}
	return os.Rename(unfinished, path)
}

// Install has nodes run another binary from their next start.
func (c *Cluster) Install(binary string, ids ...string) {
	c.t.Helper()
	for _, id := range ids {
		c.node(id).Command[0] = binary
	}
}

// Label returns the least label.json that a release with that format could have written.
func Label(version format.Version, cluster, node string) []byte {
	checksum := crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %s %s 0 0 []\n", version, cluster, node))
	return fmt.Appendf(nil, `{"format": %d, "cluster": %q, "node": %q, "checksum": %d}`, version, cluster, node, checksum)
}
