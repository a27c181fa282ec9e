package schema

import (
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// A StoredFullText is how a replica's own SQLite holds a full-text index.
//
// The index keeps its own copy of the text. One that read it from the table would be
// corrupted unless it heard of each change exactly once and in order, and REPLACE does
// not promise that.
type StoredFullText struct {
	Definition
	Fill string // copies every row into it
	// Of has the ids of the indexed columns, since other columns can come to have their names.
	Of string
}

// Tables names the index, and the tables in which SQLite keeps it.
func (f StoredFullText) Tables() []string {
	names := []string{f.Name}
	for _, suffix := range shadowSuffixes {
		names = append(names, f.Name+suffix)
	}
	return names
}

// StoredFullTexts describes the table's full-text indexes.
func (t *Table) StoredFullTexts() (all []StoredFullText) {
	s := speller{catalog: t.catalog, table: t, dialect: storedDialect}
	for _, f := range t.catalog.FullTexts {
		if f.Table == t.ID {
			all = append(all, StoredFullText{Definition{f.Name, s.fullText(f)}, s.fill(f, "1") + s.flush(f, "1"), fmt.Sprintf("%x", f.columns)})
		}
	}
	return all
}

// reserves reports whether the index keeps a column of its table from having a name. SQLite
// has hidden columns in the index, and finds a row by "rowid" unless the key is generated.
func (f *FullText) reserves(t *Table, column ColumnID, name string) bool {
	isIndexed := slices.Contains(f.columns, column)
	if sameName(name, "rowid") {
		return f.Table == t.ID && (isIndexed || !t.GeneratesKey)
	}
	return isIndexed && (sameName(name, "rank") || sameName(name, f.Name))
}

// reserver finds a full-text index that keeps a column from having a name, or returns nil.
func (t *Table) reserver(column ColumnID, name string) *FullText {
	return find(t.catalog.FullTexts, func(f *FullText) bool { return f.reserves(t, column, name) })
}

// freeColumnName is freeName for a column.
func (t *Table) freeColumnName(name string, column ColumnID) string {
	return freeName(name, column, func(name string) bool { return t.HasColumn(name) || t.reserver(column, name) != nil })
}

// refuseReserved refuses a column's name if a full-text index reserves it.
func refuseReserved(t *Table, column ColumnID, name token) {
	if f := t.reserver(column, name.text); f != nil {
		f.refuseName(name)
	}
}

func (f *FullText) refuseName(name token) {
	refuse(name.at, "choose another name for the column", "the full-text index %s needs the name %s for itself", f.Name, name.text)
}

func (s speller) indexed(f *FullText) (names []string) {
	for _, id := range f.columns {
		names = append(names, s.name(s.table.anyColumnByID(id).Name))
	}
	return names
}

func (s speller) rowID() string {
	if s.table.GeneratesKey {
		return s.columns(s.table.Key)
	}
	return "rowid"
}

func (s speller) fullText(f *FullText) string {
	s.table = s.catalog.TableByID(f.Table)
	arguments := s.indexed(f)
	for i := range arguments {
		if f.unindexed[i] {
			arguments[i] += " UNINDEXED"
		}
	}
	if !s.isStored() {
		arguments = append(arguments, "content = "+s.name(s.table.Name))
	}
	isPlainRowID := s.table.hidesKey() && sameName(s.table.Columns[s.table.Key[0]].Name, "rowid")
	if !s.isStored() && s.table.GeneratesKey && !isPlainRowID {
		arguments = append(arguments, "content_rowid = "+s.rowID())
	}
	for _, option := range f.options {
		arguments = append(arguments, s.text(option))
	}
	return "CREATE VIRTUAL TABLE " + s.name(f.Name) + " USING fts5(" + strings.Join(arguments, ", ") + ")"
}

// storing spells a full-text index as a replica's own SQLite holds it.
func (c *Catalog) storing(f *FullText) speller {
	return speller{catalog: c, table: c.TableByID(f.Table), dialect: storedDialect}
}

// fill copies the rows that meet a condition into a full-text index, and lists those that do not fit.
func (s speller) fill(f *FullText, condition string) string {
	index, table, columns := s.name(f.Name), s.name(s.table.Name), strings.Join(s.indexed(f), ", ")
	copying := fmt.Sprintf("INSERT INTO %s (rowid, %s) SELECT %s, %[2]s FROM %[4]s WHERE %s AND %s;", index, columns, s.rowID(), table, condition, s.fits(f))
	isCopied := fmt.Sprintf("EXISTS (SELECT 1 FROM %s WHERE rowid = _tw_row.%s)", index, s.rowID())
	return copying + fmt.Sprintf("INSERT INTO %s SELECT %s, NULL FROM %s AS _tw_row WHERE %s AND NOT (%s OR %s);",
		s.leftOutList(f), s.rowID(), table, condition, s.plainlyFits(f), isCopied)
}

// flush has a full-text index write out the terms that it holds in memory, if a condition holds.
func (s speller) flush(f *FullText, condition string) string {
	return fmt.Sprintf("INSERT INTO %s (%[1]s) SELECT 'flush' WHERE %s;", s.name(f.Name), condition)
}

// FullTextMismatch is a query that gives a row if a stored full-text index holds other texts than its table.
func (c *Catalog) FullTextMismatch(f *FullText) string {
	s := c.storing(f)
	valuesOf := func(row string) string { return "(" + row + "." + strings.Join(s.indexed(f), ", "+row+".") + ")" }
	index, table := s.name(f.Name), s.name(s.table.Name)
	alike := fmt.Sprintf("SELECT count(*) AS n FROM %s AS _tw_row CROSS JOIN %s AS _tw_copy ON _tw_copy.rowid = _tw_row.%s WHERE (%s IS %s) IS TRUE",
		table, index, s.rowID(), valuesOf("_tw_copy"), valuesOf("_tw_row"))
	return fmt.Sprintf("SELECT 1 FROM (%s) WHERE n <> (SELECT count(*) FROM %s) OR n + (SELECT count(*) FROM (%s)) <> (SELECT count(*) FROM %s)",
		alike, index, c.leftOutOf(f), table)
}

// FullTextSweepers creates temporary triggers for a connection on which the rows that REPLACE
// deletes fire no trigger. They take those rows out of a stored full-text index. Next is
// an expression that gives the rowid of another deleted row each time, and then NULL.
func (c *Catalog) FullTextSweepers(f *FullText, next string) (script string) {
	s := c.storing(f)
	gone := fmt.Sprintf("WITH RECURSIVE _tw_gone(_tw_id) AS (SELECT %s UNION ALL SELECT %[1]s FROM _tw_gone WHERE _tw_id IS NOT NULL) "+
		"SELECT _tw_id FROM _tw_gone WHERE _tw_id IS NOT NULL AND NOT EXISTS (SELECT 1 FROM %s WHERE %s = _tw_id)",
		next, s.name(s.table.Name), s.rowID())
	for _, event := range []string{"INSERT", "UPDATE"} {
		script += fmt.Sprintf("CREATE TEMP TRIGGER _tw_sweep_%s_%x AFTER %[1]s ON main.%[3]s BEGIN DELETE FROM %s WHERE rowid IN (%s); END;\n",
			event, f.ID, s.name(s.table.Name), s.name(f.Name), gone)
	}
	return script
}

// FullTextTriggers creates the temporary triggers that keep a stored full-text index up to
// date. Each copies the row as it is at that moment, which is right in any order.
func (c *Catalog) FullTextTriggers(f *FullText) string {
	s := c.storing(f)
	return s.feedingTriggers(f, func(id string) string {
		return s.uncopy(f, id) + s.unlist(f, id) + s.fill(f, s.rowID()+" = "+id)
	})
}

func (s speller) uncopy(f *FullText, id string) string {
	return fmt.Sprintf("DELETE FROM %s WHERE rowid = %s;", s.name(f.Name), id)
}

func (s speller) unlist(f *FullText, id string) string {
	return fmt.Sprintf("DELETE FROM %s WHERE k = %s;", s.leftOutList(f), id)
}

// feedingTriggers runs a script for each rowid whose texts have changed. The rowid is an expression, which may give NULL.
func (s speller) feedingTriggers(f *FullText, scriptFor func(id string) string) (script string) {
	rowID := s.rowID()
	changed := fmt.Sprintf("CASE WHEN old.%s <> new.%[1]s THEN 1", rowID) // A chain of ORs could be too deep for SQLite.
	for _, column := range s.indexed(f) {
		// The numbers 5 and 5.0 are equal, but they are different texts.
		changed += fmt.Sprintf(" WHEN old.%s IS NOT new.%[1]s COLLATE BINARY OR typeof(old.%[1]s) <> typeof(new.%[1]s) THEN 1", column)
	}
	changed += " END"
	refresh := func(row, condition string) string {
		// Outside a subquery, a table or an index that is called old or new would hide the trigger's row.
		id := fmt.Sprintf("(SELECT %s.%s WHERE %s)", row, rowID, condition)
		// The next index needs the memory that a long row has taken.
		return scriptFor(id) + s.flush(f, "NOT "+s.isShort(f, row+".", limit.FullTextPendingBytes))
	}
	isRenumbered := fmt.Sprintf("old.%s <> new.%[1]s", rowID)
	for _, t := range []struct{ event, condition, body string }{
		{"INSERT", "1", refresh("new", "1")}, {"DELETE", "1", refresh("old", "1")}, {"UPDATE", changed, refresh("old", isRenumbered) + refresh("new", "1")},
	} {
		script += fmt.Sprintf("CREATE TEMP TRIGGER _tw_%s_%x AFTER %[1]s ON main.%[3]s WHEN %s BEGIN %s END;\n",
			t.event, f.ID, s.name(s.table.Name), t.condition, t.body)
	}
	return script
}
