package sandbox

import (
	"iter"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// SoleRow finds the one row on which a query's answer depends, if the query plainly has the form
// "SELECT ... FROM table WHERE key = value AND ...", with a test for each column of the primary key.
func SoleRow(c *schema.Catalog, st Statement) (_ merge.RowKey, found bool) {
	all := slices.Collect(tokens(st.SQL))
	t := soleTable(c, all)
	if t == nil || !all[0].is("SELECT") || mayReadMore(all) {
		return merge.RowKey{}, false
	}
	// Such a rowid depends on the view's other rows.
	if t.HasLocalRowID() && slices.ContainsFunc(all, func(word token) bool { return hasName(schema.RowIDNames, word.name()) }) {
		return merge.RowKey{}, false
	}
	key := make([]op.Value, len(t.Key))
	for column, test := range columnTests(t, all) {
		if i := slices.Index(t.Key, column); i >= 0 && len(test) == 2 && test[0].is("=") {
			key[i] = st.valueOf(test[1], all)
		}
	}
	for i, n := range t.Key {
		// Otherwise SQLite may find that another key is equal.
		if key[i].Type() == op.TypeNull || key[i].Type() != t.Columns[n].Type || t.HasCollatedKey() {
			return merge.RowKey{}, false
		}
	}
	return merge.KeyOf(t.ID, key), true
}

// soleTable is the table of a query that has the form "... FROM table WHERE", or nil.
func soleTable(c *schema.Catalog, all []token) *schema.Table {
	_, rest := cut(all, 0, "FROM")
	from, rest := cut(rest, 0, "WHERE")
	hasOnlyAlias := len(from) == 2 || len(from) == 3 || len(from) == 4 && from[2].is("AS")
	if len(rest) == 0 || !hasOnlyAlias {
		return nil
	}
	return c.Table(from[1].name())
}

// columnTests yields the terms of a statement's WHERE that are joined by AND and begin with a column: the column's number, and the rest of the term.
func columnTests(t *schema.Table, all []token) iter.Seq2[int, []token] {
	return func(yield func(int, []token) bool) {
		_, rest := cut(all, 0, "WHERE")
		for where, _ := cut(rest, 0, "GROUP", "HAVING", "WINDOW", "ORDER", "LIMIT", "RETURNING", ";"); len(where) > 0; {
			var test []token
			if test, where = cut(where[1:], 0, "AND"); len(test) > 2 && test[0].isName() && test[1].is(".") {
				test = test[2:]
			}
			if len(test) < 3 || !test[0].isName() || test[0].is("NULL", "CURRENT_DATE", "CURRENT_TIME", "CURRENT_TIMESTAMP") {
				continue
			}
			if column := t.Column(test[0].name()); column >= 0 && !yield(column, test[1:]) {
				return
			}
		}
	}
}

// mayReadMore reports whether a statement may read something besides its FROM, or has an AND that need not hold for each row.
func mayReadMore(all []token) bool {
	for i, t := range all[1:] {
		isOwnFunction := t.is("(") && (containsFold(all[i].text, "tidewatch_") || containsFold(all[i].text, "has_role"))
		isOperator := i > 0 || all[0].is("SELECT") // The second word of a write may begin its conflict clause.
		if isOwnFunction || t.is("SELECT") || all[i].is("IN") && !t.is("(") || isOperator && t.depth == 0 && t.is("OR", "BETWEEN", "CASE") {
			return true
		}
	}
	return false
}

// valueOf is the value of one of a statement's tokens, if that is plainly a literal or a parameter. Otherwise it is NULL.
func (st Statement) valueOf(t token, all []token) op.Value {
	if value, mark := parameterFor(t); mark == "?" {
		return value
	}
	if strings.ContainsAny(t.text[:1], ":@$") {
		if value, isGiven := st.Named[t.text]; isGiven {
			return value
		}
		return st.Named[t.text[1:]]
	}
	for name := range st.Named {
		if strings.HasPrefix(name, "?") { // That may be the value, or move the others.
			return op.Value{}
		}
	}
	number := 0
	for i, earlier := range all {
		switch {
		case earlier == t && t.is("?") && number < len(st.Params):
			return st.Params[number]
		case earlier == t || strings.ContainsAny(earlier.text[:1], ":@$#") || earlier.is("?") && isDigit(all[i+1].text[0]):
			return op.Value{}
		case earlier.is("?"):
			number++
		}
	}
	return op.Value{}
}
