package sandbox

import (
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/schema"
)

// checkRowIDs refuses a statement that has just been compiled if it, or a view or a trigger that it uses, has a subquery
// that names the rowid of a table which has none here. SQLite would take that name for the rowid of an outer query, or for an alias.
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
			compiles, err := o.compilesWithEngineTables(sql)
			if err != nil || compiles || !isBare {
				return err
			}
			// SQLite has not told, so any table that is named may be the one.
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

// compilesWithEngineTables reports whether SQLite accepts a statement in the outline, to which it adds the engine's tables if need be.
func (o *outline) compilesWithEngineTables(sql string) (bool, error) {
	if o.conn.compiles(sql) {
		return true, nil
	}
	o.conn.swollen = true // so that it is not kept
	if err := o.conn.db.Exec(strings.ReplaceAll(engineTables, "CREATE TABLE", "CREATE TABLE IF NOT EXISTS")); err != nil {
		return false, err
	}
	return o.conn.compiles(sql), nil
}

// nestedRowIDs reports whether one of the rowid's names could mean something else: it stands in parentheses, or is repeated, as an alias is.
// It also reports whether any stands in parentheses with no table's name before it.
func nestedRowIDs(texts []string) (named, isBare bool) {
	for _, text := range texts {
		if !containsFold(text, "oid") && !containsFold(text, "rowid") {
			continue
		}
		var last token
		isRepeated := false
		for t := range tokens(text) {
			if slices.Contains(schema.RowIDNames, strings.ToLower(t.name())) {
				named = named || t.depth > 0 || isRepeated
				isBare = isBare || t.depth > 0 && t.isName() && !last.is(".")
				isRepeated = true
			}
			last = t
		}
	}
	return named, isBare
}
