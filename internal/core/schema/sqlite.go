package schema

import (
	"fmt"
	"slices"
	"strings"
)

// A Definition is one statement that creates something in SQLite.
type Definition struct{ Name, SQL string }

// SQLite is the catalog as a plain SQLite database would have it, without roles and
// policies: first the tables, and then all else. Full-text indexes start empty.
func (c *Catalog) SQLite() (tables, rest []Definition) {
	s := speller{catalog: c, dialect: plainDialect}
	for _, s.table = range c.Tables {
		tables = append(tables, Definition{s.table.Name, s.createTable()})
		rest = append(rest, s.indexes()...)
	}
	return tables, append(rest, s.derived()...)
}

// Stored is how a replica's own SQLite holds a table. It has all of the table's
// constraints, which SQLite enforces only on a writer's copy. No valid row can make one
// of its expressions fail.
type Stored struct {
	// Body is what follows the name in CREATE TABLE.
	Body string
	// BareBody leaves out the CHECKs and the computed defaults, for a SQLite that refuses one.
	BareBody string
	// Shape describes the rows on disk. A table whose shape begins with another's can read that one's rows.
	Shape   []string
	Indexes []StoredIndex
}

// A StoredIndex is an index of a stored table.
type StoredIndex struct {
	Definition
	Shape string // describes its entries, whatever its table and its columns are called
}

// HasEntriesOf reports whether two indexes differ at most in what those are called.
func (ix StoredIndex) HasEntriesOf(other StoredIndex) bool {
	return ix.Name == other.Name && ix.Shape == other.Shape
}

// Stored describes the table for a replica's own SQLite.
func (t *Table) Stored() Stored {
	s := speller{catalog: t.catalog, table: t, dialect: storedDialect}
	bare := speller{catalog: t.catalog, table: t, dialect: bareDialect}
	stored := Stored{s.tableBody(), bare.tableBody(), t.shape(), s.childIndexes()}
	for _, ix := range t.Indexes {
		if !ix.constraint {
			stored.Indexes = append(stored.Indexes, StoredIndex{Definition{ix.Name, s.index(ix)}, ix.shape(t)})
		}
	}
	return stored
}

func (ix *Index) shape(t *Table) string {
	shape := ix.ID.String()
	for _, e := range ix.exprs() {
		shape += fmt.Sprint(" ", len(t.risksOf(e)))
	}
	return shape
}

// hasRowID reports whether the stored table has rowids. Unless they are the key, they
// are this device's own, and serve only a full-text index.
func (t *Table) hasRowID() bool {
	return t.GeneratesKey || slices.ContainsFunc(t.catalog.FullTexts, func(f *FullText) bool { return f.Table == t.ID })
}

func (t *Table) shape() []string {
	trees := fmt.Sprint(t.ID, t.ids(t.Key), t.hasRowID())
	for _, ix := range t.Indexes {
		if ix.constraint {
			trees += " " + ix.ID.String()
		}
	}
	shape := []string{trees}
	for _, c := range t.all {
		switch {
		case c.generated != nil && c.generated.stored: // every row must have its value
			shape[0] += " " + c.ID.String()
		case c.Implicit: // it is in no row's record
		case c.late: // the rows that came before it read its default
			shape = append(shape, c.ID.String()+c.declared.defaultText)
		default:
			shape = append(shape, c.ID.String())
		}
	}
	return shape
}

// childIndexes has an index for each foreign key by which nothing else can find a parent's children.
func (s speller) childIndexes() (indexes []StoredIndex) {
	t := s.table
	served := [][]int{t.Key}
	for _, ix := range t.Indexes {
		var leading []int
		for _, part := range ix.parts {
			if ix.where != nil || part.root.op != opColumn {
				break
			}
			leading = append(leading, t.ColumnByID(part.plain()))
		}
		served = append(served, leading)
	}
	for _, fk := range t.ForeignKeys {
		if !slices.ContainsFunc(served, func(index []int) bool { return startsWith(index, fk.Columns) }) {
			served = append(served, fk.Columns)
			name := fmt.Sprintf("_tw_children_%x", fk.ID)
			sql := fmt.Sprintf("CREATE INDEX %s ON %s (%s)", name, s.name(t.Name), s.columns(fk.Columns))
			indexes = append(indexes, StoredIndex{Definition{name, sql}, fmt.Sprint(fk.ids)})
		}
	}
	return indexes
}

// startsWith reports whether an index begins with those columns, in any order.
func startsWith(index, columns []int) bool {
	return len(index) >= len(columns) &&
		slices.Equal(slices.Sorted(slices.Values(index[:len(columns)])), slices.Sorted(slices.Values(columns)))
}

// generatedChecks are CHECKs that only a stored table has. They come before the table's
// own, since SQLite computes a row's columns before it looks at any constraint.
func (s speller) generatedChecks() []string {
	lines := failWith(s.table.riskyColumns())
	for _, c := range s.table.all {
		if c.generated != nil && c.NotNull {
			lines = append(lines, "CHECK ("+s.name(c.Name)+" IS NOT NULL)")
		}
	}
	return lines
}

// failWith spells CHECKs that make a writer fail where some expressions do, though their guards give NULL there.
func failWith(expressions []string) (lines []string) {
	for _, e := range expressions {
		lines = append(lines, "CHECK (typeof("+e+") <> '')")
	}
	return lines
}

// RiskyExpressions spells, for SQLite and without guards, those of the table's generated
// columns and indexes that can fail.
func (t *Table) RiskyExpressions() []string { return append(t.riskyColumns(), t.riskyIndexParts()...) }

func (t *Table) riskyColumns() (texts []string) {
	for _, c := range t.all {
		if c.generated != nil {
			texts = t.appendIfRisky(texts, c.generated.expr, nil)
		}
	}
	return texts
}

func (t *Table) riskyIndexParts() (texts []string) {
	for _, ix := range t.Indexes {
		texts = t.appendIfRisky(texts, ix.where, nil)
		for _, part := range ix.parts {
			texts = t.appendIfRisky(texts, part.expr, ix.where)
		}
	}
	return texts
}

func (t *Table) appendIfRisky(texts []string, e, condition *expr) []string {
	s := speller{catalog: t.catalog, table: t, dialect: plainDialect}
	switch {
	case e == nil || len(e.risks) == 0:
		return texts
	case condition == nil:
		return append(texts, s.expr(e))
	}
	return append(texts, "CASE WHEN "+s.expr(condition)+" THEN "+s.expr(e)+" END")
}

// total spells an expression that is stored, so that it gives NULL where it would fail.
func (s speller) total(e *expr) string {
	if !s.isStored() {
		return s.expr(e)
	}
	return s.guarded(e, e.tokens, s.table.risksOf(e))
}

// risksOf leaves out those that the table's CHECKs rule out.
func (t *Table) risksOf(e *expr) []risk {
	return slices.DeleteFunc(slices.Clone(e.risks), func(r risk) bool { return r.guard == jsonGuard && t.holdsOnlyJSON(r.column) })
}

// guarded spells some of an expression's tokens, with a guard round each of the risks among them.
func (s speller) guarded(e *expr, tokens []token, risks []risk) string {
	if len(risks) == 0 {
		return s.tokens(e, tokens)
	}
	r := risks[0]
	offset := func(at int) int {
		i, _ := slices.BinarySearchFunc(tokens, at, func(t token, at int) int { return t.at - at })
		return i
	}
	inner := 1
	for inner < len(risks) && risks[inner].from < r.to {
		inner++
	}
	argument := s.guarded(e, tokens[offset(r.from):offset(r.to)], risks[1:inner])
	return fmt.Sprintf("%s CASE WHEN %s THEN %s END %s",
		s.tokens(e, tokens[:offset(r.from)]), fmt.Sprintf(r.guard, argument), argument, s.guarded(e, tokens[offset(r.to):], risks[inner:]))
}

// holdsOnlyJSON reports whether a column has CHECK (json_valid(column)).
func (t *Table) holdsOnlyJSON(id ColumnID) bool {
	return slices.ContainsFunc(t.checks, func(each check) bool {
		r := each.rules[0]
		isJSONValid := r.root.op == opFunction && r.root.name == "json_valid" && r.root.args[0].op == opColumn
		return len(each.rules) == 1 && isJSONValid && r.columns[0] == id
	})
}

// NullableKey lists the key's columns that SQLite would let hold NULL. Here they cannot.
func (t *Table) NullableKey() []int {
	if t.GeneratesKey || t.options.strict || t.options.withoutRowID {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(t.Key), func(n int) bool { return t.Columns[n].declared.notNull })
}

// HasKeyConflictClause reports whether the primary key is declared with ON CONFLICT.
func (t *Table) HasKeyConflictClause() bool { return t.keyOptions.onConflict != "" }

// StoredFullText creates one of the catalog's full-text indexes, and fills it.
//
// The index keeps its own copy of the text. One that read it from the table would be
// corrupted unless it heard of each change exactly once and in order, and REPLACE does
// not promise that.
func (c *Catalog) StoredFullText(f *FullText) Definition {
	s := speller{catalog: c, table: c.TableByID(f.Table), dialect: storedDialect}
	return Definition{f.Name, s.fullText(f) + ";\n" + s.fill(f)}
}

// fill copies every row into a full-text index.
func (s speller) fill(f *FullText) string {
	columns := strings.Join(s.indexed(f), ", ")
	return fmt.Sprintf("INSERT INTO %s (rowid, %s) SELECT %s, %[2]s FROM %[4]s", s.name(f.Name), columns, s.rowID(), s.name(s.table.Name))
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

// FullTextTriggers creates the temporary triggers that keep a stored full-text index up to
// date. Each copies the row as it is at that moment, which is right in any order.
func (c *Catalog) FullTextTriggers(f *FullText) (script string) {
	s := speller{catalog: c, table: c.TableByID(f.Table), dialect: storedDialect}
	changed := fmt.Sprintf("old.%s <> new.%[1]s", s.rowID())
	for _, column := range s.indexed(f) {
		changed += fmt.Sprintf(" OR old.%s IS NOT new.%[1]s COLLATE BINARY", column)
	}
	refresh := func(row string) string {
		return fmt.Sprintf("DELETE FROM %s WHERE rowid = %s.%s; %s WHERE %[3]s = %[2]s.%[3]s;", s.name(f.Name), row, s.rowID(), s.fill(f))
	}
	for _, t := range []struct{ event, condition, body string }{
		{"INSERT", "1", refresh("new")}, {"DELETE", "1", refresh("old")}, {"UPDATE", changed, refresh("old") + refresh("new")},
	} {
		script += fmt.Sprintf("CREATE TEMP TRIGGER _tw_%s_%x AFTER %[1]s ON main.%[3]s WHEN %s BEGIN %s END;\n",
			t.event, f.ID, s.name(s.table.Name), t.condition, t.body)
	}
	return script
}
