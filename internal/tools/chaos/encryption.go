package chaos

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"strake/internal/admin"
	"strake/internal/local"
	"strake/internal/tools/chaos/check"
	"strake/internal/tools/chaos/load"
	"strake/internal/wait"
)

// rotationInterval is also the most that a rewrite is given, so some are left half done.
const rotationInterval = 15 * time.Second

// rotateKeys replaces the master key, and has the data rewritten, until ctx ends. One that a fault stops is no matter.
func (r *Run) rotateKeys(ctx context.Context, client *admin.Client) {
	for ctx.Err() == nil {
		turn, cancel := context.WithTimeout(ctx, rotationInterval)
		if _, err := local.UseNewMasterKey(turn, client, false); err == nil {
			r.rotations.Add(1)
			_ = admin.RewriteOutdated(turn, client)
			<-turn.Done()
		}
		cancel()
		_ = wait.Sleep(ctx, time.Second)
	}
}

// judgeEncryption searches every disk for what all the load's contents begin with.
func (r *Run) judgeEncryption() check.Verdict {
	var searched int
	var problems []string
	search := func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return nil // A running node deletes files.
		}
		content, _ := os.ReadFile(path) // Likewise.
		searched++
		if slices.ContainsFunc(load.Markers, func(marker []byte) bool { return bytes.Contains(content, marker) }) {
			problems = append(problems, path+" has data in the clear")
		}
		return nil
	}
	for _, client := range r.clusters() {
		for _, n := range client.Cluster.Nodes {
			for _, dir := range n.Dirs() {
				_ = filepath.WalkDir(dir, search) // That never fails.
			}
		}
	}
	return check.Judge("encryption", fmt.Sprintf("no disk has data in the clear, after %d new master keys", r.rotations.Load()), searched, problems...)
}

func (r *Run) clusters() []*admin.Client {
	return slices.DeleteFunc([]*admin.Client{r.options.Admin, r.options.Second}, func(c *admin.Client) bool { return c == nil })
}
