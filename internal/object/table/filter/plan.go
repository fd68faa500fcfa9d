package filter

import (
	"bytes"
	"slices"

	"strake/internal/object/table/entity"
	"strake/internal/partition/keys"
)

// maxBoxes bounds a plan. Past it, boxes are replaced by one that holds them all.
const maxBoxes = maxComparisons

// box is the keys whose escaped partition key and whose row lie in two intervals.
// The zero box holds every key.
type box struct{ partitions, rows keys.Interval }

var everything = []box{{}}

// Plan is the part of a table in which a filter can match. Its keys are those of
// package keys, less the table's prefix.
type Plan struct{ boxes []box }

// Plan works out where the filter can match.
func (f *Filter) Plan() Plan { return Plan{f.root.cover(true)} }

// Size is the most boxes that one call of Contains or Seek looks at.
func (p Plan) Size() int { return len(p.boxes) }

// Contains reports whether the plan covers a key.
func (p Plan) Contains(partition, row []byte) bool {
	return slices.ContainsFunc(p.boxes, func(b box) bool { return b.partitions.Contains(partition) && b.rows.Contains(row) })
}

// Seek returns the first key at or after from that the plan covers.
func (p Plan) Seek(from []byte) (key []byte, found bool) {
	partition, row := keys.Split(from)
	for _, b := range p.boxes {
		if candidate, ok := b.seek(partition, row); ok && (!found || bytes.Compare(candidate, key) < 0) {
			key, found = candidate, true
		}
	}
	return key, found
}

// End returns a key past all that the plan covers, or nothing if there is none.
func (p Plan) End() []byte {
	if len(p.boxes) == 0 {
		return nil
	}
	all := hull(p.boxes)
	if only := all.partitions.Start; bytes.Equal(all.partitions.End, keys.AfterPartition(only)) && len(all.rows.End) > 0 {
		return keys.AppendRow(slices.Clip(only), all.rows.End)
	}
	return all.partitions.End
}

func (b box) seek(partition, row []byte) ([]byte, bool) {
	switch {
	case bytes.Compare(partition, b.partitions.Start) < 0:
		partition, row = b.partitions.Start, b.rows.Start
	case bytes.Compare(row, b.rows.Start) < 0:
		row = b.rows.Start
	case !b.rows.EndsAfter(row):
		partition, row = keys.AfterPartition(partition), b.rows.Start
	}
	return keys.AppendRow(slices.Clip(partition), row), b.partitions.EndsAfter(partition)
}

func (c constant) cover(outcome bool) []box {
	if bool(c) == outcome {
		return everything
	}
	return nil
}

func (n negation) cover(outcome bool) []box { return n.operand.cover(!outcome) }

func (j *junction) cover(outcome bool) []box {
	combine := intersection
	if outcome == j.decisive {
		combine = union
	}
	boxes := j.terms[0].cover(outcome)
	for _, term := range j.terms[1:] {
		boxes = combine(boxes, term.cover(outcome))
	}
	return boxes
}

func (c *comparison) cover(outcome bool) (boxes []box) {
	if c.right.literal.Type != entity.String {
		return everything
	}
	accepted := c.operator
	if !outcome { // A key is never missing, so it fails one test only by passing the opposite.
		accepted ^= less | equal | greater
	}
	switch literal := c.right.literal.Bytes; string(c.left.property) {
	case entity.PartitionKey:
		escaped := keys.AppendEscaped(nil, literal)
		for _, partitions := range accepted.intervals(escaped, keys.AfterPartition(escaped)) {
			boxes = append(boxes, box{partitions: partitions})
		}
	case entity.RowKey:
		for _, rows := range accepted.intervals(literal, append(slices.Clip(literal), 0)) {
			boxes = append(boxes, box{rows: rows})
		}
	default:
		return everything
	}
	return boxes
}

// intervals returns the keys that stand in the operator's relation to literal.
// Next is the key just after it.
func (o operator) intervals(literal, next []byte) []keys.Interval {
	var below []keys.Interval
	if o&less != 0 && len(literal) > 0 { // An empty End would mean no end.
		below = []keys.Interval{{End: literal}}
	}
	switch o {
	case less:
		return below
	case less | equal:
		return []keys.Interval{{End: next}}
	case equal:
		return []keys.Interval{{Start: literal, End: next}}
	case greater | equal:
		return []keys.Interval{{Start: literal}}
	}
	return append(below, keys.Interval{Start: next})
}

func union(a, b []box) []box {
	both := slices.Concat(a, b)
	if len(both) > maxBoxes {
		return []box{hull(both)}
	}
	return both
}

func intersection(a, b []box) (common []box) {
	if len(a) < len(b) {
		a, b = b, a
	}
	if len(a)*len(b) > maxBoxes {
		b = []box{hull(b)}
	}
	for _, x := range a {
		for _, y := range b {
			both := box{x.partitions.Intersect(y.partitions), x.rows.Intersect(y.rows)}
			if !both.partitions.Empty() && !both.rows.Empty() {
				common = append(common, both)
			}
		}
	}
	return common
}

// hull returns the least box that holds all the boxes, of which there must be one.
func hull(boxes []box) box {
	all := boxes[0]
	for _, b := range boxes[1:] {
		all = box{span(all.partitions, b.partitions), span(all.rows, b.rows)}
	}
	return all
}

func span(a, b keys.Interval) keys.Interval {
	if bytes.Compare(b.Start, a.Start) < 0 {
		a.Start = b.Start
	}
	if len(b.End) == 0 || !a.EndsAfter(b.End) {
		a.End = b.End
	}
	return a
}
