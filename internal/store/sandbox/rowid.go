package sandbox

import (
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/schema"
)

// checkRowIDs refuses a statement that has just been compiled if it, or a view or a trigger that it uses, has a subquery
// that names the rowid of a table which has none here. SQLite would take that name for the rowid of an outer query.
// The outline has the rowids that the app declared, so SQLite is asked what the names mean there.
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
	named, isBare := nestedRowIDs(texts)
	if !named {
		return nil
	}
	var lacking *schema.Table
	err := c.box.withOutline(c.stop.Context, c.catalog, func(o *outline) error {
		o.conn.onRead = func(table, column string) {
			if t := c.catalog.Table(table); column == "ROWID" && t != nil && !t.HasRowID() {
				lacking = t
			}
		}
		defer func() { o.conn.onRead = nil }()
		return o.conn.guardedOwn(c.stop.Context, func() error {
			if o.conn.compiles(sql) || !isBare {
				return nil
			}
			// The outline lacks the system's tables, so any table that is named may be the one.
			for t := range tokens(strings.Join(texts, "\n")) {
				if table := c.catalog.Table(t.name()); table != nil && !table.HasRowID() {
					lacking = table
				}
			}
			return nil
		})
	})
	if err != nil || lacking == nil {
		return err
	}
	return fmt.Errorf("%w: no such column: %s has no rowid, since its key is not generated; if you mean another table's, put that table's name before it", ErrSyntax, lacking.Name)
}

// nestedRowIDs reports whether one of the rowid's names stands in parentheses, and whether any does so with no table's name before it.
func nestedRowIDs(texts []string) (named, isBare bool) {
	for _, text := range texts {
		if !containsFold(text, "oid") && !containsFold(text, "rowid") {
			continue
		}
		var last token
		for t := range tokens(text) {
			if t.depth > 0 && slices.Contains(schema.RowIDNames, strings.ToLower(t.name())) {
				named, isBare = true, isBare || t.isName() && !last.is(".")
			}
			last = t
		}
	}
	return named, isBare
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
