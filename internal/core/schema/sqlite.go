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

// writersChecks are the CHECKs that only a stored table has. They make a writer fail
// where SQLite would, though the guards give NULL there.
func (s speller) writersChecks() (lines []string) {
	var risky []*expr
	for _, c := range s.table.all {
		if c.generated == nil {
			continue
		}
		risky = append(risky, c.generated.expr)
		if c.NotNull {
			lines = append(lines, "CHECK ("+s.name(c.Name)+" IS NOT NULL)")
		}
	}
	for _, ix := range s.table.Indexes {
		if ix.where == nil {
			risky = append(risky, ix.exprs()...)
		}
	}
	for _, e := range risky {
		if len(e.risks) > 0 {
			lines = append(lines, "CHECK (typeof("+s.expr(e)+") <> '')")
		}
	}
	return lines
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

// StoredFullText creates one of the catalog's full-text indexes, fills it, and has
// triggers keep it up to date. DropFullText removes it.
func (c *Catalog) StoredFullText(f *FullText) Definition {
	s := speller{catalog: c, table: c.TableByID(f.Table), dialect: storedDialect}
	name, table := s.name(f.Name), s.name(s.table.Name)
	columns := func(prefix string) string {
		list := prefix + "rowid"
		if prefix != "" && s.table.GeneratesKey {
			list = prefix + s.columns(s.table.Key)
		}
		for _, id := range f.columns {
			list += ", " + prefix + s.name(s.table.anyColumnByID(id).Name)
		}
		return list
	}
	add := fmt.Sprintf("INSERT INTO %s (%s) VALUES (%s);", name, columns(""), columns("new."))
	remove := fmt.Sprintf("INSERT INTO %[1]s (%[1]s, %s) VALUES ('delete', %s);", name, columns(""), columns("old."))
	trigger := func(event, body string) string {
		return fmt.Sprintf("CREATE TRIGGER %s AFTER %s ON %s BEGIN %s END", fullTextTrigger(f.Name, event), event, table, body)
	}
	return Definition{f.Name, strings.Join([]string{
		s.fullText(f), fmt.Sprintf("INSERT INTO %[1]s (%[1]s) VALUES ('rebuild')", name),
		trigger("INSERT", add), trigger("DELETE", remove), trigger("UPDATE", remove+add),
	}, ";\n")}
}

// DropFullText undoes all or part of what StoredFullText gives for the index with that name.
func DropFullText(name string) (script string) {
	for _, event := range []string{"INSERT", "DELETE", "UPDATE"} {
		script += "DROP TRIGGER IF EXISTS " + fullTextTrigger(name, event) + ";\n"
	}
	return script + "DROP TABLE IF EXISTS " + quote(name, `"`)
}

func fullTextTrigger(name, event string) string { return quote("_tw_"+fold(event)+"_"+name, `"`) }
