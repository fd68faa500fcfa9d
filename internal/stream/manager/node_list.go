package manager

import (
	"context"
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
)

// nodeListInterval bounds how often every node writes a new node list, while many are joining.
const nodeListInterval = time.Second

// nodeListPublisher makes the list of nodes that every extent node keeps on its disks.
type nodeListPublisher struct {
	*leadership
	meta *metadata

	// The leadership's lock guards these.
	nodeList       stream.NodeList
	nodeListDigest uint64
	nodeListAt     time.Duration // When the next list may be made.
}

// takeNodeList waits for the state to be known as the latest. An old one would have the nodes forget those that were added since.
func (p *nodeListPublisher) takeNodeList() {
	if p.noMirror || p.now < p.nodeListAt || !p.mirror.IsLatest() {
		return
	}
	p.nodeList, p.nodeListAt = p.listNodes(), p.now+nodeListInterval
	p.nodeListDigest = p.nodeList.Digest()
}

func (p *nodeListPublisher) listNodes() stream.NodeList {
	list := stream.NodeList{Recoveries: p.term.Epoch().Recovery()}
	for _, n := range p.meta.nodes {
		if p.shutOut(n.ID) && n.adminState == stream.Removed {
			list.ShutOut = append(list.ShutOut, n.ID)
		} else if n.admitted && !n.listedTenure.IsOver() {
			list.Nodes = append(list.Nodes, n.Node)
		}
		if n.listedTenure > 0 {
			list.Tenures = append(list.Tenures, stream.NodeTenure{ID: n.ID, Tenure: n.listedTenure})
		}
	}
	return list
}

// relist makes the list afresh at once, for the members that are about to fetch it. Its digest follows with a tick.
func (p *nodeListPublisher) relist() { p.nodeList = p.listNodes() }

// digestFor keeps a node from replacing its list while that may name nodes which a forced recovery has forgotten.
func (p *nodeListPublisher) digestFor(n *node) uint64 {
	if p.forgottenBelow() > 0 && !n.listRead {
		return 0
	}
	return p.nodeListDigest
}

// fetchNodeList does not wait for the term. A deposed manager's names nodes too, and the next heartbeat corrects it.
func (p *nodeListPublisher) fetchNodeList(context.Context, rpc.None) (nodeList stream.NodeList, err error) {
	p.locked(func() { nodeList = p.nodeList })
	if len(nodeList.Nodes) == 0 {
		err = rpc.Errorf(rpc.Unavailable, "this manager has yet to list the nodes")
	}
	return nodeList, err
}
