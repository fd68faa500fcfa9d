// Package harddisks tests whole clusters that have hard disks, in virtual time.
package harddisks

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/streaming"
	azureblob "github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blockblob"

	"strake/internal/admin"
	"strake/internal/backup"
	"strake/internal/format"
	"strake/internal/node"
	"strake/internal/object/blob"
	"strake/internal/object/site"
	"strake/internal/stream"
	"strake/test/harness"
	"strake/test/must"
)

// They are not encrypted, so that a disk can be searched for a blob.
var options = harness.Options{Racks: 3, HardDisks: true, NoEncryption: true}

type cluster struct {
	*harness.Cluster
	t *testing.T
}

func with(t *testing.T, options harness.Options, test func(*testing.T, cluster)) {
	harness.Run(t, options, func(t *testing.T, c *harness.Cluster) {
		must.Get(c.Clients().Blobs.CreateContainer(t.Context(), "scans", nil))
		test(t, cluster{c, t})
	})
}

func content(name string) []byte {
	var seed [32]byte
	copy(seed[:], name)
	data := make([]byte, 100_000)
	must.Get(rand.NewChaCha8(seed).Read(data))
	return data
}

func (c cluster) blob(name string) *blockblob.Client {
	return c.Clients().Blobs.ServiceClient().NewContainerClient("scans").NewBlockBlobClient(name)
}

func (c cluster) put(names ...string) {
	for _, name := range names {
		must.Get(c.blob(name).UploadBuffer(c.t.Context(), content(name), nil))
	}
}

func (c cluster) setTier(name string, tier azureblob.AccessTier) {
	must.Get(c.blob(name).SetTier(c.t.Context(), tier, nil))
}

// copies counts the disks of each class that have a blob's bytes.
func (c cluster) copies(name string) (ssd, hard int) {
	for _, id := range c.IDs(admin.Extent) {
		if c.Disk(id).Holds(content(name)[:64]) {
			ssd++
		}
		if c.HardDisk(id).Holds(content(name)[:64]) {
			hard++
		}
	}
	return ssd, hard
}

func (c cluster) expectRead(name string) {
	c.t.Helper()
	if got := must.Get(io.ReadAll(must.Get(c.blob(name).DownloadStream(c.t.Context(), nil)).Body)); !bytes.Equal(got, content(name)) {
		c.t.Fatalf("%s has %d bytes that are not its own", name, len(got))
	}
}

// awaitHard allows five minutes.
func (c cluster) awaitHard(name string) {
	c.t.Helper()
	for range 100 {
		if _, hard := c.copies(name); hard == stream.Replicas {
			time.Sleep(time.Second) // The copies are synced, and recorded.
			return
		}
		time.Sleep(3 * time.Second)
	}
	c.t.Fatalf("%s has not moved to hard disks", name)
}

func (c cluster) expectOnlyOnSSDs(name string) {
	c.t.Helper()
	if ssd, hard := c.copies(name); ssd < stream.Replicas || hard > 0 {
		c.t.Errorf("%s is on %d SSDs and %d hard disks", name, ssd, hard)
	}
	c.expectRead(name)
}

func (c cluster) putOld(name string) {
	c.put(name)
	c.setTier(name, azureblob.AccessTierCool)
	c.awaitHard(name)
}

func TestCoolBlobsMoveToHardDisksAndTheirHotNeighboursStay(t *testing.T) {
	with(t, options, func(t *testing.T, c cluster) {
		ctx := t.Context()
		c.put("hot", "cool", "archived", "original", "ruled")
		var ids []string
		for i := range 100 { // Its pieces are in rows of their own.
			ids = append(ids, fmt.Sprintf("%04d", i))
			must.Get(c.blob("long").StageBlock(ctx, ids[i], streaming.NopCloser(bytes.NewReader(content("long")[i*1000:][:1000])), nil))
		}
		must.Get(c.blob("long").CommitBlockList(ctx, ids, nil))
		time.Sleep(30 * time.Second)
		c.setTier("long", azureblob.AccessTierCold)
		c.awaitHard("long")

		c.setTier("cool", azureblob.AccessTierCool)
		c.setTier("archived", azureblob.AccessTierArchive)
		must.Get(c.blob("copy").StartCopyFromURL(ctx, c.blob("original").URL(), &azureblob.StartCopyFromURLOptions{Tier: new(azureblob.AccessTierCool)}))
		must.Get(must.Get(c.Admin.Accounts(ctx)).SetRule(ctx, c.Account, blob.Rule{Container: "scans", Prefix: "r", CoolAge: time.Second}))
		for _, name := range []string{"cool", "archived", "original", "ruled"} {
			c.awaitHard(name)
		}
		if tier := *must.Get(c.blob("ruled").GetProperties(ctx, nil)).AccessTier; tier != "Cool" {
			t.Errorf("the rule has left the tier %s", tier)
		}
		c.expectOnlyOnSSDs("hot")

		c.CutPower(c.IDs(admin.Extent)...)
		for _, id := range c.IDs(admin.Extent) {
			c.HardDisk(id).Crash()
			c.Start(id)
		}
		c.AwaitHealthy()
		c.setTier("archived", azureblob.AccessTierHot)
		for _, name := range []string{"long", "cool", "archived", "original", "ruled"} {
			c.expectRead(name)
		}
	})
}

func TestRowsAreServedAtOnceWhileEveryHardDiskHangs(t *testing.T) {
	with(t, options, func(t *testing.T, c cluster) {
		ctx, tables := t.Context(), c.Clients().Tables
		must.Get(tables.CreateTable(ctx, "rows", nil))
		c.putOld("old")
		for _, id := range c.IDs(admin.Extent) {
			c.HardDisk(id).Stall(time.Minute)
		}
		for i := range 50 {
			began := time.Now()
			must.Get(tables.NewClient("rows").AddEntity(ctx, fmt.Appendf(nil, `{"PartitionKey":"p","RowKey":"%d"}`, i), nil))
			must.Get(tables.NewClient("rows").GetEntity(ctx, "p", "0", nil))
			must.Get(c.Clients().Blobs.NewListBlobsFlatPager("scans", nil).NextPage(ctx))
			c.put("new")
			if took := time.Since(began); took > 100*time.Millisecond {
				t.Fatalf("after %d s, requests took %s", i, took)
			}
			time.Sleep(time.Second)
		}
		time.Sleep(20 * time.Second)
		c.AwaitHealthy()
		c.expectRead("old")
	})
}

func TestHardDisksAreEmptiedWhenTheyAreTakenOffTheList(t *testing.T) {
	with(t, options, func(t *testing.T, c cluster) {
		c.putOld("old")
		for i, id := range c.IDs(admin.Extent) {
			path := filepath.Join(c.Dir, id, "node.toml")
			config := must.Get(node.ReadConfig(path))
			config.HardDisks = nil
			if i == 0 { // This one learns of it as it starts.
				c.Kill(id)
			}
			must.Succeed(t, os.WriteFile(path, config.Encode(), 0o600))
			c.Start(id)
		}
		c.Await("the hard disks to go", func() error {
			if status, err := c.Admin.Status(t.Context()); err != nil || status.Space.HardDisks != nil {
				return fmt.Errorf("they are in use, or %v", err)
			}
			return nil
		})
		c.AwaitHealthy()
		for _, id := range c.IDs(admin.Extent) {
			c.HardDisk(id).Vanish()
		}
		c.expectRead("old")
	})
}

func TestFullHardDisksAreReportedAndStopNothing(t *testing.T) {
	with(t, options, func(t *testing.T, c cluster) {
		for _, id := range c.IDs(admin.Extent) {
			c.HardDisk(id).SetCapacity(c.HardDisk(id).UsedBytes() + 1<<20)
		}
		c.put("old")
		c.setTier("old", azureblob.AccessTierCool)
		time.Sleep(2 * time.Minute)
		if causes := must.Get(c.Admin.Status(t.Context())).Verdict.Causes; len(causes) != 1 || causes[0].Code != "hard-disks-full" {
			t.Errorf("the causes are %+v", causes)
		}
		c.put("new")
		c.expectOnlyOnSSDs("old")
		for _, id := range c.IDs(admin.Extent) {
			c.HardDisk(id).SetCapacity(100 << 30)
		}
		c.awaitHard("old")
		c.AwaitHealthy()
	})
}

func TestAnAccountWithoutAQuotaMayHoldFarMoreThanTheSSDsHaveRoomFor(t *testing.T) {
	with(t, options, func(t *testing.T, c cluster) {
		ctx := t.Context()
		accounts := must.Get(c.Admin.Accounts(ctx))
		must.Get(accounts.Create(ctx, "another"))
		const blobs, blobBytes = 60, 4 << 20
		for i := range blobs {
			must.Get(c.blob(fmt.Sprint(i)).UploadBuffer(ctx, make([]byte, blobBytes), &blockblob.UploadBufferOptions{AccessTier: new(azureblob.AccessTierCool)}))
		}
		c.putOld("last")
		time.Sleep(2 * time.Minute)
		for capacity := int64(200 << 20); must.Get(c.Admin.Status(ctx)).Space.FreeCapacityBytes > blobs*blobBytes/10; capacity -= 8 << 20 {
			for _, id := range c.IDs(admin.Extent) {
				c.Disk(id).SetCapacity(capacity)
			}
			time.Sleep(5 * time.Second)
		}
		time.Sleep(time.Minute)
		c.put("with a leader")
		for _, id := range c.IDs(admin.Coordinator) {
			c.Kill(id)
		}
		time.Sleep(time.Minute)
		c.put("without one")
	})
}

func TestAnAccountWithoutAQuotaCannotFillTheSSDsWithRows(t *testing.T) {
	with(t, options, func(t *testing.T, c cluster) {
		ctx := t.Context()
		must.Get(must.Get(c.Admin.Accounts(ctx)).Create(ctx, "another"))
		const rows, rowBytes = 1000, 60_000
		must.Get(c.Clients().Tables.CreateTable(ctx, "rows", nil))
		for i := range rows {
			must.Get(c.Clients().Tables.NewClient("rows").AddEntity(ctx, fmt.Appendf(nil, `{"PartitionKey":"p","RowKey":"%d","Scan@odata.type":"Edm.Binary","Scan":"%s"}`,
				i, base64.StdEncoding.EncodeToString(content(fmt.Sprint(i))[:rowBytes])), nil))
		}
		time.Sleep(2 * time.Minute)
		for capacity := int64(300 << 20); must.Get(c.Admin.Status(ctx)).Space.FreeCapacityBytes > rows*rowBytes/10; capacity -= 2 << 20 {
			for _, id := range c.IDs(admin.Extent) {
				c.Disk(id).SetCapacity(capacity)
			}
			time.Sleep(3 * time.Second)
		}
		time.Sleep(time.Minute)
		if _, err := c.blob("more").UploadBuffer(ctx, nil, nil); err == nil || must.Get(c.Admin.Status(ctx)).Space.FreeCapacityBytes == 0 {
			t.Errorf("the account was not stopped before the SSDs were full: a write got %v", err)
		}
	})
}

func TestBlobsOnHardDisksAreBackedUpAndRestoredWithOrWithoutThem(t *testing.T) {
	with(t, options, func(t *testing.T, source cluster) {
		source.put("hot")
		source.putOld("old")
		a := must.Get(source.Backups(nil).Create(t))
		for _, hardDisks := range []bool{false, true} {
			target := cluster{source.StartAnother(harness.Options{Racks: 3, HardDisks: hardDisks, NoEncryption: true}), t}
			must.Succeed(t, target.Backups(nil).Restore(t.Context(), a, backup.Selection{}))
			if hardDisks {
				target.awaitHard("old")
			}
			target.expectRead("old")
			target.expectOnlyOnSSDs("hot")
		}
	})
}

func TestARestoreOfMoreThanTheSSDsHoldGoesOnToHardDisks(t *testing.T) {
	const blobs, blobBytes, ssdBytes = 60, 4 << 20, 200 << 20
	with(t, harness.Options{Racks: 3, NoEncryption: true}, func(t *testing.T, source cluster) {
		ctx := t.Context()
		for i := range blobs {
			must.Get(source.blob(fmt.Sprint(i)).UploadBuffer(ctx, make([]byte, blobBytes), nil))
		}
		source.put("last")
		a := must.Get(source.Backups(nil).Create(t))
		target := cluster{source.StartAnother(options), t}
		for _, id := range target.IDs(admin.Extent) {
			target.Disk(id).SetCapacity(ssdBytes)
		}
		time.Sleep(5 * time.Second)
		must.Succeed(t, target.Backups(nil).Restore(ctx, a, backup.Selection{}))
		target.expectRead("last")
	})
}

func TestASecondSiteIsSeededFromHardDisksAndUsesItsOwn(t *testing.T) {
	with(t, options, func(t *testing.T, primary cluster) {
		ctx := t.Context()
		primary.putOld("old")
		secondary := cluster{primary.StartAnother(options), t}
		siteOf := func(c cluster) site.Site { return must.Get(c.Site(must.Get(c.Admin.Accounts(ctx)), c.Account)) }
		pair := site.Pair{Account: primary.Account, From: siteOf(primary), To: siteOf(secondary)}
		must.Succeed(t, pair.Link(ctx, true))
		secondary.awaitHard("old")
		primary.putOld("later")
		secondary.awaitHard("later")
	})
}

func TestHardDisksAreUsedOnceAnUpgradeIsFinalized(t *testing.T) {
	with(t, harness.Options{Racks: 3, HardDisks: true, Format: format.V8}, func(t *testing.T, c cluster) {
		ctx := t.Context()
		c.put("old")
		c.setTier("old", azureblob.AccessTierCool)
		if _, err := must.Get(c.Admin.Accounts(ctx)).SetRule(ctx, c.Account, blob.Rule{Container: "scans", CoolAge: time.Hour}); err == nil {
			t.Error("a rule that changes tiers was stored at format 8")
		}
		time.Sleep(3 * time.Minute)
		c.expectOnlyOnSSDs("old")
		must.Get(c.Admin.Finalize(ctx))
		c.awaitHard("old")
		c.expectRead("old")
	})
}
