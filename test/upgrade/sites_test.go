package upgrade_test

import (
	"slices"
	"strings"
	"testing"

	"strake/internal/admin"
	"strake/internal/format"
	"strake/test/cluster"
)

// The primary is killed with a backlog that the earlier release has stored, and goes first, which the manual advises against.
func TestLinkedSitesAreUpgradedOneAfterTheOther(t *testing.T) {
	eachPast(t, []past{atFormat7, unfinalizedAt7, atFormat8, atFormat9}, func(t *testing.T, p past, old string) {
		east, west := p.up(t), p.up(t)
		runRelease(t, old, east, "site", "link", east.Account, "--to", west.Dir)
		var written []string
		write := func(name string) {
			client := newCaller(t, east, east.Account, east.Key)
			client.do("PUT blob/"+name+"?restype=container", "")
			client.do("PUT blob/"+name+"/blob", name, blockBlob)
			written = append(written, name)
		}
		awaitAtWest := func(account string) {
			t.Helper()
			clients := west.Connect(strings.ReplaceAll(west.ConnectionString, "/"+west.Account, "/"+account), cluster.NoRetries)
			for _, name := range written {
				content := make([]byte, len(name))
				west.Await(name, func() error {
					_, err := clients.Blobs.DownloadBuffer(t.Context(), name, "blob", content, nil)
					return err
				})
				if string(content) != name {
					t.Errorf("the blob in %s has %q", name, content)
				}
			}
		}
		secondary := west.Account + "-secondary"
		write("before")
		awaitAtWest(secondary)
		west.KillAll()
		write("backlog")
		east.KillAll()
		west.UpWith(old)

		east.Launch()
		write("upgraded")
		if p.format >= format.Oldest {
			awaitAtWest(secondary)
			east.JSON(nil, "upgrade", "finalize")
			write("finalized")
		}
		status := east.AwaitStatus("the link to wait for the other site's upgrade", func(s *admin.Status) bool {
			return len(s.Sites) == 1 && strings.Contains(s.Sites[0].Error, "upgrade")
		})
		if !slices.ContainsFunc(status.Verdict.Causes, func(c admin.Cause) bool { return c.Code == "site-lagging" }) {
			t.Errorf("while nothing is replicated, the verdict is %+v", status.Verdict)
		}

		west.KillAll()
		west.Launch()
		if p.format < format.Oldest {
			awaitAtWest(secondary)
		}
		west.JSON(nil, "upgrade", "finalize")
		east.JSON(nil, "upgrade", "finalize")
		write("last")
		awaitAtWest(secondary)
		east.JSON(nil, "site", "failover", east.Account, "--to", west.Dir)
		awaitAtWest(west.Account)
	})
}

// A secondary that is raised first takes nothing from a primary of format 7, which must keep it all until its own turn.
func TestASecondaryIsRaisedBeforeItsPrimary(t *testing.T) {
	eachPast(t, []past{atFormat7, unfinalizedAt7}, func(t *testing.T, p past, old string) {
		east, west := p.up(t), p.up(t)
		runRelease(t, old, east, "site", "link", east.Account, "--to", west.Dir)
		west.KillAll()
		west.Launch()
		client := newCaller(t, east, east.Account, east.Key)
		client.do("PUT blob/box?restype=container", "")
		client.do("PUT blob/box/blob", "kept", blockBlob)
		east.AwaitStatus("the link to wait for this site's upgrade", func(s *admin.Status) bool {
			return len(s.Sites) == 1 && strings.Contains(s.Sites[0].Error, "Upgrade it too")
		})
		east.KillAll()
		east.Launch()
		east.Await("a failover", func() error { // The seed that the earlier release began must end first.
			_, err := east.Run("site", "failover", east.Account, "--to", west.Dir)
			return err
		})
		newCaller(t, west, west.Account, west.Key).wantBody("kept", "GET blob/box/blob")
	})
}
