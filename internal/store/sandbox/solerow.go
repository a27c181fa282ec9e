package sandbox

import (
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
	_, rest := cut(all, 0, "FROM")
	from, rest := cut(rest, 0, "WHERE")
	if len(rest) == 0 || len(from) < 2 || !all[0].is("SELECT") || mayReadMore(all) {
		return merge.RowKey{}, false
	}
	t := c.Table(from[1].name())
	hasOnlyAlias := len(from) == 2 || len(from) == 3 || len(from) == 4 && from[2].is("AS")
	if t == nil || !hasOnlyAlias {
		return merge.RowKey{}, false
	}
	// Such a rowid depends on the view's other rows.
	if t.HasLocalRowID() && slices.ContainsFunc(all, func(word token) bool { return hasName(schema.RowIDNames, word.name()) }) {
		return merge.RowKey{}, false
	}
	key := make([]op.Value, len(t.Key))
	for where, _ := cut(rest, 0, "GROUP", "HAVING", "WINDOW", "ORDER", "LIMIT", ";"); len(where) > 0; {
		var test []token
		if test, where = cut(where[1:], 0, "AND"); len(test) == 5 && test[1].is(".") {
			test = test[2:]
		}
		if len(test) != 3 || !test[0].isName() || !test[1].is("=") || test[0].is("NULL", "CURRENT_DATE", "CURRENT_TIME", "CURRENT_TIMESTAMP") {
			continue
		}
		if i := slices.Index(t.Key, t.Column(test[0].name())); i >= 0 {
			key[i] = st.valueOf(test[2], all)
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

// mayReadMore reports whether a SELECT may read something besides its FROM, or has an AND that need not hold for each row.
func mayReadMore(all []token) bool {
	for i, t := range all[1:] {
		isOwnFunction := t.is("(") && (containsFold(all[i].text, "tidewatch_") || containsFold(all[i].text, "has_role"))
		if isOwnFunction || t.is("SELECT") || all[i].is("IN") && !t.is("(") || t.depth == 0 && t.is("OR", "BETWEEN", "CASE") {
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
