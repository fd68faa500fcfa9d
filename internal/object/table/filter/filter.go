// Package filter parses and evaluates the OData $filter of a table query, and
// works out which keys it can match.
//
// Invariants:
//  1. A comparison with a missing property, or between values that have no
//     order, is false, whatever its operator.
//  2. A Plan covers every key that its filter can match. It may cover more, so
//     the filter is still applied to each row.
//  3. Parsing bounds a filter's depth and size, and so the cost of one row.
package filter

import "strake/internal/object/table/entity"

// Filter is a parsed filter.
type Filter struct {
	text        []byte
	root        expression
	comparisons int
}

// Text returns what the filter was parsed from.
func (f *Filter) Text() []byte { return f.text }

// Comparisons is the most comparisons that one call of Matches makes.
func (f *Filter) Comparisons() int { return f.comparisons }

// Matches reports whether the entity passes the filter.
func (f *Filter) Matches(e *entity.Entity) bool { return f.root.matches(e) }

type expression interface {
	matches(e *entity.Entity) bool

	// cover returns boxes that hold every key for which matches can return outcome.
	cover(outcome bool) []box
}

// constant is the literal true or false.
type constant bool

func (c constant) matches(*entity.Entity) bool { return bool(c) }

// negation is "not".
type negation struct{ operand expression }

func (n negation) matches(e *entity.Entity) bool { return !n.operand.matches(e) }

// junction is a chain of "and" or of "or".
type junction struct {
	decisive bool // The outcome of one term that settles the whole: true for "or".
	terms    []expression
}

func (j *junction) matches(e *entity.Entity) bool {
	for _, term := range j.terms {
		if term.matches(e) == j.decisive {
			return j.decisive
		}
	}
	return !j.decisive
}

// operator is the set of orders that satisfy a comparison.
type operator uint8

const (
	less operator = 1 << iota
	equal
	greater
)

// mirrored is the operator that means the same with its operands swapped.
func (o operator) mirrored() operator { return o&equal | o&less<<2 | o&greater>>2 }

type comparison struct {
	left, right operand
	operator    operator
}

func (c *comparison) matches(e *entity.Entity) bool {
	left, hasLeft := c.left.value(e)
	right, hasRight := c.right.value(e)
	if !hasLeft || !hasRight {
		return false
	}
	order, ordered := entity.Compare(left, right)
	return ordered && c.operator&(less<<(order+1)) != 0
}

// operand is a property or, if that is nil, a literal.
type operand struct {
	property []byte
	literal  entity.Value
}

func (o *operand) value(e *entity.Entity) (entity.Value, bool) {
	if o.property == nil {
		return o.literal, true
	}
	return e.Lookup(o.property)
}
