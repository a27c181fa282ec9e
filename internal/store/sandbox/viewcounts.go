package sandbox

import (
	"maps"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/schema"
)

// A trigger cannot recount, but it can add the difference between a count that a client saves and the present count.
// That would erase additions just as well. So an update that gives a plain value to a view's reading of a
// counter may not change that counter at all, whatever the triggers do. Nor may any write to a view,
// if its triggers could work out such a difference (amounts.go).

type counterSet map[counter]bool

// A viewWrite is what a client's statement, with its triggers, does with the counters of views.
type viewWrite struct {
	shown counterSet // those that the client's target reads, if that is a view
	saved counterSet // those that the statement saves back, and so may not change
}

// planViewWrite looks at a client's write, and at the statements of the triggers that it may fire.
func (c *conn) planViewWrite(client *write, inTriggers []*write) (planned viewWrite) {
	catalog := c.scratch.catalog
	if view := catalog.View(client.table); view != nil {
		planned.shown, _ = c.countersIn(view, "*")
	}
	planned.saved = counterSet{}
	all := append(slices.Clip(inTriggers), client)
	if catalog.View(client.table) != nil {
		text := c.newFlowText(all)
		for n := range countersSetBy(catalog, inTriggers) {
			planned.saved[n] = text.addsDifference(n)
		}
	}
	for _, w := range all {
		view := catalog.View(w.table)
		if view == nil {
			continue
		}
		for _, a := range w.assignments {
			if w.addsTo(a) {
				continue
			}
			counters := c.countersBehind(view, a.column)
			if isColumn(a.value) { // If the value is passed on from another view, the update of that view decides.
				passedOn := c.passesOn(w, a.value)
				maps.DeleteFunc(counters, func(n counter, _ bool) bool { return passedOn[n] })
			}
			maps.Copy(planned.saved, counters)
		}
	}
	return planned
}

func countersSetBy(catalog *schema.Catalog, writes []*write) counterSet {
	counters := counterSet{}
	for _, w := range writes {
		for _, a := range w.assignments {
			if t := catalog.Table(w.table); t != nil && t.Column(a.column) >= 0 && t.Columns[t.Column(a.column)].Counter {
				counters[counter{t, t.Column(a.column)}] = true
			}
		}
	}
	return counters
}

// addsTo reports whether an assignment in an update of a view adds to its own column.
func (w *write) addsTo(a assignment) bool {
	isNamed := func(t token) bool { return t.isName() && strings.EqualFold(t.name(), a.column) }
	reads := func(e []token) bool {
		for i, t := range e {
			if isNamed(t) && len(w.triggerFields(e[max(0, i-2):i+1])) == 0 {
				return true
			}
		}
		return false
	}
	names := func(name []token) bool {
		return isNamed(name[len(name)-1]) && (len(name) == 1 || strings.EqualFold(name[len(name)-3].name(), w.alias))
	}
	return isAddition(a.value, reads, names)
}

// passesOn gives the counters whose readings some tokens of a write take from the row of a view that is being updated.
func (c *conn) passesOn(w *write, e []token) counterSet {
	if w.trigger == nil || !hasWord(w.trigger.Event, "UPDATE") {
		return nil
	}
	view, counters := c.scratch.catalog.View(c.scratch.catalog.Target(w.trigger)), counterSet{}
	if view == nil {
		return nil
	}
	for _, f := range w.triggerFields(e) {
		maps.Copy(counters, c.countersBehind(view, f.column))
	}
	return counters
}

// countersBehind gives the counters of which a view's column may be a reading. SQLite knows where a column comes from only if
// the column is not computed. A computed column may be a mere amount, as in "0 AS arrived". It is taken for a reading of
// all the view's counters if a trigger uses its old value.
func (c *conn) countersBehind(view *schema.View, column string) counterSet {
	catalog := c.scratch.catalog
	counters, origin := c.countersIn(view, Quote(column))
	// Of a view that joins several queries' rows, SQLite gives the origins in only one of those.
	isComputed := origin.column == "" || saysInViews(catalog, Quote(view.Name), "UNION", map[*schema.View]bool{})
	if !isComputed || !usesOldValue(catalog, view, column) {
		maps.DeleteFunc(counters, func(n counter, _ bool) bool { return !n.isSource(origin.table, origin.column) })
	}
	return counters
}

// A columnName is a column of a table.
type columnName struct{ table, column string }

// countersIn gives all the counters that a view reads, and where the first of some of its columns comes from.
func (c *conn) countersIn(view *schema.View, columns string) (counters counterSet, origin columnName) {
	counters = counterSet{}
	c.onRead = func(table, column string) {
		t := c.scratch.catalog.Table(table)
		for n := 0; t != nil && n < len(t.Columns); n++ {
			if t.Columns[n].Counter && (counter{t, n}).isSource(table, column) {
				counters[counter{t, n}] = true
			}
		}
	}
	defer func() { c.onRead = nil }()
	stmt, _, err := c.db.Prepare("SELECT " + columns + " FROM main." + Quote(view.Name))
	if err != nil {
		return counters, origin // The view has no such column.
	}
	defer stmt.Close()
	return counters, columnName{stmt.ColumnTableName(0), stmt.ColumnOriginName(0)}
}

// usesOldValue reports whether the body of a view's trigger says old.column.
func usesOldValue(catalog *schema.Catalog, view *schema.View, column string) bool {
	isOld := func(f triggerField) bool { return !f.isNew && strings.EqualFold(f.column, column) }
	return slices.ContainsFunc(catalog.Triggers, func(t *schema.Trigger) bool {
		w := write{trigger: t}
		return catalog.Target(t) == view.Name && slices.ContainsFunc(w.triggerFields(slices.Collect(tokens(strings.Join(t.Body, "\n;")))), isOld)
	})
}

// saysInViews reports whether a keyword is in a view that some SQL names, directly or through other views.
func saysInViews(catalog *schema.Catalog, sql, word string, seen map[*schema.View]bool) bool {
	for t := range tokens(sql) {
		view := catalog.View(t.name())
		if view == nil || seen[view] {
			continue
		}
		seen[view] = true
		if slices.Contains(Words(view.Rest), word) || saysInViews(catalog, view.Rest, word, seen) {
			return true
		}
	}
	return false
}
