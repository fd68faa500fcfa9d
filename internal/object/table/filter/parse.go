package filter

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"strake/internal/object/table/entity"
)

const (
	maxDepth       = 200
	maxComparisons = 1000
)

// ErrFunction reports a call such as startswith(Name, 'a'). OData has them, but
// Azure's tables do not.
var ErrFunction = errors.New("a filter cannot call functions")

var operators = [...]struct {
	word     string
	operator operator
}{
	{"eq", equal}, {"ge", greater | equal}, {"lt", less}, {"gt", greater}, {"le", less | equal}, {"ne", less | greater},
}

// Parse reads a filter in UTF-8, which it goes on referring to. A blank one
// matches everything.
//
//	filter     = all {"or" all}
//	all        = unary {"and" unary}
//	unary      = "not" unary | "(" filter ")" | comparison
//	comparison = operand [("eq" | "ne" | "gt" | "ge" | "lt" | "le") operand]
//	operand    = property | literal
func Parse(text []byte) (*Filter, error) {
	p := parser{text: text}
	p.skipSpace()
	if p.at == len(text) {
		return &Filter{root: constant(true)}, nil
	}
	root := p.junction(true)
	p.skipSpace()
	if p.at < len(text) {
		p.fail("expected 'and', 'or' or the end")
	}
	if p.err != nil {
		return nil, p.err
	}
	return &Filter{text: text, root: root, comparisons: p.comparisons}, nil
}

// parser descends recursively. After its first error it sees only the end of the
// text, so that every loop ends and callers need not check.
type parser struct {
	text        []byte
	at          int
	depth       int
	comparisons int
	err         error
}

func (p *parser) fail(reason string) {
	p.failWith(fmt.Errorf("at position %d of the filter: %s", p.at, reason))
}

func (p *parser) failWith(err error) {
	if p.err == nil {
		p.err, p.at = err, len(p.text)
	}
}

// junction reads a chain of "or" if decisive is true, and else one of "and".
func (p *parser) junction(decisive bool) expression {
	word, term := "and", p.unary
	if decisive {
		word, term = "or", func() expression { return p.junction(false) }
	}
	first := term()
	if !p.takeWord(word) {
		return first
	}
	chain := &junction{decisive, []expression{first, term()}}
	for p.takeWord(word) {
		chain.terms = append(chain.terms, term())
	}
	return chain
}

func (p *parser) unary() expression {
	p.depth++
	if p.depth > maxDepth {
		p.fail("nested too deeply")
	}
	defer func() { p.depth-- }()
	if p.takeWord("not") {
		return negation{p.unary()}
	}
	if !p.take('(') {
		return p.comparison()
	}
	inner := p.junction(true)
	if !p.take(')') {
		p.fail("expected ')'")
	}
	return inner
}

func (p *parser) comparison() expression {
	p.comparisons++
	if p.comparisons > maxComparisons {
		p.fail("too many comparisons")
	}
	unconfirmed := mayBeProperty(p.word())
	left := p.operand()
	for _, candidate := range operators {
		if !p.takeWord(candidate.word) {
			continue
		}
		unconfirmed = unconfirmed || mayBeProperty(p.word())
		right := p.operand()
		if unconfirmed && left.property == nil && right.property == nil {
			p.fail(unconfirmedLiteral)
		}
		if left.property != nil && right.property != nil {
			p.fail("a property can be compared only with a literal, and a string needs quotes")
		}
		if left.property == nil { // Planning looks for keys on the left.
			return &comparison{right, left, candidate.operator.mirrored()}
		}
		return &comparison{left, right, candidate.operator}
	}
	if name := string(left.property); name == entity.PartitionKey || name == entity.RowKey || name == entity.Timestamp {
		p.fail(name + " is never true or false, and needs a comparison")
	}
	if left.property != nil {
		return &comparison{left, operand{literal: entity.BooleanValue(true)}, equal}
	}
	if left.literal.Type != entity.Boolean {
		p.fail("expected a comparison")
	} else if unconfirmed {
		p.fail(unconfirmedLiteral)
	}
	return constant(left.literal.Int != 0)
}

func (p *parser) operand() operand {
	word := p.word()
	p.at += len(word)
	switch {
	case p.sees('\''):
		return operand{literal: p.quotedLiteral(word)}
	case len(word) == 0:
		return operand{literal: p.number()}
	case isWord(word, "true"), isWord(word, "false"):
		return operand{literal: entity.BooleanValue(isWord(word, "true"))}
	case string(word) == "INF":
		return operand{literal: entity.DoubleValue(math.Inf(1))}
	case string(word) == "NaN":
		return operand{literal: entity.DoubleValue(math.NaN())}
	case reserved(word):
		p.fail("expected a property or a literal")
	case p.sees('('):
		p.failWith(ErrFunction)
	}
	return operand{property: word}
}

const unconfirmedLiteral = "a property that is named like a literal cannot be filtered by"

// mayBeProperty reports whether a word is read as a literal, though an entity may well have a property of that name.
func mayBeProperty(word []byte) bool {
	return isWord(word, "true") && string(word) != "true" || isWord(word, "false") && string(word) != "false" ||
		string(word) == "INF" || string(word) == "NaN"
}

func reserved(word []byte) bool {
	switch string(word) {
	case "and", "or", "not", "null", "eq", "ne", "gt", "ge", "lt", "le":
		return true
	}
	return false
}

func isWord(word []byte, keyword string) bool {
	return len(word) == len(keyword) && bytes.EqualFold(word, []byte(keyword))
}

// word returns the identifier that comes next, if any, without consuming it.
func (p *parser) word() []byte {
	p.skipSpace()
	return p.text[p.at:][:entity.NameLength(p.text[p.at:])]
}

func (p *parser) takeWord(keyword string) bool {
	seen := isWord(p.word(), keyword)
	if seen {
		p.at += len(keyword)
	}
	return seen
}

func (p *parser) sees(c byte) bool { return p.at < len(p.text) && p.text[p.at] == c }

func (p *parser) take(c byte) bool {
	p.skipSpace()
	seen := p.sees(c)
	if seen {
		p.at++
	}
	return seen
}

func (p *parser) skipSpace() {
	for p.sees(' ') || p.sees('\t') || p.sees('\r') || p.sees('\n') {
		p.at++
	}
}
