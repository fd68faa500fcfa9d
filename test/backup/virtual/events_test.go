// Package virtual_test has the tests of backups that run in virtual time. Such a package gets one thread, which is too few for those on real processes.
package virtual_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"path"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azqueue"

	"strake/internal/admin"
	"strake/internal/backup"
	"strake/internal/object/account"
	"strake/internal/object/blob"
	"strake/internal/object/events"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/wait"
	"strake/internal/wire"
	"strake/test/harness"
	"strake/test/must"
)

func TestARestoreHasAnEventForEachChangeAndForNoOther(t *testing.T) {
	restoreEvents(t, 20*time.Millisecond, func(*harness.Backups) {})
}

func TestARestoreHasAnEventForEachChangeThoughTheBackupKeptStalling(t *testing.T) {
	restoreEvents(t, 2*time.Second, func(backups *harness.Backups) { *backups = stall(*backups, aroundSnapshots) })
}

func restoreEvents(t *testing.T, betweenUploads time.Duration, hinder func(*harness.Backups)) {
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, source *harness.Cluster) {
		const ranges = 8
		late := new(oneRangeLate)
		ctx, clients, backups := t.Context(), source.Clients(), source.Backups(func(e partition.Executor) partition.Executor {
			return lateAfterListing{e, late}
		})
		must.Get(clients.Blobs.CreateContainer(ctx, "scans", nil))
		must.Get(clients.Queues.CreateQueue(ctx, "work", nil))
		must.Get(backups.Accounts.Subscribe(ctx, source.Account, "http://strake", account.Subscription{Name: "all", Container: "scans", Queue: "work"}))
		must.Get(backups.Accounts.SetChangeFeed(ctx, source.Account, "http://strake", true, 0))
		starts := [][]byte{[]byte(source.Account + "/events/"), []byte(source.Account + "/queue/")}
		for i := range ranges {
			starts = append(starts, must.Get(blob.Locate(ctx, backups.Accounts.Executor, source.Account, "scans", fmt.Sprint(i))))
		}
		slices.SortFunc(starts, bytes.Compare)
		must.Succeed(t, source.Admin.ScatterAt(ctx, starts))

		var uploading sync.WaitGroup
		var over atomic.Bool
		for i := range ranges {
			uploading.Go(func() {
				for n := 0; !over.Load(); n++ {
					must.Get(clients.Blobs.UploadBuffer(ctx, "scans", fmt.Sprint(i, "-", n), nil, nil))
					time.Sleep(betweenUploads + time.Duration(i)*time.Millisecond)
				}
			})
		}
		late.Caller, backups.Leader = backups.Leader, late
		hinder(&backups)
		a, err := backups.Create(t)
		over.Store(true)
		uploading.Wait()
		must.Succeed(t, err)

		target := source.StartAnother(harness.Options{Racks: 3})
		must.Succeed(t, target.Backups(func(e partition.Executor) partition.Executor { return slowSpools{e} }).Restore(ctx, a, backup.Selection{}))
		time.Sleep(time.Minute) // The time is virtual, and no event may come later.
		blobs, announced := map[string]bool{}, map[string]bool{}
		for _, b := range must.Get(target.Clients().Blobs.NewListBlobsFlatPager("scans", nil).NextPage(ctx)).Segment.BlobItems {
			blobs[*b.Name] = true
		}
		for more := true; more; {
			messages := must.Get(target.Clients().Queues.NewQueueClient("work").DequeueMessages(ctx, &azqueue.DequeueMessagesOptions{NumberOfMessages: new(int32(32))})).Messages
			for _, m := range messages {
				var event struct{ Subject string }
				must.Succeed(t, json.Unmarshal(must.Get(base64.StdEncoding.DecodeString(*m.MessageText)), &event))
				announced[path.Base(event.Subject)] = true
			}
			more = len(messages) > 0
		}
		if len(blobs) == 0 || !maps.Equal(blobs, announced) {
			t.Errorf("%d blobs were restored, and %d have events", len(blobs), len(announced))
		}
		feed := readFeed(t, target)
		for name := range blobs {
			if n := len(regexp.MustCompile("/blobs/"+name+`\D`).FindAll(feed, -1)); n != 1 {
				t.Fatalf("the change feed has %s %d times", name, n)
			}
		}
	})
}

func TestTheLeaderHasAnIdleSpoolForgetWhatItHasSeen(t *testing.T) {
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
		ctx, accounts := t.Context(), must.Get(c.Admin.Accounts(t.Context()))
		listSeen := events.Commands()[slices.IndexFunc(events.Commands(), func(c *partition.Command) bool { return c.Name == "events.list-seen" })]
		remembers := func() bool {
			spools := keys.Prefixed(events.Prefix(c.Account))
			reply := must.Get(accounts.Executor.Execute(ctx, listSeen, partition.Request{Key: spools.Start, Args: spools.End}))
			return bytes.Contains(reply, []byte(blob.FeedContainer))
		}
		must.Get(c.Clients().Blobs.CreateContainer(ctx, "scans", nil))
		must.Get(accounts.SetChangeFeed(ctx, c.Account, "http://strake", true, 0))
		must.Get(c.Clients().Blobs.UploadBuffer(ctx, "scans", "early", nil, nil))
		time.Sleep(time.Second)
		for began := time.Now(); remembers(); time.Sleep(10 * time.Second) {
			if time.Since(began) > 15*time.Minute {
				t.Fatal("the spool still has the change's row")
			}
		}
		must.Get(c.Clients().Blobs.UploadBuffer(ctx, "scans", "late", nil, nil))
		time.Sleep(10 * time.Second)
		if feed := readFeed(t, c); bytes.Count(feed, []byte("/blobs/early")) != 1 || bytes.Count(feed, []byte("/blobs/late")) != 1 {
			t.Errorf("the change feed has %q", feed)
		}
	})
}

// readFeed returns all of the change feed's files, one after the other.
func readFeed(t *testing.T, c *harness.Cluster) (all []byte) {
	blobs := c.Clients().Blobs
	for _, b := range must.Get(blobs.NewListBlobsFlatPager(blob.FeedContainer, nil).NextPage(t.Context())).Segment.BlobItems {
		file := make([]byte, *b.Properties.ContentLength)
		must.Get(blobs.DownloadBuffer(t.Context(), blob.FeedContainer, *b.Name, file, nil))
		all = append(all, file...)
	}
	return all
}

// slowSpools has a restore load the blobs, with the changes that wait in their outboxes, well before the spools.
type slowSpools struct{ partition.Executor }

func (e slowSpools) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if command.Name == "ingest.write" && bytes.Contains(request.Key, []byte("/events/")) {
		time.Sleep(2 * time.Second)
	}
	return e.Executor.Execute(ctx, command, request)
}

// oneRangeLate gives a backup a wrong ID for the last range, until the others have had their snapshots for a while.
type oneRangeLate struct {
	rpc.Caller
	until atomic.Pointer[time.Time]
}

// begin starts that while.
func (o *oneRangeLate) begin() { o.until.CompareAndSwap(nil, new(time.Now().Add(time.Second))) }

func (o *oneRangeLate) Call(ctx context.Context, method rpc.Method, head, body []byte) ([]byte, error) {
	if until := o.until.Load(); method.Name != partition.Status.Name || until == nil || time.Now().After(*until) {
		return o.Caller.Call(ctx, method, head, body)
	}
	status, err := partition.Status.Call(ctx, o.Caller, rpc.None{})
	if err != nil {
		return nil, err
	}
	status.Ranges[len(status.Ranges)-1].ID = math.MaxInt32
	return wire.Marshal(status), nil
}

// lateAfterListing makes a range late once the catalog has been listed, since the snapshots follow that.
type lateAfterListing struct {
	partition.Executor
	late *oneRangeLate
}

func (l lateAfterListing) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if command.Name == "catalog.list" {
		defer l.late.begin()
	}
	return l.Executor.Execute(ctx, command, request)
}

func TestEventsDoNotWaitForABackupThatHasLostItsLeader(t *testing.T) {
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
		ctx, clients, backups, paused := t.Context(), c.Clients(), c.Backups(nil), make(chan struct{})
		must.Get(clients.Blobs.CreateContainer(ctx, "scans", nil))
		must.Get(clients.Queues.CreateQueue(ctx, "work", nil))
		must.Get(backups.Accounts.Subscribe(ctx, c.Account, "http://strake", account.Subscription{Name: "all", Container: "scans", Queue: "work"}))
		backups = stall(backups, func(name string) time.Duration {
			if name != "catalog.list" || wait.Closed(paused) {
				return 0
			}
			close(paused)
			return time.Second
		})
		var creating sync.WaitGroup
		defer creating.Wait()
		creating.Go(func() { must.Get(backups.Create(t)) })
		<-paused
		c.Kill(c.IDs(admin.Coordinator)...)
		must.Get(clients.Blobs.UploadBuffer(ctx, "scans", "label", nil, nil))
		time.Sleep(25 * time.Second) // The time is virtual.
		if len(must.Get(clients.Queues.NewQueueClient("work").PeekMessage(ctx, nil)).Messages) == 0 {
			t.Error("the event has not come")
		}
		for _, id := range c.IDs(admin.Coordinator) {
			c.Start(id)
		}
	})
}
