package schema

import (
	"slices"
	"strconv"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// An expr is a condition. The parser makes it, resolve completes it, and from
// then on it is shared by every catalog that has its version.
type expr struct {
	root    *node
	tokens  []token
	columns []ColumnID      // by slot
	names   map[int]mention // by the offset of a token that names a column or a role
	terms   []term
	cost    int
}

// A mention is what a name in an expr stands for, whatever it is called later.
type mention struct {
	column ColumnID
	role   RoleID
}

// A term is one of the conditions that an expr joins with AND at its top level.
type term struct {
	node     *node
	slots    []int // the columns outside the key that it reads
	identity bool  // it compares one of those with author(), or uses one as a scope
}

type operator uint8

const (
	opLiteral operator = iota
	opColumn
	opAnd
	opOr
	opNot
	opEqual
	opNotEqual
	opLess
	opLessOrEqual
	opGreater
	opGreaterOrEqual
	opIsNull
	opIn      // x, then the list
	opBetween // x, low, high
	opLike
	opGlob
	opAdd
	opSubtract
	opMultiply
	opDivide
	opRemainder
	opCase   // when, then, ..., else
	opCaseOf // x, when, then, ..., else
	opCall   // resolve turns it into one of those below
	opFunction
	opCoalesce
	opHasRole  // the scope, if there is one
	opIsAuthor // x = author()
)

type node struct {
	op   operator
	at   int
	args []*node

	value    op.Value  // opLiteral
	name     string    // opColumn, opCall
	slot     int       // opColumn
	function *function // opFunction
	pattern  pattern   // opLike, opGlob
	roles    []RoleID  // opHasRole: the role, and those above it
}

func apply(o operator, at int, args ...*node) *node { return &node{op: o, at: at, args: args} }

// walk visits n and everything under it.
func (n *node) walk(visit func(*node)) {
	visit(n)
	for _, arg := range n.args {
		arg.walk(visit)
	}
}

// condition reads an expression in parentheses.
func (p *parser) condition() *expr {
	p.expect("(")
	first := p.next
	root := p.or()
	e := &expr{root: root, tokens: slices.Clone(p.tokens[first:p.next])}
	p.closeExpression()
	e.cost = len(e.tokens)
	checkCost(e.tokens[0].at, e.cost) // before anything recurses down a long chain of operators
	return e
}

func checkCost(at, cost int) {
	if cost > limit.RuleCost {
		refuse(at, "shorten them, or move a long list into a table and point at it with a foreign key",
			"a table's rules may have %d tokens and pattern bytes in all", limit.RuleCost)
	}
}

var operatorRefusals = []refusal{
	{"||", "is not supported in a rule", "compare the parts, with substr() if need be"},
	{".", "reaches for another table, and a rule may not read another row", "name a column of this table by itself"},
	{"COLLATE", "is not supported: text compares byte by byte", "compare lower(text)"},
	{"ESCAPE", "is not supported", "use GLOB, where [*] matches a star"},
	{"REGEXP", "is not supported", "use GLOB"},
	{"AS", "is not supported: a rule converts no types", "compare values of the column's own type"},
}

func (p *parser) closeExpression() {
	p.refuseAny(operatorRefusals)
	p.expect(")")
}

func (p *parser) nested(read func() *node) *node {
	if p.nesting++; p.nesting > limit.RuleNesting {
		refuse(p.peek().at, "flatten it, or split it into several rules", "a rule may nest %d deep", limit.RuleNesting)
	}
	n := read()
	p.nesting--
	return n
}

func (p *parser) or() *node  { return p.chain("OR", opOr, p.and) }
func (p *parser) and() *node { return p.chain("AND", opAnd, p.not) }

func (p *parser) chain(word string, o operator, operand func() *node) *node {
	args := []*node{operand()}
	for p.accept(word) {
		args = append(args, operand())
	}
	if len(args) == 1 {
		return args[0]
	}
	return apply(o, args[0].at, args...)
}

func (p *parser) not() *node {
	if at := p.peek().at; p.accept("NOT") {
		return apply(opNot, at, p.nested(p.not))
	}
	return p.equality()
}

func (p *parser) equality() *node {
	for n := p.comparison(); ; {
		switch at := p.peek().at; {
		case p.accept("="):
			n = apply(opEqual, at, n, p.comparison())
		case p.accept("<>"):
			n = apply(opNotEqual, at, n, p.comparison())
		case p.accept("IS NOT NULL"):
			n = apply(opNot, at, apply(opIsNull, at, n))
		case p.accept("IS"):
			p.expect("NULL")
			n = apply(opIsNull, at, n)
		case p.accept("NOT"):
			n = apply(opNot, at, p.membership(n))
		case p.sees("IN") || p.sees("BETWEEN") || p.sees("LIKE") || p.sees("GLOB"):
			n = p.membership(n)
		default:
			return n
		}
	}
}

func (p *parser) membership(x *node) *node {
	switch at := p.peek().at; {
	case p.accept("IN"):
		n := apply(opIn, at, x)
		p.list(func() { n.args = append(n.args, p.nested(p.or)) })
		return n
	case p.accept("BETWEEN"):
		low := p.comparison()
		p.expect("AND")
		return apply(opBetween, at, x, low, p.comparison())
	case p.accept("LIKE"):
		return apply(opLike, at, x, p.comparison())
	case p.accept("GLOB"):
		return apply(opGlob, at, x, p.comparison())
	}
	p.unexpected("write IN, BETWEEN, LIKE or GLOB here; for NULL, write IS NOT NULL")
	return nil
}

var (
	comparisons = map[string]operator{"<": opLess, "<=": opLessOrEqual, ">": opGreater, ">=": opGreaterOrEqual}
	sums        = map[string]operator{"+": opAdd, "-": opSubtract}
	products    = map[string]operator{"*": opMultiply, "/": opDivide, "%": opRemainder}
)

func (p *parser) comparison() *node { return p.binary(comparisons, p.sum) }
func (p *parser) sum() *node        { return p.binary(sums, p.product) }
func (p *parser) product() *node    { return p.binary(products, p.signed) }

func (p *parser) binary(operators map[string]operator, operand func() *node) *node {
	for n := operand(); ; {
		o, ok := operators[p.peek().text]
		if !ok || p.peek().kind != tokenSymbol {
			return n
		}
		at := p.take().at
		n = apply(o, at, n, operand())
	}
}

func (p *parser) signed() *node {
	if n := p.literal(); n != nil {
		return n
	}
	if t := p.peek(); p.accept("-") || p.accept("+") {
		return apply(sums[t.text], t.at, &node{at: t.at, value: op.Int(0)}, p.nested(p.signed))
	}
	return p.primary()
}

var primaryRefusals = []refusal{
	{"SELECT", "reads other rows, and a liar chooses which rows they have seen", hintOtherRows},
	{"EXISTS (", "reads other rows, and a liar chooses which rows they have seen", hintOtherRows},
}

const hintOtherRows = "put what the rule needs into this table's primary key, or use a foreign key"

func (p *parser) primary() *node {
	p.refuseAny(primaryRefusals)
	at := p.peek().at
	if p.accept("(") {
		n := p.nested(p.or)
		p.closeExpression()
		return n
	}
	if p.accept("CASE") {
		return p.nested(func() *node { return p.cases(at) })
	}
	name := p.name("column")
	if name.kind != tokenWord || !p.accept("(") {
		return &node{op: opColumn, at: at, name: name.text}
	}
	n := &node{op: opCall, at: at, name: fold(name.text)}
	if !p.sees(")") {
		p.each(func() { n.args = append(n.args, p.nested(p.or)) })
	}
	p.closeExpression()
	return n
}

func (p *parser) cases(at int) *node {
	n := apply(opCase, at)
	if !p.sees("WHEN") {
		n = apply(opCaseOf, at, p.or())
	}
	p.expect("WHEN")
	for more := true; more; more = p.accept("WHEN") {
		when := p.or()
		p.expect("THEN")
		n.args = append(n.args, when, p.or())
	}
	otherwise := &node{at: at}
	if p.accept("ELSE") {
		otherwise = p.or()
	}
	p.expect("END")
	n.args = append(n.args, otherwise)
	return n
}

// literal reads one, with its sign, or returns nil.
func (p *parser) literal() *node {
	t := p.peek()
	n := &node{at: t.at}
	switch {
	case p.accept("NULL"):
	case p.accept("TRUE"):
		n.value = op.Int(1)
	case p.accept("FALSE"):
		n.value = op.Int(0)
	case t.kind == tokenString:
		n.value = op.Text(p.take().text)
	case t.kind == tokenBlob:
		n.value = op.Blob([]byte(p.take().text))
	case t.kind == tokenNumber:
		n.value = number(t.at, p.take().text)
	case (p.sees("-") || p.sees("+")) && p.tokens[p.next+1].kind == tokenNumber:
		n.value = number(t.at, p.take().text+p.take().text)
	default:
		return nil
	}
	return n
}

func number(at int, digits string) op.Value {
	f, err := strconv.ParseFloat(digits, 64)
	if err != nil || len(digits) > limit.NumberBytes {
		refuse(at, "use a smaller one", "this number is too large or too long")
	}
	if i, err := strconv.ParseInt(digits, 10, 64); err == nil {
		return op.Int(i)
	}
	return op.Real(f)
}
