package manager

import (
	"fmt"
	"strconv"
	"strings"

	"strake/internal/coordinator"
	"strake/internal/stream"
	"strake/internal/wire"
)

// A key is keyPrefix, a record type and a number in hexadecimal. A value begins
// with recordFormat.
//
// A set is three records, so that each change rewrites only its own part. The
// extents that a set wrote say so themselves, and its links record lists the
// rest. So Allocate writes one small record, a split leaves extent records
// alone, and the number of sets that list an extent is counted at load.
const (
	keyPrefix    = "streams/"
	recordFormat = 1

	idsRecord    = "ids"
	nodeRecord   = "node"
	extentRecord = "extent"
	setRecord    = "set"
	rootsRecord  = "roots"
	linksRecord  = "links"
)

func recordKey[Number ~uint64](recordType string, number Number) string {
	return fmt.Sprintf("%s%s/%016x", keyPrefix, recordType, uint64(number))
}

func parseKey(key string) (recordType string, number uint64, err error) {
	recordType, digits, _ := strings.Cut(strings.TrimPrefix(key, keyPrefix), "/")
	number, err = strconv.ParseUint(digits, 16, 64)
	return recordType, number, err
}

func newRecord() []byte { return append(make([]byte, 0, 32), recordFormat) }

func idsOp(reserved stream.ExtentID) coordinator.Op {
	return coordinator.Op{Key: recordKey(idsRecord, uint64(0)), Value: wire.AppendUint(newRecord(), uint64(reserved))}
}

func (n *node) op() coordinator.Op {
	b := wire.AppendBytes(newRecord(), n.ID)
	b = wire.AppendBytes(b, n.Rack)
	b = wire.AppendBytes(b, n.Addr)
	b = append(b, byte(n.duty))
	return coordinator.Op{Key: recordKey(nodeRecord, n.number), Value: wire.AppendUint(b, n.drainedBoot)}
}

func readNode(number uint64, r *wire.Reader) *node {
	n := newNode(number, coordinator.Member{ID: r.Text(), Rack: r.Text(), Addr: r.Text()})
	n.duty, n.drainedBoot, n.admitted = stream.Duty(r.Byte()), r.Uint(), true
	return n
}

func (e *extent) op() coordinator.Op {
	if e.deleted {
		return coordinator.Op{Key: recordKey(extentRecord, e.id)}
	}
	b := append(newRecord(), byte(e.kind))
	b = wire.AppendUint(b, uint64(e.writer))
	b = wire.AppendBool(b, e.writerLists)
	b = wire.AppendBool(b, e.sealed)
	b = wire.AppendBool(b, e.doubtful)
	b = wire.AppendUint(b, uint64(e.length))
	for _, n := range e.nodes {
		b = wire.AppendUint(b, n.number)
	}
	if e.doubtful {
		b = wire.AppendUint(b, uint64(e.acknowledged))
	}
	return coordinator.Op{Key: recordKey(extentRecord, e.id), Value: b}
}

func readExtent(id stream.ExtentID, r *wire.Reader) (e *extent, nodes [stream.Replicas]uint64) {
	e = &extent{id: id, kind: stream.Kind(r.Byte()), writer: stream.SetID(r.Uint())}
	e.writerLists, e.sealed, e.doubtful, e.length = r.Bool(), r.Bool(), r.Bool(), int64(r.Uint())
	for i := range nodes {
		nodes[i] = r.Uint()
	}
	if e.doubtful {
		e.acknowledged = int64(r.Uint())
	}
	return e, nodes
}

func (s *set) op() coordinator.Op {
	b := wire.AppendUint(newRecord(), uint64(s.epoch))
	b = wire.AppendUint(b, s.sequence)
	return coordinator.Op{Key: recordKey(setRecord, s.id), Value: wire.AppendBool(b, s.released)}
}

func readSet(id stream.SetID, r *wire.Reader) *set {
	return &set{id: id, epoch: stream.Epoch(r.Uint()), sequence: r.Uint(), released: r.Bool()}
}

func (s *set) rootsOp() coordinator.Op {
	b := wire.AppendUint(newRecord(), uint64(len(s.roots)))
	for _, root := range s.roots {
		b = wire.AppendBytes(b, root)
	}
	return coordinator.Op{Key: recordKey(rootsRecord, s.id), Value: b}
}

func readRoots(r *wire.Reader) (roots [][]byte) {
	for range r.Count() {
		roots = append(roots, append([]byte{}, r.Bytes()...))
	}
	return roots
}

// linksOp stores each ID as its distance from the one before.
func (s *set) linksOp() coordinator.Op {
	b := newRecord()
	var previous stream.ExtentID
	for _, e := range s.extents {
		if !s.wrote(e) {
			b, previous = wire.AppendUint(b, uint64(e.id-previous)), e.id
		}
	}
	return coordinator.Op{Key: recordKey(linksRecord, s.id), Value: b}
}

func readLinks(r *wire.Reader) (ids []stream.ExtentID) {
	for id := stream.ExtentID(0); r.Len() > 0; {
		id += stream.ExtentID(r.Uint())
		ids = append(ids, id)
	}
	return ids
}

func (s *set) deletionOps() []coordinator.Op {
	return []coordinator.Op{
		{Key: recordKey(setRecord, s.id)}, {Key: recordKey(rootsRecord, s.id)}, {Key: recordKey(linksRecord, s.id)},
	}
}
