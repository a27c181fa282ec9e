package sandbox

import (
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/schema"
)

// A setKind is what a statement's SET clause does to a column.
type setKind uint8

const (
	untouched setKind = iota
	assigned          // for a counter, a recount
	added
	carried // the column is written only because another of its cell is
)

// noteSets records in sets, by column, what a write's SET clauses do to a table.
func (c *conn) noteSets(sets []setKind, w *write, t *schema.Table) error {
	for _, a := range w.assignments {
		n := t.Column(a.column)
		if n < 0 {
			continue // the key, as rowid
		}
		kind := assigned
		if t.Columns[n].Counter {
			kind = counterUse{c, w, t, n}.classify(a.value)
		}
		name := t.Columns[n].Name
		if kind == untouched {
			return fmt.Errorf("%w: %s.%s is a COUNTER, and it is not plain whether %.80q adds to it or recounts it; "+
				"write %[3]s = %[3]s + x or %[3]s = %[3]s - x to add, with any condition in WHERE, or a value that does not read %[3]s to recount",
				ErrSyntax, t.Name, name, w.text(a.value))
		}
		if sets[n] != untouched && sets[n] != kind {
			return fmt.Errorf("%w: one statement may both add to the COUNTER %s.%s and recount it; use two statements", ErrSyntax, t.Name, name)
		}
		sets[n] = kind
	}
	return nil
}

// A counterUse is a counter that a write sets.
type counterUse struct {
	conn   *conn
	write  *write
	table  *schema.Table
	column int
}

// classify says whether an expression adds to the counter or recounts it. It returns
// untouched for one that depends on the counter in any other way, such as
// max(0, n - 1): on two devices, neither meaning would give what its author expects.
func (u counterUse) classify(e []token) setKind {
	own, others := u.reads(e)
	switch {
	case own && u.isAddition(e):
		return added
	case own || others:
		return untouched
	}
	return assigned
}

// isAddition reports whether an expression that reads the counter is the counter, plus
// or minus terms that do not read it.
func (u counterUse) isAddition(e []token) bool {
	if isSubquery(e) && len(unwrap(e)) < len(e) {
		return false
	}
	if inner := unwrap(e); len(inner) < len(e) {
		return u.isAddition(inner)
	}
	terms := splitSum(e)
	if len(terms) == 1 {
		e = withoutFallback(e)
		return isColumn(e) && u.table.Column(e[len(e)-1].name()) == u.column
	}
	terms = slices.DeleteFunc(terms, func(t term) bool {
		own, _ := u.reads(t.tokens)
		return !own
	})
	return len(terms) == 1 && !terms[0].negative && u.isAddition(terms[0].tokens)
}

// reads reports whether an expression reads the counter of the row being updated, and
// whether it reads that column by another way, such as a subquery or a join.
//
// What a name means depends on aliases, subqueries and joins, so SQLite is asked: the
// expression is compiled against a row that lacks the counter.
func (u counterUse) reads(e []token) (own, others bool) {
	if !slices.ContainsFunc(e, token.isName) {
		return false, false
	}
	c, t, w := u.conn, u.table, u.write
	var rest []string
	for n, column := range t.Columns {
		if n != u.column {
			rest = append(rest, "NULL AS "+Quote(column.Name))
		}
	}
	for _, name := range schema.RowIDNames {
		if t.Column(name) < 0 {
			rest = append(rest, "NULL AS "+name)
		}
	}
	// A generated column may be computed from the counter. Those that are not may be read.
	for _, name := range t.GeneratedApartFrom(u.column) {
		rest = append(rest, "NULL AS "+Quote(name))
	}
	from := ""
	if len(w.from) > 0 {
		from = ", " + w.text(w.from)
	}
	// Comparing the expression with itself lets it be a row of several values.
	probe := fmt.Sprintf("%s SELECT (%[2]s) IS (%[2]s) FROM (SELECT %s) AS %s%s",
		w.with, u.spell(e), strings.Join(rest, ", "), Quote(w.alias), from)
	c.onRead = func(table, column string) {
		others = others || table == t.Name && column == t.Columns[u.column].Name
	}
	defer func() { c.onRead = nil }()
	own = !c.compiles(probe)
	for i := 0; w.trigger != nil && i+2 < len(e); i++ {
		isOwnRow := e[i].is("new", "old") && c.scratch.catalog.Target(w.trigger) == t.Name
		others = others || isOwnRow && t.Column(e[i+2].name()) == u.column
	}
	return own, others
}

// spell gives the text of an expression without "main.", and with NULL for an upsert's
// excluded.column and a trigger's new.column and old.column.
func (u counterUse) spell(e []token) string {
	var b strings.Builder
	at := e[0].start
	for i := 0; i+2 < len(e); i++ {
		switch qualifier := strings.ToLower(e[i].name()); {
		case !e[i+1].is("."):
		case qualifier == "excluded" && u.write.inserts, (qualifier == "new" || qualifier == "old") && u.write.trigger != nil:
			b.WriteString(u.write.sql[at:e[i].start] + " NULL ")
			at = e[i+2].end()
		case qualifier == "main" && i+3 < len(e) && e[i+3].is("."):
			b.WriteString(u.write.sql[at:e[i].start] + " ")
			at = e[i+1].end()
		}
	}
	return b.String() + u.write.sql[at:e[len(e)-1].end()]
}

// A term is one operand of a sum.
type term struct {
	tokens   []token
	negative bool
}

// looserThanSum lists the operators that bind less tightly than + and -.
var looserThanSum = strings.Fields("& | < > = ! , AND OR NOT IS IN LIKE GLOB MATCH REGEXP BETWEEN ISNULL NOTNULL")

// splitSum splits an expression at its outermost + and -. It gives a single term if the
// outermost operator is another.
func splitSum(e []token) []term {
	terms := []term{{}}
	cases := 0 // how many CASEs are open
	for i, t := range e {
		outermost := t.depth == e[0].depth && cases == 0
		isSign := i == 0 || e[i-1].is("+", "-", "*", "/", "%", "~", "||", "->", "->>")
		switch {
		case outermost && t.is(looserThanSum...):
			return []term{{tokens: e}}
		case outermost && t.is("+", "-") && !isSign:
			terms = append(terms, term{negative: t.is("-")})
			continue
		case t.is("CASE"):
			cases++
		case t.is("END") && cases > 0:
			cases--
		}
		last := &terms[len(terms)-1]
		last.tokens = append(last.tokens, t)
	}
	return terms
}

// withoutFallback turns coalesce(n, 0) into n. A counter is never NULL.
func withoutFallback(e []token) []token {
	if len(e) == 0 || !e[0].is("coalesce", "ifnull") {
		return e
	}
	arguments := list(unwrap(e[1:]), e[0].depth+1)
	isLiteral := len(arguments) == 2 && len(arguments[1]) == 1 && !arguments[1][0].isName()
	if !isLiteral {
		return e
	}
	return arguments[0]
}

// isColumn reports whether an expression is a name, qualified or not.
func isColumn(e []token) bool {
	for i, t := range e {
		if t.is(".") != (i%2 == 1) {
			return false
		}
	}
	return len(e)%2 == 1
}
