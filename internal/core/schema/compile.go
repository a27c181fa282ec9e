package schema

import (
	"errors"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// Compile checks the text of a genesis (past is nil) or of a schema change,
// against the catalog of the operation's own past. Errors are *Error.
func Compile(past *Catalog, id op.ID, depth uint32, text string) (_ *Version, err error) {
	defer catch(text, &err)
	return compile(past, id, depth, text).version, nil
}

// Check says whether text could found a database.
func Check(text string) error {
	if text == "" {
		return &Error{Line: 1, Column: 1, Message: "the schema is empty", Hint: "begin with CREATE TABLE"}
	}
	version, err := Compile(nil, op.ID{}, 0, text)
	if err == nil && Merge([]*Version{version}).Partitioned() {
		return errors.New("this build does not keep groups apart yet, so every member would hold every row: remove PARTITION BY and IN ROOT")
	}
	return err
}

// A compiler turns declarations into edits, and applies each to a private
// catalog at once, so that those after it can be checked.
type compiler struct {
	version *Version
	catalog *Catalog
	made    map[[16]byte]int // the ids of what this text declares, and where
}

// compile goes kind by kind, so a statement may mention what is declared
// further down. Only roles must come in order, which rules out cycles.
func compile(past *Catalog, id op.ID, depth uint32, text string) *compiler {
	v := &Version{Op: id, Depth: depth, wordings: map[policyID]*wording{}}
	if past != nil {
		v.past = past.versions
	}
	c := &compiler{version: v, catalog: Merge(v.past), made: map[[16]byte]int{}}
	if rules, ok := ParseRaise(text); ok && past != nil {
		c.compileRaise(rules)
		return c
	}
	s := parse(text)
	forEach(s.roles, c.role)
	forEach(s.allowances, c.raiseAllowance)
	forEach(s.tables, c.table)
	forEach(s.columns, c.column)
	forEach(s.keys, c.key)
	forEach(s.tables, c.requireKey)
	forEach(s.withoutRowID, func(name token) { c.editTable(c.catalog.Table(name.text), func(t *Table) { t.GeneratesKey = false }) })
	forEach(s.partitions, c.partition)
	forEach(s.roles, func(d roleDecl) { c.requireRoot(allowanceDecl{d.name, d.allowance}) })
	forEach(s.allowances, c.requireRoot)
	forEach(s.foreignKeys, c.foreignKey)
	forEach(s.checks, c.check)
	forEach(c.catalog.Tables, c.requireNullable)
	forEach(s.indexes, c.index)
	forEach(c.catalog.Tables, (*Table).layCells)
	c.policies(s.drops, s.policies)
	return c
}

func forEach[T any](list []T, do func(T)) {
	for _, item := range list {
		do(item)
	}
}

func (c *compiler) edit(e edit) {
	c.version.edits = append(c.version.edits, e)
	e(c.catalog)
}

func (c *compiler) editTable(t *Table, e func(*Table)) {
	id := t.ID
	c.edit(func(c *Catalog) { e(c.tableIDs[id]) })
}

// declare returns the id of a new thing, if its name is free and there are
// fewer than most of its kind.
func (c *compiler) declare(name token, kind string, taken bool, count, most int) [16]byte {
	if taken {
		refuse(name.at, "give this "+kind+" another", "the name %s is taken", name.text)
	}
	requireRoom(name.at, kind, count, most)
	id := deriveID(c.version.Op, name.at)
	c.made[id] = name.at
	return id
}

func requireRoom(at int, kind string, count, most int) {
	if count >= most {
		refuse(at, "make do with fewer, or split the table or the database", "this %s is one more than the limit of %d", kind, most)
	}
}

func (c *compiler) isNew(id [16]byte) bool {
	_, made := c.made[id]
	return made
}

func lookUpRole(c *Catalog, name token) *Role {
	r := c.roleNames[fold(name.text)]
	if r == nil {
		refuse(name.at, "declare it first, with CREATE ROLE name GRANTED BY founder", "there is no role %.80q", name.text)
	}
	return r
}

func lookUpTable(c *Catalog, name token) *Table {
	t := c.Table(name.text)
	if t == nil {
		refuse(name.at, "check the spelling, or create it", "there is no table %.80q", name.text)
	}
	return t
}

func lookUpColumns(t *Table, names []token) []int {
	var numbers []int
	for _, name := range names {
		number := t.Column(name.text)
		if number < 0 {
			refuse(name.at, "check the spelling, or add it", "%s has no column %.80q", t.Name, name.text)
		}
		if slices.Contains(numbers, number) {
			refuse(name.at, "list it once", "%s is listed twice", name.text)
		}
		numbers = append(numbers, number)
	}
	return numbers
}

func (c *compiler) role(d roleDecl) {
	r := Role{Name: d.name.text, allowance: d.allowance}
	r.ID = c.declare(d.name, "role", c.catalog.hasRole(r.Name), len(c.catalog.Roles), limit.SchemaRoles)
	for _, name := range d.grantedBy {
		if granter := lookUpRole(c.catalog, name); !slices.Contains(r.GrantedBy, granter.ID) {
			r.GrantedBy = append(r.GrantedBy, granter.ID)
		}
	}
	for _, other := range c.catalog.Roles {
		if slices.ContainsFunc(r.GrantedBy, func(g RoleID) bool { return g == other.ID || c.catalog.Outranks(other.ID, g) }) {
			r.above = append(r.above, other.ID)
		}
	}
	c.requireBoundedBelow(&r, d.name.at)
	c.edit(func(c *Catalog) { c.addRole(r) })
}

func (c *compiler) table(name token) {
	id := c.declare(name, "table", c.catalog.hasTableOrIndex(name.text), len(c.catalog.Tables), limit.SchemaTables)
	c.edit(func(c *Catalog) { c.addTable(id, name.text) })
}

func (c *compiler) column(d columnDecl) {
	t := lookUpTable(c.catalog, d.table)
	col := Column{Name: d.name.text, Type: d.typ, Counter: d.counter, NotNull: d.notNull || d.counter, Default: defaultOf(d)}
	col.declared = declaration{d.integer, d.notNull}
	col.ID = c.declare(d.name, "column", t.hasColumn(col.Name), len(t.Columns), limit.TableColumns)
	switch {
	case c.isNew(t.ID):
	case col.NotNull && isNull(col.Default):
		refuse(d.name.at, "give it a DEFAULT", "the new column %s is NOT NULL, but rows that exist have no value for it", col.Name)
	case col.Counter && col.Default.Int() != 0:
		refuse(d.name.at, "use DEFAULT 0", "a counter that is added to a table starts at 0")
	}
	c.editTable(t, func(t *Table) { t.addColumn(col) })
}

func defaultOf(d columnDecl) op.Value {
	var v op.Value
	if d.value != nil {
		v = d.value.value
	}
	switch {
	case isNull(v) && d.counter:
		return op.Int(0)
	case v.Type() == op.TypeInt && d.typ == op.TypeReal:
		return op.Real(toReal(v))
	case !isNull(v) && v.Type() != d.typ:
		refuse(d.value.at, "write a literal of the column's type", "%s is %v, but its default is %v", d.name.text, d.typ, v.Type())
	}
	return v
}

func (c *compiler) key(d keyDecl) {
	t, at := lookUpTable(c.catalog, d.table), d.columns[0].at
	if t.Key != nil {
		refuse(at, "list all of its columns in one PRIMARY KEY (a, b)", "%s already has a primary key", t.Name)
	}
	numbers := lookUpColumns(t, d.columns)
	requireRoom(at, "key column", len(numbers)-1, limit.KeyColumns)
	refuseCounters(t, numbers, at, "a primary key")
	ids := t.ids(numbers)
	c.editTable(t, func(t *Table) { t.setKey(ids) })
}

func refuseCounters(t *Table, columns []int, at int, where string) {
	for _, number := range columns {
		if col := t.Columns[number]; col.Counter {
			refuse(at, "make it an INTEGER", "the counter %s may not be in %s", col.Name, where)
		}
	}
}

func (c *compiler) requireKey(name token) {
	if c.catalog.Table(name.text).Key == nil {
		refuse(name.at, "add one, such as id TEXT PRIMARY KEY, and let the app choose random ids",
			"%s has no PRIMARY KEY, so replicas could not tell which rows are the same", name.text)
	}
}

func (c *compiler) check(d checkDecl) {
	t, at := lookUpTable(c.catalog, d.table), d.expr.tokens[0].at
	d.expr.resolve(c.catalog, t, clauseCheck)
	if !c.isNew(t.ID) {
		c.checkOldRows(t, t.bind(d.expr), at)
	}
	c.editTable(t, func(t *Table) { t.checks = append(t.checks, t.bind(d.expr)) })
	checkCost(at, t.cost())
}

// checkOldRows makes sure that rows written without knowing of a CHECK pass it.
func (c *compiler) checkOldRows(t *Table, check rule, at int) {
	for _, p := range check.places {
		if col := t.Columns[p.column]; !c.isNew(col.ID) {
			refuse(at, "put the test in a policy's WITH CHECK, which judges writes from now on",
				"a new CHECK may not read the old column %s: rows that exist, or are on their way, may break it", col.Name)
		}
	}
	if !check.tolerates(&op.Change{Sets: t.withDefaults(nil)}) {
		refuse(at, "choose a DEFAULT that passes", "rows that exist will show the default, which fails this CHECK")
	}
}

func (c *compiler) index(d indexDecl) {
	t := lookUpTable(c.catalog, d.table)
	index := Index{Name: d.name.text, Descending: d.descending}
	index.ID = c.declare(d.name, "index", c.catalog.hasTableOrIndex(index.Name), len(t.Indexes), limit.TableParts)
	table, columns := t.ID, t.ids(lookUpColumns(t, d.columns))
	c.edit(func(c *Catalog) { c.addIndex(c.tableIDs[table], index, columns) })
}

// cost bounds the work of judging one change to t, in passes over its values.
func (t *Table) cost() (total int) {
	for _, check := range t.checks {
		total += check.cost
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
