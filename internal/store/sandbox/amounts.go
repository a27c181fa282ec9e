package sandbox

import (
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/schema"
)

// To turn a saved total into an addition, triggers must combine a value that the client gave with the present count.
// They may pass either through any columns first. So this file follows both through all the statements that a write may fire, in any order.
// It goes by the text, and so may see a flow where there is none. A WHERE or an ON only picks rows, and passes nothing on.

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

	columnsOfViews map[*schema.View][]string
}

// addsDifference reports whether what some writes add to a counter may depend both on its count and on a plain value of the client's.
func (c *conn) addsDifference(n counter, writes []*write) bool {
	f := &amountFlow{counter: n, conn: c, catalog: c.scratch.catalog, writes: writes}
	f.stored, f.columnsOfViews = map[columnName]ingredients{}, map[*schema.View][]string{}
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
		for i, value := range resultColumns(w.source, len(columns)) {
			given := clientsValue
			if w.trigger != nil {
				given = f.inWrite(w, value, nil)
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
			given = f.inWrite(w, slices.Concat(value, []token{{text: "FROM"}}, w.from), inserted)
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
			return slices.Concat(e[:i], []token{{text: "0", depth: t.depth}}, e[i+1:])
		}
	}
	return e
}

// inWrite looks at some tokens of a trigger's write. Inserted is what an upsert has in its excluded row, and is nil for the rows to insert.
func (f *amountFlow) inWrite(w *write, e []token, inserted map[string]ingredients) (found ingredients) {
	e = withoutConditions(e)
	var target []scope
	if inserted != nil {
		target = []scope{{{strings.ToLower(w.alias), w.table}}}
	}
	balanced := map[int]bool{}
	markDifferences(slices.Collect(tokens(w.sql)), balanced)
	for i, t := range e {
		switch qualifier := qualifierAt(e, i); qualifier {
		case "new", "old":
			found |= f.inField(w.trigger, triggerField{qualifier == "new", t.name()}, balanced[t.start])
		case "excluded":
			found |= inserted[strings.ToLower(t.name())]
		}
	}
	return found | f.inQuery(e, target)
}

// inQuery is what some tokens without conditions read from tables and views. Outer has the enclosing queries' scopes, the innermost last.
func (f *amountFlow) inQuery(e []token, outer []scope) (found ingredients) {
	own, subqueries := splitSubqueries(e)
	scopes := append(slices.Clip(outer), scopeOf(own))
	for _, subquery := range subqueries {
		found |= f.inQuery(subquery, scopes)
	}
	if hasStar(own) {
		for _, name := range tableNames(own) {
			found |= f.inTablesUnder(name)
		}
	}
	for i, t := range own {
		if t.isName() {
			found |= f.inName(qualifierAt(own, i), t.name(), scopes)
		}
	}
	return found
}

// inName takes a name for a column of the innermost scope that has one.
func (f *amountFlow) inName(qualifier, column string, scopes []scope) (found ingredients) {
	for _, tables := range slices.Backward(scopes) {
		isResolved := false
		for _, named := range tables {
			if (qualifier == "" || qualifier == named.alias) && f.hasColumn(named.table, column) {
				found, isResolved = found|f.inColumn(named.table, column), true
			}
		}
		if isResolved {
			break
		}
	}
	return found
}

func (f *amountFlow) hasColumn(table, column string) bool {
	if view := f.catalog.View(table); view != nil {
		return hasName(f.viewColumns(view), column)
	}
	t := f.catalog.Table(table)
	return t != nil && t.HasColumn(column)
}

// inField is what a trigger's new.column or old.column may hold. IsBalanced says that the field is one half of their difference.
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
		return f.inViewColumn(view, column)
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

// inViewColumn goes by SQLite's word on a column that is not computed, and otherwise by the column's expression.
func (f *amountFlow) inViewColumn(view *schema.View, column string) ingredients {
	columns := f.viewColumns(view)
	place := slices.IndexFunc(columns, func(name string) bool { return strings.EqualFold(name, column) })
	if place < 0 {
		return 0
	}
	isUnion := saysInViews(f.catalog, Quote(view.Name), "UNION", map[*schema.View]bool{})
	if _, origin := f.conn.countersIn(view, Quote(column)); origin.column != "" && !isUnion {
		return f.inColumn(origin.table, origin.column)
	}
	_, query := cut(slices.Collect(tokens(view.Rest)), 0, "AS")
	query = query[min(1, len(query)):]
	if source := tableNames(query); len(source) == 1 && len(query) > 3 && query[1].is("*") && query[2].is("FROM") && !isUnion && f.hasColumn(source[0], column) {
		return f.inColumn(source[0], column)
	}
	return f.inQuery(withoutConditions(resultColumns(query, len(columns))[place]), nil)
}

func (f *amountFlow) viewColumns(view *schema.View) []string {
	if names, isKnown := f.columnsOfViews[view]; isKnown {
		return names
	}
	stmt, _, err := f.conn.db.Prepare("SELECT * FROM main." + Quote(view.Name))
	if err != nil {
		return nil // No write to the view compiles either.
	}
	defer stmt.Close()
	for i := range stmt.ColumnCount() {
		f.columnsOfViews[view] = append(f.columnsOfViews[view], stmt.ColumnName(i))
	}
	return f.columnsOfViews[view]
}

// columnsOf names the columns for which an insert has values.
func (f *amountFlow) columnsOf(w *write) []string {
	if t := f.catalog.Table(w.table); t != nil {
		return w.insertedColumns(t)
	}
	if view := f.catalog.View(w.table); view != nil && w.columns == nil {
		return f.viewColumns(view)
	}
	return w.columns
}
