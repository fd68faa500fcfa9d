//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"time"

	"strake/internal/wait"
	"strake/test/lab/network"
)

// narrowFactor is how many times slower a narrowed link is.
const narrowFactor = 20

// fault is written KIND:TARGET@AT, or KIND:TARGET@AT+LASTS if it is to be undone.
type fault struct {
	kind      string
	target    string // A node, a rack, "owner" for the hot range's owner, or "machine" or "rack" for that owner's.
	at, lasts time.Duration
}

// harms has what each kind of fault does to a node, and what undoes it. The nodes of a machine share its link and its processors.
var harms = map[string]struct{ do, undo func(*cluster, *node) error }{
	"kill":   {killNode, (*cluster).startNode},
	"stall":  {holdNode(1), holdNode(-1)},
	"steal":  {stealProcessors, returnProcessors},
	"narrow": {narrowLink, mendLink},
	"cut":    {cutLink, mendLink},
	// A machine that loses power closes no connection, so its link goes first.
	"lose": {
		func(c *cluster, n *node) error { return errors.Join(cutLink(c, n), killNode(c, n)) },
		func(c *cluster, n *node) error { return errors.Join(mendLink(c, n), c.startNode(n)) },
	},
}

func killNode(_ *cluster, n *node) error { n.process.kill(); return nil }
func cutLink(_ *cluster, n *node) error  { n.host.SetLink(network.Link{Cut: true}); return nil }
func mendLink(c *cluster, n *node) error { n.host.SetLink(c.link(n)); return nil }

func narrowLink(c *cluster, n *node) error {
	if c.shape.Link.BytesPerSecond == 0 {
		return errors.New("a link that has no rate cannot be narrowed")
	}
	n.host.SetLink(c.shape.Link.Narrowed(narrowFactor))
	return nil
}

func holdNode(change int) func(*cluster, *node) error {
	return func(_ *cluster, n *node) error { return n.process.hold(change) }
}

var faultSyntax = regexp.MustCompile(`^(\w+):(\w+)@([\w.]+)(?:\+([\w.]+))?$`)

func parseFaults(script string) (faults []fault, err error) {
	for _, text := range splitList(script) {
		match := faultSyntax.FindStringSubmatch(text)
		if match == nil || harms[match[1]].do == nil {
			return nil, fmt.Errorf("the fault %q: want KIND:TARGET@AT or KIND:TARGET@AT+LASTS, where KIND is kill, stall, steal, narrow, cut or lose", text)
		}
		at, atErr := time.ParseDuration(match[3])
		lasts, lastsErr := time.ParseDuration(cmp.Or(match[4], "0s"))
		if err := errors.Join(atErr, lastsErr); err != nil {
			return nil, fmt.Errorf("the fault %q: %w", text, err)
		}
		faults = append(faults, fault{match[1], match[2], at, lasts})
	}
	return faults, nil
}

// injury is a fault as it was injected.
type injury struct {
	Kind  string        `json:"kind"`
	Nodes []string      `json:"nodes"`
	At    time.Time     `json:"at"`
	After time.Duration `json:"after_ns"` // The onset. It is later than planned if the target was slow to find.
}

// inject carries out faults, timed from start, and returns after the last step. hotKey is for strake locate.
func (c *cluster) inject(ctx context.Context, faults []fault, start time.Time, hotKey []string) (injuries []injury, err error) {
	type step struct {
		at    time.Duration
		fault int
		undo  bool
	}
	var steps []step
	for i, f := range faults {
		steps = append(steps, step{f.at, i, false})
		if f.lasts > 0 {
			steps = append(steps, step{f.at + f.lasts, i, true})
		}
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	victims := make([][]*node, len(faults))
	for _, s := range steps {
		if err := wait.Sleep(ctx, time.Until(start.Add(s.at))); err != nil {
			return nil, err
		}
		f := faults[s.fault]
		act := harms[f.kind].undo
		if !s.undo {
			victims[s.fault], err = c.resolve(ctx, f.target, hotKey)
			if err != nil {
				return nil, err
			}
			act = harms[f.kind].do
			done := injury{Kind: f.kind, At: time.Now(), After: time.Since(start)}
			for _, n := range victims[s.fault] {
				done.Nodes = append(done.Nodes, n.ID)
			}
			injuries = append(injuries, done)
		}
		for _, n := range victims[s.fault] {
			if err := act(c, n); err != nil {
				return nil, fmt.Errorf("%s of %s: %w", f.kind, n.ID, err)
			}
		}
	}
	return injuries, nil
}

// heal wakes every node, starts those that are dead, and waits until the cluster is healthy. The limits must have been lifted.
func (c *cluster) heal(ctx context.Context) error {
	for _, n := range c.nodes {
		undo := holdNode(math.MinInt32)
		if n.process.hasEnded() {
			undo = (*cluster).startNode
		}
		if err := undo(c, n); err != nil {
			return err
		}
	}
	return c.operate(ctx, nil, "status", "--wait", startTimeout)
}

// resolve returns the nodes that a fault's target stands for at present.
func (c *cluster) resolve(ctx context.Context, target string, hotKey []string) (nodes []*node, err error) {
	name := target
	var machine *network.Host
	if target == "owner" || target == "machine" || target == "rack" {
		var hot location
		for hot.Owner == "" { // A range has no owner during a failover.
			hot, err = c.locate(ctx, hotKey...)
			if err != nil {
				return nil, err
			}
		}
		name = hot.Owner
		switch i := slices.IndexFunc(c.nodes, func(n *node) bool { return n.ID == name }); {
		case i >= 0 && target == "rack":
			name = c.nodes[i].Rack
		case i >= 0 && target == "machine":
			machine = c.nodes[i].host
		}
	}
	for _, n := range c.nodes {
		if n.ID == name || n.Rack == name || n.host == machine {
			nodes = append(nodes, n)
		}
	}
	if len(nodes) == 0 {
		return nil, fmt.Errorf("the cluster has no node or rack named %q", name)
	}
	return nodes, nil
}
