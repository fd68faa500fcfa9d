package upgrade_test

import (
	"fmt"
	"strings"
	"testing"

	"strake/internal/format"
	"strake/test/cluster"
	"strake/test/must"
)

// past is a way in which released builds may have left a cluster.
type past struct {
	founder, last cluster.Release // The last may have run it without finalizing.
	format        format.Version
}

var (
	atFormat2      = past{cluster.Format2, cluster.Format2, 2}
	atFormat6      = past{cluster.Format6, cluster.Format6, 6}
	atFormat7      = past{cluster.Format7, cluster.Format7, 7}
	atFormat8      = past{cluster.Format8, cluster.Format8, 8}
	atFormat9      = past{cluster.Format9, cluster.Format9, 9}
	unfinalizedAt8 = past{cluster.Format8, cluster.Format9, 8}
	unfinalizedAt6 = past{cluster.Format6, cluster.Format8, 6}
	unfinalizedAt7 = past{cluster.Format7, cluster.Format8, 7}
	migratedTo7    = past{cluster.Format2, cluster.Format8, 7}

	pastsToRoll = []past{atFormat9, atFormat8} // These are upgraded node by node.
	pastsToStop = []past{atFormat2, atFormat6, atFormat7, unfinalizedAt6, migratedTo7}
	allPasts    = append([]past{atFormat9, unfinalizedAt8, atFormat8}, pastsToStop...)
)

func eachPast(t *testing.T, pasts []past, test func(t *testing.T, p past, old string)) {
	t.Parallel()
	for _, p := range pasts {
		t.Run(fmt.Sprint(p.last, "-at-format-", p.format), func(t *testing.T) {
			t.Parallel()
			test(t, p, p.last.Binary(t))
		})
	}
}

// up returns a cluster that the last release's strake up is running.
func (p past) up(t *testing.T, flags ...string) *cluster.Cluster {
	c := cluster.StartWith(t, p.founder.Binary(t), cluster.Options{Racks: 3, Flags: flags})
	if p.last != p.founder {
		c.Stop()
		c.UpWith(p.last.Binary(t))
	}
	return c
}

// init returns a cluster from strake init, with TLS, whose nodes run the last release.
func (p past) init(t *testing.T, racks ...string) *cluster.Cluster {
	c := cluster.InitWith(t, p.founder.Binary(t), racks)
	c.StartNodes(c.IDs("")...)
	foundWith(t, p.founder, c)
	if p.last != p.founder {
		restartAll(t, p.last.Binary(t), c)
	}
	return c
}

// foundWith founds a cluster whose nodes have started, and waits until it serves. Releases before format 7 founded it by themselves.
func foundWith(t *testing.T, release cluster.Release, c *cluster.Cluster) {
	if release != cluster.Format2 && release != cluster.Format6 {
		runRelease(t, release.Binary(t), c, "coordinator", "found")
	}
	awaitHealthy(t, release.Binary(t), c)
}

func awaitHealthy(t *testing.T, binary string, c *cluster.Cluster) {
	t.Helper()
	runRelease(t, binary, c, "status", "--wait", "60s")
}

// awaitRebuilt is awaitHealthy after a rebuild or a forced recovery, which has no record of any empty extents that were just being made.
func awaitRebuilt(binary string, c *cluster.Cluster) {
	c.Await("the rebuilt cluster to be healthy", func() error {
		_, err := cluster.RunWith(binary, "status", "--wait", "2s", "--dir", c.Dir)
		if err != nil && strings.Contains(err.Error(), "empty replica") {
			_, _ = cluster.RunWith(binary, "extent", "drop-unexplained", "--accept-data-loss", "--dir", c.Dir) // The next status tells.
		}
		return err
	})
}

// restartAll kills every node, and then starts them all with the binary.
func restartAll(t *testing.T, binary string, c *cluster.Cluster) {
	t.Helper()
	c.Install(binary, c.IDs("")...)
	c.Restart(c.IDs("")...)
	awaitHealthy(t, binary, c)
}

// The Makefile runs this first, so that no compiler runs beside the tests that have deadlines.
func TestEarlierReleasesCanBeBuilt(t *testing.T) {
	for _, release := range []cluster.Release{cluster.Format1, cluster.Format2, cluster.Format6, cluster.Format7, cluster.Format8, cluster.Format9} {
		must.Get(cluster.RunWith(release.Binary(t), "--help"))
	}
}
