package manager

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
	"time"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/keyring"
	"strake/internal/wire"
)

// A key is keyPrefix, a record type and a number in hexadecimal. A value begins
// with recordFormat. The types sort so that a Standby, which is given records in order
// of key, sees each one after those that it refers to.
//
// A set is three records, so that each change rewrites only its own part. The
// extents that a set wrote say so themselves, and its links record lists the
// rest. So Allocate writes one small record, a split leaves extent records
// alone, and the number of sets that list an extent is counted by the Standby.
const (
	keyPrefix    = "streams/"
	recordFormat = 3

	// codedRecordFormat is that of an extent with fragments. Its record begins with those, and may name no replicas.
	codedRecordFormat = 4

	keysRecord      = "0-keys"
	nodeRecord      = "1-node"
	setRecord       = "2-set"
	rootsRecord     = "3-roots"
	extentRecord    = "4-extent"
	linksRecord     = "5-links"
	deletedRecord   = "6-deleted"
	idsRecord       = "7-ids"
	pinRecord       = "8-pin"
	erasureRecord   = "9-erasure"
	tenureRecord    = "a-tenure"
	hardAfterRecord = "b-hard-after"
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
	b = append(b, byte(n.adminState))
	b = wire.AppendUint(b, uint64(n.announcedAbsence))
	b = wire.AppendUint(b, n.drainedIncarnation)
	if n.stage == pending || len(n.storedDamage) > 0 {
		b = wire.AppendBool(b, n.stage == pending)
	}
	for _, id := range n.storedDamage {
		b = wire.AppendUint(b, uint64(id))
	}
	return coordinator.Op{Key: recordKey(nodeRecord, n.number), Value: b}
}

func (n *node) read(r *wire.Reader) {
	n.Node = rpc.Node{ID: r.Text(), Rack: r.Text(), Addr: r.Text()}
	n.adminState, n.announcedAbsence, n.drainedIncarnation = stream.AdminState(r.Byte()), time.Duration(r.Uint()), r.Uint()
	n.admitted, n.stage = true, joined
	if r.Len() > 0 && r.Bool() {
		n.stage = pending
	}
	n.storedDamage, n.damaged = nil, map[stream.ExtentID]bool{}
	for r.Len() > 0 && r.Err() == nil {
		id := stream.ExtentID(r.Uint())
		n.storedDamage, n.damaged[id] = append(n.storedDamage, id), true
	}
}

func (n *node) tenureOp() coordinator.Op {
	return coordinator.Op{Key: recordKey(tenureRecord, n.number), Value: wire.AppendUint(newRecord(), uint64(n.tenure))}
}

func (n *node) readTenure(r *wire.Reader) {
	n.tenure = stream.Tenure(r.Uint())
	n.listedTenure = n.tenure
}

func (e *extent) op() coordinator.Op {
	if e.deleted {
		return coordinator.Op{Key: recordKey(extentRecord, e.id)}
	}
	b := newRecord()
	if e.coding != nil {
		b = wire.AppendBool(e.coding.appendTo([]byte{codedRecordFormat}), e.hasReplicas())
	}
	b = append(b, byte(e.kind))
	b = wire.AppendUint(b, uint64(e.writer))
	b = wire.AppendBool(b, e.writerLists)
	b = wire.AppendBool(b, e.sealed)
	b = wire.AppendBool(b, e.unconfirmed)
	b = wire.AppendBool(b, e.dropped)
	b = wire.AppendUint(b, uint64(e.length))
	b = binary.BigEndian.AppendUint64(b, e.stamp)
	for _, n := range e.holders() {
		b = wire.AppendUint(b, n.number)
	}
	if e.unconfirmed {
		b = wire.AppendUint(b, uint64(e.acknowledged))
	}
	hard := uint64(e.hard)
	if e.coding != nil {
		hard |= uint64(e.coding.hard) << stream.Replicas
	}
	if e.logEnd > 0 || e.forced || e.key != nil || hard != 0 {
		b = wire.AppendUint(b, uint64(e.logEnd))
	}
	if e.forced || e.key != nil || hard != 0 {
		b = wire.AppendBool(b, e.forced)
	}
	if e.key != nil || hard != 0 {
		b = wire.AppendUint(b, uint64(e.key.Number()))
	}
	if hard != 0 {
		b = wire.AppendUint(b, hard)
	}
	return coordinator.Op{Key: recordKey(extentRecord, e.id), Value: b}
}

// read fills in the numbers of the replicas' nodes, and leaves e.nodes as it was.
func (e *extent) read(r *wire.Reader, nodes []uint64, keys *keyring.Ring) (err error) {
	e.kind, e.writer = stream.Kind(r.Byte()), stream.SetID(r.Uint())
	e.writerLists, e.sealed, e.unconfirmed, e.dropped, e.length = r.Bool(), r.Bool(), r.Bool(), r.Bool(), int64(r.Uint())
	if b := r.Fixed(8); b != nil {
		e.stamp = binary.BigEndian.Uint64(b)
	}
	for i := range nodes {
		nodes[i] = r.Uint()
	}
	if e.unconfirmed {
		e.acknowledged = int64(r.Uint())
	}
	e.logEnd = 0
	if r.Len() > 0 {
		e.logEnd = int64(r.Uint())
	}
	e.forced = r.Len() > 0 && r.Bool()
	if r.Len() > 0 {
		e.key, err = keys.Numbered(stream.KeyNumber(r.Uint()))
	}
	var hard uint64
	if r.Len() > 0 {
		hard = r.Uint()
	}
	e.hard = indexSet(hard % (1 << stream.Replicas))
	if e.coding != nil {
		e.coding.hard = indexSet(hard >> stream.Replicas)
	}
	return err
}

func (r run) op() coordinator.Op {
	return coordinator.Op{Key: recordKey(deletedRecord, r.first), Value: wire.AppendUint(newRecord(), uint64(r.end-r.first))}
}

func readRun(first stream.ExtentID, r *wire.Reader) run {
	return run{first, first + stream.ExtentID(r.Uint())}
}

func (s *set) op() coordinator.Op {
	b := wire.AppendUint(newRecord(), uint64(s.epoch))
	b = wire.AppendUint(b, s.sequence)
	return coordinator.Op{Key: recordKey(setRecord, s.id), Value: wire.AppendBool(b, s.released)}
}

func (s *set) read(r *wire.Reader) {
	s.epoch, s.sequence, s.released = stream.Epoch(r.Uint()), r.Uint(), r.Bool()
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
