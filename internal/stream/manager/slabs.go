package manager

// extentsPerSlab makes a slab large enough that the garbage collector's records of all slabs stay in the processor's cache.
const extentsPerSlab = 4096

// extentSlabs allocates a Standby's extents many at a time. As separate objects, millions of them
// cost the garbage collector several cache misses each, and seconds in every cycle.
//
// A Manager makes its own extents one by one and never reuses any, since its goroutines and queues
// may refer to one after it has been deleted.
type extentSlabs struct {
	unused []extent
	freed  []*extent
}

func (s *extentSlabs) allocate() (e *extent) {
	if last := len(s.freed) - 1; last >= 0 {
		e, s.freed = s.freed[last], s.freed[:last]
		*e = extent{}
		return e
	}
	if len(s.unused) == 0 {
		s.unused = make([]extent, extentsPerSlab)
	}
	e, s.unused = &s.unused[0], s.unused[1:]
	return e
}

// free takes back an extent that nothing refers to.
func (s *extentSlabs) free(e *extent) { s.freed = append(s.freed, e) }
