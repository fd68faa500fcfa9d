package backup_test

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"strake/internal/admin"
	"strake/internal/backup"
	"strake/internal/backup/place"
	"strake/internal/object/account"
	"strake/internal/object/catalog"
	"strake/internal/object/queue"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream"
	streams "strake/internal/stream/client"
	"strake/test/cluster"
	"strake/test/must"
)

// watched tells of each command and each call to the leader once it has been answered.
type watched struct {
	partition.Executor
	leader rpc.Caller
	after  func(name string)
}

func (w watched) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	defer w.after(command.Name)
	return w.Executor.Execute(ctx, command, request)
}

func (w watched) Call(ctx context.Context, method rpc.Method, head, body []byte) ([]byte, error) {
	defer w.after(method.Name)
	return w.leader.Call(ctx, method, head, body)
}

// pausing is a cluster whose backups and restores run in this process, and call pause after the first command or call of a name.
func pausing(t *testing.T, c *cluster.Cluster, name string, pause func()) backup.Cluster {
	once := sync.OnceFunc(pause)
	return watching(t, c, func(done string) {
		if done == name {
			once()
		}
	})
}

func watching(t *testing.T, c *cluster.Cluster, after func(name string)) backup.Cluster {
	client := must.Get(admin.Open(c.Dir))
	t.Cleanup(func() { client.Close() })
	w := watched{client.Executor(t.Context()), client.Leader, after}
	reader := streams.New(streams.Config{Endpoint: client.Endpoint, Leader: client.Leader, Log: slog.New(slog.DiscardHandler)})
	(&backup.Worker{Streams: reader, Executor: w}).Serve(client.Endpoint)
	own := account.Account{Name: c.Account, Keys: [][]byte{must.Get(base64.StdEncoding.DecodeString(c.Key))}}
	return backup.Cluster{
		Workers: backup.Workers{Endpoint: client.Endpoint, Progress: new(backup.Progress)}, Leader: w,
		Accounts: account.Registry{Executor: w, Configured: []account.Account{own}, Random: rand.Reader},
	}
}

func openArchive(t *testing.T, dir string) *backup.Archive {
	return must.Get(backup.Open(t.Context(), must.Get(place.Open(place.Address{Location: dir})), nil))
}

func restoreTable(t *testing.T, c backup.Cluster, a *backup.Archive, account, as string) error {
	first := must.Get(a.List(t.Context()))[0].ID
	_, err := backup.Restore(t.Context(), c, a, backup.RestoreOptions{
		ID: first, Only: backup.Selection{Service: catalog.Tables, Account: account, Name: "Parcels", As: as},
		StateFile: filepath.Join(t.TempDir(), "state"), Scatter: func(context.Context, [][]byte) error { return nil },
	})
	return err
}

// The backup's snapshots have the first batch of the table's rows, and the restore ends before the backup reads the names.
func TestABackupLeavesOutATableWhoseRestoreEndsDuringIt(t *testing.T) {
	t.Parallel()
	c, dir, ctx := start(t), t.TempDir(), t.Context()
	clients := c.Clients()
	must.Get(clients.Tables.CreateTable(ctx, "Parcels", nil))
	for range 25 {
		addEntities(t, clients, "Parcels", rand.Text(), 100)
	}
	create(c, dir)
	a, want := openArchive(t, dir), contents(t, clients)

	halfway, goOn, ended := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	restoring := pausing(t, c, "ingest.write", func() { close(halfway); <-goOn })
	go func() { ended <- restoreTable(t, restoring, a, c.Account, "Again") }()
	select {
	case <-halfway:
	case err := <-ended:
		t.Fatalf("the restore loaded nothing: %v", err)
	}
	second := must.Get(backup.Create(ctx, pausing(t, c, stream.Locate.Name, func() { close(goOn); must.Succeed(t, <-ended) }), a))

	for _, table := range []string{"Parcels", "Again"} {
		must.Get(clients.Tables.DeleteTable(ctx, table, nil))
	}
	c.JSON(nil, "backup", "restore", "--from", dir, "--id", string(second.ID))
	expectContents(t, clients, want)
}

// An account looks empty while its only table is hidden.
func TestARestorePutsNothingIntoAnAccountThatIsDeletedMeanwhile(t *testing.T) {
	t.Parallel()
	c, dir, ctx := start(t), t.TempDir(), t.Context()
	clients := c.Connect(c.NewAccount("acme"), cluster.QuickRetries)
	must.Get(clients.Tables.CreateTable(ctx, "Parcels", nil))
	addEntities(t, clients, "Parcels", "depot", 1)
	create(c, dir)
	must.Get(clients.Tables.DeleteTable(ctx, "Parcels", nil))

	var deleteErr error
	restoring := pausing(t, c, "ingest.fence", func() { _, deleteErr = c.Run("account", "delete", "acme") })
	restoreErr := restoreTable(t, restoring, openArchive(t, dir), "acme", "Parcels")
	must.Succeed(t, deleteErr)
	expectRefusal(t, "no account acme")("", restoreErr)
	if names, _, err := catalog.New(catalog.Tables, restoring.Accounts.Executor).ListAll(ctx, "acme", "", "", 1); len(names) > 0 || err != nil {
		t.Errorf("the account has %d tables, and its name cannot be used again: %v", len(names), err)
	}
}

// backUpAndDeleteAcme leaves the cluster empty, and a backup of an account with one queue.
func backUpAndDeleteAcme(t *testing.T, c *cluster.Cluster, dir string) (cluster.Clients, backup.ID) {
	clients, ctx := c.Connect(c.NewAccount("acme"), cluster.QuickRetries), t.Context()
	must.Get(clients.Queues.CreateQueue(ctx, "work", nil))
	must.Get(clients.Queues.NewQueueClient("work").EnqueueMessage(ctx, "job", nil))
	id := backup.ID(create(c, dir).ID)
	must.Get(clients.Queues.DeleteQueue(ctx, "work", nil))
	c.JSON(nil, "account", "delete", "acme")
	return clients, id
}

// A whole restore makes its accounts first, and they are empty until their queues arrive.
func TestAWholeRestoreDoesNotSucceedWithoutAnAccountThatIsDeletedMeanwhile(t *testing.T) {
	t.Parallel()
	c, dir, ctx := start(t), t.TempDir(), t.Context()
	_, id := backUpAndDeleteAcme(t, c, dir)

	restoring := pausing(t, c, "", nil)
	deleteOnce := sync.OnceFunc(func() { c.JSON(nil, "account", "delete", "acme") })
	options := backup.RestoreOptions{ID: id, StateFile: filepath.Join(t.TempDir(), "state"), Scatter: func(context.Context, [][]byte) error {
		deleteOnce()
		return nil
	}}
	_, err := backup.Restore(ctx, restoring, openArchive(t, dir), options)
	expectRefusal(t, "no account acme")("", err)
	must.Succeed(t, restoring.Accounts.CheckEmpty(ctx)) // The same data would keep the name from being used again.

	must.Get(backup.Restore(ctx, restoring, openArchive(t, dir), options))
	clients := connectAs(c, "acme", firstKey(c, "acme"))
	c.Await("the queue to be served", func() error {
		reply, err := clients.Queues.NewQueueClient("work").PeekMessage(ctx, nil)
		if err == nil && len(reply.Messages) != 1 {
			t.Errorf("the queue has %d messages", len(reply.Messages))
		}
		return err
	})
}

// The account has only a table, which is hidden while it is loaded. So the restore that is run again has nothing to stage.
func TestAWholeRestoreThatIsResumedMakesADeletedAccountAnew(t *testing.T) {
	t.Parallel()
	c, dir, ctx := start(t), t.TempDir(), t.Context()
	clients := c.Connect(c.NewAccount("acme"), cluster.QuickRetries)
	must.Get(clients.Tables.CreateTable(ctx, "Parcels", nil))
	addEntities(t, clients, "Parcels", "depot", 1)
	create(c, dir)
	must.Get(clients.Tables.DeleteTable(ctx, "Parcels", nil))
	c.JSON(nil, "account", "delete", "acme")

	restoring := pausing(t, c, "ingest.fence", func() { c.JSON(nil, "account", "delete", "acme") })
	options := backup.RestoreOptions{StateFile: filepath.Join(t.TempDir(), "state"), Scatter: func(context.Context, [][]byte) error { return nil }}
	_, err := backup.Restore(ctx, restoring, openArchive(t, dir), options)
	expectRefusal(t, "no account acme")("", err)

	must.Get(backup.Restore(ctx, restoring, openArchive(t, dir), options))
	clients = connectAs(c, "acme", firstKey(c, "acme"))
	c.Await("the table to be served", func() error {
		_, err := clients.Tables.NewClient("Parcels").GetEntity(ctx, "depot", "0", nil)
		return err
	})
}

// unserved refuses a restore's first writes.
type unserved struct {
	partition.Executor
	left *atomic.Int64
}

func (u unserved) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if command.Name == "ingest.write" && u.left.Add(-1) >= 0 {
		return nil, rpc.Errorf(rpc.Unavailable, "the range is not being served")
	}
	return u.Executor.Execute(ctx, command, request)
}

// The range is away for more tries than an ingest.Writer makes.
func TestAWholeRestoreOutwaitsAnOutageAsItBeginsItsQueues(t *testing.T) {
	t.Parallel()
	c, dir := start(t), t.TempDir()
	backUpAndDeleteAcme(t, c, dir)
	restoring, left := pausing(t, c, "", nil), new(atomic.Int64)
	left.Store(21)
	restoring.Accounts.Executor = unserved{restoring.Accounts.Executor, left}
	options := backup.RestoreOptions{StateFile: filepath.Join(t.TempDir(), "state"), Scatter: func(context.Context, [][]byte) error { return nil }}
	if _, err := backup.Restore(t.Context(), restoring, openArchive(t, dir), options); err != nil || left.Load() >= 0 {
		t.Errorf("the restore ended with %d refusals left: %v", left.Load(), err)
	}
}

// The queue has been begun, and its message has yet to come.
func TestAWholeRestoreLoadsNoQueueThatWasDeletedWithItsAccount(t *testing.T) {
	t.Parallel()
	c, dir, ctx := start(t), t.TempDir(), t.Context()
	_, id := backUpAndDeleteAcme(t, c, dir)

	direct := pausing(t, c, "", nil).Accounts
	restoring := pausing(t, c, "ingest.write", func() {
		expectRefusal(t, "it has queues")("", direct.Delete(ctx, "acme"))
		err := queue.Client{Executor: direct.Executor}.Delete(ctx, queue.Name{Account: "acme", Queue: "work"})
		if err := errors.Join(err, direct.Delete(ctx, "acme")); err != nil {
			t.Error(err)
		}
	})
	options := backup.RestoreOptions{ID: id, StateFile: filepath.Join(t.TempDir(), "state"), Scatter: func(context.Context, [][]byte) error { return nil }}
	must.Get(backup.Restore(ctx, restoring, openArchive(t, dir), options))
	must.Succeed(t, direct.CheckEmpty(ctx))
}

// The first attempt ends after it has taken its hold, and before it has written its state.
func TestARestoreNamesTheHoldOfAnEarlierAttemptThatWasKilled(t *testing.T) {
	t.Parallel()
	c, dir, ctx := start(t), t.TempDir(), t.Context()
	upload(t, c.Clients(), "kept")
	create(c, dir)
	only := backup.Selection{Service: catalog.Containers, Account: c.Account, Name: "scans", As: "again"}
	options := backup.RestoreOptions{Only: only, StateFile: filepath.Join(t.TempDir(), "state"), Scatter: func(context.Context, [][]byte) error { return nil }}
	holds := func() []string { return must.Get(filepath.Glob(filepath.Join(dir, "restores", "*"))) }
	func() {
		defer func() { _ = recover() }()
		_, _ = backup.Restore(ctx, pausing(t, c, "catalog.list", func() { panic("killed") }), openArchive(t, dir), options)
	}()
	if left := holds(); len(left) != 1 {
		t.Fatalf("the first attempt has left %q", left)
	}
	restored := must.Get(backup.Restore(ctx, pausing(t, c, "", nil), openArchive(t, dir), options))
	must.Get(cluster.Run(t, "backup", "prune", "--from", dir, "--release", restored.HeldBy))
	if left := holds(); len(left) > 0 {
		t.Errorf("%q is left", left)
	}
}

// A restore is killed, its folder is copied, and it is resumed in each. The one cluster stands for two at the same addresses.
func TestARestoreThatIsResumedKeepsItsBackupThoughACopyEndsFirst(t *testing.T) {
	t.Parallel()
	c, dir, ctx := start(t), t.TempDir(), t.Context()
	upload(t, c.Clients(), "kept")
	id := backup.ID(create(c, dir).ID)
	create(c, dir)
	a, original, copied := openArchive(t, dir), t.TempDir(), t.TempDir()
	restoreIn := func(folder string, killed bool) {
		if killed {
			defer func() { _ = recover() }()
		}
		must.Get(backup.Restore(ctx, pausing(t, c, "", nil), a, backup.RestoreOptions{
			ID: id, Only: backup.Selection{Service: catalog.Containers, Account: c.Account, Name: "scans", As: "again"}, StateFile: filepath.Join(folder, "state"),
			Scatter: func(context.Context, [][]byte) error {
				if killed {
					panic("killed")
				}
				return nil
			},
		}))
	}
	restoreIn(original, true)
	must.Succeed(t, os.CopyFS(copied, os.DirFS(original)))
	restoreIn(copied, false)
	if pruned := must.Get(a.Prune(ctx, 1, nil)).Backups; len(pruned) > 0 {
		t.Errorf("%v was pruned during its restore", pruned)
	}
	if left := must.Get(filepath.Glob(filepath.Join(dir, "restores", "*"))); len(left) != 1 {
		t.Errorf("%q are left, and only the original's run needs one", left)
	}
}

// The first run stalls just before it begins the queue, and is taken for dead.
func TestAStalledRestoreBringsBackNoQueueOnceItHasBeenRunAgain(t *testing.T) {
	t.Parallel()
	c, dir, ctx := start(t), t.TempDir(), t.Context()
	backUpAndDeleteAcme(t, c, dir)

	restoring := pausing(t, c, "", nil)
	queues := queue.Client{Executor: restoring.Accounts.Executor}
	again := backup.RestoreOptions{StateFile: filepath.Join(t.TempDir(), "state"), Scatter: func(context.Context, [][]byte) error { return nil }}
	stalled := again
	stalled.Scatter = func(context.Context, [][]byte) error {
		must.Get(backup.Restore(ctx, restoring, openArchive(t, dir), again))
		must.Succeed(t, queues.Delete(ctx, queue.Name{Account: "acme", Queue: "work"}))
		return nil
	}
	_, err := backup.Restore(ctx, restoring, openArchive(t, dir), stalled)
	if listed, _, err := queues.List(ctx, "acme", "", "", 1, false); len(listed) > 0 || err != nil {
		t.Errorf("the queues are %v: %v", listed, err)
	}
	expectRefusal(t, "another run")("", err)
}

// The first run stalls earlier, once it has written its state.
func TestAStalledRestoreBringsBackNoAccountOnceItHasBeenRunAgain(t *testing.T) {
	t.Parallel()
	c, dir, ctx := start(t), t.TempDir(), t.Context()
	backUpAndDeleteAcme(t, c, dir)

	again := pausing(t, c, "", nil)
	options := backup.RestoreOptions{StateFile: filepath.Join(t.TempDir(), "state"), Scatter: func(context.Context, [][]byte) error { return nil }}
	stall := sync.OnceFunc(func() {
		_, err := backup.Restore(ctx, again, openArchive(t, dir), options)
		err = errors.Join(err, queue.Client{Executor: again.Accounts.Executor}.Delete(ctx, queue.Name{Account: "acme", Queue: "work"}))
		if err := errors.Join(err, again.Accounts.Delete(ctx, "acme")); err != nil {
			t.Error(err)
		}
	})
	stalled := watching(t, c, func(string) {
		if _, err := os.Stat(options.StateFile); err == nil {
			stall()
		}
	})
	_, err := backup.Restore(ctx, stalled, openArchive(t, dir), options)
	expectRefusal(t, "another run")("", err)
	must.Succeed(t, again.Accounts.CheckEmpty(ctx))
}

// The first run fails once it has staged everything, the second stalls, and the third finishes.
func TestAResumedRestoreThatStallsBringsBackNoAccountOnceItHasBeenFinished(t *testing.T) {
	t.Parallel()
	c, dir, ctx := start(t), t.TempDir(), t.Context()
	backUpAndDeleteAcme(t, c, dir)
	options := backup.RestoreOptions{StateFile: filepath.Join(t.TempDir(), "state"), Scatter: func(context.Context, [][]byte) error { return nil }}
	first := pausing(t, c, "", nil)
	first.Accounts.Executor = intercepted{first.Accounts.Executor, func(name string) error {
		if name == "ingest.fence" {
			return rpc.Errorf(rpc.Invalid, "interrupted")
		}
		return nil
	}}
	_, err := backup.Restore(ctx, first, openArchive(t, dir), options)
	expectRefusal(t, "interrupted")("", err)
	state := must.Get(os.ReadFile(options.StateFile))

	again := pausing(t, c, "", nil)
	stalled := pausing(t, c, partition.Status.Name, func() { // It has read its state, and not yet the accounts.
		_, err := backup.Restore(ctx, again, openArchive(t, dir), options)
		err = errors.Join(err, queue.Client{Executor: again.Accounts.Executor}.Delete(ctx, queue.Name{Account: "acme", Queue: "work"}))
		if err := errors.Join(err, again.Accounts.Delete(ctx, "acme")); err != nil {
			t.Error(err)
		}
	})
	_, err = backup.Restore(ctx, stalled, openArchive(t, dir), options)
	must.Succeed(t, again.Accounts.CheckEmpty(ctx))
	expectRefusal(t, "another run")("", err)
	expectRefusal(t, "remove "+options.StateFile)("", err) // The run that finished may have been killed before it could.

	must.Succeed(t, os.WriteFile(options.StateFile, state, 0o600))
	_, err = backup.Restore(ctx, again, openArchive(t, dir), options)
	expectRefusal(t, "another run")("", err)
	_, name, _ := strings.Cut(err.Error(), "--release ")
	must.Get(cluster.Run(t, "backup", "prune", "--from", dir, "--release", name))
	if left := must.Get(filepath.Glob(filepath.Join(dir, "restores", "*"))); len(left) > 0 {
		t.Errorf("it has left the holds %q, and says: %v", left, err)
	}
}

// intercepted asks before each command.
type intercepted struct {
	partition.Executor
	before func(name string) error
}

func (i intercepted) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if err := i.before(command.Name); err != nil {
		return nil, err
	}
	return i.Executor.Execute(ctx, command, request)
}
