// Package upgrade_test runs this build on what earlier releases have stored, and beside the last.
package upgrade_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/format"
	"strake/internal/local"
	"strake/internal/tools/chaos"
	"strake/internal/tools/chaos/check"
	"strake/internal/tools/chaos/nemesis"
	"strake/test/cluster"
	"strake/test/margin"
	"strake/test/must"
)

// failover is long enough for the other nodes to have taken over from one that is paused.
const failover = 5 * time.Second

// trial is a cluster that an earlier release has founded, under a load that is recorded and checked.
type trial struct {
	*cluster.Cluster
	t        *testing.T
	run      *chaos.Run
	old, new string // The binaries.
	faults   uint64
}

func begin(t *testing.T, from past, seed uint64, faults ...nemesis.Kind) *trial {
	return beginIn(t, from, []string{"a", "b", "c", "d"}, seed, faults...)
}

func beginIn(t *testing.T, from past, racks []string, seed uint64, faults ...nemesis.Kind) *trial {
	t.Parallel()
	tr := &trial{t: t, old: from.last.Binary(t), new: cluster.Binary(t)}
	tr.Cluster = cluster.InitWith(t, tr.old, racks)
	for _, id := range tr.IDs("") { // The nemesis harms only nodes that allow faults.
		path := filepath.Join(tr.Dir, id, local.ConfigFile)
		must.Succeed(t, os.WriteFile(path, append([]byte("fault_file = 'faults.json'\n"), must.Get(os.ReadFile(path))...), 0o600))
	}
	tr.StartNodes(tr.IDs("")...)
	foundWith(t, from.last, tr.Cluster)
	var err error
	tr.run, err = chaos.Begin(context.Background(), chaos.Options{
		Admin: tr.Admin, Faults: faults, Seed: seed, Rate: min(300, 50*runtime.GOMAXPROCS(0)), Ranges: 8, NodeAttributes: cluster.EndWithParent(),
		HistoryFile: filepath.Join(t.TempDir(), "history.jsonl"), Log: slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	must.Succeed(t, err)
	t.Cleanup(tr.check)
	return tr
}

// check holds the record against every promise, among them that no write is lost and no gap exceeds 10 s.
func (tr *trial) check() {
	report, err := tr.run.Finish(context.Background())
	must.Succeed(tr.t, err)
	var printed strings.Builder
	report.Print(&printed)
	tr.t.Log(printed.String())
	if len(report.Gaps) > 0 {
		margin.Note(tr.t, "the longest gap in seconds", report.Gaps[0].Seconds, check.MaxGap.Seconds())
	}
	if !report.Passed {
		tr.t.Error("not every check passed")
	}
	if kept := filepath.Join(tr.t.ArtifactDir(), "history.jsonl"); tr.t.Failed() && os.Rename(report.History, kept) == nil {
		tr.t.Logf("go test -artifacts keeps the history, as %s", kept)
	}
}

func (tr *trial) awaitHealthy(binary string) {
	tr.t.Helper()
	awaitHealthy(tr.t, binary, tr.Cluster)
}

// roll follows the manual: it stops each node in turn, starts the binary, and waits for the cluster.
func (tr *trial) roll(binary string, ids ...string) {
	tr.t.Helper()
	for _, id := range ids {
		tr.t.Logf("at %s, %s is restarted with %s", tr.run.Recorder.Now().Round(time.Millisecond), id, binary)
		tr.Install(binary, id)
		tr.Terminate(id)
		tr.StartNodes(id)
		tr.awaitHealthy(binary)
		time.Sleep(time.Second) // This is part of the workload: each mixture of builds serves requests.
	}
}

// crashInto kills each node in turn and starts the binary, so that one build replays the other's logs.
func (tr *trial) crashInto(binary string, ids ...string) {
	tr.t.Helper()
	for _, id := range ids {
		tr.Install(binary, id)
		tr.play(nemesis.Kill, nemesis.NodeNamed(id), 0)
	}
}

func (tr *trial) play(kind nemesis.Kind, target nemesis.Target, hold time.Duration) {
	tr.t.Helper()
	tr.playTogether(nemesis.Fault{Kind: kind, Target: target, Hold: hold})
}

func (tr *trial) playTogether(faults ...nemesis.Fault) {
	tr.t.Helper()
	for i := range faults {
		tr.faults++
		faults[i].Seed = tr.faults
	}
	if !tr.run.Play(tr.t.Context(), nemesis.Round{Faults: faults}) {
		tr.t.Fatalf("the cluster did not mend after %+v", faults)
	}
}

func (tr *trial) wantFormat(current, next format.Version) {
	tr.t.Helper()
	var status admin.Upgrade
	tr.JSON(&status, "upgrade", "status")
	if status.Format != current || status.Next != next {
		tr.t.Fatalf("want format %d, which can be raised to %d; got %+v", current, next, status)
	}
}

func (tr *trial) awaitFinalized() {
	tr.t.Helper()
	for _, n := range tr.Nodes {
		awaitFormat(tr.t, tr.Cluster, n.DataDir, format.Newest)
	}
}

func awaitFormat(t *testing.T, c *cluster.Cluster, disk string, want format.Version) {
	t.Helper()
	c.Await(fmt.Sprintf("format %d on %s", want, disk), func() error {
		if found := labelledFormat(t, disk); found != want {
			return fmt.Errorf("it has format %d", found)
		}
		return nil
	})
}

func (tr *trial) wantFinalizeRefused(reason string) {
	tr.t.Helper()
	_, err := tr.Run("upgrade", "finalize")
	wantError(tr.t, err, reason)
}

func wantError(t *testing.T, err error, reason string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), reason) {
		t.Errorf("want a refusal with %q, got %v", reason, err)
	}
}

// wantKeyReplaced has a build's command replace a key. Every front-end must then refuse that at once, and take the new one.
func (tr *trial) wantKeyReplaced(binary, account string) {
	tr.t.Helper()
	const list = "GET blob/?comp=list"
	replaced := keyOf(tr.t, binary, tr.Cluster, account)
	for _, frontend := range tr.With(admin.Frontend) {
		tr.awaitAccepted(newCallerVia(tr.t, tr.Cluster, frontend, account, replaced), list)
	}
	runRelease(tr.t, binary, tr.Cluster, "account", "rotate", account, "key1")
	fresh := keyOf(tr.t, binary, tr.Cluster, account)
	for _, frontend := range tr.With(admin.Frontend) {
		if a := newCallerVia(tr.t, tr.Cluster, frontend, account, replaced).send(list, ""); a.status != http.StatusForbidden {
			tr.t.Fatalf("%s answers %d to a key that %s has replaced", frontend.ID, a.status, binary)
		}
		tr.awaitAccepted(newCallerVia(tr.t, tr.Cluster, frontend, account, fresh), list)
	}
}

func (tr *trial) awaitAccepted(c *caller, line string) {
	tr.t.Helper()
	tr.Await("a key to be accepted", func() error {
		if a := c.send(line, ""); a.status != http.StatusOK {
			return fmt.Errorf("%d %s", a.status, a.body)
		}
		return nil
	})
}

func (tr *trial) storageNodes() []string { return tr.IDs(admin.Extent) }

func TestRollingUpgradeAndFinalize(t *testing.T)            { rollAndFinalize(t, atFormat9) }
func TestRollingUpgradeAndFinalizeFromFormat8(t *testing.T) { rollAndFinalize(t, atFormat8) }

func rollAndFinalize(t *testing.T, from past) {
	tr := begin(t, from, 1, nemesis.Kill, nemesis.Pause)
	tr.wantFormat(from.format, 0)
	tr.roll(tr.new, tr.IDs(admin.Coordinator)...)
	tr.wantFinalizeRefused("knows no format after")
	tr.roll(tr.new, tr.storageNodes()...)
	tr.wantFormat(from.format, format.Newest)

	tr.Kill("dn1")
	tr.wantFinalizeRefused("no answer from dn1")
	restoreOldDisk := tr.SaveDisk("dn1")
	tr.StartNodes("dn1")
	tr.awaitHealthy(tr.new)

	tr.t.Logf("at %s, the upgrade is finalized", tr.run.Recorder.Now().Round(time.Millisecond))
	tr.JSON(nil, "upgrade", "finalize")
	tr.wantFormat(format.Newest, 0)
	tr.awaitFinalized()
	tr.play(nemesis.Pause, nemesis.NodeNamed("an1"), failover)

	// With a disk from before, a node starts in the old format while its peers use the new.
	restoreOldDisk()
	tr.StartNodes("dn1")
	tr.awaitHealthy(tr.new)
	tr.AwaitVerified()

	n, _ := tr.Node("bn1")
	tr.Kill(n.ID)
	_, err := cluster.RunWith(tr.old, n.Command[1:]...)
	wantError(t, err, map[past]string{
		atFormat8: "has format 10, and this version of strake knows 6 to 8; it was left untouched",
		atFormat9: "has format 10, which this version of strake cannot open, since its own is 9; it was left untouched",
	}[from])
	tr.Wipe(n.ID) // Now only the others can tell it.
	_, err = cluster.RunWith(tr.old, n.Command[1:]...)
	wantError(t, err, "the cluster has format 10")
	tr.StartNodes(n.ID)
	tr.awaitHealthy(tr.new)
}

func TestMixedClusterUnderPauses(t *testing.T)            { pauseMixedCluster(t, atFormat9) }
func TestMixedClusterUnderPausesFromFormat8(t *testing.T) { pauseMixedCluster(t, atFormat8) }

// The storage nodes go first here, so that old managers command new nodes too.
func pauseMixedCluster(t *testing.T, from past) {
	tr := begin(t, from, 2, nemesis.Kill, nemesis.Pause, nemesis.Reshape)
	pauseBothBuilds := func() {
		tr.play(nemesis.Pause, nemesis.NodeNamed("an1"), failover)
		tr.play(nemesis.Pause, nemesis.NodeNamed("cn1"), failover)
	}
	tr.crashInto(tr.new, "an1", "bn1")
	pauseBothBuilds()
	tr.crashInto(tr.new, tr.IDs(admin.Coordinator)...)
	pauseBothBuilds()
	tr.play(nemesis.Pause, nemesis.Leader, failover)
	tr.wantFormat(from.format, 0)
}

func TestFinalizeThatSomeNodesMiss(t *testing.T)            { missFinalize(t, atFormat9) }
func TestFinalizeThatSomeNodesMissFromFormat8(t *testing.T) { missFinalize(t, atFormat8) }

// An owner and a coordinator answer the check of a finalize, and are paused before they hear its outcome.
// They wake in the old format, with requests in hand, when their peers have long used the new.
func missFinalize(t *testing.T, from past) {
	tr := begin(t, from, 4, nemesis.Kill, nemesis.Pause, nemesis.Reshape)
	tr.roll(tr.new, tr.IDs("")...)
	tr.wantFormat(from.format, format.Newest)
	finalized := make(chan error, 1)
	time.AfterFunc(failover/4, func() {
		n, _ := tr.Node("c1")
		_, err := coordinator.TellMembership.CallWithin(t.Context(), failover, n.Member().Peer(tr.Admin.Endpoint), coordinator.Membership{Format: format.Newest})
		finalized <- err
	})
	tr.playTogether(
		nemesis.Fault{Kind: nemesis.Pause, Target: nemesis.Owner, Hold: 2 * failover},
		nemesis.Fault{Kind: nemesis.Pause, Target: nemesis.NodeNamed("c2"), Hold: 2 * failover})
	must.Succeed(t, <-finalized)
	tr.awaitFinalized()
	tr.play(nemesis.Kill, nemesis.Owner, 0)
}

func TestKeysAreRevokedAtEveryStage(t *testing.T)            { revokeAtEveryStage(t, atFormat9) }
func TestKeysAreRevokedAtEveryStageFromFormat8(t *testing.T) { revokeAtEveryStage(t, atFormat8) }

func revokeAtEveryStage(t *testing.T, from past) {
	tr := begin(t, from, 5)
	runRelease(t, tr.old, tr.Cluster, "account", "create", "second")
	for _, ids := range [][]string{{"an1", "bn1"}, tr.IDs(admin.Coordinator)} {
		tr.roll(tr.new, ids...)
		tr.wantKeyReplaced(tr.old, "second")
		tr.wantKeyReplaced(tr.new, "second")
	}
	tr.roll(tr.new, "cn1", "dn1")
	description := filepath.Join(tr.Dir, admin.ClusterFile)
	stale := must.Get(os.ReadFile(description))
	tr.JSON(nil, "upgrade", "finalize")
	tr.wantKeyReplaced(tr.new, "second")

	// Another operator may still have the old binary, and a copy of the directory from before.
	must.Succeed(t, os.WriteFile(description, stale, 0o600))
	tr.wantKeyReplaced(tr.new, "second")
	key := keyOf(t, tr.new, tr.Cluster, "second")
	_, err := cluster.RunWith(tr.old, "account", "rotate", "second", "key1", "--dir", tr.Dir)
	if err == nil || !strings.Contains(err.Error(), "use the version that its nodes run") {
		t.Errorf("the old release's rotation got %v, and should be refused for its format", err)
	}
	if keyOf(t, tr.new, tr.Cluster, "second") != key {
		t.Error("the refused rotation replaced the key")
	}
}

func TestGoingBackBeforeFinalize(t *testing.T)            { goBack(t, atFormat9) }
func TestGoingBackBeforeFinalizeFromFormat8(t *testing.T) { goBack(t, atFormat8) }

func goBack(t *testing.T, from past) {
	tr := begin(t, from, 3, nemesis.Kill, nemesis.Pause, nemesis.Reshape)
	ids := slices.Concat(tr.storageNodes(), tr.IDs(admin.Coordinator))
	tr.crashInto(tr.new, ids...)
	tr.wantFormat(from.format, format.Newest)
	tr.play(nemesis.Pause, nemesis.NodeNamed("bn1"), failover)

	// What the new commands store must suit the old build too.
	place := filepath.Join(t.TempDir(), "backups")
	tr.NewAccount("second")
	tr.JSON(nil, "account", "rotate", "second", "key1")
	tr.JSON(nil, "backup", "create", "--to", place)

	tr.crashInto(tr.old, ids...)
	tr.awaitHealthy(tr.old)
	for _, args := range [][]string{{"account", "keys", "second"}, {"backup", "verify", "--from", place}} {
		if output, err := cluster.RunWith(tr.old, append(args, "--dir", tr.Dir)...); err != nil {
			t.Errorf("the old build's %s: %v\n%s", strings.Join(args, " "), err, output)
		}
	}
	tr.play(nemesis.Pause, nemesis.NodeNamed("an1"), failover)
}

func labelledFormat(t *testing.T, dir string) format.Version {
	var label struct{ Format format.Version }
	must.Succeed(t, json.Unmarshal(must.Get(os.ReadFile(filepath.Join(dir, "label.json"))), &label))
	return label.Format
}
