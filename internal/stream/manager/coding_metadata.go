package manager

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"strake/internal/coordinator"
	"strake/internal/stream"
	"strake/internal/wire"
)

// codedMetadata is the part of the metadata that is about erasure coding.
type codedMetadata struct {
	policy stream.ErasurePolicy // It is stored. An upgraded cluster has no record, which means off.

	overlapping map[*extent]time.Duration // The extents that have both replicas and fragments, and since when in this term.

	extentsByCode                                            [stream.Code12Plus4 + 1]int64
	codedBytes, replicatedBytes, overlapBytes, fragmentBytes int64 // As in stream.ErasureStatus.
}

// widestCode is the widest that any extent has.
func (cm *codedMetadata) widestCode() (widest stream.Code) {
	for code, extents := range cm.extentsByCode {
		if extents > 0 {
			widest = stream.Code(code)
		}
	}
	return widest
}

// accountCoding adds an extent to the counts, or takes it out.
func (md *metadata) accountCoding(e *extent, sign int64) {
	if e.kind == stream.Blobs && e.hasReplicas() {
		md.replicatedBytes += sign * e.length
	}
	if e.coding == nil {
		return
	}
	md.extentsByCode[e.coding.code] += sign
	md.fragmentBytes += sign * e.fragmentBytes() * int64(len(e.coding.fragments))
	md.bytesToCopy += sign * e.fragmentBytes() * int64(e.tally.fragmentsToMake)
	if e.hasReplicas() {
		md.overlapBytes += sign * e.length
	} else {
		md.codedBytes += sign * e.length
	}
}

// attachFragment adds a fragment to its node's index.
func (md *metadata) attachFragment(e *extent, index int) {
	if f, id := &e.coding.fragments[index], e.fragmentID(index); f.node != nil {
		f.position = int32(len(f.node.fragments))
		f.node.fragments = append(f.node.fragments, id)
		f.node.hold(e.fragmentBytes(), e.coding.hard.has(index))
		f.node.touch(id)
	}
}

// detachFragment undoes attachFragment.
func (md *metadata) detachFragment(e *extent, index int) {
	f := e.coding.fragments[index]
	if n := f.node; n != nil {
		last := len(n.fragments) - 1
		moved := n.fragments[last]
		_, movedIndex, _ := moved.Fragment()
		n.fragments[f.position], md.extents[moved.Whole()].coding.fragments[movedIndex].position = moved, f.position
		n.fragments = n.fragments[:last]
		n.hold(-e.fragmentBytes(), e.coding.hard.has(index))
		n.touch(e.fragmentID(index))
	}
}

// eachFragment does nothing for an extent that is not coded.
func (e *extent) eachFragment(visit func(e *extent, index int)) {
	if e.coding != nil {
		for index := range e.coding.fragments {
			visit(e, index)
		}
	}
}

// noteOverlap follows every change to whether an extent has replicas, or fragments.
func (md *metadata) noteOverlap(e *extent, now time.Duration) {
	if e.coding != nil && e.hasReplicas() {
		md.overlapping[e] = now
	} else {
		delete(md.overlapping, e)
	}
}

// setCoding gives an extent other fragments, or none if c is nil.
func (md *metadata) setCoding(e *extent, c *coding, now time.Duration) {
	md.account(e, -1)
	e.eachFragment(md.detachFragment)
	e.coding = c
	e.checkForms()
	e.eachFragment(md.attachFragment)
	md.account(e, +1)
	md.noteOverlap(e, now)
}

// setReplicas gives a coded extent three replicas that are whole, or none if nodes is zero.
func (md *metadata) setReplicas(e *extent, nodes [stream.Replicas]*node, hard indexSet, now time.Duration) {
	md.account(e, -1)
	for slot := range e.holders() {
		e.detach(slot)
	}
	e.nodes, e.hard, e.broken = nodes, hard, [stream.Replicas]bool{}
	e.checkForms()
	for slot := range e.holders() {
		e.attach(slot)
	}
	md.account(e, +1)
	md.noteOverlap(e, now)
}

// moveFragment records that a fragment is now on another node, or another class of disk.
func (md *metadata) moveFragment(e *extent, index int, to *node, hard bool) {
	c := e.coding
	md.detachFragment(e, index)
	c.fragments[index].node = to
	c.hard.set(index, hard)
	md.attachFragment(e, index)
	c.crowded.set(index, true)
	c.reviewCrowded()
}

// reviewCrowded clears the marks of those that have a rack to themselves, or share it only with others that are marked.
func (c *coding) reviewCrowded() {
	for index, f := range c.fragments {
		rival := func(i int) bool {
			return !c.crowded.has(i) && c.fragments[i].node != nil && c.fragments[i].node.Rack == f.node.Rack
		}
		c.crowded.set(index, c.crowded.has(index) && f.node != nil && c.count(rival) > 0)
	}
}

// appendTo encodes the part with which the record of a coded extent begins. A node's number is stored plus one, and zero means none.
func (c *coding) appendTo(b []byte) []byte {
	b = wire.AppendUint(append(b, byte(c.code)), uint64(c.crowded))
	for _, f := range c.fragments {
		var number uint64
		if f.node != nil {
			number = f.node.number + 1
		}
		b = binary.BigEndian.AppendUint32(wire.AppendUint(b, number), f.digest)
	}
	return b
}

func readCoding(r *wire.Reader, nodes map[uint64]*node) (*coding, error) {
	c := &coding{code: stream.Code(r.Byte()), crowded: indexSet(r.Uint())}
	if !c.code.Valid() {
		return nil, fmt.Errorf("this version knows no code numbered %d", uint8(c.code))
	}
	c.fragments = make([]fragment, c.code.Width())
	for index := range c.fragments {
		number, digest := r.Uint(), r.Fixed(4)
		if digest == nil || number > 0 && nodes[number-1] == nil {
			return nil, cmp.Or(r.Err(), fmt.Errorf("a fragment is on node number %d, of which there is no record", number-1))
		}
		c.fragments[index].digest = binary.BigEndian.Uint32(digest)
		if number > 0 {
			c.fragments[index].node = nodes[number-1]
		}
	}
	return c, nil
}

// isPlaced reports whether the record alone shows no need for repair. It is true for a nil coding.
func (c *coding) isPlaced() bool {
	return c == nil || c.crowded == 0 && c.count(func(index int) bool { return c.fragments[index].node == nil }) == 0
}

func policyOp(p stream.ErasurePolicy) coordinator.Op {
	b := wire.AppendUint(append(newRecord(), byte(p.Mode)), uint64(p.After))
	b = wire.AppendUint(wire.AppendUint(b, uint64(p.MinBytes)), uint64(p.Overlap))
	return coordinator.Op{Key: recordKey(erasureRecord, uint64(0)), Value: b}
}

func readPolicy(r *wire.Reader) (stream.ErasurePolicy, error) {
	p := stream.ErasurePolicy{Mode: stream.ErasureMode(r.Byte()), After: time.Duration(r.Uint()), MinBytes: int64(r.Uint()), Overlap: time.Duration(r.Uint())}
	if p.Mode > stream.ErasureAuto {
		return p, fmt.Errorf("this version knows no mode numbered %d", uint8(p.Mode))
	}
	return p, nil
}
