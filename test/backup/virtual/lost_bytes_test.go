package virtual_test

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	"strake/internal/backup"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/wire"
	"strake/test/harness"
	"strake/test/must"
)

// beforeCommand calls its function before each command, which fails if that does.
type beforeCommand struct {
	partition.Executor
	call func(name string) error
}

func (b beforeCommand) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if err := b.call(command.Name); err != nil {
		return nil, err
	}
	return b.Executor.Execute(ctx, command, request)
}

// unrecorded shows a least version that never rises, as after a seal that a leader of 0.9.0 has forced.
type unrecorded struct{ partition.Executor }

func (u unrecorded) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if command.Name == "site.least-version" {
		return wire.AppendInt(wire.AppendUint(nil, 0), time.Now().UnixNano()), nil
	}
	return u.Executor.Execute(ctx, command, request)
}

const byAnEarlierRelease = "in a seal that an earlier release has forced"

// The cluster's own copy of the blob is lost too, and stays so, which must not hold the restore up.
func TestARestoreLoadsAgainTheBytesThatTheClusterHasLost(t *testing.T) {
	for name, lose := range map[string]func(*harness.Cluster){
		"in a forced seal":   func(c *harness.Cluster) { c.LoseBlobBytes(); c.ForceSeals() },
		byAnEarlierRelease:   func(c *harness.Cluster) { c.LoseBlobBytes(); c.ForceSeals() },
		"in a sealed extent": func(c *harness.Cluster) { c.RestartStorage(); c.LoseBlobBytes() },
	} {
		for when, isInterrupted := range map[string]bool{"between two runs": true, "as it publishes": false} {
			if name == byAnEarlierRelease && !isInterrupted { // Such a run is over before the cluster has been upgraded.
				continue
			}
			t.Run(name+", "+when, func(t *testing.T) {
				harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
					ctx, blobs, scan := t.Context(), c.Clients().Blobs, bytes.Repeat([]byte("scan"), 75_000)
					reached, released := make(chan struct{}), make(chan struct{})
					backups := c.Backups(func(e partition.Executor) partition.Executor {
						if name == byAnEarlierRelease {
							e = unrecorded{e}
						}
						return beforeCommand{e, func(name string) error {
							if name != "catalog.publish" {
								return nil
							}
							select {
							case reached <- struct{}{}:
								if <-released; isInterrupted {
									return rpc.Errorf(rpc.Invalid, "interrupted")
								}
							case <-released:
							}
							return nil
						}}
					})
					must.Get(blobs.CreateContainer(ctx, "scans", nil))
					must.Get(blobs.UploadBuffer(ctx, "scans", "a", scan, nil))
					a, only := must.Get(backups.Create(t)), backup.Selection{Service: catalog.Containers, Account: c.Account, Name: "scans", As: "again"}
					ended := make(chan error)
					go func() { ended <- backups.Restore(ctx, a, only) }()
					<-reached
					lose(c)
					close(released)
					if !isInterrupted {
						wantError(t, "run this again", <-ended)
						wantError(t, "restore each of these by itself", backups.Restore(ctx, a, only))
						return
					}
					wantError(t, "interrupted", <-ended)
					must.Succeed(t, backups.Restore(ctx, a, only))
					body := must.Get(blobs.DownloadStream(ctx, "again", "a", nil)).Body
					defer body.Close()
					if got, err := io.ReadAll(body); !bytes.Equal(got, scan) {
						t.Errorf("the blob reads as %d bytes: %v", len(got), err)
					}
				})
			})
		}
	}
}
