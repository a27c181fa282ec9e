package schema

import (
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A Column is one column of a table.
type Column struct {
	ID   ColumnID
	Name string
	// Type is that of its values other than NULL. TypeNull stands for any type, as in a
	// column declared DATETIME, NUMERIC or JSON, or with no type.
	Type     op.Type
	Counter  bool // then Type is INTEGER, and the column is a cell by itself
	NotNull  bool // always so for keys and counters
	Implicit bool // it is the rowid of a table that declares no key, which SELECT * leaves out
	// Default is what rows show that were inserted without knowing of the column. It never
	// changes, even if the default for new rows does.
	Default op.Value
	Cell    int // index in Table.Cells, or -1 in the key

	affinity  affinity
	collation collation
	generated *generation // nil for a column that holds values
	late      bool        // it was added to a table that may have had rows
	declared  declaration

	// inputBytes is how long a value a generated column is computed from, if there is a bound. See boundSizes.
	inputBytes int
}

// A declaration is the part of a column's definition that a later version may change.
type declaration struct {
	typeName     string // as written
	notNull      bool
	onNull       string   // the ON CONFLICT clause of NOT NULL, or ""
	defaultText  string   // as written, or ""
	defaultValue op.Value // NULL if the default is computed
	computed     bool
}

// A generation is how a generated column is computed. Each replica computes it, and no
// operation or hash holds it.
type generation struct {
	expr   *expr
	stored bool
	exact  bool // our evaluator computes just what SQLite does

	column    *Column
	resolving bool
}

// TypeName is the column's type as it was declared, which may be "".
func (c *Column) TypeName() string { return c.declared.typeName }

// HasDefault reports whether an insert that leaves the column out may give it a value.
func (c *Column) HasDefault() bool { return c.declared.computed || !isNull(c.declared.defaultValue) }

// Holds reports whether the column can hold a value, NULL aside. A column of any type
// holds those values that SQLite would store in it as they are.
func (c *Column) Holds(v op.Value) bool {
	if c.Type != op.TypeNull {
		return v.Type() == c.Type
	}
	return !isNull(v) && c.affinity.store(v) == v
}

// Convert is the value that SQLite would store in the column, if it were given v.
func (c *Column) Convert(v op.Value) op.Value { return c.affinity.store(v) }

// anyColumn finds a column by name, generated or not, or returns nil.
func (t *Table) anyColumn(name string) *Column {
	return t.findColumn(func(c *Column) bool { return sameName(c.Name, name) })
}

func (t *Table) anyColumnByID(id ColumnID) *Column {
	return t.findColumn(func(c *Column) bool { return c.ID == id })
}

func (t *Table) findColumn(matches func(*Column) bool) *Column {
	if i := slices.IndexFunc(t.all, matches); i >= 0 {
		return t.all[i]
	}
	return nil
}

// HasColumn reports whether the table has a column with that name, generated or not.
func (t *Table) HasColumn(name string) bool { return t.anyColumn(name) != nil }

func (t *Table) hasColumns(ids []ColumnID) bool {
	return !slices.ContainsFunc(ids, func(id ColumnID) bool { return t.anyColumnByID(id) == nil })
}

func (t *Table) isImplicit(id ColumnID) bool { return t.anyColumnByID(id).Implicit }

func (t *Table) isFlexible(id ColumnID) bool { return t.anyColumnByID(id).Type == op.TypeNull }

// ReplacesNull reports whether the column is declared NOT NULL ON CONFLICT REPLACE.
func (c *Column) ReplacesNull() bool {
	return strings.HasSuffix(c.declared.onNull, "REPLACE")
}

// GeneratedApartFrom names the generated columns that are not computed from a column.
func (t *Table) GeneratedApartFrom(column int) (names []string) {
	for _, c := range t.all {
		if c.generated != nil && !slices.Contains(c.generated.expr.columns, t.Columns[column].ID) {
			names = append(names, c.Name)
		}
	}
	return names
}

// Fields gives, for each column of SELECT *, its number in Columns, or -1 if it is
// generated. The caller must not modify it.
func (t *Table) Fields() []int { return t.fields }

// listed gives the columns that the table's definition lists, and that SELECT * has. An implicit
// key is among them only if concurrent versions have dropped all others that hold values,
// since SQLite cannot have a table without one.
func (t *Table) listed() []*Column {
	if !t.hidesKey() {
		return t.all
	}
	return slices.DeleteFunc(slices.Clone(t.all), func(c *Column) bool { return c.Implicit })
}

// hidesKey reports whether the key is a rowid that the table's definition does not list.
func (t *Table) hidesKey() bool { return t.hasImplicitKey() && len(t.Columns) > 1 }

// addColumn does nothing once concurrent versions have added as many as an operation can number.
func (t *Table) addColumn(c Column) {
	if !t.columnRoom.take(t.catalog, len(t.all), limit.Columns, c.late) {
		return
	}
	c.Name = t.freeColumnName(c.Name, c.ID)
	t.all = append(t.all, &c)
	if c.generated == nil {
		t.Columns = append(t.Columns, &c)
	}
}

type columnDecl struct {
	table, name token
	declaration
	defaultAt int
	collation collation
	generated *generation
}

// afterType lists the words that end a type's name.
var afterType = []string{"CONSTRAINT", "PRIMARY", "NOT", "NULL", "UNIQUE", "CHECK", "DEFAULT", "COLLATE", "REFERENCES", "GENERATED", "AS"}

// column reads a column's definition. Its constraints go into the script.
func (p *parser) column(s *script, table token) columnDecl {
	d := columnDecl{table: table, name: p.newColumnName()}
	d.typeName = p.typeName()
	defer func() { p.columns = append(p.columns, d) }()
	for {
		name := p.constraintName()
		switch at := p.peek().at; {
		case p.accept("NOT NULL"):
			d.notNull, d.onNull = true, p.conflictClause()
		case p.accept("NULL"):
			p.conflictClause()
		case d.defaultText == "" && p.accept("DEFAULT"):
			p.defaultValue(&d)
		case p.accept("COLLATE"):
			d.collation = p.collation()
		case p.acceptAny("GENERATED ALWAYS AS", "AS") != "":
			d.generated = &generation{expr: p.condition()}
			d.generated.stored = p.acceptAny("STORED", "VIRTUAL") == "STORED"
		case p.accept("PRIMARY KEY"):
			key := keyDecl{table: table, columns: []token{d.name}, descending: p.acceptAny("ASC", "DESC") == "DESC"}
			key.name, key.onConflict, key.autoincrement = name, p.conflictClause(), p.accept("AUTOINCREMENT")
			key.inline = true
			s.keys = append(s.keys, key)
		case p.accept("UNIQUE"):
			unique := p.uniqueConstraint(table, name, at, []indexPart{partFor(d.name)})
			unique.inline = true
			s.indexes = append(s.indexes, unique)
		case p.accept("CHECK"):
			s.checks = append(s.checks, checkDecl{table: table, name: name, expr: p.condition(), owner: d.name.text})
		case p.accept("REFERENCES"):
			p.references(s, table, name, []token{d.name})
			s.foreignKeys[len(s.foreignKeys)-1].inline = true
		case name != "":
			p.unexpected("write the constraint here")
		case d.generated != nil && d.notNull:
			s.checks = append(s.checks, notNullCheck(table, d.name))
			return d
		default:
			return d
		}
	}
}

// typeName reads any words, and a size such as (20) or (10, 2), which SQLite ignores. It
// gives them with one space wherever the text has any.
func (p *parser) typeName() (name string) {
	first := p.next
	for p.peek().kind == tokenQuoted || p.peek().kind == tokenWord && !p.seesAny(afterType...) {
		p.take()
	}
	if p.next > first && p.sees("(") {
		p.list(func() {
			if n := p.literal(); n == nil || !isNumber(n.value) {
				p.unexpected("write a size here")
			}
		})
	}
	for i := first; i < p.next; i++ {
		if i > first && p.tokens[i].at > p.tokens[i-1].end {
			name += " "
		}
		name += p.tokens[i].text
	}
	return name
}

func (p *parser) conflictClause() string {
	if !p.accept("ON CONFLICT") {
		return ""
	}
	resolution := p.acceptAny("ROLLBACK", "ABORT", "FAIL", "IGNORE", "REPLACE")
	if resolution == "" {
		p.unexpected("write ROLLBACK, ABORT, FAIL, IGNORE or REPLACE here")
	}
	return " ON CONFLICT " + resolution
}

// defaultValue reads what follows the word DEFAULT. A computed default is for SQLite to
// understand: only the writer runs it, and writes the result.
func (p *parser) defaultValue(d *columnDecl) {
	first := p.next
	d.defaultAt = p.peek().at
	parenthesised := p.accept("(")
	literal := p.literal()
	switch t := p.peek(); {
	case literal != nil && (!parenthesised || p.accept(")")):
		d.defaultValue = literal.value
	case parenthesised:
		p.skipUntil(")")
		p.expect(")")
		d.computed = true
	case p.acceptAny("CURRENT_TIMESTAMP", "CURRENT_DATE", "CURRENT_TIME") != "":
		d.computed = true
	case t.kind == tokenQuoted || t.kind == tokenWord && !p.seesAny(afterType...): // SQLite takes it for a text
		d.defaultValue = op.Text(p.take().text)
	default:
		p.unexpected("write a literal, CURRENT_TIMESTAMP, or an expression in parentheses")
	}
	d.defaultText = p.since(first)
}

// isSerial reports whether a type is PostgreSQL's for a numbered column. Some tools declare
// such a key in SQLite too, and leave it out of their inserts. SQLite then stores NULL.
func isSerial(typeName string) bool {
	return slices.Contains([]string{"serial", "bigserial"}, fold(typeName))
}

// canBeGenerated reports whether a key of one column with that type is generated.
func canBeGenerated(typeName string) bool { return sameName(typeName, "INTEGER") || isSerial(typeName) }

// columnOf gives a declaration its meaning.
func columnOf(d columnDecl, strict bool, rules uint32) Column {
	col := Column{Name: d.name.text, Cell: -1, collation: d.collation, generated: d.generated, declared: d.declaration}
	col.Counter = sameName(d.typeName, "COUNTER")
	col.NotNull = d.notNull || col.Counter
	col.affinity = affinityOf(d.typeName)
	switch {
	case col.Counter:
		col.affinity, col.Type = integerAffinity, op.TypeInt
	case isSerial(d.typeName):
		col.affinity, col.Type = integerAffinity, op.TypeInt
	case rules >= confidentialRules && readerOfType(d.typeName) != "":
		col.affinity, col.Type = textAffinity, op.TypeText
	case strict && sameName(d.typeName, "ANY"):
		col.affinity = blobAffinity
	case d.typeName != "" && col.affinity != numericAffinity:
		col.Type = col.affinity.cast(op.Int(0)).Type()
	}
	col.Default = col.affinity.store(d.defaultValue)
	if isNull(col.Default) && col.Counter && !d.computed {
		col.Default, col.declared.defaultText = op.Int(0), "0"
	}
	if col.Type == op.TypeBlob && col.Default.Type() == op.TypeText && col.Default.Text() == "" {
		col.Default = op.Blob(nil)
	}
	if !isNull(col.Default) && (!col.Holds(col.Default) || col.Default.Storable() != nil) {
		refuse(d.defaultAt, "write a literal of the column's type", "%s is %v, but its default is %v", col.Name, col.Type, col.Default.Type())
	}
	col.declared.defaultValue = col.Default
	return col
}

func (c *compiler) column(d columnDecl) {
	t := lookUpTable(c.catalog, d.table)
	col := columnOf(d, t.options.strict, c.catalog.rules)
	col.ID = c.declare(d.name, "column", t.HasColumn(col.Name), len(t.all), limit.TableColumns)
	requireRoom(d.name.at, "column in the table's history", t.columnRoom.ever, limit.Columns)
	refuseReserved(t, col.ID, d.name)
	col.late = !c.isNew(t.ID)
	switch at := d.name.at; {
	case d.generated != nil && (d.defaultText != "" || col.Counter):
		refuse(at, "make it one or the other", "%s is generated, so it cannot have a default or be a counter", col.Name)
	case d.generated != nil:
		d.generated.column = &col
	case !col.late:
	case d.computed:
		refuse(at, "give it a literal default, and then change that with ALTER COLUMN", "the default of the new column %s is computed, so rows that exist have no value for it", col.Name)
	case col.NotNull && isNull(col.Default):
		refuse(at, "give it a DEFAULT", "the new column %s is NOT NULL, but rows that exist have no value for it", col.Name)
	case col.Counter && col.Default.Int() != 0:
		refuse(at, "use DEFAULT 0", "a counter that is added to a table starts at 0")
	}
	if col.late {
		c.version.changesColumns = true
		c.noteShare(col.Name, "columns", t.columnRoom, countOf(t.all, func(c *Column) bool { return c.late }), limit.Columns)
	}
	c.editTable(t, func(t *Table) { t.addColumn(col) })
}

// resolveGenerated checks a generated column's expression, once all columns are declared.
func (c *compiler) resolveGenerated(d columnDecl) {
	if d.generated != nil {
		d.generated.resolved(c.catalog, c.catalog.Table(d.table.text), d.name.at)
	}
}

// resolved gives the expression, which it resolves when it is first needed.
func (g *generation) resolved(c *Catalog, t *Table, at int) *expr {
	if g.resolving {
		refuse(at, "compute it from other columns", "the generated column %s depends on itself", g.column.Name)
	}
	if g.expr.names != nil {
		return g.expr
	}
	g.resolving = true
	trial := &expr{root: g.expr.root.clone(), names: map[int]mention{}}
	g.expr.resolve(c, t, clauseDerived)
	if slices.ContainsFunc(g.expr.columns, t.isImplicit) {
		refuse(at, "give the table an INTEGER PRIMARY KEY, and name that", "a generated column cannot read the rowid")
	}
	g.exact = succeeds(func() bool {
		computed := (&resolver{c, t, clauseUnique, trial}).resolve(trial.root)
		return computed == sortOf(g.column.Type) && computed != sortAny || g.column.affinity == blobAffinity
	})
	g.resolving = false
	return g.expr
}

func (n *node) clone() *node {
	copied := *n
	copied.args = nil
	for _, arg := range n.args {
		copied.args = append(copied.args, arg.clone())
	}
	return &copied
}

func lookUpColumns(t *Table, names []token) []int {
	var numbers []int
	for _, name := range names {
		number := t.Column(lookUpAnyColumn(t, name).Name)
		if number < 0 {
			refuse(name.at, "name a column that holds values", "%s is generated", name.text)
		}
		if slices.Contains(numbers, number) {
			refuse(name.at, "list it once", "%s is listed twice", name.text)
		}
		numbers = append(numbers, number)
	}
	return numbers
}

func lookUpAnyColumn(t *Table, name token) *Column {
	c := t.anyColumn(name.text)
	if c == nil {
		refuse(name.at, "check the spelling, or add it", "%s has no column %.80q", t.Name, name.text)
	}
	return c
}
