package harness

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"strake/internal/admin"
	"strake/internal/disk/disktest"
	"strake/internal/object/account"
	"strake/internal/stream"
	"strake/test/must"
)

// FallBehind notes what the coordinators know now. The returned function is a forced recovery from that, which keeps access.
// It forces the seals of any logs that have been deleted since.
func (c *Cluster) FallBehind() (recoverFrom func()) {
	goBack := c.store.Survivor()
	return func() {
		coordinators := c.IDs(admin.Coordinator)
		c.Kill(coordinators...)
		goBack()
		for _, id := range coordinators {
			c.Start(id)
		}
		c.Await("the accounts to be reopened", func() error {
			if _, err := stream.ForceSeals.Call(c.t.Context(), c.Admin.Leader, nil); err != nil {
				return err
			}
			d, err := c.Admin.Decide(c.t.Context(), account.Keep)
			if err != nil {
				return err
			} else if _, open := c.Admin.AwaitReopened(c.t.Context(), d, 5*time.Second); !open {
				return fmt.Errorf("they are closed after %+v", d)
			}
			return nil
		})
		c.awaitStatus("every range to be served", (*admin.Status).Serving)
	}
}

// RestartStorage restarts every storage node at once, which seals the extents that were open.
func (c *Cluster) RestartStorage() {
	c.whileStorageIsDown(func() {})
	c.AwaitHealthy()
}

// EmptyStorage restarts every storage node on an empty disk.
func (c *Cluster) EmptyStorage() {
	c.whileStorageIsDown(func() {
		for _, id := range c.IDs(admin.Extent) {
			c.Disk(id).Restore(disktest.Image{})
		}
	})
}

// LoseBlobBytes restarts the storage nodes without the extents that hold the bytes of blobs. No log is harmed.
// It returns once the leader has noticed. Those that were open then wait for ForceSeals.
func (c *Cluster) LoseBlobBytes() {
	const dir = "extents"
	ids := c.IDs(admin.Extent)
	extentOf := func(name string) stream.ExtentID {
		number, _, _ := strings.Cut(name, "-")
		id, _ := strconv.ParseUint(number, 10, 63) // Any other file is left alone.
		return stream.ExtentID(id)
	}
	c.whileStorageIsDown(func() {
		for _, id := range ids {
			files := must.Get(c.Disk(id).Mount())
			names := map[stream.ExtentID]string{}
			for _, entry := range must.Get(files.List(dir)) {
				names[extentOf(entry.Name)] = dir + "/" + entry.Name
			}
			for _, e := range must.Get(stream.Locate.Call(c.t.Context(), c.Admin.Leader, slices.Sorted(maps.Keys(names)))) {
				if e.Kind == stream.Blobs {
					must.Succeed(c.t, files.Remove(names[e.ID]))
				}
			}
			must.Succeed(c.t, files.SyncDir(dir))
			must.Succeed(c.t, files.Close())
		}
	})
	time.Sleep(5 * time.Second) // A log's seal waits too, until two of its nodes have answered.
	c.Await("the leader to miss those extents, and no others", func() error {
		lost, err := stream.ListLost.Call(c.t.Context(), c.Admin.Leader, 0)
		if err != nil {
			return err
		}
		extents, err := stream.Locate.Call(c.t.Context(), c.Admin.Leader, lost)
		if err == nil && (len(extents) == 0 || slices.ContainsFunc(extents, func(e stream.Extent) bool { return e.Kind != stream.Blobs })) {
			return fmt.Errorf("it misses %+v", extents)
		}
		return err
	})
}

// ForceSeals gives up the extents whose seals wait, and returns once every range is served. It chooses nothing about access.
func (c *Cluster) ForceSeals() {
	var forced int64
	c.Await("the forced seals", func() error {
		n, err := stream.ForceSeals.Call(c.t.Context(), c.Admin.Leader, nil)
		forced += n
		if status, statusErr := c.Admin.Status(c.t.Context()); err == nil && (statusErr != nil || forced == 0 || !status.Serving() || status.Extents.Unsealable > 0) {
			return fmt.Errorf("%d have been forced: %v", forced, statusErr)
		}
		return err
	})
}

func (c *Cluster) whileStorageIsDown(act func()) {
	ids := c.IDs(admin.Extent)
	c.Kill(ids...)
	for _, id := range ids {
		<-c.machine(id).process.exited
	}
	act()
	for _, id := range ids {
		c.Start(id)
	}
}

func (c *Cluster) awaitStatus(what string, holds func(*admin.Status) bool) {
	c.Await(what, func() error {
		status, err := c.Admin.Status(c.t.Context())
		if err == nil && !holds(status) {
			return fmt.Errorf("the verdict is %+v", status.Verdict)
		}
		return err
	})
}
