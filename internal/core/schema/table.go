package schema

import (
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// tableOptions is how a table was declared, where that matters only to SQLite.
type tableOptions struct {
	strict, withoutRowID bool
}

type tableDecl struct {
	name token
	tableOptions
}

// keyOptions is the same for its primary key.
type keyOptions struct {
	name          string // the constraint's, or ""
	onConflict    string
	autoincrement bool
	at            int  // in the text that created the table
	inline        bool // it was declared in its column's definition
}

type keyDecl struct {
	table   token
	columns []token
	keyOptions
	descending bool // it is written INTEGER PRIMARY KEY DESC, which SQLite does not number
}

// table reads what follows the name in CREATE TABLE.
func (p *parser) table(s *script, name token) {
	p.refuseAny([]refusal{{"AS", "would make a table whose columns depend on SQLite's version", "list the columns, and then INSERT ... SELECT"}})
	p.list(func() {
		if !p.tableConstraint(s, name) {
			s.columns = append(s.columns, p.column(s, name))
			return
		}
		for p.tableConstraint(s, name) { // SQLite needs no commas between these
		}
	})
	d := tableDecl{name: name}
	if p.seesAny("STRICT", "WITHOUT ROWID") {
		p.each(func() {
			if p.accept("STRICT") {
				d.strict = true
			} else {
				p.expect("WITHOUT ROWID")
				d.withoutRowID = true
			}
		})
	}
	s.tables = append(s.tables, d)
	if p.accept("PARTITION BY") {
		s.partitions = append(s.partitions, p.partition(name))
	}
}

// tableConstraint reads one, if one comes next.
func (p *parser) tableConstraint(s *script, table token) bool {
	name := p.constraintName()
	switch at := p.peek().at; {
	case p.accept("PRIMARY KEY"):
		s.keys = append(s.keys, p.primaryKey(table, name))
	case p.accept("UNIQUE"):
		s.indexes = append(s.indexes, p.uniqueConstraint(table, name, at, p.indexParts()))
	case p.accept("FOREIGN KEY"):
		columns := p.columnList()
		p.expect("REFERENCES")
		p.references(s, table, name, columns)
	case p.accept("CHECK"):
		s.checks = append(s.checks, checkDecl{table: table, name: name, expr: p.condition()})
		p.conflictClause() // SQLite ignores it too
	case name != "":
		p.unexpected("write PRIMARY KEY, UNIQUE, FOREIGN KEY or CHECK here")
	default:
		return false
	}
	return true
}

func (p *parser) constraintName() string {
	if !p.accept("CONSTRAINT") {
		return ""
	}
	return p.name("constraint").text
}

func (p *parser) primaryKey(table token, name string) keyDecl {
	d := keyDecl{table: table, keyOptions: keyOptions{name: name}}
	p.list(func() {
		d.columns = append(d.columns, p.name("column"))
		p.refuseAny([]refusal{{"COLLATE", "is not supported in a PRIMARY KEY's list", "put it in the column's own definition"}})
		p.acceptAny("ASC", "DESC")
		d.autoincrement = p.accept("AUTOINCREMENT")
	})
	d.onConflict = p.conflictClause()
	return d
}

func (c *compiler) table(d tableDecl) {
	id := c.declareObject(d.name, "table", len(c.catalog.Tables), limit.SchemaTables)
	requireRoom(d.name.at, "table in the schema's history", c.catalog.tableRoom.ever, mostTables)
	isLate := len(c.version.past) > 0
	if isLate {
		c.noteShare(d.name.text, "tables", c.catalog.tableRoom, countOf(c.catalog.Tables, func(t *Table) bool { return t.late }), mostTables)
	}
	c.edit(func(c *Catalog) { c.addTable(id, d.name.text, d.tableOptions, isLate) })
}

// addTable does nothing once concurrent versions have added as many as an operation can number.
func (c *Catalog) addTable(id TableID, name string, options tableOptions, isLate bool) {
	if !c.tableRoom.take(c, len(c.Tables), mostTables, isLate) {
		return
	}
	t := &Table{ID: id, Number: len(c.Tables), Name: c.takeName(name, id), catalog: c, options: options, late: isLate}
	c.Tables = append(c.Tables, t)
	c.tableNames[fold(t.Name)], c.tableIDs[id] = t, t
}

func (c *compiler) key(d keyDecl) {
	t, at := lookUpTable(c.catalog, d.table), d.columns[0].at
	if t.Key != nil {
		refuse(at, "list all of its columns in one PRIMARY KEY (a, b)", "%s already has a primary key", t.Name)
	}
	numbers := lookUpColumns(t, d.columns)
	requireRoom(at, "key column", len(numbers)-1, limit.KeyColumns)
	refuseCounters(t, numbers, at, "a primary key")
	isInteger := len(numbers) == 1 && canBeGenerated(t.Columns[numbers[0]].TypeName())
	generates := isInteger && !t.options.withoutRowID && !d.descending
	if d.autoincrement && (!generates || isSerial(t.Columns[numbers[0]].TypeName())) {
		refuse(at, "remove AUTOINCREMENT, or make the key one INTEGER", "only an INTEGER PRIMARY KEY can be generated")
	}
	ids := t.ids(numbers)
	d.at = at
	c.editTable(t, func(t *Table) {
		t.setKey(ids, generates)
		t.keyOptions = d.keyOptions
		t.options.withoutRowID = t.options.withoutRowID || isInteger && !generates
	})
}

func (t *Table) setKey(columns []ColumnID, generates bool) {
	t.Key, t.GeneratesKey = t.numbers(columns), generates
	for _, number := range t.Key {
		t.Columns[number].NotNull = true
	}
}

func refuseCounters(t *Table, columns []int, at int, where string) {
	for _, number := range columns {
		if col := t.Columns[number]; col.Counter {
			refuse(at, "make it an INTEGER", "the counter %s may not be in %s", col.Name, where)
		}
	}
}

// RowIDNames are SQLite's other names for a generated key, unless a column has taken them.
var RowIDNames = []string{"rowid", "_rowid_", "oid"}

// implicitKey gives a table that declares no key its rowid for one.
func (c *compiler) implicitKey(d tableDecl) {
	t := c.catalog.Table(d.name.text)
	if t.Key != nil {
		return
	}
	free := slices.IndexFunc(RowIDNames, func(name string) bool { return !t.HasColumn(name) })
	if d.withoutRowID || free < 0 || len(t.Columns) == 0 {
		refuse(d.name.at, "add one, such as id INTEGER PRIMARY KEY", "%s has no PRIMARY KEY and no rowid, so replicas could not tell which rows are the same", t.Name)
	}
	col := Column{Name: RowIDNames[free], Type: op.TypeInt, Implicit: true, affinity: integerAffinity}
	col.ID, col.declared.typeName = deriveID(c.version.Op, d.name.at+1), "INTEGER"
	c.made[col.ID] = d.name.at
	c.editTable(t, func(t *Table) {
		t.addColumn(col)
		t.setKey([]ColumnID{col.ID}, true)
	})
}

func (t *Table) hasImplicitKey() bool { return len(t.Key) > 0 && t.Columns[t.Key[0]].Implicit }

// A check is a CHECK constraint.
type check struct {
	id   [16]byte
	name string // or ""
	// rules has the first wording, and then those that replaced it. A change is valid if
	// it passes any of them, since its author may not have heard of the last.
	rules []rule
	// columns lists those that the first wording reads, less any that have been dropped. Every wording keeps within them.
	columns []ColumnID
	// reworded says that rows may have passed another wording than the last, even one that is no longer among the rules.
	reworded bool

	// owner is the column in whose definition it was declared, or the zero id.
	owner ColumnID
	// implied says that it stands for the NOT NULL of its owner, a generated column, and is not spelt by itself.
	implied bool
}

func (c *check) latest() rule { return c.rules[len(c.rules)-1] }

// declaredChecks leaves out those that are implied.
func (t *Table) declaredChecks() []check {
	return slices.DeleteFunc(slices.Clone(t.checks), func(each check) bool { return each.implied })
}

type checkDecl struct {
	table token
	name  string
	expr  *expr

	owner   string // the name of check.owner, or ""
	implied bool
}

// notNullCheck stands for the NOT NULL of a generated column. Like any rule over several columns, it holds
// only if those are written together, and if every replica can judge it.
func notNullCheck(table, column token) checkDecl {
	e := partFor(column).expr
	e.root = apply(opNot, column.at, apply(opIsNull, column.at, e.root))
	for _, word := range []string{"IS", "NOT", "NULL"} {
		e.tokens = append(e.tokens, token{kind: tokenWord, text: word, at: -1})
	}
	return checkDecl{table: table, expr: e, owner: column.text, implied: true}
}

// ownerID is the id of the column with that name, or the zero id for "".
func (t *Table) ownerID(name string) ColumnID {
	if c := t.anyColumn(name); c != nil {
		return c.ID
	}
	return ColumnID{}
}

func (c *compiler) check(d checkDecl) {
	t, at := lookUpTable(c.catalog, d.table), d.expr.tokens[0].at
	d.expr.resolve(c.catalog, t, clauseCheck)
	if !c.isNew(t.ID) {
		c.checkOldRows(t, t.bind(d.expr), d.implied, at)
	}
	id := deriveID(c.version.Op, at)
	c.made[id] = at
	declared := check{id: id, name: d.name, owner: t.ownerID(d.owner), implied: d.implied}
	c.editTable(t, func(t *Table) {
		if t.canCompute(d.expr) {
			added := declared
			added.rules, added.columns = []rule{t.bind(d.expr)}, slices.Clone(d.expr.columns)
			t.checks = append(t.checks, added)
		}
	})
	for _, fk := range t.declaredKeys() { // They may be from an earlier run of this text.
		if c.isNew(fk.ID) {
			requireNullable(t, &fk, at)
		}
	}
	t.checkCost(at)
}

// checkOldRows makes sure that rows written without knowing of a CHECK pass it.
func (c *compiler) checkOldRows(t *Table, check rule, implied bool, at int) {
	what, hint := "a new CHECK", "put the test in a policy's WITH CHECK, which judges writes from now on"
	if implied {
		what, hint = "a new generated column that is NOT NULL", "leave out NOT NULL"
	}
	for _, p := range check.places {
		if col := t.Columns[p.column]; !c.isNew(col.ID) {
			refuse(at, hint, "%s may not read the old column %s: rows that exist, or are on their way, may break it", what, col.Name)
		}
	}
	if !check.tolerates(&op.Change{Sets: t.withDefaults(nil)}) {
		refuse(at, "choose a DEFAULT that passes", "rows that exist will show the default, which fails this CHECK")
	}
}

// mentioned lists the columns that an expression names or reads, perhaps more than once.
func (e *expr) mentioned() []ColumnID {
	if e == nil {
		return nil
	}
	return slices.Concat(e.columns, e.named())
}

// named lists the columns whose names an expression has, in order.
func (e *expr) named() (ids []ColumnID) {
	for _, t := range e.tokens {
		if m := e.names[t.at]; m.column != (ColumnID{}) {
			ids = append(ids, m.column)
		}
	}
	return ids
}

// canCompute reports whether the table has all that an expression needs. A concurrent
// version may have dropped a column.
func (t *Table) canCompute(e *expr) bool { return t.hasColumns(e.mentioned()) }

// meaning is the same for two expressions just if they differ only in spacing, in the
// case of words, and in what their columns were called.
func (e *expr) meaning() string {
	var b strings.Builder
	for _, t := range e.tokens {
		m, named := e.names[t.at]
		switch {
		case named:
			b.WriteString(m.column.String() + m.role.String())
		case t.kind == tokenWord:
			b.WriteString(fold(t.text))
		default:
			b.WriteString(string(rune('0'+t.kind)) + t.text)
		}
		b.WriteByte(0)
	}
	return b.String()
}

// checkCost refuses a table whose rules cost too much together.
func (t *Table) checkCost(at int) {
	if !t.catalog.lenient {
		checkCost(at, t.cost())
	}
}

// cost bounds the work of judging one change to t, in passes over its values.
func (t *Table) cost() (total int) {
	for _, check := range t.checks {
		for _, r := range check.rules {
			total += r.cost
		}
	}
	for _, index := range t.Indexes {
		for _, e := range index.exprs() {
			if index.unique {
				total += e.cost
			}
		}
	}
	for _, p := range t.Policies {
		for _, d := range p.definitions {
			for _, r := range []rule{d.using, d.check} {
				if r.expr != nil {
					total += r.cost
				}
			}
		}
	}
	return total
}
