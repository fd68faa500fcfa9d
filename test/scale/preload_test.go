//go:build scale

package scale

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"

	"strake/internal/coordinator"
	"strake/internal/stream"
	"strake/internal/wire"
	"strake/test/must"
)

// The managers make a few thousand extents a second, so millions are written as records here, and loaded by a rebuild.
// These are the stored forms of the stream manager's records.go.
const (
	nodeKeys, setKeys, extentKeys, idsKeys = "streams/1-node/", "streams/2-set/", "streams/4-extent/", "streams/7-ids/"

	recordFormat, codedRecordFormat = 3, 4
	snapshotChunkBytes              = 128 << 10
)

// preload gives the ranges so many more sealed extents, which have fragments of the code or else replicas.
func (f *fleet) preload(extents int, code stream.Code) {
	f.rebuild(func(state coordinator.State) coordinator.State { return f.withExtents(state, extents, code) })
}

func (f *fleet) withExtents(state coordinator.State, extents int, code stream.Code) coordinator.State {
	records := f.recordsOf(state)
	maker := extentMaker{fleet: f, code: code, random: rand.New(rand.NewPCG(1, 0)), numbers: map[string]uint64{}, held: make([][]stream.ExtentID, len(f.nodes))}
	var first stream.ExtentID
	for i, record := range records {
		r := wire.NewReader(record.Value)
		r.Byte()
		if digits, isNode := strings.CutPrefix(record.Key, nodeKeys); isNode {
			maker.numbers[r.Text()] = must.Get(strconv.ParseUint(digits, 16, 64))
		} else if digits, isSet := strings.CutPrefix(record.Key, setKeys); isSet {
			maker.sets = append(maker.sets, must.Get(strconv.ParseUint(digits, 16, 64)))
		} else if strings.HasPrefix(record.Key, idsKeys) {
			first = stream.ExtentID(r.Uint())
			records[i].Value = wire.AppendUint([]byte{recordFormat}, uint64(first)+uint64(extents))
		}
	}

	next := coordinator.State{Sequence: state.Last()}
	var chunk coordinator.OpEncoder
	add := func(ops ...coordinator.Op) {
		for _, op := range ops {
			if len(chunk.Encoded) >= snapshotChunkBytes {
				next.Chunks, chunk = append(next.Chunks, chunk.Encoded), coordinator.OpEncoder{}
			}
			chunk.Add(op)
		}
	}
	later := slices.IndexFunc(records, func(op coordinator.Op) bool { return op.Key > extentKey(first) })
	add(records[:later]...)
	for i := range extents {
		add(maker.place(first + stream.ExtentID(i)))
	}
	add(records[later:]...)
	next.Chunks = append(next.Chunks, chunk.Encoded)
	maker.giveToNodes()
	return next
}

// recordsOf returns what is stored, in order of key.
func (f *fleet) recordsOf(state coordinator.State) (records []coordinator.Op) {
	for _, encoded := range slices.Concat(state.Chunks, state.Changes) {
		f.must(coordinator.DecodeOps(encoded, func(op coordinator.Op) error {
			records = append(records, op)
			return nil
		}))
	}
	return slices.DeleteFunc(coordinator.Net(records), func(op coordinator.Op) bool { return op.Value == nil })
}

func extentKey(id stream.ExtentID) string { return fmt.Sprintf("%s%016x", extentKeys, uint64(id)) }

// extentMaker places sealed extents at random, with a rack for each replica or fragment.
type extentMaker struct {
	fleet   *fleet
	code    stream.Code
	random  *rand.Rand
	numbers map[string]uint64 // What stands for each node in records.
	sets    []uint64
	held    [][]stream.ExtentID // By the node's index in the fleet.
}

// drawNode returns the number of a node in the rack, which is to hold id.
func (m *extentMaker) drawNode(rack int, id stream.ExtentID) uint64 {
	i := rack + racks*m.random.IntN(len(m.held)/racks)
	m.held[i] = append(m.held[i], id)
	return m.numbers[m.fleet.nodes[i].member.ID]
}

func (m *extentMaker) place(id stream.ExtentID) coordinator.Op {
	const yes, no = 1, 0
	shuffled, b, replicas := m.random.Perm(racks), []byte{recordFormat}, stream.Replicas
	if m.code != stream.NoCode {
		b, replicas = []byte{codedRecordFormat, byte(m.code), no}, 0 // No rack is crowded.
		for index, rack := range shuffled[:m.code.Width()] {
			b = binary.BigEndian.AppendUint32(wire.AppendUint(b, 1+m.drawNode(rack, stream.FragmentID(id, m.code, index))), 0)
		}
		b = append(b, no) // It has no replicas.
	}
	b = wire.AppendUint(append(b, byte(stream.Blobs)), m.sets[int(id)%len(m.sets)])
	b = append(b, yes, yes, no, no) // Its writer lists it, and it is sealed. It is neither unconfirmed nor dropped.
	b = binary.BigEndian.AppendUint64(wire.AppendUint(b, extentBytes), m.random.Uint64())
	for _, rack := range shuffled[:replicas] {
		b = wire.AppendUint(b, m.drawNode(rack, id))
	}
	return coordinator.Op{Key: extentKey(id), Value: b}
}

func (m *extentMaker) giveToNodes() {
	length := int64(extentBytes)
	if m.code != stream.NoCode {
		length = m.code.FragmentBytes(extentBytes)
	}
	var giving sync.WaitGroup
	for i, n := range m.fleet.nodes {
		giving.Go(func() {
			n.mu.Lock()
			defer n.mu.Unlock()
			for _, id := range m.held[i] {
				n.replicas[id] = stream.ReplicaState{Extent: id, Length: length, Sealed: true}
			}
		})
	}
	giving.Wait()
}
