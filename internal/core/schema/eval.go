package schema

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A rule is an expr bound to one catalog's numbering. The zero rule is a
// clause that was left out.
type rule struct {
	*expr
	places []place // by slot
}

// A place is where a change has a column's value.
type place struct {
	column int
	key    int // index in the key, or -1
}

func (t *Table) bind(e *expr) rule {
	if e == nil {
		return rule{}
	}
	places := make([]place, len(e.columns))
	for slot, id := range e.columns {
		number := t.ColumnByID(id)
		places[slot] = place{number, slices.Index(t.Key, number)}
	}
	return rule{e, places}
}

// written finds the value that c sets a column to.
func written(c *op.Change, column int) *op.Value {
	low, high := 0, len(c.Sets)
	for low < high {
		switch mid := (low + high) / 2; {
		case c.Sets[mid].Column == column:
			return &c.Sets[mid].Value
		case c.Sets[mid].Column < column:
			low = mid + 1
		default:
			high = mid
		}
	}
	return nil
}

// An evaluator computes expressions over one change, or over one whole row. Its work is
// bounded by the rule's cost times the size of the values.
type evaluator struct {
	change *op.Change
	row    []op.Value // by column, if there is no change
	author op.Key
	held   []Held
	meets  func(Need) bool // if not nil, it is asked for what the held grants lack
	places []place

	// identity is what author() means. A definition sets it as it begins to judge, and sets isNarrowed if only the grants with that identity count.
	identity   op.Key
	isNarrowed bool

	// unknown says that the value just computed rests on a column that the
	// change does not write. Only AND and OR can clear it.
	unknown bool
	// failed says that SQLite would have stopped with an error. The rule is then not met.
	failed bool
	// inGenerated is set while a generated column is computed, whose functions fail wherever it would read NULL.
	inGenerated bool
}

var null op.Value

func boolean(b bool) op.Value {
	if b {
		return op.Int(1)
	}
	return op.Int(0)
}

// isTrue is false for NULL, whose bits, like zero's in either type, are all 0.
func isTrue(v op.Value) bool { return toNumber(v).Int() != 0 }

func isNull(v op.Value) bool { return v.Type() == op.TypeNull }

func (e *evaluator) eval(n *node) op.Value {
	switch n.op {
	case opLiteral:
		return n.value
	case opColumn:
		return e.column(e.places[n.slot])
	case opAnd, opOr:
		return e.logic(n.args, n.op == opOr)
	case opCase, opCaseOf:
		return e.cases(n)
	case opCoalesce:
		return e.coalesce(n.args)
	case opNullIf:
		return e.nullIf(n)
	case opLeast, opGreatest:
		return e.extreme(n)
	case opFunction:
		return e.call(n)
	case opHasRole:
		return boolean(e.hasRole(n))
	case opBetween:
		return e.between(n)
	case opIn:
		return e.in(n)
	case opGenerated:
		return e.generated(n)
	}
	x := e.eval(n.args[0])
	if len(n.args) > 1 {
		return e.binary(n, x, e.eval(n.args[1]))
	}
	switch {
	case n.op == opIsNull:
		return boolean(isNull(x))
	case isNull(x) || n.op == opPlus || n.op == opCollate:
		return x
	case n.op == opCast:
		return n.affinity.cast(x)
	case n.op == opIsAuthor:
		return boolean(x.Type() == op.TypeText && spells(x.Text(), &e.identity))
	}
	return boolean(!isTrue(x))
}

func (e *evaluator) generated(n *node) op.Value {
	outer := e.inGenerated
	e.inGenerated = true
	v := e.eval(n.args[0])
	e.inGenerated = outer
	return n.affinity.store(v)
}

func (e *evaluator) column(p place) op.Value {
	if e.change == nil {
		return e.row[p.column]
	}
	if p.key >= 0 {
		return e.change.Key[p.key]
	}
	if v := written(e.change, p.column); v != nil {
		return *v
	}
	e.unknown = true
	return null
}

// logic is OR if decisive is true, and AND if not. One operand with that value
// settles it, whatever the others are or might be.
func (e *evaluator) logic(args []*node, decisive bool) op.Value {
	before, unknown, result := e.unknown, false, boolean(!decisive)
	for _, arg := range args {
		e.unknown = false
		switch v := e.eval(arg); {
		case e.unknown:
			unknown = true
		case isNull(v):
			result = null
		case isTrue(v) == decisive:
			e.unknown = before
			return boolean(decisive)
		}
	}
	e.unknown = before || unknown
	return result
}

func (e *evaluator) cases(n *node) op.Value {
	args, subject := n.args, null
	if n.op == opCaseOf {
		args, subject = args[1:], e.eval(args[0])
	}
	for ; len(args) > 1; args = args[2:] {
		when := e.eval(args[0])
		if n.op == opCaseOf {
			when = boolean(!isNull(subject) && !isNull(when) && comparisonOf(n.args[0], args[0]).order(subject, when) == 0)
		}
		if isTrue(when) {
			return e.eval(args[1])
		}
	}
	return e.eval(args[0])
}

func (e *evaluator) coalesce(args []*node) op.Value {
	for _, arg := range args {
		if v := e.eval(arg); !isNull(v) {
			return v
		}
	}
	return null
}

func (e *evaluator) call(n *node) op.Value {
	var args arguments
	defined := true
	for i, arg := range n.args {
		args[i] = e.eval(arg)
		defined = defined && !isNull(args[i])
	}
	if !defined && !n.function.takesNull {
		return null
	}
	v, ok := n.function.compute(args)
	e.failed = e.failed || !ok || e.inGenerated && isBeyondTotal(n, args, v)
	return v
}

func (e *evaluator) hasRole(n *node) bool {
	scope := EveryScope
	if len(n.args) > 0 {
		if v := e.eval(n.args[0]); !isNull(v) {
			scope = toText(v)
		}
	}
	for i := range e.held {
		if h := &e.held[i]; (len(n.args) == 0 || covers(h.Scope, scope)) && slices.Contains(n.roles, h.Role) && e.counts(h) {
			return true
		}
	}
	if e.meets == nil {
		return false
	}
	need := Need{Scope: scope}
	if len(n.args) == 0 {
		need = Need{InAnyScope: true}
	}
	if e.isNarrowed {
		need.Identity = e.identity
	}
	for _, need.Role = range n.roles {
		if e.meets(need) {
			return true
		}
	}
	return false
}

// spells reports whether s is k in lowercase hex.
func spells(s string, k *op.Key) bool {
	const digits = "0123456789abcdef"
	if len(s) != 2*len(k) {
		return false
	}
	for i, b := range k {
		if s[2*i] != digits[b>>4] || s[2*i+1] != digits[b&15] {
			return false
		}
	}
	return true
}

// A comparison is how two operands are brought to a common form.
type comparison struct {
	affinity  affinity
	collation collation
}

func comparisonOf(x, y *node) comparison {
	c := comparison{x.affinity.against(y.affinity), x.collation}
	if y.strength > x.strength {
		c.collation = y.collation
	}
	return c
}

// order compares two values, neither NULL.
func (c comparison) order(x, y op.Value) int {
	return compare(c.collation.key(c.affinity.compared(x)), c.collation.key(c.affinity.compared(y)))
}

// byCollation is how a function compares its arguments: by the first collation among them.
func byCollation(args []*node) comparison {
	for _, arg := range args {
		if arg.strength > 0 {
			return comparison{collation: arg.collation}
		}
	}
	return comparison{}
}

func (e *evaluator) nullIf(n *node) op.Value {
	x, y := e.eval(n.args[0]), e.eval(n.args[1])
	if !isNull(x) && !isNull(y) && byCollation(n.args).order(x, y) == 0 {
		return null
	}
	return x
}

// extreme is min() or max(). Of equal values, min() takes the last and max() the first.
func (e *evaluator) extreme(n *node) op.Value {
	best, c := e.eval(n.args[0]), byCollation(n.args)
	for _, arg := range n.args[1:] {
		v := e.eval(arg)
		if !isNull(best) && (isNull(v) || (c.order(best, v) < 0) == (n.op == opGreatest)) {
			best = v
		}
	}
	return best
}

func (e *evaluator) in(n *node) op.Value {
	x := e.eval(n.args[0])
	c := comparison{n.args[0].affinity, n.args[0].collation}
	result := boolean(false)
	for _, item := range n.args[1:] {
		if isNull(x) || isNull(item.value) {
			result = null
		} else if c.order(x, item.value) == 0 {
			return boolean(true)
		}
	}
	return result
}

func (e *evaluator) between(n *node) op.Value {
	x, low, high := e.eval(n.args[0]), e.eval(n.args[1]), e.eval(n.args[2])
	switch {
	case isNull(x):
		return null
	case !isNull(low) && comparisonOf(n.args[0], n.args[1]).order(x, low) < 0:
		return boolean(false)
	case !isNull(high) && comparisonOf(n.args[0], n.args[2]).order(x, high) > 0:
		return boolean(false)
	case isNull(low) || isNull(high):
		return null
	}
	return boolean(true)
}

func (e *evaluator) binary(n *node, x, y op.Value) op.Value {
	switch {
	case n.op == opIs && (isNull(x) || isNull(y)):
		return boolean(x == y)
	case isNull(x) || isNull(y):
		return null
	}
	switch n.op {
	case opLike, opGlob:
		return boolean(x.Type() != op.TypeBlob && n.pattern.matches(toText(x)))
	case opConcat:
		if len(x.Text())+len(y.Text()) > longestResult {
			e.failed = true
			return null
		}
		return op.Text(toText(x) + toText(y))
	case opBitAnd:
		return op.Int(toInt(x) & toInt(y))
	case opBitOr:
		return op.Int(toInt(x) | toInt(y))
	case opRemainder:
		return remainder(x, y)
	case opAdd, opSubtract, opMultiply, opDivide:
		return arithmetic(n.op, toNumber(x), toNumber(y))
	}
	switch order := comparisonOf(n.args[0], n.args[1]).order(x, y); n.op {
	case opNotEqual:
		return boolean(order != 0)
	case opLess:
		return boolean(order < 0)
	case opLessOrEqual:
		return boolean(order <= 0)
	case opGreater:
		return boolean(order > 0)
	case opGreaterOrEqual:
		return boolean(order >= 0)
	default:
		return boolean(order == 0)
	}
}

// compare orders two values, neither NULL: numbers, then TEXT, then BLOB. It is exact:
// an INTEGER is not rounded to meet a REAL.
func compare(x, y op.Value) int {
	switch a, b := x.Type(), y.Type(); {
	case a == op.TypeInt && b == op.TypeInt:
		return cmp.Compare(x.Int(), y.Int())
	case a == op.TypeReal && b == op.TypeReal:
		return cmp.Compare(x.Real(), y.Real())
	case a != b && (!isNumber(x) || !isNumber(y)):
		return cmp.Compare(a, b)
	case a == op.TypeInt:
		return compareMixed(x.Int(), y.Real())
	case a == op.TypeReal:
		return -compareMixed(y.Int(), x.Real())
	}
	return strings.Compare(x.Text(), y.Text())
}

func compareMixed(i int64, f float64) int {
	if f >= 1<<63 {
		return -1
	}
	whole := toInt(op.Real(f))
	return cmp.Or(cmp.Compare(i, whole), cmp.Compare(float64(whole), f))
}

// arithmetic is exact on INTEGERs while the result fits, and otherwise one
// IEEE 754 operation. Each result passes through its bits in an op.Value, so
// no compiler can fuse two operations into one with a single rounding.
func arithmetic(o operator, x, y op.Value) op.Value {
	integers := x.Type() == op.TypeInt && y.Type() == op.TypeInt
	switch {
	case o == opDivide && !isTrue(y):
		return null
	case integers:
		if i, fits := integerArithmetic(o, x.Int(), y.Int()); fits {
			return op.Int(i)
		}
	}
	if f := realArithmetic(o, toReal(x), toReal(y)); !math.IsNaN(f) {
		return op.Real(f)
	}
	return null
}

func remainder(x, y op.Value) op.Value {
	switch {
	case toInt(y) == 0:
		return null
	case toNumber(x).Type() == op.TypeInt && toNumber(y).Type() == op.TypeInt:
		return op.Int(toInt(x) % toInt(y))
	}
	return op.Real(float64(toInt(x) % toInt(y)))
}

func integerArithmetic(o operator, a, b int64) (result int64, fits bool) {
	switch o {
	case opAdd:
		return a + b, (a+b > a) == (b > 0)
	case opSubtract:
		return a - b, (a-b < a) == (b > 0)
	case opMultiply:
		return a * b, b == 0 || a*b/b == a && (a != math.MinInt64 || b != -1)
	}
	return a / b, a != math.MinInt64 || b != -1
}

func realArithmetic(o operator, a, b float64) float64 {
	switch o {
	case opAdd:
		return a + b
	case opSubtract:
		return a - b
	case opMultiply:
		return a * b
	}
	return a / b
}
