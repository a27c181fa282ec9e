package sandbox

import (
	"slices"
	"strings"
	"sync"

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

// A flowText is what the flows of all of one statement's counters read from the schema, each part once.
type flowText struct {
	conn    *conn
	catalog *schema.Catalog
	writes  []*write // the client's, and those of its triggers

	views    map[*schema.View]*viewText
	balanced map[*write]map[int]bool // see markDifferences
}

// A viewText describes a view's columns.
type viewText struct {
	columns []string
	origins []columnName // by column; zero if the column is computed
	isUnion bool         // SQLite then gives the origins in only one of the queries
}

func (c *conn) newFlowText(writes []*write) *flowText {
	return &flowText{c, c.scratch.catalog, writes, map[*schema.View]*viewText{}, map[*write]map[int]bool{}}
}

func (x *flowText) describe(view *schema.View) *viewText {
	if x.views[view] != nil {
		return x.views[view]
	}
	text := &viewText{isUnion: saysInViews(x.catalog, Quote(view.Name), "UNION", map[*schema.View]bool{})}
	x.views[view] = text
	stmt, _, err := x.conn.db.Prepare("SELECT * FROM main." + Quote(view.Name))
	if err != nil {
		return text // No write to the view compiles either.
	}
	defer stmt.Close()
	for i := range stmt.ColumnCount() {
		text.columns = append(text.columns, stmt.ColumnName(i))
		text.origins = append(text.origins, columnName{stmt.ColumnTableName(i), stmt.ColumnOriginName(i)})
	}
	return text
}

func (x *flowText) differencesIn(w *write) map[int]bool {
	if x.balanced[w] == nil {
		x.balanced[w] = map[int]bool{}
		markDifferences(slices.Collect(tokens(w.sql)), x.balanced[w])
	}
	return x.balanced[w]
}

// An amountFlow follows what reaches the additions to one counter. It works back from those, so other columns cost next to nothing.
type amountFlow struct {
	counter
	*flowText

	// stored has what the writes put into each column of a table or a view that an amount may come from. Its names are in lower case.
	stored  map[columnName]ingredients
	amounts ingredients
	hasNews bool // stored has changed in this round
}

// addsDifference reports whether what the writes add to a counter may depend both on its count and on a plain value of the client's.
func (x *flowText) addsDifference(n counter) bool {
	f := &amountFlow{counter: n, flowText: x, stored: map[columnName]ingredients{}}
	for f.hasNews = true; f.hasNews; {
		f.hasNews = false
		for _, w := range x.writes {
			f.followInsert(w)
			f.followSets(w)
		}
	}
	return f.amounts == clientsValue|presentCount
}

func foldedName(table, column string) columnName {
	return columnName{strings.ToLower(table), strings.ToLower(column)}
}

// excludedOf stands for the rows that upserts offer to a table. No table has such a name.
func excludedOf(table string) string { return "\x00" + table }

// load gives what is known to be stored in a column, and has the later rounds follow the writes to that column.
func (f *amountFlow) load(table, column string) ingredients {
	name := foldedName(table, column)
	found, isFollowed := f.stored[name]
	if !isFollowed {
		f.stored[name], f.hasNews = 0, true
	}
	return found
}

// store adds a value's ingredients to a column, if that is followed.
func (f *amountFlow) store(table, column string, value func() ingredients) {
	name := foldedName(table, column)
	if known, isFollowed := f.stored[name]; isFollowed {
		f.stored[name] = known | value()
		f.hasNews = f.hasNews || f.stored[name] != known
	}
}

func (f *amountFlow) isCounter(table, column string) bool {
	return strings.EqualFold(column, f.table.Columns[f.column].Name) && f.catalog.Table(table) == f.table
}

func (f *amountFlow) followInsert(w *write) {
	if !w.inserts {
		return
	}
	columns := f.columnsOf(w)
	values := sync.OnceValue(func() [][]token { return resultColumns(w.source, len(columns)) })
	for i, column := range columns {
		value := func() ingredients {
			if w.trigger == nil {
				return clientsValue
			}
			return f.inWrite(w, values()[i], nil)
		}
		f.store(w.table, column, value)
		f.store(excludedOf(w.table), column, value)
	}
}

func (f *amountFlow) followSets(w *write) {
	for _, a := range w.assignments {
		isCounter := f.isCounter(w.table, a.column)
		value := func() ingredients {
			e, isAddition := a.value, w.addsTo(a)
			if isCounter || isAddition {
				e = withoutOwnTerm(e, a.column)
			}
			switch {
			case w.trigger != nil:
				return f.inWrite(w, slices.Concat(e, []token{{text: "FROM"}}, w.from), []scope{{{strings.ToLower(w.alias), w.table}}})
			case isAddition:
				return 0
			}
			return clientsValue
		}
		if isCounter {
			f.amounts |= value()
		} else {
			f.store(w.table, a.column, value)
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

// inWrite looks at some tokens of a trigger's write. Target has the scope of the row that they update, if any.
func (f *amountFlow) inWrite(w *write, e []token, target []scope) (found ingredients) {
	e = withoutConditions(e)
	balanced := f.differencesIn(w)
	for i, t := range e {
		switch qualifier := qualifierAt(e, i); qualifier {
		case "new", "old":
			found |= f.inField(w.trigger, triggerField{qualifier == "new", t.name()}, balanced[t.start])
		case "excluded":
			found |= f.load(excludedOf(w.table), t.name())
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
		return hasName(f.describe(view).columns, column)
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
	if f.catalog.View(target) == nil {
		return f.inColumn(target, field.column)
	}
	isReplaced, isKept := false, false
	for _, w := range f.writes {
		if strings.EqualFold(w.table, target) && len(w.assignments) > 0 {
			replaces := slices.ContainsFunc(w.assignments, func(a assignment) bool { return strings.EqualFold(a.column, field.column) && !w.addsTo(a) })
			isReplaced, isKept = isReplaced || replaces, isKept || !replaces
		}
	}
	switch {
	case hasWord(trigger.Event, "INSERT"), field.isNew && !isKept, isBalanced && !isReplaced:
		return f.load(target, field.column)
	case field.isNew:
		return f.load(target, field.column) | f.inColumn(target, field.column)
	}
	return f.inColumn(target, field.column)
}

// inColumn is what a read of a table's or a view's column may give, or nothing if there is no such column.
func (f *amountFlow) inColumn(table, column string) (found ingredients) {
	if view := f.catalog.View(table); view != nil {
		return f.inViewColumn(view, column)
	}
	t := f.catalog.Table(table)
	switch {
	case t == nil:
		return 0
	case f.isCounter(table, column):
		return presentCount
	case t.Column(column) >= 0:
		return f.load(table, column)
	}
	for n, source := range t.Columns { // The column is generated.
		if (counter{t, n}).isSource(t.Name, column) {
			found |= f.inColumn(table, source.Name)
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
	text := f.describe(view)
	place := slices.IndexFunc(text.columns, func(name string) bool { return strings.EqualFold(name, column) })
	if place < 0 {
		return 0
	}
	if origin := text.origins[place]; origin.column != "" && !text.isUnion {
		return f.inColumn(origin.table, origin.column)
	}
	_, query := cut(slices.Collect(tokens(view.Rest)), 0, "AS")
	query = query[min(1, len(query)):]
	if source := tableNames(query); len(source) == 1 && len(query) > 3 && query[1].is("*") && query[2].is("FROM") && !text.isUnion && f.hasColumn(source[0], column) {
		return f.inColumn(source[0], column)
	}
	return f.inQuery(withoutConditions(resultColumns(query, len(text.columns))[place]), nil)
}

// columnsOf names the columns for which an insert has values.
func (f *amountFlow) columnsOf(w *write) []string {
	if t := f.catalog.Table(w.table); t != nil {
		return w.insertedColumns(t)
	}
	if view := f.catalog.View(w.table); view != nil && w.columns == nil {
		return f.describe(view).columns
	}
	return w.columns
}
