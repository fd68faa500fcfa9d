package manager

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"strake/internal/coordinator/liveness"
	"strake/internal/health"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// member names the nodes of the first rack a1, a2 and so on.
func member(rack, index int) rpc.Node {
	name := string(rune('a' + rack))
	id := fmt.Sprint(name, index+1)
	return rpc.Node{ID: id, Rack: name, Addr: id}
}

func healthyNodes(racks, perRack int) (nodes []*node) {
	for i := range racks * perRack {
		n := newNode(uint64(i), member(i/perRack, i%perRack))
		n.admitted, n.incarnation, n.freeBytes = true, 1, 1<<40
		nodes = append(nodes, n)
	}
	return nodes
}

func TestPlace(t *testing.T) {
	troubles := map[string]func(*node){
		"down":     func(n *node) { n.state = liveness.Down },
		"suspect":  func(n *node) { n.state = liveness.Suspect },
		"failed":   func(n *node) { n.failed = true },
		"draining": func(n *node) { n.adminState = stream.Draining },
		"leaving":  func(n *node) { n.adminState = stream.Leaving },
		"emptied":  func(n *node) { n.adminState = stream.Removed },
		"shut out": func(n *node) { n.adminState, n.shutOut = stream.Leaving, true },
		"shunned":  func(n *node) { n.ejectedUntil = time.Second },
		"full":     func(n *node) { n.usedBytes, n.freeBytes = 1<<40, stream.ReserveBytes(1<<40)/2 },
	}
	for name, tc := range map[string]struct {
		kind          stream.Kind
		prefer, avoid string
		apart         string
		trouble, with string
		always, never string
		short         bool
	}{
		"preferred":                {prefer: "a1 c2 d1", always: "a1 c2 d1"},
		"one for each rack":        {prefer: "a1 a2", always: "a1", never: "a2"},
		"prefer wins":              {prefer: "a1", avoid: "a1", apart: "a1", always: "a1"},
		"avoided":                  {avoid: "a1 b1 c1", never: "a1 b1 c1"},
		"avoided racks":            {apart: "a1 b1", never: "a1 b1"},
		"no other way":             {avoid: "a1 a2 b1 b2 c1", never: "c1"},
		"a suspect is passed over": {prefer: "a1", trouble: "suspect", with: "a1", never: "a1"},
		"a slow node is too":       {prefer: "a1", trouble: "shunned", with: "a1", never: "a1"},
		"draining":                 {prefer: "a1", trouble: "draining", with: "a1 a2", never: "a1 a2"},
		"draining beats refusing":  {trouble: "draining", with: "a1 a2 b1 b2"},
		"two racks are down":       {trouble: "down", with: "a1 a2 b1 b2", short: true},
		"failed disks":             {trouble: "failed", with: "a1 a2 b1 b2", short: true},
		"leaving":                  {prefer: "a1", trouble: "leaving", with: "a1 a2", never: "a1 a2"},
		"leaving beats refusing":   {trouble: "leaving", with: "a1 a2 b1 b2"},
		"emptied":                  {trouble: "emptied", with: "a1 a2 b1 b2", short: true},
		"shut out":                 {trouble: "shut out", with: "a1 a2 b1 b2", short: true},
		"blobs spare the reserve":  {kind: stream.Blobs, trouble: "full", with: "a1 a2 b1 b2", short: true},
		"logs may use it":          {kind: stream.Log, prefer: "a1", trouble: "full", with: "a1 a2 b1 b2", always: "a1"},
	} {
		nodes := healthyNodes(4, 2)
		named := func(ids string) (found []*node) {
			for id := range strings.FieldsSeq(ids) {
				found = append(found, nodes[slices.IndexFunc(nodes, func(n *node) bool { return n.ID == id })])
			}
			return found
		}
		for _, n := range named(tc.with) {
			troubles[tc.trouble](n)
		}
		random := rand.New(rand.NewPCG(1, 0))
		for range 100 {
			chosen := place(nodes, wishes{tc.kind, named(tc.prefer), named(tc.avoid), named(tc.apart), false, false, ""}, nil, nil, 0, random)
			var in racks
			var ids []string
			for _, n := range chosen {
				in, ids = in.with(n.Rack), append(ids, n.ID)
			}
			isChosen := func(n *node) bool { return slices.Contains(chosen, n) }
			if len(in) != len(chosen) || (len(in) < stream.Replicas) != tc.short || slices.ContainsFunc(named(tc.never), isChosen) ||
				len(slices.DeleteFunc(named(tc.always), isChosen)) > 0 {
				t.Errorf("%s: chose %v", name, ids)
				break
			}
		}
	}
}

func TestPlaceSpreadsOpenExtents(t *testing.T) {
	const perNode = 100
	nodes, random := healthyNodes(20, 30), rand.New(rand.NewPCG(1, 0))
	for range perNode * len(nodes) / stream.Replicas {
		for _, n := range place(nodes, wishes{kind: stream.Rows}, nil, nil, 0, random) {
			n.openReplicas++
		}
	}
	for _, n := range nodes {
		if n.openReplicas > perNode*105/100 {
			t.Errorf("%s has %d replicas, and the mean is %d", n.ID, n.openReplicas, perNode)
		}
	}
}

func TestEveryNodeServesAsManyWritersAsAnyOther(t *testing.T) {
	for _, shape := range [][2]int{{3, 1}, {5, 2}, {20, 30}} {
		nodes, served := healthyNodes(shape[0], shape[1]), map[*node]int{}
		for _, writer := range nodes {
			for _, n := range newRing(nodes).near(writer.ID, wishes{kind: stream.Log}, 0)[1:] {
				served[n]++
			}
		}
		for _, n := range nodes {
			if served[n] != stream.Replicas-1 {
				t.Errorf("%v: %s serves %d other writers", shape, n.ID, served[n])
			}
		}
	}
}

func TestLogsGoToTheWriterAndItsNeighboursEvenIfItLimps(t *testing.T) {
	nodes := healthyNodes(5, 2)
	r := newRing(nodes)
	for _, writer := range nodes {
		writer.health = health.FailSlow
		var got []string
		for _, n := range r.near(writer.ID, wishes{kind: stream.Log, writer: writer.ID}, 0) {
			got = append(got, n.ID)
		}
		if want := append([]string{writer.ID}, r.neighbours[writer.ID]...); !slices.Equal(got, want) {
			t.Errorf("%s writes to %v, want %v", writer.ID, got, want)
		}
		writer.health = health.Healthy
	}
}

func TestASlowNodeIsASourceOnlyOnceTheOthersAreBusy(t *testing.T) {
	for copiesOut, want := range map[int]string{0: "b1", 1: "b1", maxCopiesPerNode: "a1"} {
		e := &extent{nodes: [stream.Replicas]*node(healthyNodes(3, 1))}
		e.nodes[0].health, e.nodes[1].copiesOut, e.nodes[2].copiesOut = health.SlowDisk, copiesOut, copiesOut
		if got := e.sources()[0].ID; got != want {
			t.Errorf("with %d copies out of each of the others, the source is %s", copiesOut, got)
		}
	}
}
