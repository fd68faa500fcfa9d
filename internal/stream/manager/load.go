package manager

import (
	"errors"
	"fmt"

	"strake/internal/stream"
	"strake/internal/wire"
)

// stored holds the records while they are read, before they refer to each other.
type stored struct {
	reservedIDs stream.ExtentID
	nodes       []*node
	extents     []storedExtent // In order of ID.
	sets        []*set
	roots       map[stream.SetID][][]byte
	links       map[stream.SetID][]stream.ExtentID
}

type storedExtent struct {
	*extent
	nodeNumbers [stream.Replicas]uint64
}

func (s *stored) read(key string, value []byte) error {
	recordType, number, err := parseKey(key)
	if err != nil {
		return err
	}
	r := wire.NewReader(value)
	if format := r.Byte(); format != recordFormat {
		return fmt.Errorf("it has format %d, and this version knows only %d", format, recordFormat)
	}
	switch recordType {
	case idsRecord:
		s.reservedIDs = stream.ExtentID(r.Uint())
	case nodeRecord:
		s.nodes = append(s.nodes, readNode(number, &r))
	case extentRecord:
		e, nodes := readExtent(stream.ExtentID(number), &r)
		s.extents = append(s.extents, storedExtent{e, nodes})
	case setRecord:
		s.sets = append(s.sets, readSet(stream.SetID(number), &r))
	case rootsRecord:
		s.roots[stream.SetID(number)] = readRoots(&r)
	case linksRecord:
		s.links[stream.SetID(number)] = readLinks(&r)
	default:
		return errors.New("this version knows no such record")
	}
	return r.Err()
}

func (m *Manager) load() error {
	s := stored{reservedIDs: 1, roots: map[stream.SetID][][]byte{}, links: map[stream.SetID][]stream.ExtentID{}}
	err := m.term.Load(keyPrefix, func(key string, value []byte) error {
		if err := s.read(key, value); err != nil {
			return fmt.Errorf("record %q: %w", key, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	next := max(s.reservedIDs, m.forgottenBelow())
	m.ids = idSource{next: next, reserved: next, durable: next}
	for _, set := range s.sets {
		set.roots = s.roots[set.id]
		m.sets[set.id] = set
	}
	if err := m.restoreExtents(s.nodes, s.extents); err != nil {
		return err
	}
	if err := m.restoreLinks(s.links); err != nil {
		return err
	}
	for _, e := range s.extents {
		if e.listings == 0 {
			m.condemn(e.extent)
		}
	}
	return nil
}

func (m *Manager) restoreExtents(nodes []*node, extents []storedExtent) error {
	numbered := make(map[uint64]*node, len(nodes))
	for _, n := range nodes {
		numbered[n.number] = n
		m.addNode(n)
	}
	m.extents = make(map[stream.ExtentID]*extent, len(extents))
	for _, e := range extents {
		for i, number := range e.nodeNumbers {
			e.nodes[i] = numbered[number]
			if e.nodes[i] == nil {
				return fmt.Errorf("extent %d is on node number %d, of which there is no record", e.id, number)
			}
		}
		if writer := m.sets[e.writer]; writer != nil && e.writerLists {
			writer.extents = append(writer.extents, e.extent)
			e.listings++
		}
		m.addExtent(e.extent)
	}
	return nil
}

func (m *Manager) restoreLinks(links map[stream.SetID][]stream.ExtentID) error {
	for _, s := range m.sets {
		for _, id := range links[s.id] {
			e := m.extents[id]
			if e == nil {
				return fmt.Errorf("set %d lists extent %d, of which there is no record", s.id, id)
			}
			s.extents = append(s.extents, e)
			e.listings++
		}
		sortExtents(s.extents)
	}
	return nil
}
