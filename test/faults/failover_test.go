package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"strake/internal/admin"
	"strake/internal/fault"
	"strake/internal/tools/chaos/check"
	"strake/internal/tools/chaos/nemesis"
	"strake/test/cluster"
	"strake/test/margin"
	"strake/test/must"
)

func TestOwnersLogReplicasAndManagersFail(t *testing.T) {
	t.Parallel()
	for _, kind := range []nemesis.Kind{nemesis.Kill, nemesis.Pause} {
		t.Run(string(kind), func(t *testing.T) {
			tr := begin(t, startCluster(t, 4), 1, kind)
			tr.play(nemesis.Fault{Kind: kind, Target: nemesis.Owner})
			tr.play(nemesis.Fault{Kind: kind, Target: nemesis.LogReplica})
			tr.play(nemesis.Fault{Kind: kind, Target: nemesis.Leader})
			// These stay away for longer than a gap may last, so the rest must do without both.
			tr.play(nemesis.Fault{Kind: kind, Target: nemesis.Owner, Hold: 12 * time.Second}, nemesis.Fault{Kind: kind, Target: nemesis.Leader, Hold: 12 * time.Second})
		})
	}
}

func TestNetworksAndClocksFail(t *testing.T) {
	t.Parallel()
	for _, target := range []nemesis.Target{nemesis.Owner, nemesis.Leader} {
		t.Run(string(target), func(t *testing.T) {
			kinds := []nemesis.Kind{nemesis.Cut, nemesis.CutOneWay, nemesis.CutPartly, nemesis.Slow, nemesis.ClockJump}
			tr := begin(t, startCluster(t, 4), 2, kinds...)
			for _, kind := range kinds {
				tr.play(nemesis.Fault{Kind: kind, Target: target})
			}
		})
	}
}

func TestEveryProcessIsKilled(t *testing.T) {
	tr := begin(t, startCluster(t, 5), 3, nemesis.KillAll)
	tr.play(nemesis.Fault{Kind: nemesis.KillAll, Target: nemesis.Nobody, Hold: time.Second})
	for range 3 { // And one rack comes back with bad disks.
		tr.play(nemesis.Fault{Kind: nemesis.KillAll, Target: nemesis.Rack, Hold: 2 * time.Second})
	}
}

func TestHavoc(t *testing.T) {
	tr := begin(t, startCluster(t, 5), 10, nemesis.Havoc, nemesis.Reshape)
	for _, target := range []nemesis.Target{nemesis.LogReplica, nemesis.Leader} {
		tr.play(nemesis.Fault{Kind: nemesis.Havoc, Target: target, Hold: 10 * time.Second})
	}
}

// The kills fall at any step of a change, since several are always under way.
func TestStormOfSplitsMergesAndMoves(t *testing.T) {
	const storms = 3
	tr := begin(t, startCluster(t, 4), 4, nemesis.Reshape)
	ctx, calm := context.WithCancel(t.Context())
	var storming sync.WaitGroup
	defer storming.Wait()
	defer calm()
	for seed := range uint64(storms) {
		storming.Go(func() { tr.Nemesis.Reshape(ctx, seed, 100*time.Millisecond) })
	}
	for range 4 {
		for _, target := range []nemesis.Target{nemesis.Owner, nemesis.Leader} {
			must.Succeed(t, tr.Nemesis.Inject(ctx, nemesis.Fault{Kind: nemesis.Kill, Target: target, Hold: time.Second, Seed: tr.random.Uint64()}))
			tr.AwaitStatus("every node to be up", (*admin.Status).AllUp)
			tr.carryOn(2 * time.Second)
		}
	}
	calm()
	for _, kind := range []string{"split", "merge", "move", "collect"} {
		if tr.report().Faults[kind] == 0 {
			t.Errorf("the storm had no %s", kind)
		}
	}
}

// A range's time never goes back, so one write by a wrong clock would spoil it for good.
func TestAnOwnerThatStartsWithAWrongClock(t *testing.T) {
	c := startCluster(t, 4)
	c.JSON(nil, "balancer", "off")
	createParcels(t, c.Clients())
	where := c.Locate("table", "parcels", "depot")
	wrong := fault.State{ClockOffset: 48 * time.Hour, Links: map[string]fault.Link{}}
	for _, n := range c.With(admin.Coordinator) { // So it gets no quick reading of the cluster's time.
		wrong.Links[n.Addr] = fault.Link{Delay: 150 * time.Millisecond}
	}
	setFaults(t, c, wrong, where.Owner)
	c.Restart(where.Owner)
	c.AwaitHealthy()
	c.JSON(nil, "range", "move", where.Range, "--to", where.Owner)

	table := c.ClientsVia(where.Owner, cluster.QuickRetries).Tables.NewClient("parcels")
	_, err := table.UpsertEntity(t.Context(), parcel("any"), nil)
	must.Succeed(t, err)
	got, err := table.GetEntity(t.Context(), "depot", "parcel", nil)
	var row struct{ Timestamp time.Time }
	must.Succeed(t, errors.Join(err, json.Unmarshal(got.Value, &row)))
	if time.Since(row.Timestamp).Abs() > time.Minute {
		t.Errorf("the row was stamped %s", row.Timestamp)
	}
}

// Nothing is written through the owner's own front-end, so none of its logs is stuck.
func TestAnIdleOwnerThatOnlyTheManagersCanReach(t *testing.T) {
	c := startCluster(t, 4)
	createParcels(t, c.Clients())
	owner, _ := c.Node(c.Locate("table", "parcels", "depot").Owner)
	others, cut := slices.DeleteFunc(c.IDs(admin.Frontend), func(id string) bool { return id == owner.ID }), fault.Link{In: fault.AllPackets, Out: fault.AllPackets}
	fromOthers := fault.State{Links: map[string]fault.Link{}}
	for _, id := range others {
		other, _ := c.Node(id)
		fromOthers.Links[other.Addr] = cut
	}
	setFaults(t, c, fault.State{Links: map[string]fault.Link{owner.Addr: cut}}, others...)
	setFaults(t, c, fromOthers, owner.ID)
	cutAt, clients := time.Now(), c.ClientsVia(others[0], cluster.NoRetries)
	c.AwaitStatus("another owner", func(s *admin.Status) bool { return s.Serving() && s.Node(owner.ID).Ranges == 0 })
	c.Await("writes to succeed", func() error { return expect(writeToEach(t.Context(), clients), allOK) })
	took := time.Since(cutAt)
	if margin.Note(t, "the time until the range was served", took, check.MaxGap); took > check.MaxGap {
		t.Errorf("the range was served again only after %s", took)
	}
}

// The leader keeps its majority and hears its own rack, which cannot take writes alone.
func TestALeaderThatOnlyItsOwnRackCanReach(t *testing.T) {
	c := startCluster(t, 4)
	c.JSON(nil, "balancer", "off")
	createParcels(t, c.Clients())
	leader, _ := c.Node(c.Status().Leaders.PartitionManager)
	cut := fault.Link{In: fault.AllPackets, Out: fault.AllPackets}
	fromRack, fromOthers := fault.State{Links: map[string]fault.Link{leader.Addr: cut}}, fault.State{Links: map[string]fault.Link{}}
	var neighbour string
	var others []string
	for _, n := range c.With(admin.Frontend) {
		if n.Rack == leader.Rack {
			neighbour, fromRack.Links[n.Addr] = n.ID, cut
		} else {
			others, fromOthers.Links[n.Addr] = append(others, n.ID), cut
		}
	}
	c.JSON(nil, "range", "move", c.Locate("table", "parcels", "depot").Range, "--to", neighbour)
	setFaults(t, c, fromRack, others...)
	setFaults(t, c, fromOthers, leader.ID, neighbour)
	cutAt, clients := time.Now(), c.ClientsVia(others[0], cluster.NoRetries)
	c.AwaitStatus("another owner", func(s *admin.Status) bool { return s.Serving() && s.Node(neighbour).Ranges == 0 })
	c.Await("writes to succeed", func() error { return expect(writeToEach(t.Context(), clients), allOK) })
	took := time.Since(cutAt)
	if margin.Note(t, "the time until the range was served", took, check.MaxGap); took > check.MaxGap {
		t.Error("that is too long")
	}
}

// The leader keeps its majority and hears every heartbeat, but can neither seal nor allocate.
func TestALeaderWhoseOwnCallsAreDropped(t *testing.T) {
	c := startCluster(t, 4)
	createParcels(t, c.Clients())
	leader, owner := c.Status().Leaders.PartitionManager, c.Locate("table", "parcels", "depot").Owner
	dropped := fault.State{Links: map[string]fault.Link{}}
	for _, n := range slices.Concat(c.With(admin.Frontend), c.With(admin.Coordinator)) {
		if n.ID != leader {
			dropped.Links[n.Addr] = fault.Link{Out: fault.AllPackets}
		}
	}
	other := slices.DeleteFunc(c.IDs(admin.Frontend), func(id string) bool { return id == owner })[0]
	setFaults(t, c, dropped, leader)
	cutAt, clients := time.Now(), c.ClientsVia(other, cluster.NoRetries)
	c.Kill(owner)
	c.AwaitStatus("another leader", func(s *admin.Status) bool { return s.Leaders.PartitionManager != leader && s.Serving() })
	c.Await("writes to succeed", func() error { return expect(writeToEach(t.Context(), clients), allOK) })
	took := time.Since(cutAt)
	if margin.Note(t, "the time until the range was served", took, check.MaxGap); took > check.MaxGap {
		t.Error("that is too long")
	}
}

func TestANodeThatIsToldToStopHandsItsRangesOver(t *testing.T) {
	c := startCluster(t, 4)
	c.JSON(nil, "balancer", "off")
	createParcels(t, c.Clients())
	owner := c.Locate("table", "parcels", "depot").Owner
	c.Terminate(owner)
	if s := c.Status(); !s.Serving() || s.Node(owner).Ranges > 0 {
		t.Errorf("%s left its ranges to a failover: %+v", owner, s.Ranges)
	}
	c.StartNodes(owner)
	c.AwaitHealthy()
	c.JSON(nil, "range", "move", c.Locate("table", "parcels", "depot").Range, "--to", owner)
}

func TestALimpingOwnerIsRelievedAndNamed(t *testing.T) {
	c := startCluster(t, 5)
	createParcels(t, c.Clients())
	owner, _ := c.Node(c.Locate("table", "parcels", "depot").Owner)
	others := slices.DeleteFunc(c.IDs(admin.Frontend), func(id string) bool { return id == owner.ID })
	readiness := func(want int) func() error {
		return func() error {
			response, err := http.Get(strings.TrimSuffix(owner.Admin, "/") + "/readyz")
			if err == nil && response.Body.Close() == nil && response.StatusCode != want {
				err = fmt.Errorf("it answers %s", response.Status)
			}
			return err
		}
	}
	setFaults(t, c, fault.State{Links: map[string]fault.Link{owner.Addr: {Delay: 60 * time.Millisecond}}}, others...)
	c.AwaitStatus("the verdict to name it", func(s *admin.Status) bool {
		return s.Serving() && s.Node(owner.ID).Ranges == 0 && strings.Contains(s.Verdict.Summary, "Node "+owner.ID+" is limping: it took")
	})
	c.Await("it to fail its readiness check", readiness(http.StatusServiceUnavailable))
	setFaults(t, c, fault.State{}, others...)
	c.Await("it to be ready again", readiness(http.StatusOK))
}
