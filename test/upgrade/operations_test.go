package upgrade_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"strake/internal/admin"
	"strake/internal/backup"
	"strake/internal/format"
	"strake/test/cluster"
	"strake/test/must"
)

// Each build reads the configurations, certificates and memberships that the other's commands have written.
func TestGoingBackAfterTheNewCommandsHaveChangedTheNodes(t *testing.T) {
	eachPast(t, pastsToRoll, func(t *testing.T, p past, old string) {
		current := cluster.Binary(t)
		c := p.init(t, "a", "b", "c")
		changeNodes := func(binary, rack, retired string) {
			runRelease(t, binary, c, "node", "add", "--host", "127.0.0.1", "--rack", rack, "--port", fmt.Sprint(cluster.ReservePorts(t, 5)))
			c.Wipe("c3")
			runRelease(t, binary, c, "coordinator", "replace", "c3", "--host", "127.0.0.1", "--port", fmt.Sprint(cluster.ReservePorts(t, 5)))
			c.Reload()
			c.Install(binary, c.IDs("")...)
			c.StartNodes("c3", rack+"n1")
			awaitHealthy(t, binary, c)
			runRelease(t, binary, c, "certs", "renew")
			runRelease(t, binary, c, "node", "remove", retired)
			c.Kill(retired)
			c.Reload()
		}
		writer := newCaller(t, c, c.Account, c.Key)
		writer.do("PUT blob/box?restype=container", "")
		writer.do("PUT blob/box/blob", "kept", blockBlob)

		restartAll(t, current, c)
		changeNodes(current, "d", "bn1")
		restartAll(t, old, c)
		changeNodes(old, "e", "cn1")
		restartAll(t, current, c)
		c.JSON(nil, "upgrade", "finalize")
		changeNodes(current, "f", "dn1")
		writer.wantBody("kept", "GET blob/box/blob")
		c.AwaitVerified()
	})
}

func TestGoingBackAfterAForcedRecovery(t *testing.T) {
	eachPast(t, pastsToRoll, func(t *testing.T, p past, old string) {
		current := cluster.Binary(t)
		c := p.init(t, "a", "b", "c")
		writer := newCaller(t, c, c.Account, c.Key)
		var written []string
		recoverWith := func(binary string) {
			path := fmt.Sprint("blob/box/", len(written))
			writer.do("PUT "+path, path, blockBlob)
			written = append(written, path)
			c.Wipe("c2", "c3")
			c.StartNodes("c2", "c3")
			c.Await("c1 to notice that it has lost the others", func() error { // Until then a recovery is refused.
				if c1 := c.Admin.Coordinators(t.Context())[0]; c1.Err != nil || c1.Condition.Voting {
					return fmt.Errorf("it votes, or is silent: %v", c1.Err)
				}
				return nil
			})
			flags := []string{"--keep-access"}
			if binary == old && p == atFormat8 {
				flags = nil
			}
			runRelease(t, binary, c, append([]string{"coordinator", "recover", "--accept-data-loss"}, flags...)...)
			awaitRebuilt(binary, c)
		}
		writer.do("PUT blob/box?restype=container", "")
		for _, binary := range []string{current, old} {
			recoverWith(binary)
			restartAll(t, binary, c)
			recoverWith(binary)
		}
		c.Install(current, c.IDs("")...)
		c.Restart(c.IDs("")...)
		if p == atFormat8 { // That release has confirmed no access after its recoveries.
			c.Await("the accounts to be reopened", func() error {
				_, err := c.Run("account", "reopen", "--keep-access")
				return err
			})
		}
		awaitHealthy(t, current, c)
		c.JSON(nil, "upgrade", "finalize")
		recoverWith(current)
		for _, path := range written {
			writer.wantBody(path, "GET "+path)
		}
		c.AwaitVerified()
	})
}

func TestGoingBackAfterUpHasAddedTLSAndDisks(t *testing.T) {
	eachPast(t, pastsToRoll, func(t *testing.T, p past, old string) {
		c := cluster.StartWith(t, old, cluster.Options{Racks: 3})
		newCaller(t, c, c.Account, c.Key).do("PUT blob/box?restype=container", "")
		c.Stop()
		c.UpWith(cluster.Binary(t), "--tls", "--disks", "2")
		newCaller(t, c, c.Account, c.Key).do("PUT blob/box/blob", "kept", blockBlob)
		c.Stop()
		c.UpWith(old)
		newCaller(t, c, c.Account, c.Key).wantBody("kept", "GET blob/box/blob")
		c.Stop()
		c.Up()
		newCaller(t, c, c.Account, c.Key).wantBody("kept", "GET blob/box/blob")
	})
}

func TestFinalizeDuringRenamesAndBackups(t *testing.T) {
	eachPast(t, pastsToRoll, func(t *testing.T, p past, old string) {
		const files = 200
		c := cluster.StartWith(t, old, cluster.Options{Racks: 3})
		c.Stop()
		c.Up()
		client, place := newCaller(t, c, c.Account, c.Key), filepath.Join(t.TempDir(), "backups")
		client.do("PUT blob/lake?restype=container", "")
		client.do("PUT blob/lake/0?resource=directory", "")
		for i := range files {
			client.do(fmt.Sprint("PUT blob/lake/0/", i), "content", blockBlob)
		}

		ctx, stop := context.WithCancel(t.Context())
		var working sync.WaitGroup
		var renames, backups atomic.Int64
		working.Go(func() {
			for ctx.Err() == nil {
				from := renames.Load()
				a := client.send(fmt.Sprint("PUT blob/lake/", from+1), "", fmt.Sprint("x-ms-rename-source: /lake/", from))
				if a.status != http.StatusCreated {
					t.Errorf("rename %d: %d %s", from, a.status, a.body)
					return
				}
				renames.Add(1)
			}
		})
		working.Go(func() {
			for ctx.Err() == nil {
				if _, err := c.Run("backup", "create", "--to", place); err != nil {
					t.Error(err)
					return
				}
				backups.Add(1)
			}
		})
		awaitMore := func() {
			leastRenames, leastBackups := renames.Load()+2, backups.Load()+2
			c.Await("renames and backups", func() error {
				if !t.Failed() && (renames.Load() < leastRenames || backups.Load() < leastBackups) {
					return errors.New("too few have ended")
				}
				return nil
			})
		}
		awaitMore()
		c.JSON(nil, "upgrade", "finalize")
		awaitMore()
		stop()
		working.Wait()

		countFiles := func(container string) (names, distinct int) {
			listed := client.do("GET blob/"+container+"?restype=container&comp=list", "").body
			found := regexp.MustCompile(`/\d+</Name>`).FindAllString(listed, -1)
			slices.Sort(found)
			return len(found), len(slices.Compact(found))
		}
		if names, distinct := countFiles("lake"); names != files || distinct != files {
			t.Errorf("%d files have %d names, want %d", distinct, names, files)
		}
		var list struct{ Backups []backup.Summary }
		must.Succeed(t, json.Unmarshal([]byte(must.Get(cluster.Run(t, "backup", "list", "--json", "--from", place))), &list))
		for i, made := range list.Backups {
			restored := fmt.Sprint("restored", i)
			c.JSON(nil, "backup", "restore", "--from", place, "--id", string(made.ID), "--container", "lake", "--as", restored)
			if _, distinct := countFiles(restored); distinct != files { // A file that was being renamed may have both its names.
				t.Errorf("backup %d has %d files, want %d", i, distinct, files)
			}
		}
	})
}

// No manager gives such a node work, and the operator's copy of cluster.json may not even list it.
func TestAnOldFrontEndKeepsAnUpgradeFromBeingFinalized(t *testing.T) {
	eachPast(t, pastsToRoll, func(t *testing.T, p past, old string) {
		current := cluster.Binary(t)
		c := p.init(t, "a", "b", "c")
		others, description := c.IDs(""), filepath.Join(c.Dir, admin.ClusterFile)
		stale := must.Get(os.ReadFile(description))
		runRelease(t, old, c, "node", "add", "--host", "127.0.0.1", "--rack", "a", "--roles", "frontend", "--port", fmt.Sprint(cluster.ReservePorts(t, 5)))
		c.Reload()
		c.StartNodes("an2")
		awaitHealthy(t, old, c)
		c.Install(current, c.IDs("")...)
		c.Restart(others...)
		awaitHealthy(t, current, c)
		complete := must.Get(os.ReadFile(description))
		for _, content := range [][]byte{complete, stale} {
			must.Succeed(t, os.WriteFile(description, content, 0o600))
			_, err := c.Run("upgrade", "finalize")
			wantError(t, err, fmt.Sprint("the build on an2 knows no format after ", p.format))
		}

		c.Restart("an2")
		must.Succeed(t, os.WriteFile(description, complete, 0o600)) // Status waits only for the front-ends that the description lists.
		awaitHealthy(t, current, c)
		must.Succeed(t, os.WriteFile(description, stale, 0o600))
		var status admin.Upgrade
		c.JSON(&status, "upgrade", "status")
		if status.Next != format.Newest || slices.ContainsFunc(status.Nodes, func(n admin.NodeBuild) bool { return n.Version == "" }) {
			t.Errorf("with every node upgraded: %+v", status)
		}
		c.JSON(nil, "upgrade", "finalize")
		added, _ := c.Node("an2")
		awaitFormat(t, c, added.DataDir, format.Newest)
	})
}
