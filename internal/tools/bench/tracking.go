package bench

import (
	"net/http"
	"slices"

	"strake/internal/wait"
)

const (
	// Each partition key starts with this many rows, which are the ones that get updated.
	firstRows = 20
	batchRows = 10
)

// tracking is one partition key of a depot's tracking rows.
type tracking struct {
	key  partitionKey
	past history // Empty unless Shape.History is set.

	mu       wait.SpinMutex
	rows     int   // Issued so far. Those beyond firstRows are inserted and never change.
	unsure   []int // Rows whose inserts have not been acknowledged.
	versions [firstRows]rowState

	// Inserted rows are deleted oldest first.
	doomed   int   // So many have had a delete issued.
	deleting []int // The first rows of the deletes that have not been acknowledged, in order.
}

// rowState follows a row that has at most one update in flight.
type rowState struct {
	acknowledged uint32
	updating     bool
	etagLength   uint8 // Zero if the ETag is not known.
	etag         [58]byte
}

func (s *rowState) setETag(etag []byte) {
	s.etagLength = 0
	if len(etag) <= len(s.etag) {
		s.etagLength = uint8(copy(s.etag[:], etag))
	}
}

func (p *tracking) preload(c *caller, t *table) error {
	p.rows = firstRows
	return t.insertBatch(c, p.key, 0, firstRows, func(row int, etag []byte) { p.versions[row].setETag(etag) })
}

// expectation is what was certain about a partition key when a read began.
type expectation struct {
	rows      int
	gone      int // So many rows after firstRows had been deleted.
	unsure    []int
	baselines [firstRows]uint32
}

func (p *tracking) expect() expectation {
	p.mu.Lock()
	defer p.mu.Unlock()
	e := expectation{rows: p.rows, gone: p.doomed, unsure: slices.Clone(p.unsure)}
	if len(p.deleting) > 0 {
		e.gone = p.deleting[0] - firstRows
	}
	for row := range p.versions {
		e.baselines[row] = p.versions[row].acknowledged
	}
	return e
}

// skipGone returns the number of the ith row that had not been deleted.
func (e *expectation) skipGone(i int) int {
	if i < firstRows {
		return i
	}
	return i + e.gone
}

func (p *tracking) judge(e *expectation, row int, version uint64, found bool) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	var right bool
	switch {
	case !found:
		right = slices.Contains(e.unsure, row) || row >= firstRows && row < firstRows+p.doomed
	case row < firstRows:
		state := &p.versions[row]
		right = version >= uint64(e.baselines[row]) && (version <= uint64(state.acknowledged) || state.updating && version == uint64(state.acknowledged)+1)
	default:
		right = version == 0 && row >= firstRows+e.gone && row < p.rows
	}
	if !right {
		return wrong("row %d of %s: found %t at version %d", row, p.key.name, found, version)
	}
	return nil
}

// get reads a row that is updated as often as one that is not.
func (p *tracking) get(c *caller, t *table) error {
	e := p.expect()
	row := e.skipGone(c.random.IntN(e.rows - e.gone))
	if c.random.IntN(2) == 0 {
		row %= firstRows
	}
	version, found, err := t.get(c, p.key, row)
	if err != nil {
		return err
	}
	return p.judge(&e, row, version, found)
}

func (p *tracking) scan(c *caller, t *table) error {
	e := p.expect()
	first := e.skipGone(c.random.IntN(e.rows - e.gone - scanRows + 1))
	got, complete, err := t.scan(c, p.key, first, make([]rowVersion, 0, scanRows+1))
	if err != nil {
		return err
	}
	return checkScan(got, complete, first, e.rows, func(row int, version uint64, found bool) error { return p.judge(&e, row, version, found) })
}

// insert adds one row, or several in a batch.
func (p *tracking) insert(c *caller, t *table, count int) (err error) {
	p.mu.Lock()
	first := p.rows
	for ; p.rows < first+count; p.rows++ {
		p.unsure = append(p.unsure, p.rows)
	}
	p.mu.Unlock()
	if count == 1 {
		err = t.insert(c, p.key, first)
	} else {
		err = t.insertBatch(c, p.key, first, count, nil)
	}
	if err == nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.unsure = slices.DeleteFunc(p.unsure, func(row int) bool { return row >= first && row < first+count })
	}
	return err
}

// doom reserves the oldest inserted rows for delete, unless one of them may not be there yet.
func (p *tracking) doom(count int) (first int, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	first = firstRows + p.doomed
	if len(p.unsure) > 0 && p.unsure[0] < first+count {
		return 0, false
	}
	p.doomed, p.deleting = p.doomed+count, append(p.deleting, first)
	return first, true
}

func (p *tracking) delete(c *caller, t *table, first, count int) (err error) {
	if count == 1 {
		err = c.expect(t.delete(c, p.key, first), http.StatusNoContent, http.StatusNotFound)
	} else {
		err = t.deleteBatch(c, p.key, first, count)
	}
	if err == nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.deleting = slices.DeleteFunc(p.deleting, func(row int) bool { return row == first })
	}
	return err
}

// update replaces a row if its ETag is still the one last seen, which it must be.
// If every row is being updated already, it inserts one instead.
func (p *tracking) update(c *caller, t *table) error {
	row, state, ok := p.reserve(c.random.IntN(firstRows))
	if !ok {
		return p.insert(c, t, 1)
	}
	if state.etagLength == 0 {
		if err := p.learnETag(c, t, row, &state); err != nil {
			return err
		}
	}
	state.acknowledged++
	q := t.put(c, p.key, row, state.acknowledged)
	q.ifMatch = state.etag[:state.etagLength]
	err := c.expect(q, http.StatusNoContent, http.StatusPreconditionFailed)
	if err == nil && c.response.status == http.StatusNoContent {
		state.setETag(c.response.header("ETag"))
	} else if err == nil {
		err = p.learnETag(c, t, row, &state) // Only our own earlier attempt can have changed it.
	}
	if err == nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.versions[row] = state
	}
	return err
}

func (p *tracking) reserve(from int) (row int, before rowState, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range firstRows {
		row = (from + i) % firstRows
		if !p.versions[row].updating {
			before = p.versions[row]
			p.versions[row].updating = true
			return row, before, true
		}
	}
	return 0, rowState{}, false
}

func (p *tracking) learnETag(c *caller, t *table, row int, state *rowState) error {
	version, found, err := t.get(c, p.key, row)
	if err == nil && (!found || version != uint64(state.acknowledged)) {
		err = wrong("row %d of %s: found %t at version %d, want %d", row, p.key.name, found, version, state.acknowledged)
	}
	state.setETag(c.response.header("ETag"))
	return err
}
