package sites_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"strake/internal/admin"
	"strake/internal/fault"
	"strake/internal/local"
	"strake/internal/node"
	"strake/test/cluster"
	"strake/test/must"
)

// stepCalendar sets every clock so far from the true time, and accepts them.
func stepCalendar(t *testing.T, c *cluster.Cluster, from, to time.Duration) {
	for _, id := range c.IDs("") {
		config := must.Get(node.LoadConfig(filepath.Join(c.Dir, id, local.ConfigFile)))
		must.Succeed(t, fault.Set(config.FaultFile, fault.State{ClockOffset: to}))
	}
	c.AwaitStatus("the clocks to have stepped", func(s *admin.Status) bool { return (s.Partitions.TimeDoubt - (to - from)).Abs() < time.Minute })
	c.JSON(nil, "clock", "accept")
}

func TestALinkGoesOnOnceAWrongStepOfTheCalendarIsUndone(t *testing.T) {
	t.Parallel()
	const step, patience = 10 * time.Minute, 20 * time.Second
	options := cluster.Options{Racks: 3, NodesPerRack: 1, Flags: []string{"--allow-faults"}}
	first, second, ctx := cluster.Start(t, options), cluster.Start(t, options), t.Context()
	blobs := first.Connect(first.NewAccount("tidewater"), cluster.QuickRetries).Blobs
	must.Get(blobs.CreateContainer(ctx, "scans", nil))
	checkSync := func(since time.Time) error {
		var shown struct {
			LastSync time.Time `json:"last_sync_time"`
		}
		if second.JSON(&shown, "site", "status", "tidewater"); time.Until(shown.LastSync) > time.Minute {
			t.Errorf("the Last Sync Time is %s in the future", time.Until(shown.LastSync))
		} else if !shown.LastSync.After(since) {
			return fmt.Errorf("the Last Sync Time stands at %s", shown.LastSync)
		}
		return nil
	}
	first.JSON(nil, "site", "link", "tidewater", "--to", second.Dir)
	second.Await("the seed", func() error { return checkSync(time.Time{}) })

	stepCalendar(t, first, 0, step)
	var dated time.Time
	first.Await("a write with the wrong date", func() error {
		put, err := blobs.UploadBuffer(ctx, "scans", "a", nil, nil)
		if err != nil {
			return err
		}
		dated = *put.LastModified
		if time.Until(dated) < step/2 {
			return fmt.Errorf("it is dated %s", dated)
		}
		return nil
	})
	first.AwaitStatus("the secondary to refuse it", func(s *admin.Status) bool { return strings.Contains(fmt.Sprint(s.Sites), "ClockBehind") })
	stepCalendar(t, first, step, 0)

	mended := time.Now()
	second.Await("the link to catch up", func() error { return checkSync(mended) })

	place := t.TempDir()
	second.JSON(nil, "backup", "create", "--to", place)
	if _, err := second.Run("backup", "restore", "--from", place, "--account", "tidewater", "--container", "scans", "--as", "again"); err == nil || !strings.Contains(err.Error(), "behind the backup's") {
		t.Errorf("a restore of rows from the future gives %v", err)
	}

	first.JSON(nil, "site", "failover", "tidewater", "--to", second.Dir)
	second.Restart(second.IDs(admin.Frontend)...)
	promoted := second.Connect(connectionTo(second, "tidewater"), cluster.QuickRetries).Blobs
	second.Await("a write at the new primary", func() error {
		put, err := promoted.UploadBuffer(ctx, "scans", "a", nil, nil)
		if err == nil && put.LastModified.Before(dated) {
			t.Errorf("the blob's date has gone back by %s", dated.Sub(*put.LastModified))
		}
		return err
	})
	second, mended = first, time.Now()
	second.Await("the reversed link to catch up", func() error { return checkSync(mended) })
}

// Both sites are ahead, and the primary is mended while the secondary is down. No clock at the secondary can show that.
func TestAWriteThatTheSecondaryLacksIsDatedAfterItsLastSyncTime(t *testing.T) {
	t.Parallel()
	const step = 10 * time.Minute
	options := cluster.Options{Racks: 3, NodesPerRack: 1, Flags: []string{"--allow-faults"}}
	first, second, ctx := cluster.Start(t, options), cluster.Start(t, options), t.Context()
	blobs := first.Connect(first.NewAccount("tidewater"), cluster.QuickRetries).Blobs
	must.Get(blobs.CreateContainer(ctx, "scans", nil))
	stepCalendar(t, first, 0, step)
	stepCalendar(t, second, 0, step)
	first.JSON(nil, "site", "link", "tidewater", "--to", second.Dir)
	lastSync := func() (at time.Time) {
		second.Await("a Last Sync Time", func() error {
			var shown struct {
				LastSync time.Time `json:"last_sync_time"`
			}
			second.JSON(&shown, "site", "status", "tidewater")
			if at = shown.LastSync; time.Until(at) < step/2 {
				return fmt.Errorf("it is %s", at)
			}
			return nil
		})
		return at
	}
	lastSync()
	second.Kill(second.IDs(admin.Frontend)...)

	stepCalendar(t, first, step, 0)
	first.Restart(first.IDs(admin.Frontend)...) // The ranges' new owners know the closed timestamps only from their logs.
	var dated time.Time
	first.Await("a write", func() error {
		put, err := blobs.UploadBuffer(ctx, "scans", "a", nil, nil)
		if err == nil {
			dated = *put.LastModified
		}
		return err
	})
	first.KillAll()

	second.StartNodes(second.IDs(admin.Frontend)...)
	second.AwaitHealthy()
	if shown := lastSync(); dated.Before(shown) {
		t.Errorf("the secondary lacks a write that is dated %s before its Last Sync Time", shown.Sub(dated))
	}
}
