// Package importer tests strake import between real clusters.
package importer

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/sas"

	"strake/test/cluster"
	"strake/test/must"
)

// move is an import from one account to a new one.
type move struct {
	*testing.T
	cluster  *cluster.Cluster
	from, to account
	name     string
	via      string // The connection string that the command is given.
}

func newMove(t *testing.T, c *cluster.Cluster, from account, name string) *move {
	return &move{t, c, from, connect(t, c, c.NewAccount(name)), name, from.connection}
}

func (m *move) command(args ...string) *exec.Cmd {
	command := exec.CommandContext(m.Context(), cluster.Binary(m), append([]string{"import", m.name, "--dir", m.cluster.Dir}, args...)...)
	command.Env, command.SysProcAttr = append(os.Environ(), "STRAKE_IMPORT_FROM="+m.via), cluster.EndWithParent()
	return command
}

func (m *move) succeeds(saying string, args ...string) string {
	m.Helper()
	output, err := m.command(args...).CombinedOutput()
	if err != nil || !strings.Contains(string(output), saying) {
		m.Fatalf("strake import %v should succeed with %q: %v\n%s", args, saying, err, output)
	}
	return string(output)
}

func (m *move) fails(saying string, args ...string) {
	m.Helper()
	output, err := m.command(args...).CombinedOutput()
	if err == nil || !strings.Contains(string(output), saying) {
		m.Fatalf("strake import %v should fail with %q: %v\n%s", args, saying, err, output)
	}
}

func (m *move) requireAgreement() {
	m.Helper()
	requireSame(m.T, m.from.contents(), m.to.contents())
}

const (
	nothingToDo = " 0 copied (0 B), 0 deleted, 0 changing, 0 skipped"
	finished    = "Both sides agree"
)

// copiesEverything takes an account that fill has filled through to the cutover.
func (m *move) copiesEverything() {
	time.Sleep(time.Second) // So that no blob's times could be right by chance.
	m.checkSnapshotNames(m.succeeds(`"skipped":0`, "--json"))
	m.requireAgreement()
	m.succeeds(nothingToDo)
	m.fails("the source still has about 40 messages", "--final")
	m.succeeds(finished, "--final", "--move-queues")
	moved := m.to.receiveAll()
	if left := m.from.receiveAll(); len(moved) != 40 || len(left) != 0 {
		m.Fatalf("of 40 messages, %d have been moved and %d are left", len(moved), len(left))
	}
	for i, message := range moved {
		left := time.Until(*message.ExpirationTime)
		if forever := message.ExpirationTime.Year() == 9999; *message.MessageText != fmt.Sprint("<job> & ", i) || forever != (i%2 == 0) ||
			!forever && (left < time.Hour || left > 2*time.Hour+time.Minute) {
			m.Errorf("message %d is %q, and expires at %v", i, *message.MessageText, message.ExpirationTime)
		}
	}
}

func (m *move) checkSnapshotNames(output string) {
	read := func(a account, snapshot string) string {
		return string(must.Get(io.ReadAll(must.Get(must.Get(a.scans().NewBlobClient("history").WithSnapshot(snapshot)).DownloadStream(m.Context(), nil)).Body)))
	}
	named := 0
	for line := range strings.Lines(output) {
		var event struct{ Kind, Snapshot, Detail string }
		must.Succeed(m, json.Unmarshal([]byte(line), &event))
		if event.Kind == "snapshot" && read(m.from, event.Snapshot) == read(m.to, event.Detail) {
			named++
		}
	}
	if named != 3 {
		m.Errorf("it should give the new names of three snapshots:\n%s", output)
	}
}

func TestImportFromFormat1(t *testing.T) {
	t.Parallel()
	old, c := cluster.StartWith(t, cluster.Format1.Binary(t), cluster.Options{}), cluster.Start(t, cluster.Options{})
	from := connect(t, old, old.ConnectionString)
	from.fill()
	newMove(t, c, from, "moved").copiesEverything()
}

// This needs an empty account, such as Azurite's, whose connection string is in the variable.
func TestImportFromAnotherImplementation(t *testing.T) {
	connection := os.Getenv("STRAKE_TEST_IMPORT_FROM")
	if connection == "" {
		t.Skip("STRAKE_TEST_IMPORT_FROM is not set")
	}
	c := cluster.Start(t, cluster.Options{})
	from := connect(t, c, connection)
	from.fill()
	newMove(t, c, from, "first").copiesEverything()
	newMove(t, c, from, "second").followsChanges()
}

func TestImportFromThisBuild(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	for name, test := range map[string]func(*move){
		"everything": (*move).copiesEverything, "changes": (*move).followsChanges, "clients": (*move).leavesClientsWritesAlone,
		"prefixes": (*move).canBeDivided, "records": (*move).keepsProtection, "listings": (*move).doesNotTrustListings, "signature": (*move).takesASignature,
		"undone": (*move).undoesNoChangeOfAClient, "overtaken": (*move).isFencedByTheFinalPass, "anew": (*move).leavesATableThatIsMadeAnew,
		"snapshot":    (*move).revivesNoSnapshotOfABlobThatItHasNamed,
		"overlapping": (*move).keepsOverlappingPassesApart, "named": (*move).keepsChangesToABlobThatItHasNamed, "part": (*move).overwritesOnePartOfManyKeys,
		"unreadable": (*move).skipsWhatTheSourceCannotShow, "appends": (*move).usesFewAppendedBlocks,
		"stale": (*move).keepsAStalePassOutOfItsCheck, "disturbed": (*move).failsACheckThatAnotherPassDisturbs,
		"halfway": (*move).leavesAnUnfinishedCopyThatAClientHasWritten, "tier": (*move).undoesAClientsTier,
		"coldsnapshot": (*move).undoesTheArchivingOfASnapshot, "gone": (*move).asksForTheReleaseOfWhatHasGone, "ended": (*move).keepsAPolicyThatHasEnded,
		"files": (*move).keepsTheOtherNamesOfFiles, "unlocked": (*move).locksNoPolicyBeyondTheSources,
		"order": (*move).keepsUndeletedSnapshotsInOrder, "lone": (*move).namesASnapshotWithoutABlob,
		"settled":  (*move).namesSettingsThatChangeAfterAPartHasFinished,
		"blocks":   (*move).leavesAContainerWithAClientsBlocks,
		"released": (*move).namesWhatOnlyThisSideProtects, "archived": (*move).keepsTheCopyOfAnArchivedBlob,
	} {
		t.Run(name, func(t *testing.T) {
			from := connect(t, c, c.NewAccount("from"+name))
			from.fill()
			test(newMove(t, c, from, "to"+name))
		})
	}
}

func (m *move) followsChanges() {
	m.succeeds("0 skipped")
	ctx, scans := m.Context(), m.from.scans()
	for _, name := range awkwardNames {
		must.Get(scans.NewBlobClient("names/"+name).Delete(ctx, nil))
		must.Get(m.from.Tables.NewClient("Parcels").DeleteEntity(ctx, name, name, nil))
	}
	must.Get(scans.NewBlobClient("log").Delete(ctx, nil))
	m.from.put("log", 1, 1)
	m.from.put("blocks", 2, 2)
	m.from.putBlocks("new", 3)
	must.Get(scans.NewBlobClient("labelled").SetTags(ctx, map[string]string{"depot": "York"}, nil))
	must.Get(scans.NewBlobClient("whole").SetTier(ctx, blob.AccessTierCool, nil))
	must.Get(scans.NewBlobClient("history").Delete(ctx, &blob.DeleteOptions{DeleteSnapshots: new(blob.DeleteSnapshotsOptionTypeOnly)}))
	must.Get(scans.NewBlobClient("disk").CreateSnapshot(ctx, nil))
	must.Get(scans.SetMetadata(ctx, nil))
	must.Get(scans.SetAccessPolicy(ctx, nil))
	m.from.upsert("types", "all", `"S": "fewer"`)
	m.from.upsert("depot3", "new", `"N": 1`)
	m.succeeds("0 skipped")
	m.requireAgreement()
	m.succeeds(nothingToDo)

	must.Get(scans.NewBlobClient("whole").SetTier(ctx, blob.AccessTierArchive, nil))
	m.succeeds(" 1 copied")
	must.Get(scans.NewBlobClient("whole").Delete(ctx, nil))
	m.from.putBlocks("whole", 4)
	m.succeeds(" 1 copied")
	m.requireAgreement()

	must.Get(m.from.Tables.DeleteTable(ctx, "Parcels", nil))
	m.fails(`skipped "table/parcels": the source no longer has it`)
	must.Get(m.to.Tables.DeleteTable(ctx, "Parcels", nil))
	m.succeeds(nothingToDo)
	must.Get(m.from.put("cold", 1, 1).SetTier(ctx, blob.AccessTierArchive, nil))
	m.fails(`skipped "blob/scans/cold": it is archived`, "--final", "--prefix", "blob/")
}

func (m *move) leavesClientsWritesAlone() {
	ctx := m.Context()
	must.Get(m.to.Tables.CreateTable(ctx, "Parcels", nil))
	m.to.upsert("ours", "1", `"N": 1`)
	m.fails(`skipped "table/Parcels": it is not empty here`)
	must.Get(m.to.Tables.NewClient("Parcels").DeleteEntity(ctx, "ours", "1", nil))
	m.succeeds("0 skipped")

	m.to.put("ours", 1, 1)
	m.to.put("whole", 2, 2)
	must.Get(m.to.scans().NewAppendBlobClient("log").AppendBlock(ctx, noise(3, 3), nil))
	before := m.to.contents()
	m.fails("3 skipped")
	requireSame(m.T, before, m.to.contents())
	for _, name := range []string{"ours", "whole", "log"} {
		must.Get(m.to.scans().NewBlobClient(name).Delete(ctx, nil))
	}
	m.succeeds("0 skipped")

	taken := must.Get(m.to.scans().NewBlobClient("whole").CreateSnapshot(ctx, nil))
	m.fails("a client has taken a snapshot", "--prefix=blob/scans/whole", "--final")
	must.Get(must.Get(m.to.scans().NewBlobClient("whole").WithSnapshot(*taken.Snapshot)).Delete(ctx, nil))

	must.Get(m.to.Queues.DeleteQueue(ctx, "jobs", nil))
	must.Get(m.to.Queues.CreateQueue(ctx, "jobs", nil))
	must.Get(m.to.Queues.NewQueueClient("jobs").EnqueueMessage(ctx, "ours", nil))
	m.fails(`skipped "queue/jobs": it is not empty here`, "--prefix=queue/jobs")
	must.Get(m.to.Queues.DeleteQueue(ctx, "jobs", nil))

	other := connect(m.T, m.cluster, m.cluster.NewAccount("unrelated"))
	must.Get(other.scans().Create(ctx, nil))
	m.via = other.connection
	m.fails("it is being imported from http")
	m.via = m.from.connection
	m.succeeds(finished, "--final", "--move-queues")
	m.requireAgreement()

	m.to.upsert("depot1", "after", `"N": 1`)
	must.Get(m.to.scans().NewBlobClient("empty").Delete(ctx, nil))
	must.Get(m.to.scans().SetAccessPolicy(ctx, nil))
	must.Get(m.to.Queues.DeleteQueue(ctx, "jobs", nil))
	before = m.to.contents()
	m.succeeds("its import has finished")
	m.succeeds("was not compared", "--final")
	requireSame(m.T, before, m.to.contents())
}

func (m *move) canBeDivided() {
	m.fails("no container, table or queue under that prefix", "--prefix", "blob/scan/")
	m.succeeds(" 5 compared", "--prefix", "blob/scans/names/", "--final")
	m.succeeds(" 200 copied", "--prefix", "table/parcels/depot2", "--final")
	m.to.put("names/ours", 1, 1)
	m.to.upsert("depot2", "ours", `"N": 1`)
	twins := []*exec.Cmd{m.command(), m.command()}
	for _, twin := range twins {
		must.Succeed(m, twin.Start())
	}
	for _, twin := range twins {
		_ = twin.Wait() // Either may give up a blob to the other.
	}
	m.succeeds(finished, "--final", "--move-queues")
	got := m.to.contents()
	for _, ours := range []string{"blob/scans/names/ours", "table/Parcels/depot2/ours/N"} {
		if got[ours] == "" {
			m.Errorf("%s has gone", ours)
		}
		delete(got, ours)
	}
	requireSame(m.T, m.from.contents(), got)
}

func (m *move) keepsProtection() {
	ctx, scans := m.Context(), m.from.scans()
	must.Get(scans.NewBlobClient("whole").SetLegalHold(ctx, true, nil))
	must.Get(scans.NewBlobClient("blocks").SetImmutabilityPolicy(ctx, time.Now().Add(time.Hour), &blob.SetImmutabilityPolicyOptions{Mode: new(blob.ImmutabilityPolicySettingLocked)}))
	must.Get(scans.NewAppendBlobClient("log").Seal(ctx, nil))
	m.cluster.JSON(nil, "account", "protect", m.name, "--versioning")
	m.succeeds("0 skipped")
	m.requireAgreement()
	m.succeeds(nothingToDo)

	must.Get(scans.NewBlobClient("whole").SetLegalHold(ctx, false, nil))
	must.Get(scans.NewBlobClient("whole").Delete(ctx, nil))
	m.fails("it has a legal hold here and none at the source")
	m.cluster.JSON(nil, "account", "retain", m.name, "scans", "--for", "1d")
	m.from.put("late", 1, 1)
	before := m.to.contents()
	m.fails("set that after the import")
	requireSame(m.T, before, m.to.contents())
}

func (m *move) namesWhatOnlyThisSideProtects() {
	const only = "--prefix=blob/scans/whole"
	ctx, theirs, ours := m.Context(), m.from.scans().NewBlobClient("whole"), m.to.scans().NewBlobClient("whole")
	must.Get(theirs.SetLegalHold(ctx, true, nil))
	must.Get(theirs.SetImmutabilityPolicy(ctx, time.Now().Add(time.Hour), nil))
	m.succeeds("0 skipped", only)

	must.Get(theirs.SetLegalHold(ctx, false, nil))
	m.fails("release it here", only, "--final")
	must.Get(ours.SetLegalHold(ctx, false, nil))

	must.Get(theirs.CreateSnapshot(ctx, nil))
	m.succeeds(" 1 copied", only)
	m.succeeds(nothingToDo, only)
	must.Get(theirs.CreateSnapshot(ctx, &blob.CreateSnapshotOptions{Metadata: map[string]*string{"state": new("draft")}}))
	m.fails("turn on versioning", only)
	m.cluster.JSON(nil, "account", "protect", m.name, "--versioning")
	m.succeeds("0 skipped", only)

	must.Get(theirs.DeleteImmutabilityPolicy(ctx, nil))
	m.fails("delete that policy here", only, "--final")
	must.Get(ours.DeleteImmutabilityPolicy(ctx, nil))
	m.succeeds(finished, only, "--final")
}

func (m *move) keepsTheCopyOfAnArchivedBlob() {
	const only = "--prefix=blob/scans/whole"
	ctx, theirs := m.Context(), m.from.scans().NewBlobClient("whole")
	m.succeeds("0 skipped", only)
	must.Get(theirs.CreateSnapshot(ctx, &blob.CreateSnapshotOptions{Metadata: map[string]*string{"state": new("draft")}}))
	must.Get(theirs.SetTier(ctx, blob.AccessTierArchive, nil))
	before := m.to.contents()
	m.fails("it is archived", only)
	requireSame(m.T, before, m.to.contents())
}

func (m *move) takesASignature() {
	signed := must.Get(m.from.Blobs.ServiceClient().GetSASURL(sas.AccountResourceTypes{Service: true, Container: true, Object: true},
		sas.AccountPermissions{Read: true, List: true, Tag: true}, time.Now().Add(time.Hour), nil))
	endpoint, signature, _ := strings.Cut(signed, "?")
	m.via = "BlobEndpoint=" + endpoint + "; SharedAccessSignature=" + signature + ";\r\n"
	m.succeeds("its access policies can be read only with the account's key", "--final")
	if want, got := m.from.contents()["blob/scans/labelled"], m.to.contents()["blob/scans/labelled"]; got != want {
		m.Errorf("the copy is %s, and should be %s", got, want)
	}
	m.via = strings.Replace(m.via, "sig=", "sig=AAAA", 1)
	m.fails(`403 "AuthenticationFailed"`)
}
