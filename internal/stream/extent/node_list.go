package extent

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
	"strake/internal/wire"
)

// The file is nodeListFormat, a stream.NodeList in CBOR, and a checksum of both.
const (
	nodeListFile   = "census"
	nodeListFormat = 1

	nodeListTimeout  = 5 * time.Second
	nodeListRetry    = time.Second
	maxNodeListBytes = 16 << 20
)

// nodeList is a stream.NodeList as a node holds it. It never changes.
type nodeList struct {
	stream.NodeList
	digest uint64
	stored []byte
	fetch  uint64 // Counts the lists that the node has fetched since it started.
}

func newNodeList(c stream.NodeList) *nodeList {
	stored := append([]byte{nodeListFormat}, wire.Marshal(c)...)
	return &nodeList{NodeList: c, digest: c.Digest(), stored: binary.LittleEndian.AppendUint32(stored, crc32.Checksum(stored, castagnoli))}
}

// noteNodeList takes the digest that came with a heartbeat's answer. Disks that were attached since the last are served too.
func (n *Node) noteNodeList(digest uint64) {
	held := n.nodeList.Load()
	if digest != 0 && (held == nil || held.digest != digest) {
		n.nodeListChanged.Notify()
	}
	for _, s := range n.stores() {
		if s.nodeList.Swap(held) != held {
			s.nodeListChanged.Notify()
		}
	}
}

func (n *Node) fetchNodeLists() {
	for wait.For(n.ctx, n.nodeListChanged) {
		if _, err := n.fetchNodeList(); err != nil {
			_ = wait.Sleep(n.ctx, nodeListRetry) // The loop sees the node's end.
		}
	}
}

// fetchNodeList asks for one list at a time, so that a slow answer cannot replace a later one.
func (n *Node) fetchNodeList() (*nodeList, error) {
	if err := n.fetchingNodeList.Acquire(n.ctx); err != nil {
		return nil, errClosed
	}
	defer n.fetchingNodeList.Release()
	fetched, err := stream.FetchNodeList.CallWithin(n.ctx, nodeListTimeout, n.config.Leader, rpc.None{})
	if err != nil {
		return nil, err
	}
	held := newNodeList(fetched)
	held.fetch = cmp.Or(n.nodeList.Load(), &nodeList{}).fetch + 1
	n.nodeList.Store(held)
	return held, nil
}

func (n *Node) syncNodeList(request stream.SyncNodeListRequest) (rpc.None, error) {
	if err := n.obey(request.Manager); err != nil {
		return rpc.None{}, err
	}
	held, err := n.fetchNodeList()
	if err != nil {
		return rpc.None{}, err
	}
	for _, id := range request.Nodes {
		if !slices.ContainsFunc(held.Nodes, func(listed rpc.Node) bool { return listed.ID == id }) {
			return rpc.None{}, rpc.Errorf(rpc.Stale, "the node list that this node was given lacks %s", id)
		}
	}
	err = rpc.Errorf(rpc.Unavailable, "this node has no disk that works")
	for _, s := range n.stores() {
		if s.status().Failure != "" { // A rebuild does not count a node with such a disk as read.
			continue
		}
		err = s.saveNodeList(held)
		if err != nil {
			break
		}
	}
	return rpc.None{}, err
}

func (n *Node) recallNodeList(rpc.None) (all []stream.NodeList, err error) {
	if held := n.nodeList.Load(); held != nil {
		return []stream.NodeList{held.NodeList}, nil
	}
	for _, s := range n.stores() {
		if s.status().Failure == "" {
			if found := s.loadNodeList(); found != nil {
				all = append(all, found.NodeList)
			}
		}
	}
	return all, nil
}

func (s *store) keepNodeList() {
	for wait.For(s.life.ctx, s.nodeListChanged) {
		for s.status().Failure != "" || s.saveNodeList(s.nodeList.Load()) != nil {
			if !s.life.sleep(nodeListRetry) {
				return
			}
		}
	}
}

// saveNodeList returns once the disk has that list, or one that the node fetched after it.
func (s *store) saveNodeList(c *nodeList) error {
	if err := s.savingNodeList.Acquire(s.life.ctx); err != nil {
		return errClosed
	}
	defer s.savingNodeList.Release()
	if c.fetch <= s.savedFetch.Load() {
		return nil
	}
	if err := s.writeNodeList(c); err != nil {
		return err
	}
	s.savedFetch.Store(c.fetch)
	return nil
}

func (s *store) writeNodeList(c *nodeList) error {
	if found := s.loadNodeList(); found != nil && found.digest == c.digest {
		return s.fs.SyncDir(".") // An earlier attempt may have failed at that step.
	}
	return s.replaceFile(nodeListFile, c.stored)
}

// replaceFile durably writes a small file in the disk's root. A crash leaves the old one or the new.
func (s *store) replaceFile(name string, content []byte) error {
	draft := name + ".new"
	file, err := s.fs.Create(draft)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, 0)
	if err := cmp.Or(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return cmp.Or(s.fs.Rename(draft, name), s.fs.SyncDir("."))
}

// loadNodeList returns nil if there is none that can be read. Every other node has one too.
func (s *store) loadNodeList() *nodeList {
	file, err := s.fs.Open(nodeListFile)
	if err != nil {
		return nil
	}
	defer file.Close()
	stored, _ := io.ReadAll(io.NewSectionReader(file, 0, maxNodeListBytes)) // The checksum says whether that was all.
	var c stream.NodeList
	if len(stored) <= 1+crc32.Size || wire.Unmarshal(stored[1:len(stored)-crc32.Size], &c) != nil {
		return nil
	}
	if found := newNodeList(c); bytes.Equal(found.stored, stored) {
		return found
	}
	return nil
}
