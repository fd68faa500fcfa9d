package operations_test

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"strake/internal/local"
	"strake/internal/object/account"
	"strake/internal/oidc/oidctest"
	"strake/test/cluster"
	"strake/test/must"
)

// declared is the manual's example, with the files that it names.
type declared struct {
	*testing.T
	c         *cluster.Cluster
	dir, text string
	key       string
}

func declare(t *testing.T, c *cluster.Cluster) *declared {
	example := regexp.MustCompile("(?s)```toml\n(.*?)```").FindStringSubmatch(readFile(t, "../../docs/operations/apply.md"))[1]
	d := &declared{T: t, c: c, dir: t.TempDir(), text: example, key: local.NewKey()}
	d.write("depots.key1", d.key)
	d.write("depots.key2", local.NewKey())
	d.write("hook.url", "http://127.0.0.1:1/secret-path")
	d.write("staff.json", string(oidctest.New(t).Keys()))
	return d
}

func (d *declared) write(name, text string) string {
	path := filepath.Join(d.dir, name)
	must.Succeed(d, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func (d *declared) apply(text string, flags ...string) []string {
	d.Helper()
	var outcome struct{ Changes []string }
	d.c.JSON(&outcome, append([]string{"apply", d.write("accounts.toml", text)}, flags...)...)
	return outcome.Changes
}

// version rises with every change of any account.
func (d *declared) version() uint64 {
	return must.Get(account.Load(d.Context(), d.c.Admin.Executor(d.Context()), account.Snapshot{})).Version
}

func (d *declared) expectShown(wanted []string, args ...string) {
	d.Helper()
	said := strings.Join(strings.Fields(must.Get(d.c.Run(args...))), " ")
	for _, text := range wanted {
		if !strings.Contains(said, text) {
			d.Errorf("%q does not show %q: %s", args, text, said)
		}
	}
}

func (d *declared) clients() cluster.Clients {
	connection := strings.NewReplacer("AccountName="+d.c.Account, "AccountName=depots", "/"+d.c.Account+";", "/depots;", d.c.Key, d.key).Replace(d.c.ConnectionString)
	return d.c.Connect(connection, cluster.QuickRetries)
}

// expectApplied asks the single commands, and a client.
func (d *declared) expectApplied() {
	d.Helper()
	d.expectShown([]string{"10 TiB"}, "account", "list")
	d.expectShown([]string{"staff/drivers Storage Blob Data Reader scans"}, "account", "access", "depots")
	d.expectShown([]string{"Versioning: true", "blobs: 7d", "scans/drafts/ 90d 30d", "Parcels 365d"}, "account", "protect", "depots")
	d.expectShown([]string{"for: 2555d", "Locked: true"}, "account", "retain", "depots", "invoices")
	d.expectShown([]string{"Change feed: on", `new-scans "scans/" dispatch`, "audit"}, "account", "subscriptions", "depots")
	d.expectShown([]string{"https://old.blob.example.com"}, "account", "copy-sources", "depots")
	clients := d.clients()
	must.Get(clients.Blobs.UploadBuffer(d.Context(), "scans", "waybill", []byte("oranges"), nil))
	must.Get(clients.Tables.NewClient("Parcels").UpsertEntity(d.Context(), []byte(`{"PartitionKey":"p","RowKey":"r"}`), nil))
	d.c.Await("the blob's event", func() error {
		peeked, err := clients.Queues.NewQueueClient("dispatch").PeekMessage(d.Context(), nil)
		if err != nil || len(peeked.Messages) == 0 {
			return fmt.Errorf("there is none: %v", err)
		}
		return nil
	})
}

func TestApplyMakesWhatAFileDeclaresAndDeletesOnlyWhenAsked(t *testing.T) {
	t.Parallel()
	d := declare(t, cluster.Start(t, cluster.Options{Racks: 3}))
	before, planned := d.version(), d.apply(d.text, "--dry-run")
	if d.version() != before || len(planned) == 0 {
		t.Fatalf("a dry run has changed the accounts, or would do nothing: %q", planned)
	}
	if done := d.apply(d.text); !slices.Equal(done, planned) || strings.Contains(fmt.Sprint(done), "secret-path") || strings.Contains(fmt.Sprint(done), d.key) {
		t.Errorf("it planned %q, and did %q", planned, done)
	}
	before = d.version()
	const bare = "[[accounts]]\nname = 'depots'\n"
	for _, text := range []string{d.text, bare} {
		if again := d.apply(text); len(again) > 0 || d.version() != before {
			t.Errorf("a second run has changed the accounts: %q", again)
		}
	}
	if again := d.apply(d.text, "--prune"); len(again) > 0 {
		t.Errorf("pruning removes what the file lists: %q", again)
	}
	d.expectApplied()

	if pruned := d.apply(bare, "--prune"); len(pruned) != 6 {
		t.Errorf("a grant, two rules, two subscriptions and a source should go: %q", pruned)
	}
	d.expectShown([]string{"for: 2555d"}, "account", "retain", "depots", "invoices")
	must.Get(d.clients().Blobs.DownloadStream(t.Context(), "scans", "waybill", nil)).Body.Close()
	if back := d.apply(d.text); len(back) != 6 {
		t.Errorf("the same should come back: %q", back)
	}

	d.c.JSON(nil, "account", "rotate", "depots", "key1")
	wantRefusal(t, d.c, "must not come back", "apply", d.write("accounts.toml", d.text))
	own := local.NewKey()
	d.write("own", own)
	d.apply("[[accounts]]\nname = '" + d.c.Account + "'\nkeys = ['command:cat own']\n")
	old := d.c.Key
	d.c.Reload()
	if d.c.Key != own {
		t.Error("the cluster's description lacks its account's new key")
	}
	d.c.ExpectKeys(map[string]bool{own: true, old: false})
}

func TestApplyNamesTheLineOfAMistakeAndChangesNothing(t *testing.T) {
	t.Parallel()
	d := declare(t, cluster.Start(t, cluster.Options{Racks: 3}))
	d.apply(d.text)
	d.write("short", base64.StdEncoding.EncodeToString([]byte("short")))
	// The first account is sound, and the mistake is on the line that ends in a comment.
	const sound, depots = "[[accounts]]\nname = 'sound'\n\n", "[[accounts]]\nname = 'depots'\n"
	before := d.version()
	for text, want := range map[string]string{
		"[[accounts]]\nname = 'No' #":    "lower-case",
		"[[accounts]] #\nquota = '1TiB'": "lower-case",
		"[[accounts]]\nname = 'sound' #": "declared already",
		"[[Accounts]] #\nname = 'other'": "unknown setting",
		depots + "Name = 'other' #":      "unknown setting",
		depots + "[[accounts.subscriptions]]\nname='abc'\nfrom='scans'\nwebhook='File:hook.url' #": "place of a secret",
		depots + "colour = 'red' #":                                                     "unknown setting",
		depots + "quota = 'a #":                                                         "literal string",
		depots + "quota = 5 #":                                                          "integer",
		depots + "versioning = 'yes' #":                                                 "takes no string",
		depots + "quota = '500' #":                                                      "needs a unit",
		depots + "keep_blobs = '3m' #":                                                  "minutes or months",
		depots + "keep_blobs = '2y' #":                                                  "at most 365d",
		depots + "keys = [\n'file:depots.key1',\n'file:absent', #\n]":                   "no such file",
		depots + "keys = ['file:short'] #":                                              "32 to 256 bytes",
		depots + "keys = ['" + d.key + "'] #":                                           "holds no secret",
		depots + "keys = ['file:depots.key2'] #":                                        "must not come back",
		depots + "queues = ['fine', 'Not'] #":                                           "name of a queue",
		depots + "copy_sources = ['https://old.example.com/path'] #":                    "no path",
		depots + "[[accounts.containers]]\nname = 'invoices'\nretain_for = '1d' #":      "locked",
		depots + "[[accounts.containers]]\nname = 'invoices'\nlocked = false #":         "cannot be unlocked",
		depots + "[[accounts.containers]] #\nname = 'other'\nlocked = true":             "period",
		depots + "[[accounts.containers]] #":                                            "name of a container",
		depots + "tables = [\n{name = 'Fine'},\n{name = '1'}, #\n]":                     "name of a table",
		depots + "[[accounts.rules]]\nprefix = 'absent/' #\nblobs_after = '1d'":         "no container",
		depots + "[[accounts.rules]] #\nprefix = 'scans'":                               "needs blobs_after",
		depots + "[[accounts.grants]]\nholder = 'nobody/x' #\nrole = 'Owner'":           "no issuer",
		depots + "[[accounts.grants]]\nholder = 'staff/x'\nrole = 'Owner' #":            "not a role",
		depots + "[[accounts.subscriptions]] #\nname = 'abc'\nfrom = 'scans'":           "a queue, or else a webhook",
		depots + "[[accounts.subscriptions]]\nname='abc'\nfrom='scans'\nqueue='none' #": "no queue",
		"[[issuers]]\nname = 'Staff' #\nurl = 'https://other.example.com'":              "lower-case",
		"[[issuers]]\nname = 'other'\nurl = 'other.example.com' #":                      "not a URL",
		"[[issuers]] #\nname = 'staff'\nurl = 'https://other.example.com'":              "exists already",
	} {
		text = sound + text
		path := d.write("accounts.toml", text)
		line := fmt.Sprintf("%s:%d: ", path, 1+strings.Count(text[:strings.Index(text, "#")], "\n"))
		if _, err := d.c.Run("apply", path); err == nil || !strings.Contains(err.Error(), line) || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), d.key) {
			t.Errorf("%q gives %v; want %s and %q", text, err, line, want)
		}
	}
	wantRefusal(t, d.c, "declares no account", "apply", d.write("accounts.toml", ""))
	if d.version() != before {
		t.Error("a file with a mistake has changed the accounts")
	}
}

func TestApplyFinishesAfterEachInterruptionAndReachesTheSecondSite(t *testing.T) {
	t.Parallel()
	c, second := cluster.Start(t, cluster.Options{Racks: 3}), cluster.Start(t, cluster.Options{Racks: 3})
	d := declare(t, c)
	d.apply("[[accounts]]\nname = 'depots'\n")
	c.JSON(nil, "site", "link", "depots", "--to", second.Dir)
	steps, path := len(d.apply(d.text, "--dry-run")), d.write("accounts.toml", d.text)
	for runs, said := 0, ""; !strings.Contains(said, "nothing to change"); runs++ { // Each run is killed as it reports its first change.
		if runs > steps {
			t.Fatalf("after %d runs it still says %q", runs, said)
		}
		command := exec.Command(cluster.Binary(t), "apply", path, "--dir", c.Dir)
		output := must.Get(command.StdoutPipe())
		must.Succeed(t, command.Start())
		said = must.Get(bufio.NewReader(output).ReadString('\n'))
		_ = command.Process.Kill() // It may have ended.
		_ = command.Wait()
	}
	d.expectApplied()

	d.c = second
	if changes := d.apply(d.text); !slices.Equal(changes, []string{"trust the issuer staff"}) {
		t.Errorf("at the secondary it does %q", changes)
	}
	c.Await("the seeding to allow a failover", func() error { _, err := c.Run("site", "failover", "depots", "--to", second.Dir); return err })
	if changes := d.apply(d.text); len(changes) > 0 {
		t.Errorf("the second site lacked %q", changes)
	}
	must.Get(d.clients().Blobs.DownloadStream(t.Context(), "scans", "waybill", nil)).Body.Close()
}

func TestApplyGivesARestoredClusterWhatNoBackupHolds(t *testing.T) {
	t.Parallel()
	d, place := declare(t, cluster.Start(t, cluster.Options{Racks: 3})), t.TempDir()
	d.apply(d.text)
	d.c.JSON(nil, "backup", "create", "--to", place)
	d.c = cluster.Start(t, cluster.Options{Racks: 3})
	d.c.JSON(nil, "backup", "restore", "--from", place)
	d.apply(d.text)
	d.expectApplied()
}
