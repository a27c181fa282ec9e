package schema

import (
	"slices"
	"strconv"
	"strings"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// An expr is a condition. The parser makes it, resolve completes it, and from
// then on it is shared by every catalog that has its version.
type expr struct {
	root    *node
	tokens  []token
	columns []ColumnID      // by slot; a generated column stands for those that it reads
	names   map[int]mention // by the offset of a token that names a column or a role
	terms   []term
	cost    int
	hazards []*node // its own calls for which isHazardous holds
	opaque  bool    // it calls a function that only SQLite computes
}

// A mention is what a name in an expr stands for, whatever it is called later.
type mention struct {
	column ColumnID
	role   RoleID
}

// A span is the part of the schema text from one byte offset up to another.
type span struct{ from, to int }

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
	opIs
	opIn      // x, then the list
	opBetween // x, low, high
	opLike
	opGlob
	opAdd
	opSubtract
	opMultiply
	opDivide
	opRemainder
	opBitAnd
	opBitOr
	opConcat
	opPlus // the sign, which takes away a column's affinity
	opCast
	opCollate
	opGenerated // a generated column; its argument is the expression
	opCase      // when, then, ..., else
	opCaseOf    // x, when, then, ..., else
	opCall      // resolve turns it into one of those below
	opFunction
	opCoalesce
	opNullIf
	opLeast
	opGreatest
	opHasRole  // the scope, if there is one
	opIsAuthor // x = author()
)

type node struct {
	op   operator
	at   int
	span span // of -> or ->>, with both operands
	args []*node

	value     op.Value  // opLiteral
	name      string    // opColumn, opCall
	qualifier *token    // opColumn: the table's name before it, if any
	slot      int       // opColumn
	function  *function // opFunction
	pattern   pattern   // opLike, opGlob
	roles     []RoleID  // opHasRole: the role, and those above it

	// These say how the node's value compares with others.
	affinity  affinity
	collation collation
	strength  strength
}

// A strength decides which operand's collation a comparison uses.
type strength uint8

const (
	fromColumn strength = 1 + iota
	fromCollate
)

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
	e := p.expression()
	p.closeExpression()
	return e
}

func (p *parser) expression() *expr {
	first := p.next
	root := p.or()
	e := &expr{root: root, tokens: slices.Clone(p.tokens[first:p.next])}
	e.cost = len(e.tokens)
	checkCost(e.tokens[0].at, e.cost) // before anything recurses down a long chain of operators
	if root.height() > limit.RuleHeight {
		refuse(e.tokens[0].at, "use IN, or split it into several rules", "a rule may chain %d operators", limit.RuleHeight)
	}
	return e
}

// height is how deep SQLite's tree for the node would be.
func (n *node) height() int {
	deepest := 0
	for _, arg := range n.args {
		deepest = max(deepest, arg.height())
	}
	if n.op == opAnd || n.op == opOr {
		return deepest + len(n.args) - 1
	}
	return deepest + 1
}

func checkCost(at, cost int) {
	if cost > limit.RuleCost {
		refuse(at, "shorten them, or move a long list into a table and point at it with a foreign key",
			"a table's rules may have %d tokens and pattern bytes in all", limit.RuleCost)
	}
}

var operatorRefusals = []refusal{
	{"REGEXP", "is not supported", "use GLOB"},
	{"<<", "is not supported in a rule", "multiply"},
	{">>", "is not supported in a rule", "divide"},
}

func (p *parser) closeExpression() {
	p.refuseAny(operatorRefusals)
	p.expect(")")
}

func (p *parser) nested(read func() *node) *node {
	p.nesting++
	if p.nesting > limit.RuleNesting {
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
		case p.acceptAny("NOTNULL", "NOT NULL") != "":
			n = apply(opNot, at, apply(opIsNull, at, n))
		case p.accept("ISNULL"):
			n = apply(opIsNull, at, n)
		case p.accept("IS NOT DISTINCT FROM"):
			n = p.identity(at, n)
		case p.acceptAny("IS NOT", "IS DISTINCT FROM") != "":
			n = apply(opNot, at, p.identity(at, n))
		case p.accept("IS"):
			n = p.identity(at, n)
		case p.accept("NOT"):
			n = apply(opNot, at, p.membership(n))
		case p.sees("IN") || p.sees("BETWEEN") || p.sees("LIKE") || p.sees("GLOB"):
			n = p.membership(n)
		default:
			return n
		}
	}
}

// identity reads what follows "x IS". TRUE and FALSE there ask for x's truth.
func (p *parser) identity(at int, x *node) *node {
	y := p.comparison()
	switch {
	case y.op == opLiteral && isNull(y.value):
		return apply(opIsNull, at, x)
	case y.op == opLiteral && y.name == truthName:
		x = apply(opNot, at, apply(opNot, at, x))
	}
	return apply(opIs, at, x, y)
}

// truthName marks the literals TRUE and FALSE.
const truthName = "truth"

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
		n := apply(opLike, at, x, p.comparison())
		if p.accept("ESCAPE") {
			n.args = append(n.args, p.comparison())
		}
		return n
	case p.accept("GLOB"):
		return apply(opGlob, at, x, p.comparison())
	}
	p.unexpected("write IN, BETWEEN, LIKE or GLOB here; for NULL, write IS NOT NULL")
	return nil
}

var (
	comparisons = map[string]operator{"<": opLess, "<=": opLessOrEqual, ">": opGreater, ">=": opGreaterOrEqual}
	bitwise     = map[string]operator{"&": opBitAnd, "|": opBitOr}
	sums        = map[string]operator{"+": opAdd, "-": opSubtract}
	products    = map[string]operator{"*": opMultiply, "/": opDivide, "%": opRemainder}
)

func (p *parser) comparison() *node { return p.binary(comparisons, p.bits) }
func (p *parser) bits() *node       { return p.binary(bitwise, p.sum) }
func (p *parser) sum() *node        { return p.binary(sums, p.product) }
func (p *parser) product() *node    { return p.binary(products, p.joined) }

// joined reads the operators ||, -> and ->>. The last two are calls.
func (p *parser) joined() *node {
	from := p.peek().at
	for n := p.collated(); ; {
		at := p.peek().at
		switch name := p.acceptAny("||", "->", "->>"); name {
		case "":
			return n
		case "||":
			n = apply(opConcat, at, n, p.collated())
		default:
			n = &node{op: opCall, at: at, name: name, args: []*node{n, p.collated()}}
			n.span = span{from, p.peek().at}
		}
	}
}

func (p *parser) collated() *node {
	n := p.signed()
	for p.accept("COLLATE") {
		n = &node{op: opCollate, at: n.at, args: []*node{n}, collation: p.collation(), strength: fromCollate}
	}
	return n
}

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
	switch at := p.peek().at; {
	case p.accept("-"):
		return apply(opSubtract, at, &node{at: at, value: op.Int(0)}, p.nested(p.signed))
	case p.accept("+"):
		return apply(opPlus, at, p.nested(p.signed))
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
	if p.accept("CAST (") {
		return p.cast(at)
	}
	name := p.name("column")
	if p.accept(".") {
		column := p.name("column")
		return &node{op: opColumn, at: column.at, name: column.text, qualifier: &name}
	}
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

func (p *parser) cast(at int) *node {
	n := apply(opCast, at, p.nested(p.or))
	p.expect("AS")
	name := p.acceptAny("INTEGER", "INT", "REAL", "NUMERIC", "TEXT", "BLOB")
	if name == "" {
		p.unexpected("write INTEGER, REAL, NUMERIC, TEXT or BLOB here")
	}
	n.affinity = affinityOf(name)
	p.expect(")")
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
		n.value, n.name = op.Int(1), truthName
	case p.accept("FALSE"):
		n.value, n.name = op.Int(0), truthName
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
	if strings.Contains(fold(digits), "x") {
		i, err := strconv.ParseInt(digits, 0, 64)
		if err != nil {
			refuse(at, "write it in decimal", "this number is too large")
		}
		return op.Int(i)
	}
	f, err := strconv.ParseFloat(digits, 64)
	if err != nil || len(digits) > limit.NumberBytes {
		refuse(at, "use a smaller one", "this number is too large or too long")
	}
	if i, err := strconv.ParseInt(digits, 10, 64); err == nil {
		return op.Int(i)
	}
	return op.Real(f)
}
