package stream

import (
	"hash/fnv"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/wire"
)

// NodeList names the extent nodes. Every one of them keeps a copy, so that a rebuild which knows of any can find
// the rest. The mirror cannot do that: the copy of it that is found first may be older than the nodes that have the latest.
type NodeList struct {
	Nodes   []rpc.Node `cbor:"Nodes"`
	ShutOut []string   `cbor:"ShutOut"` // These hold nothing, and never will.

	Recoveries uint64 `cbor:"Recoveries,omitempty"` // The forced recoveries and rebuilds before it was taken.

	// Tenures has the nodes that have ever retired. Nodes lacks those that have not come back.
	Tenures []NodeTenure `cbor:"Tenures,omitempty"`
}

// Tenure counts the times that a node has retired or come back. A node that has retired holds nothing, and is
// given nothing until it has joined again. Unlike one that is shut out, its name may be that of a later machine.
type Tenure uint64

// IsOver reports whether the node has retired, and not come back.
func (t Tenure) IsOver() bool { return t%2 == 1 }

// NodeTenure is one node's Tenure.
type NodeTenure struct {
	ID     string `cbor:"ID"`
	Tenure Tenure `cbor:"Tenure"`
}

var (
	// FetchNodeList asks the manager for the node list.
	FetchNodeList = rpc.Procedure[rpc.None, NodeList]{ID: 0x030e, Name: "streams.fetch-census", Lane: rpc.Bulk}

	// RecallNodeList asks a node, which needs no manager to answer, for those that it has. Its disks may differ.
	RecallNodeList = rpc.Procedure[rpc.None, []NodeList]{ID: 0x021e, Name: "extent.recall-census", Lane: rpc.Bulk, AnyBranch: true}

	// SyncNodeList has a node fetch the node list now. It succeeds once every working disk has one that names the given nodes.
	SyncNodeList = rpc.Procedure[SyncNodeListRequest, rpc.None]{ID: 0x0230, Name: "extent.sync-node-list", Lane: rpc.Bulk}
)

// SyncNodeListRequest is the argument of SyncNodeList.
type SyncNodeListRequest struct {
	Manager coordinator.Epoch `cbor:"Manager"`
	Nodes   []string          `cbor:"Nodes"`
}

// Digest tells one node list from another. It is never zero.
func (c NodeList) Digest() uint64 {
	hash := fnv.New64a()
	hash.Write(wire.Marshal(c))
	return hash.Sum64() | 1
}
