package sandbox

import (
	"slices"
	"strconv"
	"strings"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// withLiteralsBound turns the values of a plain write of one row into parameters. A script has one such statement
// for each row, and compiling takes twice as long as running. Any other statement comes back as it is.
func withLiteralsBound(c *schema.Catalog, st Statement) Statement {
	if len(st.Params)+len(st.Named) > 0 || len(st.SQL) > limit.CachedSQLBytes || !firstToken(st.SQL).is("INSERT", "REPLACE", "UPDATE", "DELETE") {
		return st
	}
	all := slices.AppendSeq(make([]token, 0, 32), tokens(st.SQL))
	if all[len(all)-1].is(";") {
		all = all[:len(all)-1]
	}
	values := make([]token, 0, 16)
	if all[0].is("UPDATE", "DELETE") {
		values = appendValuesByKey(values, c, all)
	} else {
		values = appendInserted(values, all)
	}
	bound, sql, copied := st, make([]byte, 0, 256), 0
	for _, t := range values {
		if t.is("NULL") {
			continue
		}
		value, mark := parameterFor(t)
		if mark == "" || t.end() < len(st.SQL) && isWordByte(st.SQL[t.end()]) { // SQLite refuses "1AND".
			return st
		}
		sql, copied = append(append(sql, st.SQL[copied:t.start]...), mark...), t.end()
		bound.Params = append(bound.Params, value)
	}
	if copied > 0 {
		bound.SQL = string(append(sql, st.SQL[copied:]...))
	}
	return bound
}

// appendInserted appends the tokens that stand for the values of "INSERT ... VALUES (1, -2)". It gives nil for any other form.
func appendInserted(values, all []token) []token {
	head, row := cut(all, 0, "VALUES", "SELECT", "WITH", "ON", ";")
	if len(row) < 4 || !row[0].is("VALUES") || len(head) == 0 || len(unwrap(row[1:])) != len(row)-3 {
		return nil
	}
	if slices.ContainsFunc(head, func(t token) bool { return t.is("rank") }) { // See checkFullTextCommand.
		return nil
	}
	for i, t := range row[2 : len(row)-1] {
		switch before, after := row[i+1], row[i+3]; {
		case t.is(",", "-", "NULL"):
		case before.is("(", ",", "-") && after.is(",", ")"):
			values = append(values, t)
		default:
			return nil
		}
	}
	return values
}

// appendValuesByKey is appendInserted for "UPDATE t SET a = 1 WHERE k = 2" and "DELETE FROM t WHERE k = 2".
// The condition must name the whole primary key, since a literal can otherwise decide which index is used.
func appendValuesByKey(values []token, c *schema.Catalog, all []token) []token {
	head, where := cut(all, 0, "WHERE")
	var table *schema.Table
	switch {
	case len(where) == 0:
	case len(head) == 3 && head[0].is("DELETE") && head[1].is("FROM"):
		table = c.Table(head[2].name())
	case len(head) > 3 && head[0].is("UPDATE") && head[2].is("SET"):
		if values = appendEquated(values, head[3:], ",", func(string) {}); values != nil {
			table = c.Table(head[1].name())
		}
	}
	if table == nil {
		return nil
	}
	unnamed := append(make([]int, 0, 8), table.Key...)
	values = appendEquated(values, where[1:], "AND", func(name string) {
		unnamed = slices.DeleteFunc(unnamed, func(column int) bool { return column == table.Column(name) })
	})
	if len(unnamed) > 0 {
		return nil
	}
	return values
}

// appendEquated appends the last token of each term of "a = 1, b = -2", and tells of each name. It gives nil for any other form.
func appendEquated(values, terms []token, separator string, named func(string)) []token {
	for len(terms) >= 3 && terms[0].isName() && terms[1].is("=") {
		named(terms[0].name())
		if terms = terms[2:]; len(terms) > 1 && terms[0].is("-") {
			terms = terms[1:]
		}
		if values = append(values, terms[0]); len(terms) == 1 {
			return values
		}
		if !terms[1].is(separator) {
			break
		}
		terms = terms[2:]
	}
	return nil
}

// parameterFor gives a value and an expression that together mean what a literal does. The mark is "" for any other token.
func parameterFor(t token) (value op.Value, mark string) {
	switch {
	case t.text[0] == '\'' && strings.Count(t.text, "'")%2 == 0 && !strings.Contains(t.text, "\x00"): // An odd number means that it has no end.
		return op.Text(t.name()), "?"
	case !isDigit(t.text[0]) || strings.ContainsAny(t.text, "_xX"):
	case strings.ContainsAny(t.text, ".eE"):
		return op.Text(t.text), "+CAST(? AS REAL)" // SQLite may round the digits otherwise than Go. The plus takes the affinity away.
	default:
		if n, err := strconv.ParseInt(t.text, 10, 64); err == nil {
			return op.Int(n), "?"
		}
	}
	return value, ""
}
