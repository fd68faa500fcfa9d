package node

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"strake/internal/format"
	"strake/internal/object/account"
	"strake/internal/partition"
	"strake/internal/wait"
)

// Release 0.8.0 keeps a file beside a front-end's node.toml. This build only reads it, so that the node can go back.
func (c *Config) accessFile() string {
	return filepath.Join(filepath.Dir(c.path), "access.json")
}

// readAccessFile reports whether there is such a file, of this cluster.
func (c *Config) readAccessFile(into any) bool {
	var of struct {
		Cluster string `json:"cluster"`
	}
	encoded, _ := os.ReadFile(c.accessFile())
	return json.Unmarshal(encoded, &of) == nil && of.Cluster == c.Cluster && json.Unmarshal(encoded, into) == nil
}

// adoptAccess has the accounts go on from what 0.8.0 has left, and deletes its file once the cluster has format 9.
func (p *process) adoptAccess(rows partition.Executor) {
	var remembered account.Remembered
	if !p.config.readAccessFile(&remembered) {
		remembered = account.Remembered{}
	}
	p.parts = append(p.parts, part{name: "access from 0.8.0", run: infallible(func(ctx context.Context) {
		const pause = 200 * time.Millisecond
		for !p.format.AtLeast(format.V9) && remembered.Adopt(ctx, rows, p.config.ID) != nil {
			if wait.Sleep(ctx, pause) != nil {
				return
			}
		}
		select {
		case <-p.format.Reached(format.V9):
			_ = os.Remove(p.config.accessFile()) // Nothing reads it any more.
			<-ctx.Done()
		case <-ctx.Done():
		}
	})})
}
