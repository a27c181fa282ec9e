package sandbox

import (
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/schema"
)

// checkRowIDs refuses a statement that has just been compiled if it, or a view or a trigger that it uses, has a subquery
// that names the rowid of a table which has none here. SQLite would take that name for the rowid of an outer query.
func (c *conn) checkRowIDs(sql string) error {
	texts := []string{sql}
	for _, name := range c.within {
		if v := c.catalog.View(name); v != nil {
			texts = append(texts, v.Rest)
		}
		if t := c.catalog.Trigger(name); t != nil {
			texts = append(append(texts, t.When), t.Body...)
		}
	}
	for _, text := range texts {
		if !containsFold(text, "oid") && !containsFold(text, "rowid") {
			continue
		}
		for _, use := range bareRowIDs(text) {
			if t := c.passedOver(use); t != nil {
				return fmt.Errorf("%w: no such column: %s; %s has no rowid, since its key is not generated. If you mean another table's, put that table's name before it",
					ErrSyntax, use.name, t.Name)
			}
		}
	}
	return nil
}

// passedOver returns a table that lacks the name, and that SQLite meets before any that has it, or nil.
func (c *conn) passedOver(use rowIDUse) *schema.Table {
	for _, arm := range slices.Backward(use.arms) {
		var lacking *schema.Table
		for _, table := range arm.tables {
			if c.compiles("SELECT t." + use.name + " FROM " + Quote(table) + " AS t") {
				return nil
			}
			if t := c.catalog.Table(table); t != nil {
				lacking = t
			}
		}
		if lacking != nil {
			return lacking
		}
	}
	return nil
}

// A rowIDUse is one of the rowid's names, with no table's before it.
type rowIDUse struct {
	name string
	arms []*queryArm // the subqueries around it, from the outermost
}

// A queryArm is one SELECT of a subquery.
type queryArm struct {
	depth  int
	tables []string // what its FROM clause names
}

// bareRowIDs finds those in a text's subqueries, but for the names that the text itself gives to a column.
func bareRowIDs(sql string) (uses []rowIDUse) {
	var places tablePlaces
	var open []*queryArm
	var aliases []string
	ts := slices.Collect(tokens(sql))
	for i, t := range ts {
		last := places.last
		isTable, name := places.next(t), strings.ToLower(t.name())
		open = slices.DeleteFunc(open, func(a *queryArm) bool { return a.depth > t.depth || a.depth == t.depth && t.is("SELECT") })
		switch {
		case t.is("SELECT") && t.depth > 0:
			open = append(open, &queryArm{depth: t.depth})
		case !t.isName() || i+1 < len(ts) && ts[i+1].is("."):
		case last.is("AS"):
			aliases = append(aliases, name)
		case len(open) == 0:
		case isTable && !last.is("IN"):
			arm := open[len(open)-1]
			arm.tables = append(arm.tables, t.name())
		case slices.Contains(schema.RowIDNames, name) && !last.is("."):
			uses = append(uses, rowIDUse{name, slices.Clone(open)})
		}
	}
	return slices.DeleteFunc(uses, func(u rowIDUse) bool { return slices.Contains(aliases, u.name) })
}

// A table with a full-text index has a rowid even if its key is not generated. That is in no operation:
// each device numbers the rows as it applies them, and so not as the transaction that wrote them did.

func errLocalRowID(t *schema.Table) error {
	return fmt.Errorf("%w: the rowid of %s only joins it to its full-text index, and is given when a row is saved; name rows by their key", ErrSyntax, t.Name)
}

// checkLocalRowID refuses a write that sets or returns such a rowid.
func (w *write) checkLocalRowID(t *schema.Table) error {
	names := slices.Clone(w.columns)
	for _, a := range w.assignments {
		names = append(names, a.column)
	}
	if containsFold(w.sql, "returning") {
		_, returning := cut(slices.Collect(tokens(w.sql)), 0, "RETURNING")
		for i, word := range returning {
			if word.isName() && (i == 0 || !returning[i-1].is("AS")) {
				names = append(names, word.name())
			}
		}
	}
	if slices.ContainsFunc(names, t.IsLocalRowID) {
		return errLocalRowID(t)
	}
	return nil
}

// checkGivesNoUnsavedRowID refuses a query whose result has such a rowid, once the transaction has written that table.
func (s *Scratch) checkGivesNoUnsavedRowID(p *plan) error {
	if p.kind != Read || len(s.catalog.FullTexts) == 0 {
		return nil
	}
	for i := range p.stmt.ColumnCount() {
		t := s.catalog.Table(p.stmt.ColumnTableName(i))
		if f := s.catalog.FullText(p.stmt.ColumnTableName(i)); f != nil {
			t = s.catalog.TableByID(f.Table)
		}
		if t == nil || !t.IsLocalRowID(p.stmt.ColumnOriginName(i)) {
			continue
		}
		if len(s.done) > 0 || slices.ContainsFunc(s.changes.history, func(r *row) bool { return r.table.ID == t.ID }) {
			return errLocalRowID(t)
		}
	}
	return nil
}
