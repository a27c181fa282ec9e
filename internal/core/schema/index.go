package schema

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// An Index is a CREATE INDEX, or a table's UNIQUE constraint.
type Index struct {
	ID   IndexID
	Name string // "" for a constraint that has none
	// Columns lists those whose size it limits: the ones that it holds as they are, and
	// all that go into a unique value.
	Columns []int

	author     *Version
	parts      []indexPart
	where      *expr // or nil
	unique     bool
	constraint bool // it is part of its table's definition
	beforeKey  bool // and comes before the primary key there, which decides which SQLite checks first
	inline     bool // it was declared in its column's definition
	onConflict string
	oversized  bool // a stored table does without it: see boundSizes
}

// An indexPart is a column or an expression.
type indexPart struct {
	*expr
	descending bool
}

// plain is the column that the part holds as it is, in some collation, or the zero id.
func (p indexPart) plain() ColumnID {
	n := p.root
	if n.op == opCollate {
		n = n.args[0]
	}
	if n.op != opColumn {
		return ColumnID{}
	}
	return p.columns[n.slot]
}

func (ix *Index) exprs() (exprs []*expr) {
	for _, part := range ix.parts {
		exprs = append(exprs, part.expr)
	}
	if ix.where != nil {
		exprs = append(exprs, ix.where)
	}
	return exprs
}

func (ix *Index) mentioned() (ids []ColumnID) {
	for _, e := range ix.exprs() {
		ids = append(ids, e.mentioned()...)
	}
	return ids
}

// holdsPlainly reports whether the index reads a column only to hold it as it is.
func (ix *Index) holdsPlainly(id ColumnID) bool {
	computesWith := func(p indexPart) bool { return p.plain() != id && slices.Contains(p.columns, id) }
	return !slices.ContainsFunc(ix.parts, computesWith) && !slices.Contains(ix.where.mentioned(), id)
}

// A Unique is a value that only one row may show. It comes from a UNIQUE index or
// constraint, or from a primary key whose collation takes different texts for equal.
type Unique struct {
	ID      [16]byte
	Columns []int // all that it reads, ascending; those outside the key are one cell

	parts   []rule
	where   rule
	mayFail bool
}

// Value appends a row's value to dst. Two values are the same bytes just if SQLite's index
// takes them for equal. It reports false if the row has none, because a part is NULL or a
// partial index leaves the row out. The row is by column, and only Columns are read.
//
// A row on which an expression fails has the empty value. No change that knows of
// the Unique may write that, so nobody claims it, and the row does not show with it.
func (u *Unique) Value(dst []byte, row []op.Value) ([]byte, bool) {
	e := evaluator{row: row}
	value, has := u.evaluate(dst, &e)
	if e.failed {
		return dst, true
	}
	return value, has
}

// IsPartial reports whether the Unique has a WHERE.
func (u *Unique) IsPartial() bool { return u.where.expr != nil }

// Collated gives the same value for all the values that the column takes for equal.
func (c *Column) Collated(v op.Value) op.Value { return c.collation.key(equalInt(v)) }

func (u *Unique) evaluate(dst []byte, e *evaluator) (_ []byte, has bool) {
	e.places = u.where.places
	if u.where.expr != nil && !isTrue(e.eval(u.where.root)) {
		return dst, false
	}
	for _, part := range u.parts {
		e.places = part.places
		v := e.eval(part.root)
		if isNull(v) {
			return dst, false
		}
		dst = op.AppendValue(dst, indexCollation(part.root).key(equalInt(v)))
	}
	return dst, true
}

// failsOn reports whether a change writes a value that cannot be computed.
func (u *Unique) failsOn(ch *op.Change) bool {
	if !u.mayFail || ch.Verb == op.Delete {
		return false
	}
	e := evaluator{change: ch}
	u.evaluate(nil, &e)
	return e.failed && !e.unknown
}

// indexCollation is the one by which SQLite's index compares a part. A comparison would also
// take one from inside the expression, but an index does not.
func indexCollation(root *node) collation {
	if root.op == opCollate || root.op == opColumn || root.op == opGenerated {
		return root.collation
	}
	return binaryCollation
}

// isComputed reports whether the index does more than hold columns as they are.
func (ix *Index) isComputed() bool {
	return ix.where != nil || slices.ContainsFunc(ix.parts, func(p indexPart) bool { return p.plain() == ColumnID{} })
}

// buildsText reports whether the index has an operator that fails if its result is too long.
func (ix *Index) buildsText() (found bool) {
	for _, e := range ix.exprs() {
		e.root.walk(func(n *node) { found = found || n.op == opConcat || n.op == opFunction && n.name == "replace" })
	}
	return found
}

// PlainColumns lists the columns that the Unique holds as they are. A row with NULL in one of them has no value.
func (u *Unique) PlainColumns() (columns []int) {
	for _, part := range u.parts {
		if (indexPart{expr: part.expr}).plain() != (ColumnID{}) {
			columns = append(columns, part.places[0].column)
		}
	}
	return columns
}

// layIndexes binds the indexes to the table's present numbering.
func (t *Table) layIndexes() {
	t.Uniques = nil
	if t.HasCollatedKey() {
		t.Uniques = append(t.Uniques, t.collatedKey())
	}
	for i := range t.Indexes {
		ix := &t.Indexes[i]
		var held []ColumnID
		u := Unique{ID: ix.ID, where: t.bind(ix.where)}
		for _, part := range ix.parts {
			if ix.unique || part.plain() != (ColumnID{}) {
				held = append(held, part.columns...)
			}
			u.parts = append(u.parts, t.bind(part.expr))
		}
		ix.Columns = t.numbers(held)
		if ix.where != nil {
			held = append(held, ix.where.columns...)
		}
		if ix.unique {
			u.mayFail = ix.buildsText()
			u.Columns = slices.Compact(slices.Sorted(slices.Values(t.numbers(held))))
			t.Uniques = append(t.Uniques, u)
		}
	}
}

// HasCollatedKey reports whether the primary key has a column such as TEXT COLLATE NOCASE.
func (t *Table) HasCollatedKey() bool {
	return slices.ContainsFunc(t.Key, func(n int) bool { return t.Columns[n].collation != binaryCollation })
}

// collatedKey is the Unique that such a key needs.
func (t *Table) collatedKey() Unique {
	u := Unique{ID: t.ID, Columns: slices.Sorted(slices.Values(t.Key))}
	for _, number := range t.Key {
		c := t.Columns[number]
		u.parts = append(u.parts, t.bind(&expr{root: &node{op: opColumn, collation: c.collation}, columns: []ColumnID{c.ID}}))
	}
	return u
}

type indexDecl struct {
	table token
	at    int // of its name, or of the word UNIQUE in a constraint
	Index
}

// index reads what follows the name in CREATE INDEX.
func (p *parser) index(name token, unique bool) indexDecl {
	p.expect("ON")
	d := indexDecl{table: p.name("table"), at: name.at, Index: Index{Name: name.text, unique: unique}}
	d.parts = p.indexParts()
	if p.accept("WHERE") {
		d.where = p.expression()
	}
	return d
}

func (p *parser) uniqueConstraint(table token, name string, at int, parts []indexPart) indexDecl {
	return indexDecl{table, at, Index{Name: name, parts: parts, unique: true, constraint: true, onConflict: p.conflictClause()}}
}

func (p *parser) indexParts() (parts []indexPart) {
	p.list(func() {
		part := indexPart{expr: p.expression()}
		if first := part.tokens[0]; len(part.tokens) == 1 && first.kind == tokenString { // SQLite takes it for a name
			part = partFor(first)
		}
		part.descending = p.acceptAny("ASC", "DESC") == "DESC"
		parts = append(parts, part)
	})
	return parts
}

func partFor(column token) indexPart {
	return indexPart{expr: &expr{root: &node{op: opColumn, at: column.at, name: column.text}, tokens: []token{column}, cost: 1}}
}

func (c *compiler) index(d indexDecl) {
	t, index := lookUpTable(c.catalog, d.table), d.Index
	index.author = c.version
	name := token{text: d.Name, at: d.at}
	if d.constraint {
		index.beforeKey = c.isNew(t.ID) && d.at < t.keyOptions.at
		index.ID = c.declare(name, "index", false, len(t.Indexes), limit.TableParts)
	} else {
		index.ID = c.declareObject(name, "index", len(t.Indexes), limit.TableParts)
	}
	requireRoom(d.at, "part of an index", len(d.parts)-1, limit.TableParts)
	in := clauseDerived
	if d.unique {
		in = clauseUnique
	}
	for _, e := range index.exprs() {
		e.resolve(c.catalog, t, in)
		if slices.ContainsFunc(e.columns, t.isImplicit) {
			refuse(e.tokens[0].at, "leave it out", "an index cannot hold the rowid")
		}
	}
	for _, part := range d.parts {
		isColumn := len(part.tokens) == 1 || len(part.tokens) == 3 && part.root.op == opCollate
		if len(part.names) == 0 || d.constraint && !isColumn {
			refuse(part.tokens[0].at, "name a column; for an expression over columns, use CREATE INDEX", "this is not a column")
		}
	}
	if t.contradicts(&index) {
		refuse(d.at, "keep one of them", "conflicting ON CONFLICT clauses specified for the same columns")
	}
	c.editTable(t, func(t *Table) { t.addIndex(index) })
	if d.unique {
		requireSoundUnique(t, &index, d.at)
		t.checkCost(d.at)
	}
}

func (t *Table) addIndex(index Index) {
	if !t.hasColumns(index.mentioned()) {
		return
	}
	if !index.constraint {
		index.Name = t.catalog.takeName(index.Name, index.ID)
	}
	if t.contradicts(&index) { // A concurrent version's clause sorts first, and holds.
		index.onConflict = ""
	}
	t.Indexes = append(t.Indexes, index)
}

// contradicts reports whether the key or a UNIQUE has a constraint's columns, and another
// ON CONFLICT clause. SQLite refuses such a table.
func (t *Table) contradicts(ix *Index) bool {
	differs := func(clause string) bool { return clause != "" && ix.onConflict != "" && clause != ix.onConflict }
	isAlike := func(a, b indexPart) bool {
		return slices.Equal(a.named(), b.named()) && a.root.collation == b.root.collation
	}
	isKeyColumn := func(p indexPart, n int) bool {
		return p.plain() == t.Columns[n].ID && p.root.collation == t.Columns[n].collation
	}
	return differs(t.keyOptions.onConflict) && slices.EqualFunc(ix.parts, t.Key, isKeyColumn) ||
		slices.ContainsFunc(t.Indexes, func(other Index) bool {
			return differs(other.onConflict) && slices.EqualFunc(other.parts, ix.parts, isAlike)
		})
}

// requireSoundUnique refuses a UNIQUE that would not hold with its table's other rules.
func requireSoundUnique(t *Table, ix *Index, at int) {
	if t.catalog.lenient {
		return
	}
	nulling := 0
	for _, fk := range t.declaredKeys() {
		isRead := func(id ColumnID) bool { return slices.Contains(ix.mentioned(), id) }
		if !fk.Nulls() || !slices.ContainsFunc(fk.ids, isRead) {
			continue
		}
		nulling++
		if nulling > 1 || slices.ContainsFunc(fk.ids, func(id ColumnID) bool { return !ix.holdsPlainly(id) }) {
			refuse(at, "use ON DELETE CASCADE, or leave the action out",
				"a UNIQUE may hold the columns of one foreign key with ON DELETE SET NULL, and may not compute with them")
		}
	}
	var scopes []ColumnID
	if t.partitioned {
		scopes = append(scopes, t.Columns[t.PartitionColumn()].ID)
	}
	for _, id := range append(scopes, t.scopes()...) {
		if name := t.anyColumnByID(id).Name; !ix.holdsExactly(id) {
			refuse(at, "add "+name+" to the UNIQUE's columns",
				"a UNIQUE on %s leaves out %s, which decides who may write or hold a row: anyone could hide another's row by taking its value", t.Name, name)
		}
	}
}

// scopes lists the key's columns by which the policies decide who may write a row.
// That is each one that a policy reads, since no policy binds a founder, or whoever writes under another policy.
func (t *Table) scopes() (ids []ColumnID) {
	for _, p := range t.Policies {
		for _, d := range p.definitions {
			ids = append(ids, d.scopes()...)
		}
	}
	return ids
}

func (d definition) scopes() (ids []ColumnID) {
	for _, r := range []rule{d.using, d.check} {
		if r.expr == nil {
			continue
		}
		r.root.walk(func(n *node) {
			if n.op == opColumn && r.places[n.slot].key >= 0 {
				ids = append(ids, r.columns[n.slot])
			}
		})
	}
	return ids
}
