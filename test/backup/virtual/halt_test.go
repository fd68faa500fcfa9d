package virtual_test

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/sas"

	"strake/internal/admin"
	"strake/internal/backup"
	"strake/internal/object/blob"
	"strake/internal/object/halt"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/test/cluster"
	"strake/test/harness"
	"strake/test/must"
)

// stalling is a backup's way to its cluster. All of it stands still for as long as after says, at the end of any command or call.
type stalling struct {
	partition.Executor
	rpc.Caller
	after func(name string) time.Duration

	mu    sync.Mutex
	until time.Time
}

func stall(backups harness.Backups, after func(name string) time.Duration) harness.Backups {
	s := &stalling{Executor: backups.Accounts.Executor, Caller: backups.Leader, after: after}
	backups.Accounts.Executor, backups.Leader = s, s
	return backups
}

func (s *stalling) pass(name string) {
	s.mu.Lock()
	if name != "" && time.Now().After(s.until) {
		s.until = time.Now().Add(s.after(name))
	}
	until := s.until
	s.mu.Unlock()
	time.Sleep(time.Until(until))
}

func (s *stalling) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	s.pass("")
	defer s.pass(command.Name)
	return s.Executor.Execute(ctx, command, request)
}

func (s *stalling) Call(ctx context.Context, method rpc.Method, head, body []byte) ([]byte, error) {
	s.pass("")
	defer s.pass(method.Name)
	return s.Caller.Call(ctx, method, head, body)
}

// aroundSnapshots outlasts every pause and claim, just before any snapshots and just after them.
func aroundSnapshots(name string) time.Duration {
	if name == "catalog.list" {
		return partition.MovePause + time.Second
	}
	return 0
}

// lake has some files, which are renamed between "aN" and "zN". Those lie in different ranges.
type lake struct {
	*testing.T
	clients cluster.Clients
	backups harness.Backups
	signed  *url.URL
}

const lakeFiles = 3

func newLake(t *testing.T, c *harness.Cluster) lake {
	ctx, l := t.Context(), lake{T: t, clients: c.Clients(), backups: c.Backups(nil)}
	must.Get(l.clients.Blobs.CreateContainer(ctx, "lake", nil))
	for i := range lakeFiles {
		must.Get(l.clients.Blobs.UploadBuffer(ctx, "lake", fmt.Sprint("a", i), []byte("content"), nil))
	}
	middle := must.Get(blob.Locate(ctx, c.Admin.Executor(ctx), c.Account, "lake", "m"))
	must.Succeed(t, c.Admin.ScatterAt(ctx, [][]byte{middle}))
	all := sas.AccountPermissions{Read: true, Write: true, Delete: true, Create: true}
	l.signed = must.Get(url.Parse(must.Get(l.clients.Blobs.ServiceClient().GetSASURL(sas.AccountResourceTypes{Object: true}, all, time.Now().Add(time.Hour), nil))))
	return l
}

func (l lake) tryRename(from, to string) (status int) {
	return l.clients.Send(l.Context(), "PUT", l.signed.JoinPath(to).String(), "", "x-ms-rename-source", "/"+from).StatusCode
}

// rename fails the test if it has to wait for longer than a failover may take.
func (l lake) rename(from, to string) {
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		if status := l.tryRename(from, to); status == http.StatusCreated {
			return
		} else if status != http.StatusServiceUnavailable || time.Since(began) > 10*time.Second {
			l.Errorf("renaming %s gives %d after %s", from, status, time.Since(began))
			return
		}
	}
}

// keepRenaming sends one of the files through containers that come and go.
func (l lake) keepRenaming() (stop func()) {
	var renaming sync.WaitGroup
	var over atomic.Bool
	for i := range lakeFiles {
		renaming.Go(func() {
			for n, in := 0, "lake"; !over.Load() && !l.Failed(); n++ {
				next := in
				if i == 0 {
					next = fmt.Sprint("pond", n)
					must.Get(l.clients.Blobs.CreateContainer(l.Context(), next, nil))
				}
				l.rename(fmt.Sprintf("%s/%c%d", in, "az"[n%2], i), fmt.Sprintf("%s/%c%d", next, "za"[n%2], i))
				if in != "lake" {
					must.Get(l.clients.Blobs.DeleteContainer(l.Context(), in, nil))
				}
				in = next
				time.Sleep(time.Duration(500+70*i) * time.Millisecond)
			}
		})
	}
	return func() {
		over.Store(true)
		renaming.Wait()
	}
}

func (l lake) expectFiles(a *backup.Archive) {
	ctx, blobs, found := l.Context(), l.clients.Blobs, map[string]bool{}
	for _, c := range must.Get(blobs.NewListContainersPager(nil).NextPage(ctx)).ContainerItems {
		must.Get(blobs.DeleteContainer(ctx, *c.Name, nil))
	}
	must.Succeed(l.T, l.backups.Restore(ctx, a, backup.Selection{}))
	for _, c := range must.Get(blobs.NewListContainersPager(nil).NextPage(ctx)).ContainerItems {
		for _, b := range must.Get(blobs.NewListBlobsFlatPager(*c.Name, nil).NextPage(ctx)).Segment.BlobItems {
			must.Get(blobs.DownloadBuffer(ctx, *c.Name, *b.Name, make([]byte, len("content")), nil))
			found[(*b.Name)[1:]] = true
		}
	}
	if len(found) != lakeFiles {
		l.Errorf("the backup has only the files %v", found)
	}
}

func TestBackupsThatKeepStallingHaveEveryFileThatKeepsBeingRenamed(t *testing.T) {
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
		l := newLake(t, c)
		backups, stop := stall(l.backups, aroundSnapshots), l.keepRenaming()
		var archives [2]*backup.Archive
		var errs [2]error
		var creating sync.WaitGroup
		for i := range archives {
			creating.Go(func() { archives[i], errs[i] = backups.Create(t) })
		}
		creating.Wait()
		stop()
		for i, a := range archives {
			must.Succeed(t, errs[i])
			l.expectFiles(a)
		}
	})
}

// haltAndStall starts a backup that a rename crosses, and returns once that has halted renames and stalled.
func (l lake) haltAndStall(length time.Duration) (await func() (*backup.Archive, error)) {
	listed, halted, ended := make(chan struct{}), make(chan struct{}), make(chan struct{})
	marks, lists := 0, 0
	backups := stall(l.backups, func(name string) time.Duration {
		if name == "catalog.list" {
			if lists++; lists == 1 {
				close(listed)
				return time.Second
			}
		} else if name == "halt.mark" {
			if marks++; marks == 2 { // The lake has two ranges.
				close(halted)
				return length
			}
		}
		return 0
	})
	var a *backup.Archive
	var err error
	go func() {
		defer close(ended)
		a, err = backups.Create(l.T)
	}()
	<-listed
	l.rename("lake/a0", "lake/z0")
	<-halted
	return func() (*backup.Archive, error) {
		<-ended
		return a, err
	}
}

func TestAHaltOutlastsARestartOfEveryNode(t *testing.T) {
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, source *harness.Cluster) {
		l := newLake(t, source)
		await := l.haltAndStall(30 * time.Second)
		source.Kill(source.IDs(admin.Partition)...)
		for _, id := range source.IDs(admin.Partition) {
			source.Start(id)
		}
		source.AwaitHealthy()
		l.rename("lake/z0", "lake/a0")
		if record := must.Get(halt.Halts{Executor: source.Admin.Executor(t.Context()), Account: source.Account}.Latest(t.Context())); record.Result.Parts == 0 {
			t.Errorf("a rename has gone ahead of the snapshots: %+v", record)
		}
		l.expectFiles(must.Get(await()))
	})
}

func TestAHaltDoesNotWaitForALeaderToComeBack(t *testing.T) {
	for _, stalls := range []time.Duration{time.Second, 30 * time.Second} { // In the second case a node takes the halt over.
		harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
			l := newLake(t, c)
			await := l.haltAndStall(stalls)
			c.Kill(c.IDs(admin.Coordinator)...)
			status := 0
			for began := time.Now(); status != http.StatusCreated && time.Since(began) < 25*time.Second; {
				status = l.tryRename("lake/z0", "lake/y0")
			}
			if status != http.StatusCreated {
				t.Errorf("a rename still gets %d", status)
			}
			for _, id := range c.IDs(admin.Coordinator) {
				c.Start(id)
			}
			l.expectFiles(must.Get(await()))
		})
	}
}
