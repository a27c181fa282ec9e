package sandbox

import (
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/schema"
)

// findAdditions marks the counters whose SET expression reads that same counter
// of the row being updated.
//
// Whether a name means that row depends on aliases, subqueries and joins, so
// SQLite is asked: an expression reads the counter if it fails to compile
// against a table that lacks it.
func (c *conn) findAdditions(p *plan, sql string) {
	var u *update
	for n, column := range p.table.Columns {
		if !column.Counter || p.sets[n] == untouched {
			continue
		}
		if u == nil {
			u = parseUpdate(sql, p.table)
		}
		e := u.values[n]
		mentions := slices.ContainsFunc(e, func(t token) bool { return strings.EqualFold(t.name(), column.Name) })
		if mentions && !c.compiles(u.without(n, e)) {
			p.sets[n] = added
		}
	}
}

// An update is the parts of an UPDATE, or of an upsert, that give the names in
// its SET clause their meaning.
type update struct {
	sql    string
	table  *schema.Table
	with   string // all before the verb
	alias  string
	from   string
	upsert bool
	values map[int][]token // the expression for each column
}

// parseUpdate takes apart a statement that SQLite has accepted.
func parseUpdate(sql string, t *schema.Table) *update {
	u := &update{sql: sql, table: t, alias: Quote(t.Name), values: map[int][]token{}}
	all := slices.Collect(tokens(sql))
	_, rest := cut(all, 0, "UPDATE", "INSERT", "INTO")
	if len(rest) == 0 {
		return u
	}
	verb := len(all) - len(rest)
	if rest[0].is("INTO") && verb > 0 {
		verb-- // REPLACE, which is not reserved
	}
	u.with, u.upsert = sql[firstToken(sql).start:all[verb].start], !rest[0].is("UPDATE")

	target, _ := cut(rest, 0, "SET", "(", "SELECT", "VALUES", "WITH")
	if _, as := cut(target, 0, "AS"); len(as) > 1 {
		u.alias = Quote(as[1].name())
	}
	// With only one key to conflict on, only an upsert's first SET can run.
	if _, rest = cut(rest, 0, "SET"); len(rest) == 0 {
		return u
	}
	sets, rest := cut(rest[1:], 0, "FROM", "WHERE", "RETURNING", "ON", ";")
	if len(rest) > 0 && rest[0].is("FROM") {
		from, _ := cut(rest[1:], 0, "WHERE", "RETURNING", ";")
		u.from = ", " + u.spell(from)
	}
	for _, set := range list(sets, 0) {
		u.assign(set)
	}
	return u
}

// assign notes "a = x", "(a, b) = (x, y)" or "(a, b) = (SELECT ...)".
func (u *update) assign(set []token) {
	left, right := cut(set, 0, "=")
	for len(right) > 0 && right[0].is("=") {
		right = right[1:]
	}
	names, values := list(inside(left), 1), list(inside(right), 1)
	if len(names) < 2 || len(values) != len(names) || right[1].is("SELECT", "WITH", "VALUES") {
		values = slices.Repeat([][]token{right}, len(names))
	}
	for i, name := range names {
		if len(name) > 0 {
			u.values[u.table.Column(name[0].name())] = values[i]
		}
	}
}

// without is a query that has an expression among the same names as in the
// statement, but for one column of the updated row.
func (u *update) without(column int, e []token) string {
	var others []int
	for n := range u.table.Columns {
		if n != column {
			others = append(others, n)
		}
	}
	value := u.spell(e)
	// Comparing it with itself lets it be a row of several values.
	return fmt.Sprintf("%s SELECT (%s) IS (%s) FROM (SELECT %s FROM main.%s) AS %s%s",
		u.with, value, value, joinColumns(u.table, others, "", ", "), Quote(u.table.Name), u.alias, u.from)
}

// spell gives the text of some tokens, with NULL for an upsert's excluded.column.
func (u *update) spell(ts []token) string {
	if len(ts) == 0 {
		return ""
	}
	var b strings.Builder
	at := ts[0].start
	for i := 0; i+2 < len(ts); i++ {
		if u.upsert && strings.EqualFold(ts[i].name(), "excluded") && ts[i+1].is(".") {
			b.WriteString(u.sql[at:ts[i].start] + " NULL ")
			i += 2
			at = ts[i].end()
		}
	}
	return b.String() + u.sql[at:ts[len(ts)-1].end()]
}

// cut splits tokens before the first of some words at a depth.
func cut(ts []token, depth int, words ...string) (before, rest []token) {
	for i, t := range ts {
		isOperator := i > 0 && t.is("FROM") && ts[i-1].is("DISTINCT")
		if t.depth == depth && t.is(words...) && !isOperator {
			return ts[:i], ts[i:]
		}
	}
	return ts, nil
}

// list splits tokens at the commas at a depth.
func list(ts []token, depth int) (items [][]token) {
	for {
		item, rest := cut(ts, depth, ",")
		if items = append(items, item); len(rest) == 0 {
			return items
		}
		ts = rest[1:]
	}
}

// inside drops the first and the last token if they are parentheses.
func inside(ts []token) []token {
	if len(ts) > 2 && ts[0].is("(") && ts[len(ts)-1].is(")") {
		return ts[1 : len(ts)-1]
	}
	return ts
}
