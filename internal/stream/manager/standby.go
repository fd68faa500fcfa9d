package manager

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/mirror"
	"strake/internal/wire"
)

// Standby is a manager that waits for a term. It follows the stored records and keeps them
// linked up as a Manager needs them, so that taking the lead does not go through all extents.
type Standby struct {
	service *Service
	meta    *metadata

	mirror    mirror.Standby
	nodes     map[uint64]*node
	slabs     extentSlabs
	unsettled map[*extent]bool // Open, unconfirmed, dropped or short of a fragment: those that a new term must look at.

	// These are empty between batches, unless a record has gone missing.
	awaited  map[string]bool  // The keys of records that other records imply.
	dangling map[*extent]bool // Extents that have no record, and that a set lists.
}

// Standby returns a manager with no state, which is a coordinator.Follower.
func (s *Service) Standby() *Standby {
	return &Standby{
		service: s, meta: newMetadata(),
		nodes: map[uint64]*node{}, unsettled: map[*extent]bool{}, awaited: map[string]bool{}, dangling: map[*extent]bool{},
	}
}

// Lead takes the lead. The manager works until the term ends, and the Standby is spent.
func (s *Standby) Lead(term coordinator.Term) (*Manager, error) {
	if err := s.checkWhole(); err != nil {
		return nil, fmt.Errorf("the stream manager's state is incomplete: %w", err)
	}
	firstKey, err := s.openKeys()
	if err != nil {
		return nil, err
	}
	m := newManager(s.service.config, s.meta)
	config := mirror.Config{
		Endpoint: m.endpoint, Log: m.log, Nodes: m.tracker.mirrorNodes, Members: m.tracker.members, ShutOut: m.shutOut, GivenUp: m.tracker.givenUp, Off: s.service.config.NoMirror,
	}
	if s.service.config.NoMirror {
		config.Nodes = func() []rpc.Node { return nil }
	}
	m.mirror = s.mirror.Lead(term, config)
	m.begin(m.mirror)
	for _, n := range slices.SortedFunc(maps.Values(s.nodes), func(a, b *node) int { return cmp.Compare(a.number, b.number) }) {
		m.tracker.addNode(n)
	}
	for _, n := range m.meta.nodes {
		if n.condition != sound {
			m.assessor.assessReplicas(n)
		}
	}
	for e := range s.unsettled {
		m.assessor.assess(e)
		if e.dropped {
			m.collector.condemn(e)
		}
	}
	m.converter.setDefaultPolicy()
	m.keys.encryptIfNew(firstKey)
	m.log.Info("the stream manager is in office",
		"term", term.Epoch(), "nodes", len(m.meta.nodes), "sets", len(m.meta.sets), "extents", len(m.meta.extents))
	s.service.leaderState.Occupy(term, m)
	go m.run()
	go m.mirror.Run()
	return m, nil
}

func (s *Standby) checkWhole() error {
	for key := range s.awaited {
		return fmt.Errorf("the record %q is missing", key)
	}
	for e := range s.dangling {
		return fmt.Errorf("a set lists extent %d, of which there is no record", e.id)
	}
	for e := range s.unsettled {
		if e.dropped && e.listings > 0 {
			return fmt.Errorf("a set lists extent %d, which is recorded as dropped by all", e.id)
		}
	}
	return nil
}

// Apply implements coordinator.Follower.
func (s *Standby) Apply(op coordinator.Op) error {
	if !strings.HasPrefix(op.Key, keyPrefix) {
		return s.mirror.Apply(op)
	}
	recordType, number, err := parseKey(op.Key)
	if err == nil && op.Value == nil {
		err = s.remove(recordType, number)
	} else if err == nil {
		err = s.put(recordType, number, op.Value)
	}
	if err != nil {
		return fmt.Errorf("record %q: %w", op.Key, err)
	}
	return nil
}

func (s *Standby) put(recordType string, number uint64, value []byte) (err error) {
	r := wire.NewReader(value)
	format := r.Byte()
	coded := format == codedRecordFormat && recordType == extentRecord
	if format != recordFormat && !coded {
		return fmt.Errorf("it has format %d, and this version knows only %d", format, recordFormat)
	}
	switch recordType {
	case keysRecord:
		s.meta.keys.Read(&r)
	case nodeRecord:
		s.putNode(number, &r)
	case tenureRecord:
		if s.nodes[number] == nil {
			return errors.New("its node has no record")
		}
		s.nodes[number].readTenure(&r)
	case setRecord:
		s.putSet(stream.SetID(number), &r)
	case rootsRecord, linksRecord:
		err = s.putPart(recordType, stream.SetID(number), &r)
	case extentRecord:
		err = s.putExtent(stream.ExtentID(number), &r, coded)
	case deletedRecord:
		s.meta.deleted.runs.ReplaceOrInsert(readRun(stream.ExtentID(number), &r))
	case pinRecord:
		s.meta.pins[stream.PinID(number)] = &pin{stream.PinID(number), stream.ExtentID(r.Uint()), stream.PinDuration}
	case erasureRecord:
		s.meta.policy, err = readPolicy(&r)
	case hardAfterRecord:
		s.meta.hardAfter = new(time.Duration(r.Uint()))
	case idsRecord:
		s.meta.ids.reserved = stream.ExtentID(r.Uint())
	default:
		return errors.New("this version knows no such record")
	}
	return cmp.Or(r.Err(), err)
}

// remove may be given a record that it never saw, because one batch made and removed it.
func (s *Standby) remove(recordType string, number uint64) error {
	switch recordType {
	case setRecord:
		s.removeSet(stream.SetID(number))
	case rootsRecord, linksRecord:
		if s.meta.sets[stream.SetID(number)] != nil {
			s.awaited[recordKey(recordType, number)] = true
		}
	case extentRecord:
		if e := s.meta.extents[stream.ExtentID(number)]; e != nil {
			s.removeExtent(e)
		}
	case deletedRecord:
		s.meta.deleted.runs.Delete(run{first: stream.ExtentID(number)})
	case pinRecord:
		delete(s.meta.pins, stream.PinID(number))
	default:
		return errors.New("it has been removed, and such records never are")
	}
	return nil
}

func (s *Standby) putNode(number uint64, r *wire.Reader) {
	if s.nodes[number] == nil {
		s.nodes[number] = newNode(number, rpc.Node{})
	}
	s.nodes[number].read(r)
}
