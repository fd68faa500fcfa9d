// Package backup_test backs real clusters up, and restores them.
package backup_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/data/aztables"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/sas"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azqueue"

	"strake/internal/admin"
	"strake/internal/wire"
	"strake/test/cluster"
	"strake/test/must"
)

type made struct {
	ID              string
	Bytes           int64
	BytesCopied     int64 `json:"bytes_copied"`
	CompactionBytes int64 `json:"compaction_bytes"`
}

func start(t *testing.T, flags ...string) *cluster.Cluster {
	return cluster.Start(t, cluster.Options{Racks: 3, Flags: flags})
}

func create(c *cluster.Cluster, place string, flags ...string) (m made) {
	c.JSON(&m, append([]string{"backup", "create", "--to", place}, flags...)...)
	return m
}

func noise(bytes int) []byte {
	b := make([]byte, bytes)
	rand.Read(b)
	return b
}

func addEntities(t *testing.T, clients cluster.Clients, table, partition string, count int) {
	var batch []aztables.TransactionAction
	for i := range count {
		entity := fmt.Appendf(nil, `{"PartitionKey":%q,"RowKey":"%d","Note":%q}`, partition, i, rand.Text())
		batch = append(batch, aztables.TransactionAction{ActionType: aztables.TransactionTypeAdd, Entity: entity})
	}
	must.Get(clients.Tables.NewClient(table).SubmitTransaction(t.Context(), batch, nil))
}

// fill stores something of every kind.
func fill(t *testing.T, clients cluster.Clients) {
	ctx := t.Context()
	must.Get(clients.Blobs.CreateContainer(ctx, "scans", &azblob.CreateContainerOptions{Metadata: map[string]*string{"Depot": new("7")}}))
	for _, size := range []int{0, 100, 40 << 10, 1 << 20, 9 << 20} {
		must.Get(clients.Blobs.UploadBuffer(ctx, "scans", fmt.Sprint("scan", size), noise(size), nil))
	}
	large := clients.Blobs.ServiceClient().NewContainerClient("scans").NewBlobClient(fmt.Sprint("scan", 9<<20))
	must.Get(large.CreateSnapshot(ctx, nil))
	must.Get(clients.Tables.CreateTable(ctx, "Parcels", nil))
	for depot := range 20 {
		addEntities(t, clients, "Parcels", fmt.Sprint("depot", depot), 50)
	}
	must.Get(clients.Queues.CreateQueue(ctx, "work", nil))
	for i := range 5 {
		must.Get(clients.Queues.NewQueueClient("work").EnqueueMessage(ctx, fmt.Sprint("job", i), nil))
	}
}

// contents describes all that an account holds, with its ETags.
func contents(t *testing.T, clients cluster.Clients) map[string]string {
	ctx, all := t.Context(), map[string]string{}
	for _, c := range must.Get(clients.Blobs.NewListContainersPager(&azblob.ListContainersOptions{Include: azblob.ListContainersInclude{Metadata: true}}).NextPage(ctx)).ContainerItems {
		all["container "+*c.Name] = fmt.Sprint(*c.Properties.ETag, len(c.Metadata))
		in := clients.Blobs.ServiceClient().NewContainerClient(*c.Name)
		for _, b := range must.Get(in.NewListBlobsFlatPager(&container.ListBlobsFlatOptions{Include: container.ListBlobsInclude{Snapshots: true}}).NextPage(ctx)).Segment.BlobItems {
			blob, name := in.NewBlobClient(*b.Name), "blob "+*c.Name+"/"+*b.Name
			if b.Snapshot != nil {
				blob, name = must.Get(blob.WithSnapshot(*b.Snapshot)), name+"@"+*b.Snapshot
			}
			all[name] = fmt.Sprintf("%s %x", *b.Properties.ETag, sha256.Sum256(must.Get(io.ReadAll(must.Get(blob.DownloadStream(ctx, nil)).Body))))
		}
	}
	for _, table := range must.Get(clients.Tables.NewListTablesPager(nil).NextPage(ctx)).Tables {
		var entities [][]byte
		for pages := clients.Tables.NewClient(*table.Name).NewListEntitiesPager(nil); pages.More(); {
			entities = append(entities, must.Get(pages.NextPage(ctx)).Entities...)
		}
		all["table "+*table.Name] = fmt.Sprintf("%d %x", len(entities), sha256.Sum256(bytes.Join(entities, nil)))
	}
	for _, q := range must.Get(clients.Queues.NewListQueuesPager(nil).NextPage(ctx)).Queues {
		for i, m := range must.Get(clients.Queues.NewQueueClient(*q.Name).PeekMessages(ctx, &azqueue.PeekMessagesOptions{NumberOfMessages: new(int32(32))})).Messages {
			all[fmt.Sprint("message ", *q.Name, i)] = *m.MessageID + *m.MessageText
		}
	}
	return all
}

func expectContents(t *testing.T, clients cluster.Clients, want map[string]string) {
	t.Helper()
	if got := contents(t, clients); !maps.Equal(got, want) {
		t.Errorf("the account holds\n%v\nwant\n%v", got, want)
	}
}

func expectRefusal(t *testing.T, want string) func(string, error) {
	return func(_ string, err error) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error that says %q", err, want)
		}
	}
}

func filesIn(dir string) (paths []string) {
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func TestBackupsAreIncrementalAndRestoreIntoAnotherShape(t *testing.T) {
	t.Parallel()
	source, place := start(t), t.TempDir()
	clients, other := source.Clients(), source.Connect(source.NewAccount("second"), cluster.QuickRetries)
	fill(t, clients)
	source.Await("the new account", func() error { _, err := other.Tables.CreateTable(t.Context(), "Routes", nil); return err })
	addEntities(t, other, "Routes", "north", 3)
	must.Succeed(t, source.Admin.ScatterAt(t.Context(), [][]byte{[]byte(source.Account + "/queue/"), []byte(source.Account + "/table/parcels/1/depot15")}))
	first, atFirst := create(source, place), contents(t, clients)
	if first.BytesCopied != first.Bytes || first.Bytes < 10<<20 || first.Bytes > 12<<20 {
		t.Errorf("the first backup of 10 MiB is %+v", first)
	}

	must.Get(clients.Blobs.UploadBuffer(t.Context(), "scans", "later", noise(1<<20), nil))
	must.Get(clients.Tables.DeleteTable(t.Context(), "Parcels", nil))
	second, atSecond := create(source, place), contents(t, clients)
	if second.BytesCopied < 1<<20 || second.BytesCopied > 2<<20 {
		t.Errorf("after 1 MiB more, the second is %+v", second)
	}

	source.JSON(nil, "backup", "restore", "--from", place, "--id", first.ID, "--table", "parcels", "--as", "Undone")
	if got := contents(t, clients)["table Undone"]; got != atFirst["table Parcels"] {
		t.Errorf("the table that was deleted by mistake came back as %q, want %q", got, atFirst["table Parcels"])
	}
	source.JSON(nil, "backup", "restore", "--from", place, "--container", "scans", "--as", "scans-again")
	if got := contents(t, clients)["blob scans-again/later"]; got != atSecond["blob scans/later"] {
		t.Errorf("a blob of the second container is %q", got)
	}
	expectRefusal(t, "exists already")(source.Run("backup", "restore", "--from", place, "--container", "scans"))
	expectRefusal(t, "not a name that Azure allows")(source.Run("backup", "restore", "--from", place, "--container", "scans", "--as", "A/b"))
	expectRefusal(t, "only into an empty cluster")(source.Run("backup", "restore", "--from", place))

	otherContents := contents(t, other)
	var keys, restoredKeys struct{ Keys []struct{ Value string } }
	source.JSON(&keys, "account", "keys", "second")
	source.KillAll()
	must.Get(cluster.Run(t, "backup", "prune", "--from", place, "--keep", "1"))
	if listed := must.Get(cluster.Run(t, "backup", "list", "--from", place)); strings.Contains(listed, first.ID) || !strings.Contains(listed, second.ID) {
		t.Errorf("after pruning, the list is\n%s", listed)
	}

	target := cluster.Start(t, cluster.Options{Racks: 4, Flags: []string{"--tls"}})
	keysFile := filepath.Join(t.TempDir(), "keys")
	must.Succeed(t, os.WriteFile(keysFile, fmt.Appendf(nil, "\ufeff# Ours\r\nsecond %s %s\r\n", keys.Keys[0].Value, keys.Keys[1].Value), 0o600))
	target.JSON(nil, "backup", "restore", "--from", place, "--account-keys", keysFile)
	if target.JSON(&restoredKeys, "account", "keys", "second"); !slices.Equal(keys.Keys, restoredKeys.Keys) {
		t.Error("the second account's keys have changed")
	}
	restored := target.Clients()
	expectContents(t, restored, atSecond)
	connection := strings.NewReplacer(target.Account, "second", target.Key, keys.Keys[0].Value).Replace(target.ConnectionString)
	restoredOther := target.Connect(connection, cluster.QuickRetries)
	target.Await("the second account", func() error { _, err := restoredOther.Tables.NewListTablesPager(nil).NextPage(t.Context()); return err })
	expectContents(t, restoredOther, otherContents)

	must.Get(restored.Queues.NewQueueClient("work").EnqueueMessage(t.Context(), "job5", nil))
	if got := must.Get(restored.Queues.NewQueueClient("work").DequeueMessages(t.Context(), &azqueue.DequeueMessagesOptions{NumberOfMessages: new(int32(32))})); len(got.Messages) != 6 {
		t.Errorf("the restored queue gave %d messages", len(got.Messages))
	}
	var usage struct {
		Usage map[string]struct{ Bytes int64 }
	}
	if target.JSON(&usage, "account", "list"); usage.Usage[target.Account].Bytes > 13<<20 {
		t.Errorf("a snapshot no longer shares its blob's bytes: %+v", usage)
	}
}

func TestWhatIsKeptOfDeletedBlobsIsRestored(t *testing.T) {
	t.Parallel()
	source, target, place, ctx := start(t), start(t), t.TempDir(), t.Context()
	source.JSON(nil, "account", "protect", source.Account, "--versioning", "--keep-containers", "7d")
	blobs := source.Clients().Blobs
	var version *string
	for _, name := range []string{"scans", "deleted"} {
		must.Get(blobs.CreateContainer(ctx, name, nil))
		source.Await("versioning to begin", func() error {
			if version = must.Get(blobs.UploadBuffer(ctx, name, "b", []byte("first"), nil)).VersionID; version == nil {
				return errors.New("the blob has no version")
			}
			return nil
		})
		must.Get(blobs.DeleteBlob(ctx, name, "b", nil))
	}
	must.Get(blobs.DeleteContainer(ctx, "deleted", nil))
	create(source, place)
	target.JSON(nil, "backup", "restore", "--from", place)

	restored := target.Clients().Blobs
	listed := must.Get(restored.NewListContainersPager(&azblob.ListContainersOptions{Include: azblob.ListContainersInclude{Deleted: true}}).NextPage(ctx))
	must.Get(restored.ServiceClient().RestoreContainer(ctx, "deleted", *listed.ContainerItems[0].Version, nil))
	earlier := must.Get(restored.ServiceClient().NewContainerClient("deleted").NewBlobClient("b").WithVersionID(*version))
	if got := must.Get(io.ReadAll(must.Get(earlier.DownloadStream(ctx, nil)).Body)); string(got) != "first" {
		t.Errorf("the version holds %q", got)
	}
}

func TestAnEncryptedBackupInAnotherClustersContainer(t *testing.T) {
	t.Parallel()
	source, vault, target := start(t), start(t, "--tls"), start(t)
	fill(t, source.Clients())
	must.Get(source.Clients().Blobs.UploadBuffer(t.Context(), "scans", "plain", []byte("a consignee's address"), nil))
	backups := vault.Clients().Blobs.ServiceClient().NewContainerClient("backups")
	must.Get(backups.Create(t.Context(), nil))
	url := must.Get(backups.GetSASURL(sas.ContainerPermissions{Read: true, Write: true, Create: true, List: true, Delete: true}, time.Now().Add(time.Hour), nil))
	key, wrongKey := filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "key")
	must.Succeed(t, errors.Join(os.WriteFile(key, []byte(rand.Text()+rand.Text()), 0o600), os.WriteFile(wrongKey, noise(33), 0o600)))
	trust := "--ca-file=" + filepath.Join(vault.Dir, admin.CAFile)

	if _, err := source.Run("backup", "create", "--to", url+"0", trust); err == nil || strings.Contains(err.Error(), "sig=") {
		t.Errorf("with a bad signature: %v", err)
	}
	create(source, url, trust, "--key-file", key)
	source.Await("a backup that copies nothing", func() error {
		const indexerTurn = 256 // The tag indexer rewrites one row as it begins and ends a turn, about once a minute.
		again := create(source, url, trust, "--key-file", key)
		if again.BytesCopied > indexerTurn {
			t.Fatalf("with nothing new, the next backup is %+v", again)
		} else if again.BytesCopied > 0 {
			return fmt.Errorf("it is %+v", again)
		}
		return nil
	})
	for _, b := range must.Get(backups.NewListBlobsFlatPager(nil).NextPage(t.Context())).Segment.BlobItems {
		stored := must.Get(io.ReadAll(must.Get(backups.NewBlobClient(*b.Name).DownloadStream(t.Context(), nil)).Body))
		if bytes.Contains(stored, []byte("consignee")) || bytes.Contains(stored, []byte(source.Account)) {
			t.Errorf("%s can be read", *b.Name)
		}
	}
	must.Get(cluster.Run(t, "backup", "prune", "--from", url, trust, "--key-file", key, "--keep", "1"))
	expectRefusal(t, "give --key-file")(target.Run("backup", "restore", "--from", url, trust))
	expectRefusal(t, "another key")(target.Run("backup", "restore", "--from", url, trust, "--key-file", wrongKey))
	target.JSON(nil, "backup", "restore", "--from", url, trust, "--key-file", key)
	expectContents(t, target.Clients(), contents(t, source.Clients()))
}

func TestADamagedBackupChangesNothing(t *testing.T) {
	t.Parallel()
	source, target, place := start(t), start(t), t.TempDir()
	fill(t, source.Clients())
	expectRefusal(t, "holds no backups")(target.Run("backup", "restore", "--from", place))
	create(source, place)
	for _, path := range filesIn(place) {
		whole := must.Get(os.ReadFile(path))
		flipped := bytes.Clone(whole)
		flipped[len(whole)-5] ^= 1
		for _, damaged := range [][]byte{flipped, whole[:len(whole)/2], nil} {
			if must.Succeed(t, os.Remove(path)); damaged != nil {
				must.Succeed(t, os.WriteFile(path, damaged, 0o600))
			}
			expectRefusal(t, place)(cluster.Run(t, "backup", "verify", "--from", place))
			expectRefusal(t, place)(target.Run("backup", "restore", "--from", place))
			must.Succeed(t, os.WriteFile(path, whole, 0o600))
		}
	}
	expectContents(t, target.Clients(), map[string]string{})
	target.JSON(nil, "backup", "verify", "--from", place)
	target.JSON(nil, "backup", "restore", "--from", place)
	expectContents(t, target.Clients(), contents(t, source.Clients()))
}

// killWhen runs a command, and kills it as soon as something is so.
func killWhen(t *testing.T, c *cluster.Cluster, reached func() bool, args ...string) {
	if !tryToKillWhen(t, c, reached, args...) {
		t.Fatalf("%v ended before it could be killed", args)
	}
}

func tryToKillWhen(t *testing.T, c *cluster.Cluster, reached func() bool, args ...string) bool {
	command := exec.Command(cluster.Binary(t), append(args, "--dir", c.Dir)...)
	must.Succeed(t, command.Start())
	for deadline := time.Now().Add(cluster.Timeout); !reached() && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	must.Succeed(t, command.Process.Kill())
	return command.Wait() != nil
}

// killLateInTheLoad kills a restore as it begins, and again once its queue has come. Only milliseconds
// of the load are left by then, so it says whether that was in time: a restore saves its place before it publishes.
func killLateInTheLoad(t *testing.T, target *cluster.Cluster, place string) bool {
	stateFile, queue := filepath.Join(target.Dir, "restore.state"), target.Clients().Queues.NewQueueClient("work")
	begun := func() bool { _, err := os.Stat(stateFile); return err == nil }
	killWhen(t, target, begun, "backup", "restore", "--from", place)
	queueExists := func() bool { _, err := queue.GetProperties(t.Context(), nil); return err == nil }
	if !tryToKillWhen(t, target, queueExists, "backup", "restore", "--from", place) || !begun() {
		return false
	}
	var state struct{ Next map[int][]byte }
	must.Succeed(t, wire.Unmarshal(must.Get(os.ReadFile(stateFile)), &state))
	next, loading := state.Next[0]
	return !loading || len(next) > 0
}

func TestAnInterruptedBackupOrRestoreGoesOn(t *testing.T) {
	t.Parallel()
	source, target, place := start(t), start(t), t.TempDir()
	clients := source.Clients()
	fill(t, clients)
	for i := range 8 {
		must.Get(clients.Blobs.UploadBuffer(t.Context(), "scans", fmt.Sprint("video", i), noise(16<<20), nil))
	}
	copied := func() bool {
		return slices.ContainsFunc(filesIn(filepath.Join(place, "extents")), func(path string) bool { return !strings.HasSuffix(path, ".new") })
	}
	killWhen(t, source, copied, "backup", "create", "--to", place)
	expectRefusal(t, "no complete backup")(target.Run("backup", "restore", "--from", place))
	must.Get(cluster.Run(t, "backup", "prune", "--from", place))
	if resumed := create(source, place); resumed.BytesCopied >= resumed.Bytes {
		t.Errorf("the backup began again: %+v", resumed)
	}
	must.Get(cluster.Run(t, "backup", "prune", "--from", place))
	if manifests := filesIn(filepath.Join(place, "manifests")); len(manifests) != 2 || manifests[1] != manifests[0]+".done" {
		t.Errorf("after pruning there are %v", manifests)
	}

	for late := 0; !killLateInTheLoad(t, target, place); target = start(t) {
		if late++; late == 5 {
			t.Fatal("five restores had loaded everything before they could be killed")
		}
	}
	restored := target.Clients()
	if response := restored.Send(t.Context(), "GET", must.Get(restored.Blobs.ServiceClient().NewContainerClient("scans").NewBlobClient("scan100").GetSASURL(sas.BlobPermissions{Read: true}, time.Now().Add(time.Hour), nil)), ""); response.StatusCode == http.StatusOK {
		t.Error("a container is visible before the restore is over")
	}
	target.Restart(target.Nodes[0].ID)
	target.JSON(nil, "backup", "restore", "--from", place)
	expectContents(t, restored, contents(t, clients))
}

func TestABackupSaysHowMuchOfItWasCompactions(t *testing.T) {
	t.Parallel()
	c, place := start(t), t.TempDir()
	clients := c.Clients()
	fill(t, clients)
	create(c, place)
	addEntities(t, clients, "Parcels", "later", 50)
	if flushed := create(c, place); flushed.BytesCopied == 0 || flushed.CompactionBytes > 0 {
		t.Errorf("after some new rows, the backup is %+v", flushed)
	}
	for _, r := range c.Status().Ranges {
		c.JSON(nil, "range", "collect", r.ID)
	}
	const blobBytes, leastRowBytes = 1 << 20, 1000 * 16
	must.Get(clients.Blobs.UploadBuffer(t.Context(), "scans", "later", noise(blobBytes), nil))
	if rewritten := create(c, place); rewritten.CompactionBytes < leastRowBytes || rewritten.BytesCopied-rewritten.CompactionBytes < blobBytes {
		t.Errorf("after a compaction and a new blob, the backup is %+v", rewritten)
	}
}

// The place is a container behind a proxy, which holds one file back until the command has said how far it is.
func TestALongBackupShowsItsProgress(t *testing.T) {
	t.Parallel()
	source, vault := start(t), start(t)
	fill(t, source.Clients())
	backups := vault.Clients().Blobs.ServiceClient().NewContainerClient("backups")
	must.Get(backups.Create(t.Context(), nil))
	place := must.Get(url.Parse(must.Get(backups.GetSASURL(sas.ContainerPermissions{Read: true, Write: true, Create: true, List: true, Delete: true}, time.Now().Add(time.Hour), nil))))
	stalled, resume := context.WithTimeout(t.Context(), cluster.Timeout)
	defer resume()
	var files atomic.Int64
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: place.Scheme, Host: place.Host})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/extents/") && files.Add(1) == 1 {
			<-stalled.Done()
		}
		forward.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	place.Host = proxy.Listener.Addr().String()

	command := exec.Command(cluster.Binary(t), "backup", "create", "--to", place.String(), "--dir", source.Dir)
	lines := bufio.NewScanner(must.Get(command.StdoutPipe()))
	must.Succeed(t, command.Start())
	progress, shown := regexp.MustCompile(`^\d+s: copying, [1-9][\d.]* \w*B of 1\d MiB, on 3 nodes$`), []string{}
	for lines.Scan() {
		if shown = append(shown, lines.Text()); progress.MatchString(lines.Text()) {
			resume()
		}
	}
	if err := command.Wait(); err != nil || !slices.ContainsFunc(shown, progress.MatchString) || !strings.Contains(shown[len(shown)-1], "is complete") {
		t.Errorf("it ended with %v, after showing %q", err, shown)
	}
}
