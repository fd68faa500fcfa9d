package table

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"strake/internal/buffer"
	"strake/internal/object/table/entity"
	"strake/internal/object/table/filter"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wire"
)

// A scan's work is counted in bytes read, plus what other steps cost in the same
// time. One command may read about 16,000 rows of 1 KiB, or 80,000 tiny ones.
const (
	maxScanWork    = 20 << 20
	rowWork        = 192
	comparisonWork = 32
	seekWork       = 4 << 10

	// lookaheadWork is spent, once a page is full, on learning whether it is the last.
	lookaheadWork = 256 << 10
)

// stop says why a scan ended.
type stop uint8

// The numbers are part of the wire format.
const (
	endOfQuery stop = 1
	endOfRange stop = 2
	endOfPage  stop = 3 // A limit was reached, perhaps in the middle of a partition key.
)

// scanLimits bound a scan's reply.
type scanLimits struct{ entities, bytes int }

// scan is one query command at its owner.
type scan struct {
	prefix    []byte
	end       []byte // The position at which the query ends, if any.
	filter    *filter.Filter
	plan      filter.Plan
	selection entity.Selection
	limits    scanLimits

	count int
	rows  []byte // The encoded matches.
	value []byte
}

var scans = sync.Pool{New: func() any { return new(scan) }}

func runQuery(tx partition.Tx, request partition.Request) ([]byte, error) {
	s := scans.Get().(*scan)
	defer s.release()
	if err := s.decode(request); err != nil {
		return nil, err
	}
	why, next, err := s.run(tx, request.Key[len(s.prefix):])
	if err != nil {
		return nil, err
	}
	return s.reply(why, next), nil
}

func (s *scan) decode(request partition.Request) (err error) {
	r := wire.NewReader(request.Args)
	prefixBytes := r.Uint()
	s.limits = scanLimits{int(min(r.Uint(), MaxPageEntities)), int(min(r.Uint(), maxPageBytes))}
	s.end = r.Bytes()
	if s.filter, err = filter.Parse(r.Bytes()); err != nil {
		return err
	}
	s.selection = readSelection(&r)
	if r.Err() != nil || prefixBytes > uint64(len(request.Key)) {
		return wire.ErrMalformed
	}
	s.prefix, s.plan = request.Key[:prefixBytes], s.filter.Plan()
	s.end = keys.Interval{End: s.end}.Intersect(keys.Interval{End: s.plan.End()}).End
	return nil
}

// run gathers matches from a position on, and returns where it stopped and why.
func (s *scan) run(tx partition.Tx, from []byte) (why stop, next []byte, err error) {
	from, more := s.seek(from)
	if !more {
		return endOfQuery, nil, nil
	}
	within := keys.Interval{Start: s.key(from), End: keys.Prefixed(s.prefix).End}
	if len(s.end) > 0 {
		within.End = s.key(s.end)
	}
	cursor := tx.Scan(within)
	if why, next, err = s.walk(tx, cursor); why != endOfRange || err != nil {
		return why, next, err
	}
	if rest, inTable := bytes.CutPrefix(tx.Bounds().End, s.prefix); inTable {
		next, more = s.seek(slices.MaxFunc([][]byte{rest, from}, bytes.Compare))
		if more {
			return endOfRange, next, nil
		}
	}
	return endOfQuery, nil, nil
}

func (s *scan) walk(tx partition.Tx, cursor partition.Cursor) (why stop, next []byte, err error) {
	workPerRow := rowWork + comparisonWork*(s.filter.Comparisons()+s.plan.Size()+len(s.selection))
	var e entity.Entity
	for work := maxScanWork; cursor.Next(); work -= workPerRow {
		position := cursor.Key()[len(s.prefix):]
		if work <= 0 {
			return endOfPage, position, nil
		}
		partitionKey, rowKey := keys.Split(position)
		if !s.plan.Contains(partitionKey, rowKey) {
			target, more := s.seek(position)
			if !more {
				return endOfQuery, nil, nil
			}
			cursor.SkipTo(s.key(target))
			work -= seekWork + s.plan.Size()*(len(position)+len(target)) // Each box makes a key.
			continue
		}
		value := cursor.Row().Value
		work -= len(value)
		if e, err = entity.Decode(partitionKey, rowKey, value); err != nil {
			return 0, nil, err
		}
		if !s.filter.Matches(&e) {
			continue
		}
		if s.full() {
			return endOfPage, position, nil
		}
		if err := s.add(tx, position, value, &e); err != nil {
			return 0, nil, err
		}
		if s.full() {
			work = min(work, lookaheadWork)
		}
	}
	return endOfRange, nil, cursor.Err()
}

// seek returns the first position at or after from at which the query can match.
func (s *scan) seek(from []byte) ([]byte, bool) {
	position, found := s.plan.Seek(from)
	return position, found && keys.Interval{End: s.end}.EndsAfter(position)
}

func (s *scan) key(position []byte) []byte { return slices.Concat(s.prefix, position) }

func (s *scan) full() bool { return s.count >= s.limits.entities || len(s.rows) >= s.limits.bytes }

func (s *scan) add(tx partition.Tx, position, value []byte, e *entity.Entity) error {
	if len(s.selection) > 0 {
		s.value = appendSelected(s.value[:0], e, s.selection)
		value = s.value
	}
	if err := tx.Reserve(2 * (len(position) + len(value))); err != nil { // In rows, and in the reply.
		return err
	}
	s.rows = buffer.Grow(s.rows, len(position)+len(value)+2*binary.MaxVarintLen32)
	s.rows = wire.AppendBytes(wire.AppendBytes(s.rows, position), value)
	s.count++
	return nil
}

func (s *scan) reply(why stop, next []byte) []byte {
	reply := buffer.Get(1 + 2*binary.MaxVarintLen32 + len(next) + len(s.rows))[:0]
	reply = wire.AppendUint(wire.AppendBytes(append(reply, byte(why)), next), uint64(s.count))
	return append(reply, s.rows...)
}

func (s *scan) release() {
	const maxKeptBytes = 256 << 10
	if cap(s.rows)+cap(s.value) <= maxKeptBytes {
		*s = scan{rows: s.rows[:0], value: s.value}
		scans.Put(s)
	} else {
		buffer.Put(s.rows)
	}
}
