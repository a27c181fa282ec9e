package sandbox

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/schema"
)

// SQLite numbers a new row one above the greatest, and so would every other device.
// It has no hook for choosing otherwise, so an insert is rewritten to bring its own key.

// keyFunction is the SQL function that picks a key.
const keyFunction = "tidewatch_key"

// rowIDNames are SQLite's other names for a generated key, unless a column has taken them.
var rowIDNames = []string{"rowid", "oid", "_rowid_"}

// randomKey picks a positive integer that JavaScript can hold exactly.
func randomKey() int64 { return 1 + rand.Int64N(1<<53-1) }

// withGeneratedKeys gives an insert into t that picks a random key wherever the original
// leaves the key out or gives NULL. Its parameters stay in the same order.
func (w *write) withGeneratedKeys(t *schema.Table) string {
	if len(w.source) == 0 {
		return w.sql
	}
	key := t.Columns[t.Key[0]].Name
	before, after := w.sql[:w.afterTarget], w.sql[w.source[len(w.source)-1].end():]
	if w.source[0].is("DEFAULT") {
		return fmt.Sprintf("%s (%s) VALUES (%s()) %s", before, Quote(key), keyFunction, after)
	}
	columns := w.columns
	if columns == nil {
		for _, c := range t.Columns {
			columns = append(columns, c.Name)
		}
	}
	isKey := func(name string) bool {
		n := t.Column(name)
		return n == t.Key[0] || n < 0 && slices.Contains(rowIDNames, strings.ToLower(name))
	}
	var targets, given, values []string
	for i, name := range columns {
		value := fmt.Sprint("c", i)
		targets, given = append(targets, Quote(name)), append(given, value)
		if isKey(name) {
			value = fmt.Sprintf("coalesce(%s, %s())", value, keyFunction)
		}
		values = append(values, value)
	}
	if !slices.ContainsFunc(columns, isKey) {
		targets, values = append(targets, Quote(key)), append(values, keyFunction+"()")
	}
	// Without a WHERE, the ON of an upsert would be read as a join's.
	return fmt.Sprintf("%s (%s) WITH _tw_given(%s) AS (%s) SELECT %s FROM _tw_given WHERE 1 %s",
		before, strings.Join(targets, ", "), strings.Join(given, ", "), w.text(w.source), strings.Join(values, ", "), after)
}
