package schema

import (
	"fmt"
	"slices"
	"strings"
)

// This file spells full-text indexes. SQLite restricts the names of their columns, and finds their
// rows by a rowid whose names columns can take. A founder's device refuses a schema that meets
// either difficulty, but concurrent versions can still make one.

// A StoredFullText is how a replica's own SQLite holds a full-text index.
//
// The index keeps its own copy of the text. One that read it from the table would be
// corrupted unless it heard of each change exactly once and in order, and REPLACE does
// not promise that.
type StoredFullText struct {
	Definition
	Fill string // copies every row into it
}

// StoredFullTexts describes those of the table's full-text indexes that SQLite can keep.
func (t *Table) StoredFullTexts() (all []StoredFullText) {
	s := speller{catalog: t.catalog, table: t, dialect: storedDialect}
	for _, f := range t.catalog.FullTexts {
		if f.Table == t.ID && t.catalog.canKeep(f) {
			all = append(all, StoredFullText{Definition{f.Name, s.fullText(f)}, s.fill(f)})
		}
	}
	return all
}

// canKeep reports whether SQL has any way to name the rowid of an index's table.
func (c *Catalog) canKeep(f *FullText) bool { return c.TableByID(f.Table).rowIDName() != "" }

// rowIDName is a name of the table's rowid, or "" if columns have taken them all.
func (t *Table) rowIDName() string {
	if t.GeneratesKey {
		return t.Columns[t.Key[0]].Name
	}
	for _, name := range RowIDNames {
		if !t.HasColumn(name) {
			return name
		}
	}
	return ""
}

// FullTextObstacle says why SQLite cannot have a full-text index just as it is declared, or returns "".
func (c *Catalog) FullTextObstacle(f *FullText) string {
	t := c.TableByID(f.Table)
	if !t.GeneratesKey && t.HasColumn("rowid") {
		return "it finds its rows by their rowid, so " + t.Name + " cannot have a column of that name"
	}
	if i := slices.IndexFunc(t.indexedNames(f), f.reserves); i >= 0 {
		return "it cannot have a column that is called " + t.indexedNames(f)[i]
	}
	return ""
}

// reserves reports whether SQLite keeps a name for one of the index's hidden columns.
func (f *FullText) reserves(name string) bool {
	return sameName(name, "rank") || sameName(name, "rowid") || sameName(name, f.Name)
}

// indexedNames lists what the table calls the columns of one of its full-text indexes.
func (t *Table) indexedNames(f *FullText) (names []string) {
	for _, id := range f.columns {
		names = append(names, t.anyColumnByID(id).Name)
	}
	return names
}

// indexed spells what the table calls the index's columns.
func (s speller) indexed(f *FullText) []string {
	names := s.table.indexedNames(f)
	for i, name := range names {
		names[i] = s.name(name)
	}
	return names
}

// fullTextColumns spells what the index calls its columns. For SQLite, a name that is reserved gets a suffix.
func (s speller) fullTextColumns(f *FullText) []string {
	names := s.indexed(f)
	isTaken := func(name string) bool { return f.reserves(name) || s.table.HasColumn(name) }
	for i, name := range s.table.indexedNames(f) {
		if f.reserves(name) && !s.isOwn() {
			names[i] = s.name(freeName(name, f.columns[i], isTaken))
		}
	}
	return names
}

// hasOwnText reports whether the index is spelt with its own copy of the text. To work, one whose
// columns have other names than the table's must be.
func (s speller) hasOwnText(f *FullText) bool {
	return s.isStored() || s.dialect == exportDialect && !slices.Equal(s.fullTextColumns(f), s.indexed(f))
}

func (s speller) fullText(f *FullText) string {
	s.table = s.catalog.TableByID(f.Table)
	arguments := s.fullTextColumns(f)
	for i := range arguments {
		if f.unindexed[i] {
			arguments[i] += " UNINDEXED"
		}
	}
	if !s.hasOwnText(f) {
		arguments = append(arguments, s.content()...)
	}
	for _, option := range f.options {
		arguments = append(arguments, s.text(option))
	}
	return "CREATE VIRTUAL TABLE " + s.name(f.Name) + " USING fts5(" + strings.Join(arguments, ", ") + ")"
}

// content spells the options by which a full-text index finds its text in the table.
func (s speller) content() []string {
	options := []string{"content = " + s.name(s.table.Name)}
	rowID := s.table.rowIDName()
	isDeclared := s.table.GeneratesKey && !s.table.hidesKey()
	if isDeclared || !s.isOwn() && rowID != "rowid" {
		options = append(options, "content_rowid = "+s.name(rowID))
	}
	return options
}

// fill copies every row into a full-text index.
func (s speller) fill(f *FullText) string {
	return fmt.Sprintf("INSERT INTO %s (rowid, %s) SELECT %s, %s FROM %s",
		s.name(f.Name), strings.Join(s.fullTextColumns(f), ", "),
		s.name(s.table.rowIDName()), strings.Join(s.indexed(f), ", "), s.name(s.table.Name))
}

// FillFullTexts lists the statements that fill the full-text indexes of the database that Export describes.
func (c *Catalog) FillFullTexts() (fills []Definition) {
	for _, f := range c.FullTexts {
		if c.canKeep(f) {
			s := speller{catalog: c, table: c.TableByID(f.Table), dialect: exportDialect}
			fills = append(fills, Definition{f.Name, s.fill(f)})
		}
	}
	return fills
}

// FullTextSweepers creates temporary triggers for a connection on which the rows that REPLACE
// deletes fire no trigger. They take those rows out of a stored full-text index. Next is
// an expression that gives the rowid of another deleted row each time, and then NULL.
func (c *Catalog) FullTextSweepers(f *FullText, next string) (script string) {
	if !c.canKeep(f) {
		return ""
	}
	s := speller{catalog: c, table: c.TableByID(f.Table), dialect: storedDialect}
	gone := fmt.Sprintf("WITH RECURSIVE _tw_gone(_tw_id) AS (SELECT %s UNION ALL SELECT %[1]s FROM _tw_gone WHERE _tw_id IS NOT NULL) "+
		"SELECT _tw_id FROM _tw_gone WHERE _tw_id IS NOT NULL AND NOT EXISTS (SELECT 1 FROM %s WHERE %s = _tw_id)",
		next, s.name(s.table.Name), s.name(s.table.rowIDName()))
	for _, event := range []string{"INSERT", "UPDATE"} {
		script += fmt.Sprintf("CREATE TEMP TRIGGER _tw_sweep_%s_%x AFTER %[1]s ON main.%[3]s BEGIN DELETE FROM %s WHERE rowid IN (%s); END;\n",
			event, f.ID, s.name(s.table.Name), s.name(f.Name), gone)
	}
	return script
}

// FullTextTriggers creates the temporary triggers that keep a stored full-text index up to
// date. Each copies the row as it is at that moment, which is right in any order.
func (c *Catalog) FullTextTriggers(f *FullText) (script string) {
	if !c.canKeep(f) {
		return ""
	}
	s := speller{catalog: c, table: c.TableByID(f.Table), dialect: storedDialect}
	rowID := s.name(s.table.rowIDName())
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
