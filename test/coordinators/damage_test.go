package coordinators

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"strake/internal/admin"
	"strake/internal/node"
	"strake/test/cluster"
	"strake/test/must"
)

// hideARecordInEachPage clears one bit in the count of each leaf of an etcd database that holds changes.
func hideARecordInEachPage(t *testing.T, path string) {
	const flagsAt, countAt, leafFlags = 8, 10, 2
	content := must.Get(os.ReadFile(path))
	file := must.Get(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	for at := 0; at < len(content); at += os.Getpagesize() {
		page := content[at:][:os.Getpagesize()]
		if count := page[countAt]; page[flagsAt] == leafFlags && bytes.Contains(page, []byte("change/")) {
			must.Get(file.WriteAt([]byte{count & (count - 1)}, int64(at+countAt)))
		}
	}
}

// The damaged coordinator is offered as a donor until it notices, and then the lead goes round.
func TestHiddenRecordsAreNeitherCopiedNorActedOn(t *testing.T) {
	c, ledger := startFive(t)
	for range 10 {
		c.JSON(nil, "range", "collect", c.Status().Ranges[0].ID)
		ledger.Record()
	}
	leader := c.Status().Leaders.StreamManager
	followers := slices.DeleteFunc(slices.Clone(all), func(id string) bool { return id == leader })
	victim, _ := c.Node(followers[0])
	c.Pause(victim.ID)
	hideARecordInEachPage(t, filepath.Join(victim.DataDir, "coordinator", "current", "member", "snap", "db"))
	c.Resume(victim.ID)

	c.Await("the damage to be noticed", func() error {
		if hasLogged(c, victim.ID, "stops voting") || hasLogged(c, victim.ID, node.RestartNotice) { // Etcd may be the first to trip over it.
			return nil
		}
		c.Restart(followers[1])
		c.AwaitStatus("it to rejoin", func(s *admin.Status) bool { return s.Node(followers[1]).State == admin.Up })
		return errors.New("it votes")
	})
	for range len(all) {
		leader := c.AwaitHealthy().Leaders.StreamManager
		c.Terminate(leader)
		c.StartNodes(leader)
	}
	c.AwaitHealthy()
	ledger.Check(t)
	c.AwaitVerified()
}

func hasLogged(c *cluster.Cluster, id, text string) bool {
	return bytes.Contains(must.Get(os.ReadFile(c.LogFile(id))), []byte(text))
}
