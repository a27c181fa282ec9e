package schema

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A replica computes generated columns and indexes for every row that it shows, whoever wrote it.
// So a stored table has them in a total form, which gives NULL where SQLite's function would
// fail. A writer's copy also has CHECKs with a strict form, which fails just there. Both forms
// call the functions of package total.
const (
	totalCall  = "tidewatch_try"
	strictCall = "tidewatch_must"
	plainCall  = "tidewatch_plain"
	tooLarge   = "tidewatch_too_large"
)

// shortLiteral is the longest text that SQLite is left to search for, or to trim by.
const shortLiteral = 64

// isHazardous reports whether a row can make a call fail, or take more than linear time.
func isHazardous(f *function, args []*node) bool {
	if f.hazard != searches {
		return f.hazard != harmless
	}
	isShort := func(n *node) bool { return n.op == opLiteral && len(n.value.Text()) <= shortLiteral }
	return len(args) == 2 && !slices.ContainsFunc(args, isShort)
}

// isBeyondTotal reports whether package total gives up on a call for which SQLite's own function has that result.
func isBeyondTotal(call *node, args arguments, result op.Value) bool {
	if !isHazardous(call.function, call.args) {
		return false
	}
	if len(result.Text()) > limit.ValueBytes {
		return true
	}
	x, y := args[0], args[1]
	areLong := min(len(x.Text()), len(y.Text())) > limit.ShortSearchBytes
	comparesBytes := call.name == "instr" && x.Type() == op.TypeBlob && y.Type() == op.TypeBlob
	isText := func(v op.Value) bool { return utf8.ValidString(v.Text()) && !strings.Contains(v.Text(), "\x00") }
	return call.function.hazard == searches && areLong && !comparesBytes && !(isText(x) && isText(y))
}

// hazardsOf leaves out those that the table's CHECKs rule out, so that queries can use an index that has them.
func (t *Table) hazardsOf(e *expr) []*node {
	return slices.DeleteFunc(slices.Clone(e.hazards), func(n *node) bool {
		return n.function.hazard == parsesJSON && n.args[0].op == opColumn && t.holdsOnlyJSON(e.columns[n.args[0].slot])
	})
}

// holdsOnlyJSON reports whether a column has CHECK (json_valid(column)).
func (t *Table) holdsOnlyJSON(id ColumnID) bool {
	return slices.ContainsFunc(t.checks, func(each check) bool {
		r := each.rules[0]
		isJSONValid := r.root.op == opFunction && r.root.name == "json_valid" && r.root.args[0].op == opColumn
		return !each.reworded && isJSONValid && r.columns[0] == id
	})
}

// total spells an expression that is stored.
func (s speller) total(e *expr) string {
	if !s.isStored() {
		return s.expr(e)
	}
	return s.through(totalCall, e)
}

// through spells an expression with each hazardous f(x, y), or x f y, as wrapper('f', x, y).
func (s speller) through(wrapper string, e *expr) string {
	symbol := func(text string) token { return token{kind: tokenSymbol, text: text, at: -1} }
	place := func(at int) int {
		i, _ := slices.BinarySearchFunc(e.tokens, at, func(t token, at int) int { return t.at - at })
		return i
	}
	// Each of the expression's tokens becomes a list of tokens.
	lists := make([][]token, len(e.tokens))
	for i, t := range e.tokens {
		lists[i] = []token{t}
	}
	for _, n := range s.table.hazardsOf(e) { // Inner calls come first.
		opening := []token{{kind: tokenWord, text: wrapper, at: -1}, symbol("("), {kind: tokenString, text: n.name, at: -1}, symbol(",")}
		name := place(n.at)
		if !strings.HasPrefix(n.name, "->") {
			lists[name], lists[name+1] = opening, nil
			continue
		}
		first, last := place(n.span.from), place(n.span.to)-1
		lists[name] = []token{symbol(",")}
		lists[first] = append(opening, lists[first]...)
		lists[last] = append(lists[last], symbol(")"))
	}
	return s.tokens(e, slices.Concat(lists...))
}

// generated spells the expression of a generated column.
func (s speller) generated(c *Column) string {
	if !s.isStored() {
		return s.expr(c.generated.expr)
	}
	return s.bounded(c, s.total(c.generated.expr), "NULL")
}

// bounded spells a choice between a generated column's value, and what stands for it if an input is too long.
func (s speller) bounded(c *Column, value, otherwise string) string {
	switch c.inputBytes {
	case 0:
		return value
	case noInput:
		return otherwise
	}
	text := "CASE"
	for _, id := range c.generated.expr.columns {
		text += fmt.Sprintf(" WHEN octet_length(%s) > %d THEN %s", s.name(s.table.anyColumnByID(id).Name), c.inputBytes, otherwise)
	}
	return text + " ELSE " + value + " END"
}

// A Risk is a generated column, or a part of an index, that gives NULL for some rows in place of failing.
type Risk struct {
	ID  [16]byte // the column's or the index's
	SQL string   // an expression that fails for those rows

	inputBytes int
}

// Risks lists those of the table.
func (t *Table) Risks() []Risk { return t.risks(strictCall) }

// ExportRisks is Risks, with expressions that also fail where a plain SQLite would take very long.
func (t *Table) ExportRisks() []Risk { return t.risks(plainCall) }

func (t *Table) risks(wrapper string) []Risk {
	return append(t.columnRisks(wrapper), speller{catalog: t.catalog, table: t, dialect: storedDialect}.indexRisks(wrapper)...)
}

// NewRisks leaves out those that the rows have run already, under an earlier state of the table.
func (t *Table) NewRisks(old *Table) []Risk {
	return slices.DeleteFunc(t.Risks(), func(r Risk) bool {
		c := old.anyColumnByID(r.ID)
		return c != nil && c.inputBytes == r.inputBytes || slices.ContainsFunc(old.Indexes, func(ix Index) bool { return ix.ID == r.ID })
	})
}

// RowsOf spells a query that gives the rows of an earlier state of the table with this one's columns, for Risks to be tried on.
// From names the table, with any condition on its rows. Literal spells a value.
func (t *Table) RowsOf(old *Table, from string, literal func(op.Value) string) string {
	s := speller{catalog: t.catalog, table: t, dialect: storedDialect}
	var list []string
	var waiting []*Column
	for _, c := range t.all {
		if was := old.anyColumnByID(c.ID); was != nil {
			list = append(list, s.name(was.Name)+" AS "+s.name(c.Name))
		} else if c.generated == nil {
			list = append(list, literal(c.Default)+" AS "+s.name(c.Name))
		} else {
			waiting = append(waiting, c)
		}
	}
	query := "SELECT " + strings.Join(list, ", ") + " FROM " + from
	for len(waiting) > 0 { // Each round adds the new generated columns that read none that is still missing.
		isMissing := func(id ColumnID) bool { return slices.Contains(waiting, t.anyColumnByID(id)) }
		var later []*Column
		list = []string{"*"}
		for _, c := range waiting {
			if slices.ContainsFunc(c.generated.expr.named(), isMissing) {
				later = append(later, c)
			} else {
				list = append(list, s.generated(c)+" AS "+s.name(c.Name))
			}
		}
		query, waiting = "SELECT "+strings.Join(list, ", ")+" FROM ("+query+")", later
	}
	return query
}

func (t *Table) columnRisks(wrapper string) (risks []Risk) {
	s := speller{catalog: t.catalog, table: t, dialect: storedDialect}
	for _, c := range t.all {
		if c.generated == nil || c.inputBytes == 0 && len(t.hazardsOf(c.generated.expr)) == 0 {
			continue
		}
		message := fmt.Sprintf("%s.%s could grow too large, so each value that it is computed from may have %d bytes", t.Name, c.Name, max(c.inputBytes, 0))
		failure := tooLarge + "(" + quote(message, "'") + ")"
		risks = append(risks, Risk{c.ID, s.bounded(c, s.through(wrapper, c.generated.expr), failure), c.inputBytes})
	}
	return risks
}

func (s speller) indexRisks(wrapper string) (risks []Risk) {
	for _, ix := range s.tableIndexes() {
		for _, e := range ix.exprs() {
			if len(s.table.hazardsOf(e)) == 0 {
				continue
			}
			sql := s.through(wrapper, e)
			if ix.where != nil && e != ix.where {
				sql = "CASE WHEN " + s.total(ix.where) + " THEN " + sql + " END"
			}
			risks = append(risks, Risk{ID: ix.ID, SQL: sql})
		}
	}
	return risks
}

// failWith spells CHECKs that make a writer fail where some risks do.
func failWith(risks []Risk) (lines []string) {
	for _, r := range risks {
		lines = append(lines, "CHECK (typeof("+r.SQL+") <> '')")
	}
	return lines
}
