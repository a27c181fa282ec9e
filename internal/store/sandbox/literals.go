package sandbox

import (
	"slices"
	"strconv"
	"strings"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// withLiteralsBound turns the values of "INSERT ... VALUES (1, 'a')" into parameters. A dump has one such statement
// for each row, and compiling takes twice as long as running. Any other statement comes back as it is.
func withLiteralsBound(st Statement) Statement {
	if len(st.Params)+len(st.Named) > 0 || len(st.SQL) > limit.CachedSQLBytes || !firstToken(st.SQL).is("INSERT", "REPLACE") {
		return st
	}
	head, row := cut(slices.AppendSeq(make([]token, 0, 32), tokens(st.SQL)), 0, "VALUES", "SELECT", "WITH", "ON", ";")
	if len(row) > 0 && row[len(row)-1].is(";") {
		row = row[:len(row)-1]
	}
	if len(row) < 4 || !row[0].is("VALUES") || len(head) == 0 || len(unwrap(row[1:])) != len(row)-3 {
		return st
	}
	if slices.ContainsFunc(head, func(t token) bool { return t.is("rank") }) { // See checkFullTextCommand.
		return st
	}
	bound, sql, copied := st, make([]byte, 0, 256), 0
	for i, t := range row[2 : len(row)-1] {
		before, after := row[i+1], row[i+3]
		if t.is(",", "-", "NULL") {
			continue
		}
		value, mark := parameterFor(t)
		if mark == "" || !before.is("(", ",", "-") || !after.is(",", ")") {
			return st
		}
		sql, copied = append(append(sql, st.SQL[copied:t.start]...), mark...), t.end()
		bound.Params = append(bound.Params, value)
	}
	bound.SQL = string(append(sql, st.SQL[copied:]...))
	return bound
}

// parameterFor gives a value and an expression that together mean what a literal does. The mark is "" for any other token.
func parameterFor(t token) (value op.Value, mark string) {
	switch {
	case t.text[0] == '\'' && !strings.Contains(t.text, "\x00"):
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
