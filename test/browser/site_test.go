//go:build browser

package browser_test

import (
	"testing"

	"strake/test/cluster"
)

func TestTheSecondSitesLagIsShown(t *testing.T) {
	options := cluster.Options{Racks: 3, NodesPerRack: 1}
	first, second := cluster.Start(t, options), cluster.Start(t, options)
	first.NewAccount("tidewater")
	first.JSON(nil, "site", "link", "tidewater", "--to", second.Dir)
	second.KillAll()
	p := open(t, first.Nodes[0].Admin)
	p.awaitText("#figures", "tidewater is primary here")
	p.await(`$("#figures").innerText.match(/site's lag\s+([\d.]+) s/i)?.[1] > 3`)
	p.screenshot("second-site")
}
