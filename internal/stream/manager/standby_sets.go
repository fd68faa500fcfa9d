package manager

import (
	"errors"
	"fmt"
	"slices"

	"strake/internal/stream"
	"strake/internal/wire"
)

// How a Standby keeps sets and extents linked to each other, record by record.

func (s *Standby) putSet(id stream.SetID, r *wire.Reader) {
	if s.meta.sets[id] == nil {
		s.meta.sets[id] = &set{id: id}
		s.awaited[recordKey(rootsRecord, id)], s.awaited[recordKey(linksRecord, id)] = true, true
	}
	s.meta.sets[id].read(r)
}

func (s *Standby) removeSet(id stream.SetID) {
	if retired := s.meta.sets[id]; retired != nil {
		s.unlist(retired, func(*extent) bool { return true })
		delete(s.meta.sets, id)
		delete(s.awaited, recordKey(rootsRecord, id))
		delete(s.awaited, recordKey(linksRecord, id))
	}
}

// putPart takes a set's roots or its links.
func (s *Standby) putPart(recordType string, id stream.SetID, r *wire.Reader) error {
	owner := s.meta.sets[id]
	if owner == nil {
		return errors.New("there is no record of its set")
	}
	delete(s.awaited, recordKey(recordType, id))
	if recordType == rootsRecord {
		owner.roots = readRoots(r)
		return nil
	}
	s.unlist(owner, func(e *extent) bool { return !owner.wrote(e) })
	for _, linked := range readLinks(r) {
		e := s.meta.extents[linked]
		if e == nil {
			return fmt.Errorf("it lists extent %d, of which there is no record", linked)
		}
		owner.extents = append(owner.extents, e)
		e.listings++
	}
	sortExtents(owner.extents)
	return nil
}

func (s *Standby) unlist(from *set, chosen func(*extent) bool) {
	from.extents = slices.DeleteFunc(from.extents, func(e *extent) bool {
		if !chosen(e) {
			return false
		}
		e.listings--
		if e.deleted && e.listings == 0 {
			delete(s.dangling, e)
			s.slabs.free(e)
		}
		return true
	})
}

func (s *Standby) putExtent(id stream.ExtentID, r *wire.Reader, coded bool) (err error) {
	e := s.meta.extents[id]
	if e == nil {
		e = s.slabs.allocate()
		e.id, s.meta.extents[id] = id, e
	} else {
		s.meta.unindex(e)
		delete(s.unsettled, e)
	}
	wasListed := e.writerLists
	numbers := make([]uint64, stream.Replicas)
	e.nodes, e.coding = [stream.Replicas]*node{}, nil
	if coded {
		e.coding, err = readCoding(r, s.nodes)
		if err != nil {
			return err
		}
		if hasReplicas := r.Bool(); !hasReplicas {
			numbers = nil
		}
	}
	if err := e.read(r, numbers, &s.meta.keys); err != nil {
		return err
	}
	for slot, number := range numbers {
		e.nodes[slot] = s.nodes[number]
		if e.nodes[slot] == nil {
			return fmt.Errorf("it is on node number %d, of which there is no record", number)
		}
	}
	s.meta.index(e)
	if !e.sealed || e.unconfirmed || e.dropped || !e.coding.isPlaced() {
		s.unsettled[e] = true
	}
	if e.writerLists != wasListed {
		s.tellWriter(e)
	}
	return nil
}

func (s *Standby) removeExtent(e *extent) {
	if e.writerLists { // This comes first, since unlist frees a deleted extent.
		e.writerLists = false
		s.tellWriter(e)
	}
	s.meta.removeExtent(e)
	delete(s.unsettled, e)
	if e.listings > 0 { // The links that let go of it come later in the batch.
		s.dangling[e] = true
	} else {
		s.slabs.free(e)
	}
}

// tellWriter follows a change of e.writerLists. A relink may have retired the writer.
func (s *Standby) tellWriter(e *extent) {
	switch writer := s.meta.sets[e.writer]; {
	case writer == nil:
	case e.writerLists:
		writer.list(e)
	default:
		s.unlist(writer, func(other *extent) bool { return other == e })
	}
}
