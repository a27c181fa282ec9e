package sandbox

import (
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/schema"
)

// These refuse the writes that would not mean here what they mean in SQLite.

// checkFullTextCommand refuses to set an index's rank. Other writes to an index do nothing, which changes no answer.
func (w *write) checkFullTextCommand() error {
	tunes := func(t token) bool {
		return t.is("'automerge'", "'crisismerge'", "'deletemerge'", "'usermerge'", "'merge'", "'pgsz'", "'hashsize'", "'secure-delete'", "'integrity-check'")
	}
	if hasName(w.columns, w.table) && hasName(w.columns, "rank") && !slices.ContainsFunc(w.source, tunes) {
		return fmt.Errorf("%w: the full-text index %s keeps no settings; to weigh its columns, use ORDER BY bm25(%[2]s, ...)", ErrSyntax, w.table)
	}
	return nil
}

// checkRewritable refuses a write whose meaning withKeys cannot keep.
func (w *write) checkRewritable(t *schema.Table) error {
	mayIgnore := w.mayIgnore || t.HasKeyConflictClause()
	for _, a := range w.assignments {
		if a.sharesValue && mayIgnore && !w.inserts && slices.Contains(t.NullableKey(), t.Column(a.column)) {
			return fmt.Errorf("%w: with a conflict clause, the key column %s needs an assignment of its own", ErrSyntax, a.column)
		}
	}
	isWrapped := w.inserts && len(w.source) > 0 && (t.GeneratesKey || (mayIgnore || w.trigger != nil) && len(t.NullableKey()) > 0)
	if !isWrapped || len(w.clauses) == 0 || w.listedRows() != nil {
		return nil
	}
	source := w.text(w.source)
	upsert := slices.Collect(tokens(w.sql[w.source[len(w.source)-1].end():]))
	if column := embeddedInJSON(upsert); column != "" && (containsFold(source, "json") || strings.Contains(source, "->")) {
		return fmt.Errorf("%w: after INSERT ... SELECT, excluded.%s is not known to be JSON; write json(excluded.%[2]s) to nest it, or excluded.%[2]s || '' for a string, or + 0 for a number", ErrSyntax, column)
	}
	return nil
}

// embeddedInJSON finds a column of excluded that may reach a function which nests JSON, and quotes any other text.
// Only an operator or another JSON function is trusted to make a new value on the way.
func embeddedInJSON(ts []token) (column string) {
	type call struct {
		name     string
		argument int
	}
	var calls []call
	embeds := func() bool {
		for _, c := range slices.Backward(calls) {
			switch strings.Replace(strings.ToLower(c.name), "jsonb_", "json_", 1) {
			case "json_array", "json_object", "json_quote", "json_group_array", "json_group_object":
				return true
			case "json_insert", "json_replace", "json_set", "json_array_insert":
				return c.argument > 0
			}
			if containsFold(c.name, "json") {
				return false
			}
		}
		return false
	}
	for i, t := range ts {
		switch {
		case t.is("(") && i > 0:
			calls = append(calls, call{name: ts[i-1].name()})
		case len(calls) == 0:
		case t.is(")"):
			calls = calls[:len(calls)-1]
		case t.is(","):
			calls[len(calls)-1].argument++
		case strings.EqualFold(t.name(), "excluded") && i+3 < len(ts) && !strings.ContainsAny(ts[i-1].text[:1], "|-*/%<>=") && !strings.ContainsAny(ts[i+3].text[:1], "|+-*/%<>=!") && embeds():
			return ts[i+2].text
		}
	}
	return ""
}
