package schema

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// A Definition is one statement that creates something in SQLite.
type Definition struct{ Name, SQL string }

// SQLite is the catalog as a plain SQLite database would have it, without roles and
// policies: first the tables, and then all else. Full-text indexes start empty.
func (c *Catalog) SQLite() (tables, rest []Definition) {
	return speller{catalog: c, dialect: plainDialect}.definitions()
}

// Failures has the ids of the Risks that some row runs. With an index's, it has what RowName gives for those rows.
type Failures map[[16]byte][]string

func (f Failures) has(id [16]byte) bool {
	_, found := f[id]
	return found
}

// RowName spells an expression that gives each of the table's rows another text.
func (t *Table) RowName() string {
	s := speller{catalog: t.catalog, table: t, dialect: exportDialect}
	var parts []string
	for _, n := range t.Key {
		parts = append(parts, "quote("+s.name(t.Columns[n].Name)+")")
	}
	return strings.Join(parts, " || ',' || ")
}

// without spells an index's condition, so that it is false for some rows and is not computed for them.
func (t *Table) without(rowNames []string, condition string) string {
	literals := make([]string, len(rowNames))
	for i, name := range rowNames {
		literals[i] = quote(name, "'")
	}
	return "CASE WHEN " + t.RowName() + " IN (" + strings.Join(literals, ", ") + ") THEN 0 ELSE " + condition + " END"
}

// Export is SQLite for a database that is to hold the rows. A generated column that fails on some
// row becomes an ordinary one, and an index that fails on some rows leaves those out.
func (c *Catalog) Export(failing Failures) (tables, rest []Definition) {
	return speller{catalog: c, dialect: exportDialect, failing: failing}.definitions()
}

// An Omission is a part of the schema that an exported database has to do without.
type Omission struct {
	Definition
	Reason string
}

// Omissions lists what Export leaves out.
func (c *Catalog) Omissions(failing Failures) (omissions []Omission) {
	for _, t := range c.Tables {
		s := speller{catalog: c, table: t, dialect: plainDialect}
		for _, col := range t.all {
			if failing.has(col.ID) {
				d := Definition{t.Name + "." + col.Name, s.column(col)}
				omissions = append(omissions, Omission{d, "it is an ordinary column, since its expression fails or is very slow on some row"})
			}
		}
		for _, ix := range t.Indexes {
			switch d := (Definition{cmp.Or(ix.Name, t.Name), s.index(ix)}); {
			case ix.oversized:
				omissions = append(omissions, Omission{d, "the index is left out, since it could need too much memory"})
			case failing.has(ix.ID):
				omissions = append(omissions, Omission{d, "the index leaves out the rows on which its expression fails or is very slow"})
			}
		}
	}
	return omissions
}

// ExportedColumns names the columns to which Export's table must be given values.
func (t *Table) ExportedColumns(failing Failures) (names []string) {
	for _, c := range t.listed() {
		if c.generated == nil || failing.has(c.ID) {
			names = append(names, c.Name)
		}
	}
	return names
}

func (s speller) definitions() (tables, rest []Definition) {
	for _, s.table = range s.catalog.Tables {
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
	Records  Records
	Indexes  []StoredIndex
}

// Records describes a table's rows as they are on disk.
type Records struct {
	// Parts names the table's trees, and then its columns in order.
	Parts []string
	// Needed is how many of the parts every record must have. SQLite gives a shorter
	// record the present defaults of the other columns, which are right for it.
	Needed int
}

// CanRead reports whether a table with these records reads older ones rightly.
func (r Records) CanRead(older Records) bool {
	n := len(older.Parts)
	return r.Needed <= n && n <= len(r.Parts) && slices.Equal(r.Parts[:n], older.Parts)
}

// A StoredIndex is an index of a stored table.
type StoredIndex struct {
	Definition
	Shape  string // describes its entries, whatever its table and its columns are called
	Unique bool
}

// HasEntriesOf reports whether two indexes differ at most in what those are called.
func (ix StoredIndex) HasEntriesOf(other StoredIndex) bool {
	return ix.Name == other.Name && ix.Shape == other.Shape
}

// Stored describes the table for a replica's own SQLite.
func (t *Table) Stored() Stored { return t.StoredWith(nil, false) }

// StoredWith is Stored for a table whose records have some gaps, or that is loose.
//
// A loose table lacks the unique indexes that compute anything. It can hold two rows that have
// different values for the evaluator, which decides what shows, and the same one for SQLite.
// No such values are known, but a release of SQLite could bring some.
func (t *Table) StoredWith(gaps Gaps, loose bool) Stored {
	s := speller{catalog: t.catalog, table: t, dialect: storedDialect, loose: loose, gaps: gaps}
	bare := s
	bare.dialect = bareDialect
	stored := Stored{s.tableBody(), bare.tableBody(), s.records(), s.childIndexes()}
	for _, ix := range s.tableIndexes() {
		if !ix.constraint {
			stored.Indexes = append(stored.Indexes, StoredIndex{Definition{ix.Name, s.index(ix)}, ix.shape(t), ix.unique})
		}
	}
	if loose {
		sql := fmt.Sprintf("CREATE INDEX %s ON %s (%s) WHERE 0", t.LooseMark(), s.name(t.Name), s.name(t.listed()[0].Name))
		stored.Indexes = append(stored.Indexes, StoredIndex{Definition: Definition{t.LooseMark(), sql}})
	}
	return stored
}

// LooseMark names an empty index that only a loose table has.
func (t *Table) LooseMark() string { return "_tw_loose_" + t.ID.String() }

func (ix *Index) shape(t *Table) string {
	shape := ix.ID.String()
	for _, e := range ix.exprs() {
		shape += fmt.Sprint(" ", len(t.hazardsOf(e)))
	}
	return shape
}

// HasRowID reports whether the stored table has rowids. Unless they are the key, they
// are this device's own, and serve only a full-text index.
func (t *Table) HasRowID() bool {
	return t.GeneratesKey || slices.ContainsFunc(t.catalog.FullTexts, func(f *FullText) bool { return f.Table == t.ID })
}

// HasLocalRowID reports whether the stored table has such rowids of this device's own.
func (t *Table) HasLocalRowID() bool { return !t.GeneratesKey && t.HasRowID() }

// IsLocalRowID reports whether a name means such a rowid of this device's own.
func (t *Table) IsLocalRowID(name string) bool {
	return t.HasLocalRowID() && !t.HasColumn(name) && slices.Contains(RowIDNames, fold(name))
}

func (s speller) records() Records {
	t := s.table
	trees := fmt.Sprint(t.ID, t.ids(t.Key), t.HasRowID())
	for _, ix := range s.tableIndexes() {
		if ix.constraint {
			trees += " " + ix.ID.String()
		}
	}
	for _, ix := range t.Indexes {
		if ix.unique && ix.oversized { // It may come back only to an empty table.
			trees += " without " + ix.ID.String()
		}
	}
	r := Records{Parts: []string{trees}, Needed: 1}
	for _, c := range t.listed() {
		part := c.ID.String()
		if c.late { // Records that lack the column would change with its default.
			part += c.declared.defaultText
		}
		if c.inputBytes != 0 {
			part += fmt.Sprint(" ", c.inputBytes)
		}
		r.Parts = append(r.Parts, part)
		if !c.mayBeLeftOut() {
			r.Needed = len(r.Parts)
		}
	}
	r.Parts = append(r.Parts[:1:1], s.gaps.fill(r.Parts[1:])...)
	return r
}

// mayBeLeftOut reports whether SQLite reads the column rightly from a record that ends before it.
func (c *Column) mayBeLeftOut() bool {
	if c.generated != nil {
		return !c.generated.stored
	}
	return c.late && !c.declared.computed && c.declared.defaultValue == c.Default
}

// childIndexes has an index for each foreign key by which nothing else can find a parent's children.
func (s speller) childIndexes() (indexes []StoredIndex) {
	t := s.table
	served := [][]int{t.Key}
	for _, ix := range s.tableIndexes() {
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
			indexes = append(indexes, StoredIndex{Definition: Definition{name, sql}, Shape: fmt.Sprint(fk.ids)})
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
	lines := failWith(s.table.columnRisks(strictCall))
	for _, c := range s.table.all {
		if c.generated != nil && c.NotNull {
			lines = append(lines, "CHECK ("+s.name(c.Name)+" IS NOT NULL)")
		}
	}
	return lines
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

// HasConflictClause reports whether the primary key or a UNIQUE says ON CONFLICT.
func (t *Table) HasConflictClause() bool {
	return t.HasKeyConflictClause() || slices.ContainsFunc(t.Indexes, func(ix Index) bool { return ix.onConflict != "" })
}
