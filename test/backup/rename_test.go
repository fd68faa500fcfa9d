package backup_test

import (
	"archive/zip"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/sas"

	"strake/internal/admin"
	"strake/internal/backup"
	"strake/internal/backup/place"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wire"
	"strake/test/cluster"
	"strake/test/must"
)

// lake is a cluster with one file, in a container whose names from "m" on are in another range.
type lake struct {
	*testing.T
	c       *cluster.Cluster
	clients cluster.Clients
	file    string // Its container and its name.
}

func newLake(t *testing.T) *lake {
	l := &lake{T: t, c: start(t), file: "lake/z"}
	l.clients = l.c.Clients()
	must.Get(l.clients.Blobs.CreateContainer(t.Context(), "lake", nil))
	must.Get(l.clients.Blobs.UploadBuffer(t.Context(), "lake", "z", noise(100), nil))
	at := l.c.Locate("blob", "lake", "m")
	l.c.JSON(nil, "range", "split", at.Range, "--at", at.Key)
	return l
}

// tryRename makes one request.
func (l *lake) tryRename(to string) (status int) {
	all := sas.AccountPermissions{Read: true, Write: true, Delete: true, Create: true}
	signed := must.Get(url.Parse(must.Get(l.clients.Blobs.ServiceClient().GetSASURL(sas.AccountResourceTypes{Object: true}, all, time.Now().Add(time.Hour), nil))))
	if status = l.clients.Send(l.Context(), "PUT", signed.JoinPath(to).String(), "", "x-ms-rename-source", "/"+l.file).StatusCode; status == http.StatusCreated {
		l.file = to
	}
	return status
}

func (l *lake) rename(to string) error {
	for deadline := time.Now().Add(cluster.Timeout); ; {
		switch status := l.tryRename(to); {
		case status == http.StatusCreated:
			return nil
		case status < 500 || time.Now().After(deadline):
			return fmt.Errorf("renaming %s to %s gave %d", l.file, to, status)
		}
	}
}

// across is the file's name in the other range.
func (l *lake) across() string {
	return map[string]string{"lake/z": "lake/a", "lake/a": "lake/z"}[l.file]
}

func (l *lake) hop() error { return l.rename(l.across()) }

// expectFile restores everything from the latest backup.
func (l *lake) expectFile(dir string) {
	for _, c := range must.Get(l.clients.Blobs.NewListContainersPager(nil).NextPage(l.Context())).ContainerItems {
		must.Get(l.clients.Blobs.DeleteContainer(l.Context(), *c.Name, nil))
	}
	l.c.JSON(nil, "backup", "restore", "--from", dir)
	for name := range contents(l.T, l.clients) {
		if strings.HasPrefix(name, "blob ") {
			return
		}
	}
	l.Error("the backup has the file under no name")
}

func newArchive(t *testing.T, dir string) *backup.Archive {
	return must.Get(backup.OpenOrCreate(t.Context(), must.Get(place.Open(place.Address{Location: dir})), nil))
}

// crossing is a leader that keeps a backup from the file's range until it has the others, and has the file renamed in between.
type crossing struct {
	rpc.Caller
	*lake
	times int // How many more.

	mu             sync.Mutex
	listed, misled bool
}

func (x *crossing) after(command string) {
	x.mu.Lock()
	defer x.mu.Unlock()
	// The names are the last thing that a backup reads ahead of its snapshots.
	x.listed = command == "catalog.list" || x.listed && command != stream.Locate.Name
}

func (x *crossing) Call(ctx context.Context, method rpc.Method, head, body []byte) ([]byte, error) {
	reply, err := x.Caller.Call(ctx, method, head, body)
	x.mu.Lock()
	defer x.mu.Unlock()
	if method.Name != partition.Status.Name || err != nil || x.times == 0 || !x.listed {
		return reply, err
	}
	if x.misled {
		x.misled, x.listed, x.times = false, false, x.times-1
		must.Succeed(x.T, x.hop())
		return reply, nil
	}
	var status partition.ClusterStatus
	must.Succeed(x.T, wire.Unmarshal(reply, &status))
	key := must.Get(keys.Parse(x.c.Locate("blob", "lake", strings.TrimPrefix(x.file, "lake/")).Key))
	for i, r := range status.Ranges {
		if r.Bounds.Contains(key) {
			status.Ranges[i].Epoch--
		}
	}
	x.misled = true
	return wire.Marshal(status), nil
}

func (l *lake) backUpAcrossRenames(dir string, times int) error {
	c := pausing(l.T, l.c, "", nil)
	x, w := &crossing{lake: l, times: times}, c.Leader.(watched)
	w.after = x.after
	x.Caller, c.Leader, c.Accounts.Executor = w, x, w
	_, err := backup.Create(l.Context(), c, newArchive(l.T, dir))
	if x.times == times {
		l.Fatalf("the file was not renamed: %v", err)
	}
	return err
}

func TestABackupHasAFileThatIsRenamedBetweenItsSnapshots(t *testing.T) {
	t.Parallel()
	l, dir := newLake(t), t.TempDir()
	must.Succeed(t, l.backUpAcrossRenames(dir, 1))
	l.expectFile(dir)
}

// Each attempt lasts until a rename has been made, or has given up.
func TestABackupHoldsRenamesOffForAsLongAsItMust(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		afterSnapshots bool
		first          func(l *lake, n int)
	}{
		"its snapshots are slow": {false, func(*lake, int) {}},
		"another backup runs":    {false, func(l *lake, _ int) { create(l.c, l.TempDir()) }},
		"its ranges keep changing owners": {false, func(l *lake, _ int) {
			at := l.c.Locate("blob", "lake", strings.TrimPrefix(l.file, "lake/"))
			others := slices.DeleteFunc(l.c.IDs(admin.Partition), func(id string) bool { return id == at.Owner })
			l.c.JSON(nil, "range", "move", at.Range, "--to", others[0])
		}},
		"containers keep coming": {true, func(l *lake, n int) {
			must.Get(l.clients.Blobs.CreateContainer(l.Context(), fmt.Sprint("pond", n), nil))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, dir := newLake(t), t.TempDir()
			c, reads := pausing(t, l.c, "", nil), 0
			w := c.Leader.(watched)
			w.after = func(name string) {
				if name != "catalog.look-up" { // Each attempt reads the catalog's version before its snapshots, and after them.
					return
				}
				if reads++; (reads%2 == 0) == tc.afterSnapshots {
					tc.first(l, reads)
					if status := l.tryRename(l.across()); status != http.StatusCreated && status != http.StatusServiceUnavailable {
						t.Errorf("a rename gave %d", status)
					}
				}
			}
			c.Leader, c.Accounts.Executor = w, w
			if must.Get(backup.Create(t.Context(), c, newArchive(t, dir))); reads <= 2 {
				t.Error("no rename crossed its snapshots")
			}
			must.Succeed(t, l.hop())
			l.expectFile(dir)
		})
	}
}

// In each attempt, the backup stalls between its snapshots until the file has been renamed.
func TestABackupHasAFileThatIsRenamedWheneverItTakesSnapshots(t *testing.T) {
	t.Parallel()
	l, dir := newLake(t), t.TempDir()
	must.Succeed(t, l.backUpAcrossRenames(dir, -1))
	l.expectFile(dir)
}

// The sample has a sound backup of a lake, and then one of format 7 that renames kept crossing. No command may take that for as good.
func TestABackupThatRenamesCrossedBeforeFormat8SaysSo(t *testing.T) {
	t.Parallel()
	l, dir := newLake(t), t.TempDir()
	sample := must.Get(zip.OpenReader("testdata/crossed-format-7.zip"))
	defer sample.Close()
	must.Succeed(t, os.CopyFS(dir, sample))
	a, warning := openArchive(l.T, dir), "may lack files of "+l.c.Account
	sound := must.Get(a.List(l.Context()))[0].ID
	must.Get(a.Prune(l.Context(), 1, nil))
	all := must.Get(a.List(l.Context()))
	if all[0].ID != sound {
		l.Error("the sound backup was pruned")
	}
	if listed := must.Get(cluster.Run(l.T, "backup", "list", "--from", dir)); strings.Count(listed, warning) != 1 {
		l.Errorf("the list is %s", listed)
	}
	expectRefusal(l.T, warning)(cluster.Run(l.T, "backup", "verify", "--from", dir))
	must.Get(cluster.Run(l.T, "backup", "prune", "--from", dir, "--id", string(sound))) // They are not known here to be of one cluster.
	restore := []string{"backup", "restore", "--from", dir, "--container", "lake", "--as", "pond"}
	expectRefusal(l.T, warning)(l.c.Run(restore...))
	expectRefusal(l.T, "has been restored, but")(l.c.Run(append(restore, "--id", string(all[len(all)-1].ID))...))
}

// The account's blobs are in one range, and its containers are the same before the snapshots and after them.
func TestABackupHasAFileThatPassesThroughAShortLivedContainer(t *testing.T) {
	t.Parallel()
	l, dir := &lake{T: t, c: start(t), file: "lake/z"}, t.TempDir()
	l.clients = l.c.Clients()
	must.Get(l.clients.Blobs.CreateContainer(t.Context(), "lake", nil))
	must.Get(l.clients.Blobs.UploadBuffer(t.Context(), "lake", "z", noise(100), nil))
	c, lists := pausing(t, l.c, "", nil), 0
	w := c.Leader.(watched)
	w.after = func(name string) {
		if name == "catalog.list" {
			if lists++; lists == 2 {
				must.Get(l.clients.Blobs.CreateContainer(t.Context(), "pond", nil))
				must.Succeed(t, l.rename("pond/z"))
			}
		} else if name == stream.Locate.Name && l.file == "pond/z" {
			must.Succeed(t, l.rename("lake/z"))
			must.Get(l.clients.Blobs.DeleteContainer(t.Context(), "pond", nil))
		}
	}
	c.Leader, c.Accounts.Executor = w, w
	must.Get(backup.Create(t.Context(), c, newArchive(t, dir)))
	l.expectFile(dir)
}

func TestABackupHasAFileThatIsRenamedIntoANewContainerOrOutOfADeletedOne(t *testing.T) {
	t.Parallel()
	l := newLake(t)
	for _, to := range []string{"pond", "pool"} {
		dir, from := t.TempDir(), strings.Split(l.file, "/")[0]
		move := func() {
			must.Get(l.clients.Blobs.CreateContainer(t.Context(), to, nil))
			must.Succeed(t, l.rename(to+"/z"))
			if to == "pool" {
				must.Get(l.clients.Blobs.DeleteContainer(t.Context(), from, nil))
			}
		}
		c, lists := pausing(t, l.c, "", nil), 0
		w := c.Leader.(watched)
		w.after = func(name string) { // The first goes ahead of the snapshots, and the second after them.
			if name == "catalog.list" {
				if lists++; lists == 2 && to == "pond" {
					move()
				}
			} else if name == stream.Locate.Name && l.file == "pond/z" && to == "pool" {
				move()
			}
		}
		c.Leader, c.Accounts.Executor = w, w
		must.Get(backup.Create(t.Context(), c, newArchive(t, dir)))
		l.expectFile(dir)
	}
}

func TestABackupEndsUnderASteadyStreamOfRenames(t *testing.T) {
	t.Parallel()
	l, dir := newLake(t), t.TempDir()
	renaming, stop := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() {
		var err error
		for err == nil && renaming.Err() == nil {
			err = l.hop()
		}
		ended <- err
	}()
	_, err := l.c.Run("backup", "create", "--to", dir)
	stop()
	must.Succeed(t, <-ended)
	must.Succeed(t, err)
	l.expectFile(dir)
}
