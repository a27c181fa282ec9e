package sandbox

import (
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/schema"
)

// To turn a saved total into an addition, triggers must combine a value that the client gave with the present count.
// They may pass either through any columns first. So this file follows both through all the statements that a write may fire, in any order.
// It goes by names, and so may see a flow where there is none. A WHERE only picks rows, and passes nothing on.

// Ingredients is what a value may have been worked out from.
type ingredients uint8

const (
	clientsValue ingredients = 1 << iota // a plain value in the client's statement
	presentCount
)

// An amountFlow follows what reaches the additions to one counter.
type amountFlow struct {
	counter
	conn    *conn
	catalog *schema.Catalog
	writes  []*write // the client's, and those of its triggers

	// stored has what the writes put into each column of a table or a view, but for the counter. Its names are in lower case.
	stored  map[columnName]ingredients
	amounts ingredients
	hasNews bool // stored has grown in this round
}

// addsDifference reports whether what some writes add to a counter may depend both on its count and on a plain value of the client's.
func (c *conn) addsDifference(n counter, writes []*write) bool {
	f := &amountFlow{counter: n, conn: c, catalog: c.scratch.catalog, writes: writes, stored: map[columnName]ingredients{}}
	for f.hasNews = true; f.hasNews; {
		f.hasNews = false
		for _, w := range writes {
			f.follow(w)
		}
	}
	return f.amounts == clientsValue|presentCount
}

func foldedName(table, column string) columnName {
	return columnName{strings.ToLower(table), strings.ToLower(column)}
}

func (f *amountFlow) store(table, column string, more ingredients) {
	if name := foldedName(table, column); more&^f.stored[name] != 0 {
		f.stored[name] |= more
		f.hasNews = true
	}
}

func (f *amountFlow) isCounter(table, column string) bool {
	return f.catalog.Table(table) == f.table && f.table.Column(column) == f.column
}

func (f *amountFlow) follow(w *write) {
	inserted := map[string]ingredients{}
	if w.inserts {
		columns := f.columnsOf(w)
		for i, value := range w.insertedValues(len(columns)) {
			given := clientsValue
			if w.trigger != nil {
				given = f.inExpression(w, value, nil)
			}
			inserted[strings.ToLower(columns[i])] = given
			f.store(w.table, columns[i], given)
		}
	}
	for _, a := range w.assignments {
		isCounter, isAddition := f.isCounter(w.table, a.column), w.addsTo(a)
		value := a.value
		if isCounter || isAddition {
			value = withoutOwnTerm(value, a.column)
		}
		var given ingredients
		if w.trigger != nil {
			given = f.inExpression(w, slices.Concat(value, []token{{text: "FROM"}}, w.from), inserted)
		} else if !isAddition {
			given = clientsValue
		}
		if isCounter {
			f.amounts |= given
		} else {
			f.store(w.table, a.column, given)
		}
	}
}

// withoutOwnTerm drops the first mention of a column that is of no trigger's or upsert's row.
func withoutOwnTerm(e []token, column string) []token {
	for i, t := range e {
		if t.isName() && strings.EqualFold(t.name(), column) && !hasName([]string{"new", "old", "excluded"}, qualifierAt(e, i)) {
			return slices.Concat(e[:i], []token{{text: "0"}}, e[i+1:])
		}
	}
	return e
}

// qualifierAt gives the name that qualifies a token, in lower case, or "".
func qualifierAt(e []token, i int) string {
	if i < 2 || !e[i-1].is(".") {
		return ""
	}
	return strings.ToLower(e[i-2].name())
}

// inExpression looks at some tokens of a trigger's write. Inserted is what an upsert has in its excluded row.
func (f *amountFlow) inExpression(w *write, e []token, inserted map[string]ingredients) (found ingredients) {
	e = slices.AppendSeq(slices.Clip(e), tokens(w.with))
	var tables []string
	if !w.inserts || inserted != nil {
		tables = []string{w.table}
	}
	for _, name := range tableNames(e) {
		tables = append(tables, name)
		if f.catalog.View(name) != nil || hasStar(e) {
			found |= f.inTablesUnder(name)
		}
	}
	for i, t := range e {
		switch qualifier := qualifierAt(e, i); {
		case !t.isName(), qualifier == "new", qualifier == "old":
		case qualifier == "excluded":
			found |= inserted[strings.ToLower(t.name())]
		default:
			for _, table := range tables {
				found |= f.inColumn(table, t.name())
			}
		}
	}
	fields := w.triggerFields(e)
	for _, field := range fields {
		found |= f.inField(w.trigger, field, isBalanced(fields, field.column))
	}
	return found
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

// isBalanced reports whether a column's new and old values are named equally often, as in new.n - old.n. What the row held then cancels out.
func isBalanced(fields []triggerField, column string) bool {
	surplus := 0
	for _, f := range fields {
		switch {
		case !strings.EqualFold(f.column, column):
		case f.isNew:
			surplus++
		default:
			surplus--
		}
	}
	return surplus == 0
}

func (f *amountFlow) inField(trigger *schema.Trigger, field triggerField, isBalanced bool) ingredients {
	target := f.catalog.Target(trigger)
	if f.isCounter(target, field.column) && isBalanced {
		return 0
	}
	held := f.inColumn(target, field.column)
	if f.catalog.View(target) == nil {
		return held
	}
	given := f.stored[foldedName(target, field.column)]
	isReplaced, isKept := false, false
	for _, w := range f.writes {
		if strings.EqualFold(w.table, target) && len(w.assignments) > 0 {
			replaces := slices.ContainsFunc(w.assignments, func(a assignment) bool { return strings.EqualFold(a.column, field.column) && !w.addsTo(a) })
			isReplaced, isKept = isReplaced || replaces, isKept || !replaces
		}
	}
	switch {
	case hasWord(trigger.Event, "INSERT"), field.isNew && !isKept, isBalanced && !isReplaced:
		return given
	case field.isNew:
		return given | held
	}
	return held
}

// inColumn is what a read of a table's or a view's column may give, or nothing if there is no such column.
func (f *amountFlow) inColumn(table, column string) (found ingredients) {
	if view := f.catalog.View(table); view != nil {
		if !hasName(f.conn.viewColumns(view), column) {
			return 0
		}
		_, origin := f.conn.countersIn(view, Quote(column))
		switch {
		case saysInViews(f.catalog, Quote(view.Name), "UNION", map[*schema.View]bool{}):
		case origin.column != "":
			return f.inColumn(origin.table, origin.column)
		case isConstantColumn(f.catalog, view, column):
			return 0
		}
		return f.inTablesUnder(table)
	}
	t := f.catalog.Table(table)
	for n := 0; t != nil && n < len(t.Columns); n++ {
		switch source := (counter{t, n}); {
		case !source.isSource(t.Name, column):
		case source == f.counter:
			found |= presentCount
		default:
			found |= f.stored[foldedName(t.Name, t.Columns[n].Name)]
		}
	}
	return found
}

func (f *amountFlow) inTablesUnder(name string) (found ingredients) {
	for _, t := range f.catalog.TablesUnder(name) {
		for _, column := range t.Columns {
			found |= f.inColumn(t.Name, column.Name)
		}
	}
	return found
}

// isConstantColumn reports whether a view spells a column as a literal, as in "0 AS arrived", or else takes the column from views that all do.
func isConstantColumn(catalog *schema.Catalog, view *schema.View, column string) (isConstant bool) {
	ts := slices.Collect(tokens(view.Rest))
	if len(ts) == 0 || !ts[0].is("AS") { // The view names its columns in a list.
		return false
	}
	for i := 3; i < len(ts); i++ {
		if ts[i-1].is("AS") && strings.EqualFold(ts[i].name(), column) {
			if isLiteral := !ts[i-2].isName() || ts[i-2].is("NULL"); !isLiteral || !ts[i-3].is("SELECT", ",") {
				return false
			}
			isConstant = true
		}
	}
	sources := tableNames(ts)
	return isConstant || len(sources) == 1 && catalog.View(sources[0]) != nil && isConstantColumn(catalog, catalog.View(sources[0]), column)
}

func (c *conn) viewColumns(view *schema.View) (names []string) {
	stmt, _, err := c.db.Prepare("SELECT * FROM main." + Quote(view.Name))
	if err != nil {
		return nil // No write to the view compiles either.
	}
	defer stmt.Close()
	for i := range stmt.ColumnCount() {
		names = append(names, stmt.ColumnName(i))
	}
	return names
}

// columnsOf names the columns for which an insert has values.
func (f *amountFlow) columnsOf(w *write) []string {
	if t := f.catalog.Table(w.table); t != nil {
		return w.insertedColumns(t)
	}
	if view := f.catalog.View(w.table); view != nil && w.columns == nil {
		return f.conn.viewColumns(view)
	}
	return w.columns
}

// insertedValues gives, for each of an insert's columns, the tokens that its value may come from.
func (w *write) insertedValues(columns int) [][]token {
	whole := slices.Repeat([][]token{w.source}, columns)
	if _, compound := cut(w.source, 0, "UNION", "INTERSECT", "EXCEPT"); compound != nil || len(w.source) < 2 {
		return whole
	}
	var rows [][][]token
	var from []token
	switch {
	case w.source[0].is("VALUES"):
		for _, row := range list(w.source[1:], 0) {
			rows = append(rows, list(unwrap(row), 1))
		}
	case w.source[0].is("SELECT") && !hasStar(w.source):
		items, rest := cut(w.source[1:], 0, "FROM", "WHERE")
		from, _ = cut(rest, 0, "WHERE")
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
