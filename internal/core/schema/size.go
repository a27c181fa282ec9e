package schema

import (
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// SQLite holds in memory, all at once, every value that it computes for a row's generated columns and
// indexes. A few nested calls of replace, or many copies of one long text, would exhaust it. So the
// most that each expression can take is worked out from the schema alone, and held within a budget.
// Few schemas come near one. Nothing here decides what is valid, and only a Filter makes it bear on which rows show.

const (
	// smallValue is more than the text of any number.
	smallValue = 32
	// noInput is the inputBytes of a column that is too large whatever it is computed from. It is always NULL.
	noInput = -1
	// endless is more than any budget, and keeps sizes from overflowing.
	endless = 1 << 40
)

// boundSizes sets each generated column's inputBytes, and marks the indexes that are oversized.
func (t *Table) boundSizes() {
	t.boundGenerated()
	left := int64(limit.IndexedRowBytes)
	for _, unique := range []bool{true, false} { // Writers need the unique ones.
		for i := range t.Indexes {
			ix := &t.Indexes[i]
			if ix.unique != unique {
				continue
			}
			weight := t.indexWeight(ix)
			ix.oversized = weight > min(left, limit.ComputedBytes)
			if !ix.oversized {
				left -= weight
			}
		}
	}
}

func (t *Table) indexWeight(ix *Index) (weight int64) {
	for _, e := range ix.exprs() {
		weight += t.weight(e, limit.ValueBytes, true)
	}
	return weight
}

// boundGenerated shares out the budget of the generated columns. Those that a CHECK rests on come
// first, since the CHECK might not hold of a NULL.
func (t *Table) boundGenerated() {
	checked := t.checkedColumns()
	others := slices.DeleteFunc(slices.Clone(t.all), func(c *Column) bool { return c.generated == nil || slices.Contains(checked, c) })
	left := t.shareOut(checked, limit.GeneratedRowBytes)
	t.shareOut(others, left)
}

// checkedColumns lists the generated columns that a CHECK or a NOT NULL reads, directly or through others.
func (t *Table) checkedColumns() (columns []*Column) {
	var add func(*expr)
	add = func(e *expr) {
		for _, id := range e.named() {
			if c := t.anyColumnByID(id); c != nil && c.generated != nil && !slices.Contains(columns, c) {
				columns = append(columns, c)
				add(c.generated.expr)
			}
		}
	}
	for _, each := range t.checks {
		add(each.latest().expr)
	}
	return columns
}

// shareOut gives generated columns equal shares of a budget, and bounds the inputs of those that need more.
func (t *Table) shareOut(columns []*Column, budget int64) (left int64) {
	weightOf := func(c *Column, input int) int64 { return t.weight(c.generated.expr, input, c.generated.stored) }
	weights := make([]int64, len(columns))
	for i, c := range columns {
		weights[i] = weightOf(c, limit.ValueBytes)
	}
	share := int64(limit.ComputedBytes)
	for sumUpTo(weights, share) > budget {
		share /= 2
	}
	for i, c := range columns {
		c.inputBytes = 0
		if weights[i] <= share {
			continue
		}
		c.inputBytes = limit.ValueBytes
		for c.inputBytes >= smallValue && weightOf(c, c.inputBytes) > share {
			c.inputBytes /= 2
		}
		if c.inputBytes < smallValue {
			c.inputBytes = noInput
		}
	}
	return budget - sumUpTo(weights, share)
}

// sumUpTo adds up numbers, counting none for more than most.
func sumUpTo(numbers []int64, most int64) (sum int64) {
	for _, n := range numbers {
		sum += min(n, most)
	}
	return sum
}

// Oversized names a generated column or an index of the table that a replica cannot compute for every row though it should, or returns "".
func (t *Table) Oversized() string {
	if c := t.findColumn(func(c *Column) bool { return c.inputBytes == noInput }); c != nil {
		return "the generated column " + c.Name
	}
	for _, c := range t.checkedColumns() {
		if c.inputBytes != 0 {
			return "the generated column " + c.Name + ", which is NOT NULL or in a CHECK,"
		}
	}
	for _, ix := range t.Indexes {
		if ix.oversized {
			return strings.TrimSuffix("the index "+ix.Name, " ")
		}
	}
	return ""
}

// weight is the most memory that an expression takes, if no column's value has more than input
// bytes. A result that is stored is also copied into a record.
func (t *Table) weight(e *expr, input int, stored bool) int64 {
	s := sizer{input: int64(input)}
	for _, id := range e.columns {
		s.columns = append(s.columns, t.longestValue(id))
	}
	result := s.size(e.root)
	if stored {
		return s.total + result
	}
	return max(s.total, result)
}

func (t *Table) longestValue(id ColumnID) int64 {
	number := t.ColumnByID(id)
	switch c := t.Columns[number]; {
	case c.Type == op.TypeInt || c.Type == op.TypeReal:
		return smallValue
	case t.inKey(number):
		return limit.KeyBytes
	}
	return limit.ValueBytes
}

// A sizer works out how long the values in one expression can be.
type sizer struct {
	columns []int64 // by slot
	input   int64
	total   int64 // of the values that the expression makes
}

func (s *sizer) size(n *node) int64 {
	switch n.op {
	case opLiteral:
		return max(int64(len(n.value.Text())), smallValue)
	case opColumn:
		return min(s.columns[n.slot], s.input)
	}
	sizes := make([]int64, len(n.args))
	for i, arg := range n.args {
		sizes[i] = s.size(arg)
	}
	size := min(max(resultSize(n, sizes), smallValue), endless)
	if n.op != opPlus && n.op != opCollate && n.op != opGenerated {
		s.total += size
	}
	if isCall := n.name != "" && n.op != opCase && n.op != opCoalesce; isCall && len(sizes) > 1 {
		s.total += sumUpTo(sizes[1:], limit.ValueBytes) // Each argument has a register of its own.
	}
	return size
}

// resultSize bounds the length of a node's value, given those of its operands.
func resultSize(n *node, sizes []int64) int64 {
	switch n.op {
	case opConcat:
		return sumUpTo(sizes, endless)
	case opPlus, opCollate, opGenerated, opCast, opCase, opCaseOf, opCoalesce, opNullIf, opLeast, opGreatest:
		return slices.Max(sizes)
	case opCall, opFunction:
		return callSize(n, sizes)
	}
	return smallValue
}

func callSize(n *node, sizes []int64) int64 {
	const (
		escaped   = 6  // the most bytes that one takes in JSON or in quotes
		formatted = 16 // the most bytes that one of a format becomes
	)
	switch n.name {
	case "lower", "upper", "trim", "ltrim", "rtrim", "substr", "substring":
		return sizes[0]
	case "replace":
		old, replacement := len(n.args[1].value.Text()), len(n.args[2].value.Text())
		return max(sizes[0], sizes[0]*int64(replacement)/int64(max(old, 1)))
	case "hex", "quote":
		return 2*sizes[0] + smallValue
	case "concat":
		return sumUpTo(sizes, endless)
	case "concat_ws":
		return sumUpTo(sizes, endless) + sizes[0]*int64(len(sizes))
	case "json_extract", "->", "->>":
		return min(escaped*sizes[0], limit.ValueBytes) // A longer result is a failure.
	case "strftime":
		return formatted * sizes[0]
	}
	return smallValue
}
