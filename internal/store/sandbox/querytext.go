package sandbox

import (
	"slices"
	"strings"
)

// This file takes apart the text of a query, as far as amounts.go needs that. SQLite has accepted the query.

// A scope is the tables that one query reads, each under every name that may qualify its columns.
type scope []namedTable

type namedTable struct {
	alias string // in lower case
	table string
}

// scopeOf is for a query without its subqueries. It takes any word that follows a table for an alias.
func scopeOf(e []token) (tables scope) {
	names := tableNames(e)
	for i, t := range e {
		if !slices.Contains(names, t.name()) {
			continue
		}
		tables = append(tables, namedTable{strings.ToLower(t.name()), t.name()})
		if i+2 < len(e) && e[i+1].is("AS") {
			i++
		}
		if i+1 < len(e) && e[i+1].isName() {
			tables = append(tables, namedTable{strings.ToLower(e[i+1].name()), t.name()})
		}
	}
	return tables
}

// qualifierAt gives the name that qualifies a token, in lower case, or "".
func qualifierAt(e []token, i int) string {
	if i < 2 || !e[i-1].is(".") {
		return ""
	}
	return strings.ToLower(e[i-2].name())
}

// splitSubqueries leaves a 0 in the place of each subquery.
func splitSubqueries(e []token) (own []token, subqueries [][]token) {
	for len(e) > 0 {
		if !isSubquery(e) {
			own, e = append(own, e[0]), e[1:]
			continue
		}
		inside, rest := cut(e[1:], e[0].depth, ")")
		own, subqueries = append(own, token{text: "0", depth: e[0].depth}), append(subqueries, inside)
		e = rest[min(1, len(rest)):]
	}
	return own, subqueries
}

// withoutConditions drops each WHERE and each ON, at any depth.
func withoutConditions(e []token) (kept []token) {
	for len(e) > 0 {
		first := e[0]
		if e = e[1:]; !first.is("WHERE", "ON") {
			kept = append(kept, first)
			continue
		}
		for len(e) > 0 && (e[0].depth > first.depth || e[0].depth == first.depth && !e[0].is(",", "JOIN", "UNION", "INTERSECT", "EXCEPT")) {
			e = e[1:]
		}
	}
	return kept
}

// hasStar reports whether some tokens select all the columns of a table.
func hasStar(e []token) bool {
	for i := 1; i < len(e); i++ {
		if e[i].is("*") && e[i-1].is("SELECT", "DISTINCT", "ALL", ",", ".") {
			return true
		}
	}
	return false
}

// sumBounds lists what ends a sum within one pair of parentheses.
var sumBounds = append(strings.Fields("SELECT DISTINCT FROM WHERE SET AS ON CASE WHEN THEN ELSE END ;"), looserThanSum...)

// markDifferences marks, by their offsets, the tokens of each two terms of a sum that have opposite signs, and differ only in
// that one says new where the other says old. What the trigger's row held then cancels out, as in new.n - old.n.
func markDifferences(e []token, marked map[int]bool) {
	for i, t := range e {
		if t.is("(") && t.depth == e[0].depth {
			inside, _ := cut(e[i+1:], t.depth, ")")
			markDifferences(inside, marked)
		}
	}
	for len(e) > 0 {
		sum, rest := cut(e, e[0].depth, sumBounds...)
		e = rest[min(1, len(rest)):]
		terms := splitSum(sum)
		if first := terms[0].tokens; len(first) > 1 && first[0].is("+", "-") {
			terms[0] = term{first[1:], first[0].is("-")}
		}
		for _, a := range terms {
			for _, b := range terms {
				if !a.negative && b.negative && areMirrored(a.tokens, b.tokens) && !marked[a.tokens[0].start] && !marked[b.tokens[0].start] {
					for _, t := range slices.Concat(a.tokens, b.tokens) {
						marked[t.start] = true
					}
				}
			}
		}
	}
}

func areMirrored(a, b []token) bool {
	opposite := map[string]string{"new": "old", "old": "new"}
	return len(a) > 0 && slices.EqualFunc(a, b, func(x, y token) bool {
		if other, isRow := opposite[strings.ToLower(x.name())]; isRow {
			return strings.EqualFold(y.name(), other)
		}
		return strings.EqualFold(x.name(), y.name())
	})
}

// resultColumns gives, for each column of a query, the tokens that its value may come from.
func resultColumns(query []token, columns int) [][]token {
	whole := slices.Repeat([][]token{query}, columns)
	if _, compound := cut(query, 0, "UNION", "INTERSECT", "EXCEPT"); compound != nil || len(query) < 2 {
		return whole
	}
	var rows [][][]token
	var from []token
	switch {
	case query[0].is("VALUES"):
		for _, row := range list(query[1:], 0) {
			rows = append(rows, list(unwrap(row), 1))
		}
	case query[0].is("SELECT") && !hasStar(query):
		var items []token
		items, from = cut(query[1:], 0, "FROM", "WHERE")
		rows = append(rows, list(items, 0))
	default:
		return whole
	}
	values := make([][]token, columns)
	for _, row := range rows {
		if len(row) != columns {
			return whole
		}
		for i := range values {
			values[i] = slices.Concat(values[i], row[i], from)
		}
	}
	return values
}
