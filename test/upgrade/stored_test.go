package upgrade_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"strake/internal/admin"
	"strake/internal/backup"
	"strake/internal/format"
	"strake/internal/object/account"
	"strake/test/cluster"
	"strake/test/must"
)

// estate is what a release has stored, in two accounts, and what it said of that.
type estate struct {
	t           *testing.T
	plain, kept *contents
	facts       []string
	place       string // Of a backup of it all.
	keyFile     string
}

func runRelease(t *testing.T, binary string, c *cluster.Cluster, args ...string) string {
	t.Helper()
	output, err := cluster.RunWith(binary, append(args, "--dir", c.Dir)...)
	if err != nil {
		t.Fatalf("%s %s: %v\n%s", binary, strings.Join(args, " "), err, output)
	}
	return output
}

func keyOf(t *testing.T, binary string, c *cluster.Cluster, account string) string {
	var listed struct{ Keys []struct{ Value string } }
	must.Succeed(t, json.Unmarshal([]byte(runRelease(t, binary, c, "account", "keys", account, "--json")), &listed))
	return listed.Keys[0].Value
}

// fill leaves some rows in tables and others only in logs, in several ranges.
func fill(t *testing.T, binary string, c *cluster.Cluster) *estate {
	e := &estate{t: t, place: filepath.Join(t.TempDir(), "backups"), keyFile: filepath.Join(t.TempDir(), "key")}
	must.Succeed(t, os.WriteFile(e.keyFile, []byte(noise(9, 32)), 0o600))
	runRelease(t, binary, c, "account", "create", "archive")
	runRelease(t, binary, c, "account", "protect", "archive", "--versioning", "--keep-blobs", "7d", "--keep-containers", "7d")
	e.plain = &contents{caller: newCaller(t, c, c.Account, c.Key)}
	e.kept = &contents{caller: newCaller(t, c, "archive", keyOf(t, binary, c, "archive"))}
	e.plain.writeBlobs()
	e.plain.writeManyBlobs("")
	e.kept.writeQueuesAndTables()
	runRelease(t, binary, c, "backup", "create", "--to", e.place, "--key-file", e.keyFile)
	for _, at := range [][]string{{"blob", "many", "0600"}, {"blob", "box", "large"}, {"queue", "jobs"}} {
		var found admin.Location
		must.Succeed(t, json.Unmarshal([]byte(runRelease(t, binary, c, slices.Concat([]string{"locate", "--json"}, at)...)), &found))
		_, err := cluster.RunWith(binary, "range", "split", found.Range, "--at", found.Key, "--dir", c.Dir)
		if err != nil { // The balancer may have split it there already.
			wantError(t, err, "is not strictly inside")
		}
	}
	e.plain.writeQueuesAndTables()
	e.kept.writeKeptBlobs()
	runRelease(t, binary, c, "backup", "create", "--to", e.place, "--key-file", e.keyFile)
	e.facts = e.describe()
	return e
}

func (e *estate) describe() []string { return slices.Concat(e.plain.describe(), e.kept.describe()) }

// in returns the same estate, as another cluster serves it.
func (e *estate) in(c *cluster.Cluster) *estate {
	moved, plain, kept := *e, *e.plain, *e.kept
	plain.caller = newCaller(e.t, c, plain.account, keyOf(e.t, cluster.Binary(e.t), c, plain.account))
	kept.caller = newCaller(e.t, c, kept.account, keyOf(e.t, cluster.Binary(e.t), c, kept.account))
	moved.plain, moved.kept = &plain, &kept
	return &moved
}

func (e *estate) wantUnchanged() {
	e.t.Helper()
	facts := e.describe()
	for i := range min(len(facts), len(e.facts)) {
		if facts[i] != e.facts[i] && !e.movedWithCalendar(e.facts[i], facts[i]) {
			e.t.Fatalf("the release said\n%s\nand this build says\n%s", e.facts[i], facts[i])
		}
	}
	if len(facts) != len(e.facts) {
		e.t.Fatalf("the release gave %d facts, and this build gives %d", len(e.facts), len(facts))
	}
}

// movedWithCalendar reports whether two facts give the same end of a message's life. That is a run time,
// so it is shown later by any time that went uncounted while every node was down. Both facts are in whole seconds, and the
// earlier cluster's calendar may have been trimmed by a part of one.
func (e *estate) movedWithCalendar(was, is string) bool {
	const element = "<ExpirationTime>"
	oldSubject, oldText, _ := strings.Cut(was, element)
	subject, text, _ := strings.Cut(is, element)
	before, beforeErr := http.ParseTime(oldText)
	after, afterErr := http.ParseTime(text)
	if subject != oldSubject || beforeErr != nil || afterErr != nil {
		return false
	}
	ctx := e.t.Context()
	offset := must.Get(account.Load(ctx, e.plain.cluster.Admin.Executor(ctx), account.Snapshot{})).Offset()
	return (after.Sub(before) - offset).Abs() < 2*time.Second
}

// use carries on with what the release left unfinished, such as leases, uncommitted blocks and received messages.
func (e *estate) use() {
	e.plain.useBlobs()
	e.plain.useQueuesAndTables()
	e.kept.useKeptBlobs()
	e.kept.useQueuesAndTables()
}

// writeUnflushed adds rows that no backup has flushed out of the logs.
func (e *estate) writeUnflushed() {
	e.plain.do("PUT blob/late?restype=container", "")
	e.plain.do("PUT blob/late/blob", noise(7, 100_000), blockBlob)
	e.plain.do("PUT blob/late/blob?comp=snapshot", "")
	e.plain.do("POST queue/empty/messages", message("late"))
	e.plain.note("GET blob/late/blob", "GET blob/late?restype=container&comp=list&include=snapshots", "GET queue/empty/messages?peekonly=true")
	e.facts = e.describe()
}

func TestUpOpensTheDirectoryOfAKilledRelease(t *testing.T) {
	eachPast(t, allPasts, func(t *testing.T, p past, old string) {
		c := p.up(t, "--disks", "2")
		e := fill(t, old, c)
		e.writeUnflushed()
		c.KillAll()

		c.Up()
		e.wantUnchanged()
		c.JSON(nil, "upgrade", "finalize")
		for _, n := range c.With(admin.Extent) {
			for _, disk := range n.Disks {
				awaitFormat(t, c, disk, format.Newest)
			}
		}
		e.use()
		e.plain.wantRefusal("SnapshotsPresent", "DELETE blob/late/blob")
		c.AwaitVerified()
		c.KillAll()
		c.Up()
		e.plain.wantBody("firstsecond", "GET blob/box/moved/file")
	})
}

func TestTheLastReleaseReadsAllThatIsWrittenBeforeFinalize(t *testing.T) {
	eachPast(t, pastsToRoll, func(t *testing.T, p past, old string) {
		c := cluster.StartWith(t, old, cluster.Options{Racks: 3, Flags: []string{"--disks", "2"}})
		c.Stop()
		c.Up()
		e := fill(t, cluster.Binary(t), c)
		e.writeUnflushed()
		e.plain.do("PUT blob/late/draft?resource=file", "")
		e.plain.do("PUT blob/late/renamed", "", "x-ms-rename-source: /late/draft")
		e.facts = e.describe()
		c.KillAll()

		c.UpWith(old)
		e.wantUnchanged()
		e.use()
		runRelease(t, old, c, "verify")

		// The mirror and the backups must suit it too.
		c.Wipe(c.IDs(admin.Coordinator)...)
		c.StartNodes(c.IDs(admin.Coordinator)...)
		runRelease(t, old, c, "coordinator", "rebuild")
		awaitRebuilt(old, c)
		e.plain.wantBody("firstsecond", "GET blob/box/moved/file")
		runRelease(t, old, c, "backup", "restore", "--from", e.place, "--key-file", e.keyFile, "--container", "box", "--as", "restored")
		e.plain.wantBody(noise(1, 5<<20), "GET blob/restored/copy")
	})
}

func TestBackupsOfAReleaseAreRestoredAndContinued(t *testing.T) {
	eachPast(t, allPasts, func(t *testing.T, p past, old string) {
		original := p.up(t)
		e := fill(t, old, original)
		original.Stop()
		place := []string{e.place, "--key-file", e.keyFile}

		c, before := cluster.Start(t, cluster.Options{Racks: 3}), digest(t, e.place)
		c.JSON(nil, append([]string{"backup", "verify", "--from"}, place...)...)
		c.JSON(nil, append([]string{"backup", "restore", "--from"}, place...)...)
		if after := digest(t, e.place); !maps.Equal(before, after) {
			t.Errorf("reading the backups has changed their files from %v to %v", before, after)
		}
		restored := e.in(c)
		restored.wantUnchanged()
		restored.use()
		c.Stop()

		original.Up()
		original.JSON(nil, append([]string{"backup", "create", "--to"}, place...)...)
		var list struct{ Backups []backup.Summary }
		must.Succeed(t, json.Unmarshal([]byte(must.Get(cluster.Run(t, append([]string{"backup", "list", "--json", "--from"}, place...)...))), &list))
		listed := list.Backups
		if len(listed) != 3 || !listed[0].Complete || !listed[1].Complete || !listed[2].Complete {
			t.Fatalf("want three complete backups, got %+v", listed)
		}
		must.Get(cluster.Run(t, append([]string{"backup", "prune", "--id", string(listed[0].ID), "--from"}, place...)...))
		for _, kept := range listed[1:] {
			original.JSON(nil, append([]string{"backup", "verify", "--id", string(kept.ID), "--from"}, place...)...)
		}
	})
}

// A release's rebuilds and replacements are recorded in its epochs, labels and certificates.
func TestAClusterThatAReleaseHasRecoveredIsUpgraded(t *testing.T) {
	eachPast(t, []past{atFormat2, atFormat6, atFormat7, atFormat8, atFormat9}, func(t *testing.T, p past, old string) {
		c := p.init(t, "a", "b", "c")
		all, coordinators := c.IDs(""), c.IDs(admin.Coordinator)
		writer := newCaller(t, c, c.Account, c.Key)
		replaceAndRebuild := func(binary, container string) {
			awaitHealthy(t, binary, c)
			writer.do("PUT blob/"+container+"?restype=container", "")
			c.Wipe("c3")
			runRelease(t, binary, c, "coordinator", "replace", "c3", "--host", "127.0.0.1")
			c.Reload()
			c.Install(binary, all...)
			c.StartNodes("c3")
			awaitHealthy(t, binary, c)
			c.Wipe(coordinators...)
			c.StartNodes(coordinators...)
			runRelease(t, binary, c, "coordinator", "rebuild")
			awaitRebuilt(binary, c)
		}
		replaceAndRebuild(old, "first")

		current := cluster.Binary(t)
		restartAll(t, current, c)
		replaceAndRebuild(current, "unfinalized")
		c.JSON(nil, "upgrade", "finalize")
		replaceAndRebuild(current, "last")
		writer.do("PUT blob/first/blob", "", blockBlob)
		c.AwaitVerified()
	})
}

func TestUpLeavesADirectoryThatItCannotOpen(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 3})
	c.Stop()
	for _, unknown := range []format.Version{1, 3, 4, 5, format.Newest + 1} {
		c.Coordinators.Format = unknown
		must.Succeed(t, os.WriteFile(filepath.Join(c.Dir, admin.ClusterFile), c.Encode(), 0o600))
		wantUpToRefuse(t, c, unknown)
	}

	// A copy of cluster.json may be older than the disks.
	c.Coordinators.Format = format.Newest
	must.Succeed(t, os.WriteFile(filepath.Join(c.Dir, admin.ClusterFile), c.Encode(), 0o600))
	n := c.Nodes[len(c.Nodes)-1]
	must.Succeed(t, os.WriteFile(filepath.Join(n.DataDir, "label.json"), cluster.Label(format.Newest+1, c.ID, n.ID), 0o600))
	wantUpToRefuse(t, c, format.Newest+1)
}

func wantUpToRefuse(t *testing.T, c *cluster.Cluster, unknown format.Version) {
	t.Helper()
	before := digest(t, c.Dir)
	_, err := c.Run("up")
	if reason := fmt.Sprintf("has format %d", unknown); err == nil || strings.Count(err.Error(), reason) != 1 || strings.Contains(err.Error(), "\n") {
		t.Errorf("want one line with %q, got %v", reason, err)
	}
	if !maps.Equal(before, digest(t, c.Dir)) {
		t.Errorf("strake up has changed a directory of format %d", unknown)
	}
}

// digest returns the hash of each file beneath dir.
func digest(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	must.Succeed(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			files[path] = fmt.Sprintf("%.4x", sha256.Sum256(must.Get(os.ReadFile(path))))
		}
		return err
	}))
	return files
}

func TestABackupOfTheNewFormatStaysOutOfTheOld(t *testing.T) {
	eachPast(t, pastsToRoll, func(t *testing.T, p past, old string) {
		place := filepath.Join(t.TempDir(), "backups")
		c := cluster.StartWith(t, old, cluster.Options{Racks: 3})
		newCaller(t, c, c.Account, c.Key).do("PUT blob/box?restype=container", "")
		c.Stop()
		c.Up()
		unfinalized := cluster.StartWith(t, old, cluster.Options{Racks: 3})
		var before, after backup.Report
		c.JSON(&before, "backup", "create", "--to", place)
		c.JSON(nil, "upgrade", "finalize")
		c.JSON(&after, "backup", "create", "--to", place)

		restore := []string{"backup", "restore", "--from", place, "--container", "box", "--dir", unfinalized.Dir, "--id"}
		_, err := cluster.RunWith(old, append(restore, string(after.ID))...)
		wantError(t, err, fmt.Sprint("has format ", format.Newest))
		must.Get(cluster.RunWith(old, append(restore, string(before.ID), "--as", "earlier")...))

		unfinalized.Stop()
		unfinalized.Up()
		_, err = cluster.Run(t, append(restore, string(after.ID))...)
		wantError(t, err, "run strake upgrade finalize first")
		unfinalized.JSON(nil, "upgrade", "finalize")
		must.Get(cluster.Run(t, append(restore, string(after.ID))...))
	})
}
