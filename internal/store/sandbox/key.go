package sandbox

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// SQLite has no hook for either of two things that keys need, so writes are rewritten.
//
// It numbers a new row one above the greatest, and so would every other device. An insert
// therefore brings its own random key.
//
// It lets a key hold NULL unless the key is declared NOT NULL. Here no key can, and OR
// IGNORE would skip such a row without a word. So the key goes through a function that fails.

const (
	keyFunction      = "tidewatch_key"
	requiredFunction = "tidewatch_required"
)

// NewKey picks a generated key: a random positive integer that JavaScript can hold exactly.
// Only a test may replace it.
var NewKey = func() int64 { return 1 + rand.Int64N(1<<53-1) }

// newKey fails for a key that a CHECK forbids, since OR IGNORE would skip a row that SQLite saves.
func (c *conn) newKey([]op.Value) (op.Value, error) {
	key := op.Int(NewKey())
	if c.scratch == nil {
		return key, nil
	}
	if t := c.scratch.frames.top().update.table; t != nil && t.GeneratesKey && (!t.AdmitsKey(key) || c.scratch.running.ignores && t.PrefersKey(op.Int(1), key)) {
		message := fmt.Sprintf("CHECK constraint failed: generated keys are random, and %s does not allow this one; give the row its key", t.Name)
		return key, fmt.Errorf("%w: %w", schema.ErrConstraint, &Refusal{sqlite3.CONSTRAINT_CHECK, message})
	}
	return key, nil
}

// withKeys rewrites a write to t, if it needs that. Its parameters stay in the same order.
func (w *write) withKeys(t *schema.Table) string {
	switch {
	case w.inserts && len(w.source) > 0 && t.GeneratesKey:
		return w.wrapColumns(t, t.Key, "coalesce(%s, "+keyFunction+"())")
	case !w.mayIgnore || len(t.NullableKey()) == 0:
		return w.sql
	case w.inserts && len(w.source) > 0:
		return w.wrapColumns(t, t.NullableKey(), requiredFunction+"(%s)")
	}
	sql := w.sql
	for _, a := range slices.Backward(w.assignments) {
		if slices.Contains(t.NullableKey(), t.Column(a.column)) && len(a.value) > 0 && !a.sharesValue {
			from, to := a.value[0].start, a.value[len(a.value)-1].end()
			sql = sql[:from] + " " + requiredFunction + "(" + sql[from:to] + ") " + sql[to:]
		}
	}
	return sql
}

// wrapColumns rewrites an insert so that its values for some columns go through a format.
func (w *write) wrapColumns(t *schema.Table, wrapped []int, format string) string {
	numberOf := func(name string) int {
		if t.GeneratesKey && !t.HasColumn(name) && slices.Contains(schema.RowIDNames, strings.ToLower(name)) {
			return t.Key[0]
		}
		return t.Column(name)
	}
	var targets, given []string
	columns := w.insertedColumns(t)
	for i, name := range columns {
		targets, given = append(targets, Quote(name)), append(given, fmt.Sprint("_tw_c", i))
	}
	for _, n := range wrapped {
		isGiven := slices.ContainsFunc(columns, func(name string) bool { return numberOf(name) == n })
		if c := t.Columns[n]; !isGiven && (t.GeneratesKey || !c.HasDefault()) {
			targets = append(targets, Quote(c.Name))
		}
	}
	if len(targets) == 0 {
		return w.sql
	}
	wrap := func(row []string) string {
		values := slices.Repeat([]string{"NULL"}, len(targets))
		copy(values, row)
		for i := range values {
			if i >= len(columns) || slices.Contains(wrapped, numberOf(columns[i])) {
				values[i] = fmt.Sprintf(format, values[i])
			}
		}
		return strings.Join(values, ", ")
	}
	before, after := w.sql[:w.afterTarget], w.sql[w.source[len(w.source)-1].end():]
	var rows []string // They are wrapped where they stand, since a value that passes through a subquery is no longer known to be JSON.
	for _, row := range w.listedRows() {
		rows = append(rows, "("+wrap(row)+")")
	}
	if rows != nil {
		return fmt.Sprintf("%s (%s) VALUES %s %s", before, strings.Join(targets, ", "), strings.Join(rows, ", "), after)
	}
	// Without a WHERE, the ON of an upsert would be read as a join's.
	source, isNamed := w.sourceWithoutAffinity(given)
	query := fmt.Sprintf("WITH _tw_given(%s) AS (%s) SELECT %s FROM _tw_given", strings.Join(given, ", "), source, wrap(given))
	if isNamed { // In a WITH, SQLite would also use the collation of an ORDER BY to tell a UNION's duplicates.
		query = fmt.Sprintf("SELECT %s FROM (%s)", wrap(given), source)
	}
	return fmt.Sprintf("%s (%s) %s WHERE 1 %s", before, strings.Join(targets, ", "), query, after)
}

// listedRows spells the values of an insert whose source is just a VALUES, and is nil for any other.
func (w *write) listedRows() (rows [][]string) {
	if w.source[0].is("DEFAULT") {
		return [][]string{nil}
	}
	depth := w.source[0].depth
	isOther := func(t token) bool { return t.depth == depth && !t.is("(", ")", ",") }
	if !w.source[0].is("VALUES") || slices.ContainsFunc(w.source[1:], isOther) {
		return nil
	}
	from := 0
	for _, t := range w.source {
		switch last := len(rows) - 1; {
		case t.depth == depth && t.is("("):
			rows, from = append(rows, nil), t.end()
		case t.depth == depth && t.is(")"), t.depth == depth+1 && t.is(","):
			rows[last], from = append(rows[last], w.sql[from:t.start]), t.end()
		}
	}
	return rows
}

// sourceWithoutAffinity is the text of an insert's source, for use as a subquery. SQLite converts the values of a compound subquery to
// the affinities of its first arm, which it does not do for an insert's own source. So a compound gets an empty first arm, which also
// names the columns.
func (w *write) sourceWithoutAffinity(names []string) (source string, isNamed bool) {
	depth := w.source[0].depth
	at := func(words ...string) func(token) bool {
		return func(t token) bool { return t.depth == depth && t.is(words...) }
	}
	first := slices.IndexFunc(w.source, at("SELECT", "VALUES"))
	if first < 0 {
		return w.text(w.source), false
	}
	arm, _ := cut(w.source[first:], depth, "UNION", "EXCEPT", "INTERSECT")
	var b strings.Builder
	done := w.source[0].start
	insert := func(at int, text string) {
		b.WriteString(w.sql[done:at] + text)
		done = at
	}
	if isNamed = first+len(arm) < len(w.source); isNamed {
		insert(arm[0].start, " SELECT CAST(NULL AS BLOB) AS "+strings.Join(names, ", CAST(NULL AS BLOB) AS ")+" WHERE 0 UNION ALL ")
	}
	// The rows of a VALUES are arms too. There a subquery or a CAST has an affinity, which a unary plus takes away.
	if arm[0].is("VALUES") && slices.ContainsFunc(arm[1:], func(t token) bool { return t.is("SELECT", "VALUES", "CAST") }) {
		for _, t := range arm {
			switch {
			case at("(")(t):
				insert(t.end(), "+(")
			case at(")")(t):
				insert(t.start, ")")
			case t.depth == depth+1 && t.is(","):
				insert(t.start, ")")
				insert(t.end(), "+(")
			}
		}
	}
	insert(w.source[len(w.source)-1].end(), "")
	return b.String(), isNamed
}

// insertedColumns names the columns for which an insert has values.
func (w *write) insertedColumns(t *schema.Table) (names []string) {
	if w.columns != nil || w.source[0].is("DEFAULT") {
		return w.columns
	}
	for _, n := range t.Fields() {
		if n >= 0 {
			names = append(names, t.Columns[n].Name)
		}
	}
	return names
}
