package upgrade_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/format"
	"strake/internal/wait"
	"strake/test/cluster"
	"strake/test/must"
)

func awaitLogged(c *cluster.Cluster, text string, ids ...string) {
	c.Await(fmt.Sprintf("%q in the log of one of %v", text, ids), func() error {
		for _, id := range ids {
			if strings.Contains(string(must.Get(os.ReadFile(c.LogFile(id)))), text) {
				return nil
			}
		}
		return errors.New("it is in none")
	})
}

func TestNothingIsRaisedUntilTheEarlierReleaseHasStopped(t *testing.T) {
	eachPast(t, pastsToStop, func(t *testing.T, p past, old string) {
		c := p.init(t, "a", "b", "c")
		refusal := fmt.Sprintf("running at format %d, from which it cannot be upgraded node by node; nothing was changed: stop every node", p.format)
		_, err := c.Run("upgrade", "finalize")
		wantError(t, err, refusal)

		early, before := []string{"an1", "c1"}, map[string]map[string]string{}
		c.Kill(early...)
		for _, id := range early {
			n, _ := c.Node(id)
			before[id] = digest(t, n.DataDir)
			_, err := cluster.Run(t, n.Command[1:]...)
			wantError(t, err, refusal)
		}

		// The others are silent, as after a power cut or behind a cut link, and then come back with the old binary.
		others := slices.DeleteFunc(c.IDs(""), func(id string) bool { return slices.Contains(early, id) })
		c.Kill(others...)
		c.Install(cluster.Binary(t), early...)
		c.StartNodes(early...)
		for _, id := range early {
			awaitLogged(c, "waits until most coordinators run this version", id)
		}
		c.StartNodes(others...)
		for _, id := range early {
			awaitExit(c, id)
			if n, _ := c.Node(id); !maps.Equal(before[id], digest(t, n.DataDir)) {
				t.Errorf("the disk of %s has been changed", id)
			}
		}

		c.Install(old, early...)
		c.StartNodes(early...)
		awaitHealthy(t, old, c)
		for _, n := range c.Nodes {
			if found := labelledFormat(t, n.DataDir); found != p.format {
				t.Errorf("%s has format %d", n.ID, found)
			}
		}
	})
}

func awaitExit(c *cluster.Cluster, id string) {
	c.Await(id+" to stop", func() error {
		if c.PID(id) != 0 {
			return errors.New("it is running")
		}
		return nil
	})
}

// Every process is killed as soon as one more node has raised its first label. The nodes keep their configurations.
func TestTheMigrationSurvivesACrashAtEachStepAndARebuild(t *testing.T) {
	eachPast(t, []past{atFormat2, atFormat6, atFormat7}, func(t *testing.T, p past, old string) {
		c := p.init(t, "a", "b", "c")
		all, coordinators := c.IDs(""), c.IDs(admin.Coordinator)
		e := fill(t, old, c)
		e.writeUnflushed()
		c.KillAll()
		c.Install(cluster.Binary(t), all...)
		for _, started := range [][]string{{"c2", "c1"}, {"c1", "an1"}, {"c1", "c2", "an1", "bn1"}, {"c1", "c2", "an1", "bn1", "c3"}} {
			c.StartNodes(started...)
			last, _ := c.Node(started[len(started)-1])
			awaitFormat(t, c, last.DataDir, format.V8)
			c.KillAll()
		}

		c.StartNodes(all...)
		if p == atFormat2 {
			awaitLogged(c, "rewriting the rows", coordinators...)
		}
		for _, running := range []time.Duration{0, 300 * time.Millisecond, 1500 * time.Millisecond} {
			time.Sleep(running) // This only picks the moment of the crash.
			c.Restart(all...)
		}
		c.JSON(nil, "status", "--wait", "60s")
		e.wantUnchanged()

		c.Wipe(coordinators...)
		c.StartNodes(coordinators...)
		c.JSON(nil, "coordinator", "rebuild")
		awaitRebuilt(cluster.Binary(t), c)
		e.wantUnchanged()
		e.use()
		c.AwaitVerified()

		n, _ := c.Node("an1")
		c.Kill(n.ID)
		_, err := cluster.RunWith(old, n.Command[1:]...)
		wantError(t, err, "has format 8")
	})
}

// One coordinator and one storage node have heard of a finalize from format 6, and the others have not.
func TestAClusterThatStoppedInTheMiddleOfAFinalizeIsOpened(t *testing.T) {
	t.Parallel()
	c := unfinalizedAt6.init(t, "a", "b", "c")
	e := fill(t, cluster.Format8.Binary(t), c)
	e.writeUnflushed()
	c.Kill("c2", "c3", "bn1", "cn1")
	for _, id := range []string{"c1", "an1"} {
		n, _ := c.Node(id)
		must.Get(coordinator.TellMembership.CallWithin(t.Context(), cluster.Timeout, n.Member().Peer(c.Admin.Endpoint), coordinator.Membership{Format: format.V8}))
	}
	restartAll(t, cluster.Binary(t), c)
	e.wantUnchanged()
	c.JSON(nil, "upgrade", "finalize")
	e.use()
	c.AwaitVerified()
}

// Its clients go on writing until it hears of the migration. It then stops, unless its build knows format 8.
func TestANodeThatWasLeftRunningLosesNoWrite(t *testing.T) {
	eachPast(t, pastsToStop, func(t *testing.T, p past, old string) {
		c := p.init(t, "a", "b", "c", "d")
		e := fill(t, old, c)
		forgotten, _ := c.Node("dn1")
		stale := newCallerVia(t, c, forgotten, c.Account, c.Key)
		stale.do("PUT blob/late?restype=container", "")
		e.facts = e.describe()
		others := slices.DeleteFunc(c.IDs(""), func(id string) bool { return id == forgotten.ID })
		c.Install(cluster.Binary(t), c.IDs("")...)
		c.Kill(others...)

		ctx, stop := context.WithCancel(t.Context())
		var writing sync.WaitGroup
		var acknowledged sync.Map
		writing.Go(func() {
			for n := 0; wait.Sleep(ctx, 10*time.Millisecond) == nil; n++ {
				path := fmt.Sprint("blob/late/", n)
				writing.Go(func() {
					if a, err := stale.sendOnce("PUT "+path, path, blockBlob); err == nil && a.status == http.StatusCreated {
						acknowledged.Store(path, true)
					}
				})
			}
		})
		c.StartNodes(others...)
		if p.last == cluster.Format8 {
			awaitFormat(t, c, forgotten.DataDir, format.V8)
			c.JSON(nil, "status", "--wait", "60s")
		} else {
			awaitExit(c, forgotten.ID)
		}
		stop()
		writing.Wait()

		c.Restart(forgotten.ID)
		c.JSON(nil, "status", "--wait", "60s")
		for path := range acknowledged.Range {
			e.plain.wantBody(path.(string), "GET "+path.(string))
		}
		e.plain.do("GET blob/late?restype=container&comp=list", "")
		e.wantUnchanged()
		c.AwaitVerified()
	})
}

// Format 6 kept no record of a rename, so only its client's retry finishes it. Later ones are finished by the cluster.
func TestARenameThatWasInterruptedIsFinishedAfterTheUpgrade(t *testing.T) {
	eachPast(t, []past{atFormat6, unfinalizedAt6, atFormat7, atFormat8, atFormat9}, func(t *testing.T, p past, _ string) {
		c := p.up(t)
		frontends := c.With(admin.Frontend)
		renamer := newCallerVia(t, c, frontends[0], c.Account, c.Key)
		client := &contents{caller: newCallerVia(t, c, frontends[1], c.Account, c.Key)}
		client.writeManyBlobs("0/")
		client.do("PUT blob/many/0?resource=directory", "")
		count := func(directory int) int {
			return strings.Count(client.do(fmt.Sprintf("GET blob/many?restype=container&comp=list&prefix=%d/", directory), "").body, "<Name>")
		}
		rename := func(from int) (line, body, header string) {
			return fmt.Sprint("PUT blob/many/", from+1), "", fmt.Sprint("x-ms-rename-source: /many/", from)
		}

		// The front-end is stopped between its renames' steps until one is caught halfway.
		var renaming sync.WaitGroup
		renaming.Go(func() {
			for from := 0; ; {
				if a, err := renamer.sendOnce(rename(from)); err != nil {
					return
				} else if a.status == http.StatusCreated {
					from++
				}
			}
		})
		from := 0
		c.Await("a rename to be half done", func() error {
			c.Pause(frontends[0].ID)
			for count(from) == 0 {
				from++
			}
			if left := count(from); left == manyBlobs {
				c.Resume(frontends[0].ID)
				return errors.New("no file has left")
			}
			return nil
		})
		c.KillAll()
		renaming.Wait()

		c.Up()
		if p.format == 6 {
			c.Await("the client's retry", func() error { // It gets 500 while the dead front-end's locks last.
				if a := client.send(rename(from)); a.status != http.StatusCreated {
					return fmt.Errorf("%d %s", a.status, a.body)
				}
				return nil
			})
		}
		c.Await("the end of the rename", func() error {
			if left, moved := count(from), count(from+1); left != 0 || moved != manyBlobs {
				return fmt.Errorf("%d files are left, and %d have moved", left, moved)
			}
			return nil
		})
		client.wantBody("7", fmt.Sprintf("GET blob/many/%d/0007", from+1))
	})
}
