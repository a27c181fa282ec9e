package schema

import (
	"fmt"
	"slices"
	"strings"
)

// A StoredFullText is how a replica's own SQLite holds a full-text index.
//
// The index keeps its own copy of the text. One that read it from the table would be
// corrupted unless it heard of each change exactly once and in order, and REPLACE does
// not promise that.
type StoredFullText struct {
	Definition
	Fill string // copies every row into it
}

// StoredFullTexts describes the table's full-text indexes.
func (t *Table) StoredFullTexts() (all []StoredFullText) {
	s := speller{catalog: t.catalog, table: t, dialect: storedDialect}
	for _, f := range t.catalog.FullTexts {
		if f.Table == t.ID {
			all = append(all, StoredFullText{Definition{f.Name, s.fullText(f)}, s.fill(f)})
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

// fill copies every row into a full-text index.
func (s speller) fill(f *FullText) string {
	columns := strings.Join(s.indexed(f), ", ")
	return fmt.Sprintf("INSERT INTO %s (rowid, %s) SELECT %s, %[2]s FROM %[4]s", s.name(f.Name), columns, s.rowID(), s.name(s.table.Name))
}

// FullTextSweepers creates temporary triggers for a connection on which the rows that REPLACE
// deletes fire no trigger. They take those rows out of a stored full-text index. Next is
// an expression that gives the rowid of another deleted row each time, and then NULL.
func (c *Catalog) FullTextSweepers(f *FullText, next string) (script string) {
	s := speller{catalog: c, table: c.TableByID(f.Table), dialect: storedDialect}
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
func (c *Catalog) FullTextTriggers(f *FullText) (script string) {
	s := speller{catalog: c, table: c.TableByID(f.Table), dialect: storedDialect}
	rowID := s.rowID()
	changed := fmt.Sprintf("CASE WHEN old.%s <> new.%[1]s THEN 1", rowID) // A chain of ORs could be too deep for SQLite.
	for _, column := range s.indexed(f) {
		// The numbers 5 and 5.0 are equal, but they are different texts.
		changed += fmt.Sprintf(" WHEN old.%s IS NOT new.%[1]s COLLATE BINARY OR typeof(old.%[1]s) <> typeof(new.%[1]s) THEN 1", column)
	}
	changed += " END"
	refresh := func(row string) string {
		// Outside a subquery, a table or an index that is called old or new would hide the trigger's row.
		id := fmt.Sprintf("(SELECT %s.%s)", row, rowID)
		return fmt.Sprintf("DELETE FROM %s WHERE rowid = %s; %s WHERE %s = %[2]s;", s.name(f.Name), id, s.fill(f), rowID)
	}
	for _, t := range []struct{ event, condition, body string }{
		{"INSERT", "1", refresh("new")}, {"DELETE", "1", refresh("old")}, {"UPDATE", changed, refresh("old") + refresh("new")},
	} {
		script += fmt.Sprintf("CREATE TEMP TRIGGER _tw_%s_%x AFTER %[1]s ON main.%[3]s WHEN %s BEGIN %s END;\n",
			t.event, f.ID, s.name(s.table.Name), t.condition, t.body)
	}
	return script
}
