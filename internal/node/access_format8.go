package node

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"time"

	"strake/internal/admin"
	"strake/internal/format"
	"strake/internal/object/account"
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

// addAccessAdoption has the accounts go on from what 0.8.0 has left, and deletes its file once the cluster has format 9.
func (p *process) addAccessAdoption() error {
	var remembered account.Remembered
	if !p.config.readAccessFile(&remembered) {
		remembered = account.Remembered{}
	}
	p.parts = append(p.parts, part{name: "access from 0.8.0", run: infallible(func(ctx context.Context) {
		if !p.format.AtLeast(format.V9) {
			p.adoptAccess(ctx, remembered)
		}
		if wait.For(ctx, p.format.Reached(format.V9)) {
			_ = os.Remove(p.config.accessFile()) // Nothing reads it any more.
			<-ctx.Done()
		}
	})})
	return nil
}

func (p *process) adoptAccess(ctx context.Context, remembered account.Remembered) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client := p.adminClient()
	client.Cluster = new(admin.Cluster)
	rows := client.Executor(ctx)
	persist := func(pause time.Duration, step func() error) {
		for !p.format.AtLeast(format.V9) && step() != nil && wait.Sleep(ctx, pause) == nil {
		}
	}
	persist(time.Second, func() error {
		s, err := account.Load(ctx, rows, account.Snapshot{})
		if err != nil || !s.AwaitsChoice() {
			return err
		}
		if isFirst, err := client.IsFirstUpgraded(ctx, p.config.ID); !isFirst {
			return err
		}
		return s.PresumeAgain(ctx, rows)
	})
	if slices.Contains(p.config.Roles, admin.Frontend) {
		persist(200*time.Millisecond, func() error { return remembered.Adopt(ctx, rows, p.config.ID) })
	}
}
