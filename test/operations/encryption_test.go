package operations_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"strake/internal/admin"
	"strake/internal/node"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/keyring"
	"strake/test/cluster"
	"strake/test/must"
)

func encryption(c *cluster.Cluster, command string) (state stream.Encryption) {
	c.JSON(&state, "encryption", command)
	return state
}

// rewriteUnder runs a command that rewrites the data, and finishes the load once that is only waiting for dropped extents to be deleted.
func rewriteUnder(t *testing.T, c *cluster.Cluster, l *load, command string) stream.Encryption {
	ended := make(chan error, 1)
	go func() { _, err := c.Run("encryption", command); ended <- err }()
	c.Await("every range to be rewritten", func() error {
		if state, err := stream.DescribeEncryption.Call(t.Context(), c.Admin.Leader, rpc.None{}); err != nil || state.DataKey == 0 || len(state.OutdatedSets) > 0 {
			return fmt.Errorf("%+v, %v", state, err)
		}
		return nil
	})
	l.finish(c)
	must.Succeed(t, <-ended)
	return encryption(c, "status")
}

func collectAll(c *cluster.Cluster) {
	for _, r := range c.Status().Ranges {
		c.JSON(nil, "range", "collect", r.ID)
	}
}

func masterKeyOf(c *cluster.Cluster, id string) string {
	return filepath.Join(c.Dir, id, node.MasterKeyFile)
}

func writeMasterKey(t *testing.T, c *cluster.Cluster, text string, ids ...string) {
	for _, id := range ids {
		must.Succeed(t, os.WriteFile(masterKeyOf(c, id), []byte(text), 0o600))
	}
}

func saveMasterKeys(t *testing.T, c *cluster.Cluster) (putBack func()) {
	saved := map[string]string{}
	for _, id := range c.IDs(admin.Coordinator) {
		saved[id] = readFile(t, masterKeyOf(c, id))
	}
	return func() {
		for id, text := range saved {
			writeMasterKey(t, c, text, id)
		}
	}
}

func TestNoDiskHoldsPlaintextAfterARepairARebuildOrARestoreUnderAnotherKey(t *testing.T) {
	t.Parallel()
	c := start(t, "a", "b", "c", "d")
	markers := c.PlantMarkers()
	if !markers.SaidToBeEncrypted(c) {
		t.Error("a cluster that is ready does not say that it encrypts")
	}
	markers.ExpectHidden(c)
	c.JSON(nil, "balancer", "off")
	collectAll(c)
	c.JSON(nil, "node", "remove", "dn1")
	c.Reload()
	markers.ExpectHidden(c)

	coordinators := c.IDs(admin.Coordinator)
	c.Wipe(coordinators...)
	putBack := saveMasterKeys(t, c)
	writeMasterKey(t, c, keyring.NewMasterText(), coordinators...)
	c.StartNodes(coordinators...)
	c.Await("a rebuild to be refused for its key", func() error {
		if _, err := c.Run("coordinator", "rebuild"); !strings.Contains(fmt.Sprint(err), "needs the master key") {
			return fmt.Errorf("it gave %v", err)
		}
		return nil
	})
	putBack()
	c.Await("the rebuild", func() error { _, err := c.Run("coordinator", "rebuild"); return err })
	c.Reload()
	c.AwaitHealthy()
	markers.ExpectHidden(c)

	place := t.TempDir()
	c.JSON(nil, "backup", "create", "--to", place)
	lost := encryption(c, "status").MasterKey
	c.Kill(c.IDs("")...)
	restored := start(t, "a", "b", "c")
	restored.JSON(nil, "backup", "restore", "--from", place)
	markers.ExpectHidden(restored)
	if encryption(restored, "status").MasterKey == lost {
		t.Error("two clusters have one master key")
	}
}

func TestAWrongOrMissingMasterKeyIsNamedAndHarmsNothing(t *testing.T) {
	t.Parallel()
	c := start(t, "a", "b", "c")
	markers, coordinators := c.PlantMarkers(), c.IDs(admin.Coordinator)
	putBack, needed := saveMasterKeys(t, c), "wrong master key: the cluster needs "+encryption(c, "status").MasterKey
	awaitComplaints := func(count int) {
		c.Await("the coordinators to name the key", func() error {
			if said, err := c.Run("coordinator", "list"); strings.Count(said, needed) != count {
				return fmt.Errorf("%s, %v", said, err)
			}
			return nil
		})
	}
	c.Kill("c1")
	must.Succeed(t, os.Remove(masterKeyOf(c, "c1")))
	c.ExpectRefusalToStart("c1", "cannot get the master key")
	writeMasterKey(t, c, "not a key", "c1")
	c.ExpectRefusalToStart("c1", "line 1 is not 32 bytes in Base64")
	writeMasterKey(t, c, keyring.NewMasterText(), "c1")
	c.StartNodes("c1")
	awaitComplaints(1)
	markers.ReadBack(c)

	c.Kill(c.IDs("")...)
	writeMasterKey(t, c, keyring.NewMasterText(), coordinators...)
	c.StartNodes(c.IDs("")...)
	awaitComplaints(len(coordinators))
	wantRefusal(t, c, needed, "status")

	putBack() // None is restarted.
	awaitHealthy(c)
	markers.ExpectHidden(c)
	c.AwaitVerified()
}

func TestTheStatusNamesAMasterKeyOnADataDisk(t *testing.T) {
	t.Parallel()
	key := filepath.Join(t.TempDir(), "key")
	must.Succeed(t, os.WriteFile(key, []byte(keyring.NewMasterText()), 0o600))
	c := cluster.Init(t, []string{"a", "b", "c"}, "--master-key", "file:"+key)
	c.EditConfig("c1", "file:"+key, "command:cat "+key)
	c.StartNodes(c.IDs("")...)
	c.AwaitStatus("a notice", func(s *admin.Status) bool {
		return s.Verdict.Level == admin.Healthy && strings.Contains(fmt.Sprint(s.Verdict.Notices), fmt.Sprintf("in %s on c2 and %[1]s on c3.", key))
	})
}

func TestTheMasterKeyIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	c := start(t, "a", "b", "c")
	markers, l, first := c.PlantMarkers(), startLoad(t, c, "an1", "bn1"), encryption(c, "status")
	spread(t, c, l)

	// One coordinator's folder is on another machine, as far as the command can tell.
	elsewhere := filepath.Join(t.TempDir(), "key")
	must.Succeed(t, os.Rename(masterKeyOf(c, "c3"), elsewhere))
	c.EditConfig("c3", "file:master.key", "command:cat "+elsewhere)
	c.Restart("c3")
	awaitHealthy(c)
	wantRefusal(t, c, "is not the first on c3;", "encryption", "rotate")
	if encryption(c, "status").MasterKey != first.MasterKey {
		t.Fatal("a rotation that was refused has changed the key")
	}
	both := must.Get(os.ReadFile(filepath.Join(c.Dir, node.MasterKeyFile)))
	must.Succeed(t, os.WriteFile(elsewhere, both, 0o600))
	keys := strings.Fields(string(both))
	if second := encryption(c, "rotate"); len(keys) != 2 || second.MasterKey != keyring.Holding(keys[0]).Held()[0].ID || second.DataKey != first.DataKey+1 {
		t.Fatalf("after %+v comes %+v, with %d keys in the file", first, second, len(keys))
	}
	l.awaitRounds(c)
	if state := rewriteUnder(t, c, l, "rewrite"); state.OutdatedExtents+state.EarlierBytes != 0 || state.CurrentBytes == 0 {
		t.Errorf("a rewrite leaves %+v", state)
	}

	c.Kill(c.IDs("")...)
	writeMasterKey(t, c, keys[0], "c1", "c2")
	must.Succeed(t, os.WriteFile(elsewhere, []byte(keys[0]), 0o600))
	c.StartNodes(c.IDs("")...)
	awaitHealthy(c)
	markers.ExpectHidden(c)

	writeMasterKey(t, c, keys[1], "c1", "c2")
	must.Succeed(t, os.WriteFile(elsewhere, []byte(keys[1]), 0o600))
	wantRefusal(t, c, "must not come back", "encryption", "rotate")
}

func TestAClusterIsEncryptedWhileItServes(t *testing.T) {
	t.Parallel()
	c := cluster.Init(t, []string{"a", "b", "c"}, "--no-encryption")
	c.StartNodes(c.IDs("")...)
	awaitHealthy(c)
	old, l := c.PlantMarkers(), startLoad(t, c, "an1", "bn1")
	spread(t, c, l)
	found := old.FindOnDisks(c)
	for _, kind := range []string{"tiny", "small", "large", "row", "message", "metadata", "the bytes of the key " + c.Key} {
		if !slices.Contains(found, kind) || old.SaidToBeEncrypted(c) {
			t.Fatalf("without encryption the search must find %s, and finds %q", kind, found)
		}
	}
	wantRefusal(t, c, "not encrypted", "encryption", "rotate")
	if state := rewriteUnder(t, c, l, "on"); state.MasterKey == "" || state.PlainExtents != 0 {
		t.Fatalf("it leaves %+v", state)
	}
	if again := encryption(c, "on"); again.DataKey != 1 {
		t.Errorf("a second run leaves %+v", again)
	}
	c.Await("the plain replicas to be deleted", func() error {
		if found := old.FindOnDisks(c, "/journal/"); len(found) > 0 {
			return fmt.Errorf("%q", found)
		}
		return nil
	})
	old.ExpectHidden(c, "/journal/")
}
