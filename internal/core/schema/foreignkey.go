package schema

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A ForeignKey points from a row to a row of the parent table. If any of its
// columns is NULL, it points at nothing. Foreign keys may form cycles.
//
// The writer enforces a foreign key as SQLite does. Where concurrent writes break
// one all the same, the child is hidden, or under SET NULL shows NULL.
type ForeignKey struct {
	ID       [16]byte
	Columns  []int // in the order of the parent's key
	Parent   TableID
	OnDelete Action
	OnUpdate Action
	Deferred bool // the writer checks it at the end of the transaction

	name   string     // the constraint's, or ""
	ids    []ColumnID // of Columns
	inline bool       // it was declared in its column's definition
}

// A pendingKey is a foreign key whose parent has yet to be created, as SQLite allows.
// Until then its table cannot be written. Its columns are in the order written.
type pendingKey struct {
	ForeignKey
	parent        token
	parentColumns []token // or nil for the parent's key
	columnsAt     []int
}

// An Action is what happens to a child when its parent is deleted or changes its key.
type Action uint8

const (
	NoAction Action = iota
	Restrict
	Cascade
	SetNull
	SetDefault
)

var actionNames = []string{"NO ACTION", "RESTRICT", "CASCADE", "SET NULL", "SET DEFAULT"}

func (a Action) String() string { return actionNames[a] }

// Plain reports whether deleting a parent leaves its children to the writer. The
// effects of CASCADE and SET NULL are not written: every replica derives them.
func (fk *ForeignKey) Plain() bool { return fk.OnDelete != Cascade && fk.OnDelete != SetNull }

// Nulls reports whether a child that has lost its parent shows NULL, and is not hidden.
func (fk *ForeignKey) Nulls() bool { return fk.OnDelete == SetNull }

type foreignKeyDecl struct {
	table, parent          token
	name                   string
	columns, parentColumns []token
	onDelete, onUpdate     Action
	deferred, inline       bool
}

// references reads what follows the word REFERENCES.
func (p *parser) references(s *script, table token, name string, columns []token) {
	d := foreignKeyDecl{table: table, name: name, columns: columns, parent: p.name("table")}
	if p.sees("(") {
		d.parentColumns = p.columnList()
	}
	for {
		switch {
		case p.accept("ON DELETE"):
			d.onDelete = p.action()
		case p.accept("ON UPDATE"):
			d.onUpdate = p.action()
		case p.accept("MATCH"): // SQLite ignores it too
			p.take()
		default:
			d.deferred = p.deferral()
			s.foreignKeys = append(s.foreignKeys, d)
			return
		}
	}
}

func (p *parser) action() Action {
	for action, name := range actionNames {
		if p.accept(name) {
			return Action(action)
		}
	}
	p.unexpected("write NO ACTION, RESTRICT, CASCADE, SET NULL or SET DEFAULT")
	return NoAction
}

// deferral reads an optional DEFERRABLE clause, and reports whether it defers.
func (p *parser) deferral() bool {
	deferrable := p.accept("DEFERRABLE")
	if !deferrable && !p.accept("NOT DEFERRABLE") {
		return false
	}
	if p.accept("INITIALLY DEFERRED") {
		return deferrable
	}
	p.accept("INITIALLY IMMEDIATE")
	return false
}

func (c *compiler) foreignKey(d foreignKeyDecl) {
	t, at := lookUpTable(c.catalog, d.table), d.parent.at
	if !c.catalog.lenient {
		requireRoom(at, "foreign key", len(t.ForeignKeys)+len(t.pending), limit.TableParts)
	}
	columns := lookUpColumns(t, d.columns)
	refuseCounters(t, columns, at, "a foreign key")
	if !c.isNew(t.ID) {
		lookUpTable(c.catalog, d.parent)
		c.requireUnset(t, columns, at)
	}
	fk := pendingKey{parent: d.parent, parentColumns: d.parentColumns}
	fk.ForeignKey = ForeignKey{OnDelete: d.onDelete, OnUpdate: d.onUpdate, Deferred: d.deferred, name: d.name, ids: t.ids(columns), inline: d.inline}
	fk.ID = deriveID(c.version.Op, at)
	for _, name := range d.columns {
		fk.columnsAt = append(fk.columnsAt, name.at)
	}
	c.made[fk.ID] = at
	c.editTable(t, func(t *Table) {
		if t.hasColumns(fk.ids) {
			t.pending = append(t.pending, fk)
		}
	})
	requireNullable(t, &fk.ForeignKey, at)
	for _, ix := range t.Indexes {
		if ix.unique && fk.Nulls() {
			requireSoundUnique(t, &ix, cmp.Or(c.made[ix.ID], at))
		}
	}
}

// declaredKeys lists the table's foreign keys with those that are pending. Whatever must hold between a
// key and the rest of its table must hold for those too, since a concurrent version may bind them.
func (t *Table) declaredKeys() []ForeignKey {
	keys := slices.Clone(t.ForeignKeys)
	for _, fk := range t.pending {
		keys = append(keys, fk.ForeignKey)
	}
	return keys
}

// requireUnset makes sure that a new foreign key of an old table points at nothing in
// every row that is written without knowing of it.
func (c *compiler) requireUnset(t *Table, columns []int, at int) {
	isUnset := false
	for _, number := range columns {
		col := t.Columns[number]
		isUnset = isUnset || c.isNew(col.ID) && isNull(col.Default)
		if !c.isNew(col.ID) && !t.inKey(number) {
			isUnset = false
			break
		}
	}
	if !isUnset {
		refuse(at, "add a new column with REFERENCES and no default, and copy the values with UPDATE",
			"%s cannot gain a foreign key on columns that have values: it would hide rows that others are writing", t.Name)
	}
}

// bindForeignKeys completes the pending foreign keys whose parents now exist. Renamed is the table that has just got its name, or nil.
//
// Concurrent versions can make a foreign key, and a parent that does not fit the key. The key then stays pending. Otherwise no later
// text could be valid, not even a text that drops the child or the parent.
func (c *compiler) bindForeignKeys(renamed *Table) {
	for _, t := range c.catalog.Tables {
		for _, fk := range slices.Clone(t.pending) {
			switch parent := c.catalog.Table(fk.parent.text); {
			case parent == nil:
			case !c.catalog.lenient && (c.isNew(fk.ID) || c.isNew(parent.ID) || parent == renamed):
				c.bindForeignKey(t, parent, fk)
			default:
				succeeds(func() bool {
					c.bindForeignKey(t, parent, fk)
					return true
				})
			}
		}
	}
}

// bindForeignKey changes nothing if it refuses.
func (c *compiler) bindForeignKey(t, parent *Table, pending pendingKey) {
	if !c.isNew(pending.ID) { // its offsets are in another text
		pending = pending.at(c.made[parent.ID])
	}
	fk, at := pending.ForeignKey, pending.parent.at
	fk.Parent, fk.ids = parent.ID, pending.inKeyOrder(t, parent)
	requireVisibleParent(t, parent, t.numbers(fk.ids), at)
	if t.partitioned && !parent.partitioned && fk.Plain() {
		refuse(at, "add ON DELETE CASCADE or ON DELETE SET NULL",
			"whoever deletes a row of %s cannot see every group's rows of %s, so nothing could refuse the delete", parent.Name, t.Name)
	}
	c.editTable(t, func(t *Table) {
		i := slices.IndexFunc(t.pending, func(p pendingKey) bool { return p.ID == fk.ID })
		if i < 0 { // a concurrent version has bound it
			return
		}
		t.pending = slices.Delete(t.pending, i, i+1)
		if t.catalog.tableIDs[fk.Parent] != nil {
			bound := fk
			bound.Columns = t.numbers(fk.ids)
			t.ForeignKeys = append(t.ForeignKeys, bound)
		}
	})
}

// at gives the key with every offset at one place.
func (p pendingKey) at(offset int) pendingKey {
	p.parent.at, p.columnsAt = offset, slices.Repeat([]int{offset}, len(p.ids))
	p.parentColumns = slices.Clone(p.parentColumns)
	for i := range p.parentColumns {
		p.parentColumns[i].at = offset
	}
	return p
}

// inKeyOrder matches the key's columns to the parent's primary key.
func (p pendingKey) inKeyOrder(t, parent *Table) (ids []ColumnID) {
	to := parent.Key
	if p.parentColumns != nil {
		to = lookUpColumns(parent, p.parentColumns)
	}
	for _, key := range parent.Key {
		i := slices.Index(to, key)
		if i < 0 || len(p.ids) != len(to) || len(to) != len(parent.Key) || parent.hasImplicitKey() {
			refuse(p.parent.at, "give "+parent.Name+" a primary key, and list one column for each of its columns",
				"a foreign key must point at the whole primary key of %s, which is how its rows are known", parent.Name)
		}
		own, theirs := t.anyColumnByID(p.ids[i]), parent.Columns[key]
		if own.Type != theirs.Type && own.Type != op.TypeNull && theirs.Type != op.TypeNull {
			refuse(p.columnsAt[i], fmt.Sprintf("make it %v", theirs.Type), "%s is %v, unlike %s.%s", own.Name, own.Type, parent.Name, theirs.Name)
		}
		ids = append(ids, own.ID)
	}
	return ids
}

// requireParents refuses a text that leaves a foreign key pending.
func (c *compiler) requireParents() {
	for _, t := range c.catalog.Tables {
		for _, fk := range t.pending {
			if c.isNew(fk.ID) {
				lookUpTable(c.catalog, fk.parent)
			}
		}
	}
}

// requireNullable refuses ON DELETE SET NULL on a column that something else
// constrains. Every replica must be able to show NULL there without judging the row again.
func requireNullable(t *Table, added *ForeignKey, at int) {
	for _, fk := range t.declaredKeys() {
		isConcerned := slices.ContainsFunc(fk.ids, func(id ColumnID) bool { return slices.Contains(added.ids, id) })
		if !fk.Nulls() || !isConcerned {
			continue
		}
		for _, number := range t.numbers(fk.ids) {
			if obstacle := t.constraintOn(number, fk.ID); obstacle != "" {
				refuse(at, "use ON DELETE CASCADE, or leave the action out",
					"ON DELETE SET NULL cannot clear %s, which is %s", t.Columns[number].Name, obstacle)
			}
		}
	}
}

// constraintOn describes what constrains a column, other than one foreign key, or returns "".
func (t *Table) constraintOn(column int, except [16]byte) string {
	inOtherKey := func(fk ForeignKey) bool { return fk.ID != except && slices.Contains(fk.ids, t.Columns[column].ID) }
	inCheck := func(each check) bool { return slices.Contains(each.columns, t.Columns[column].ID) }
	switch {
	case t.inKey(column):
		return "in the primary key"
	case t.Columns[column].NotNull:
		return "NOT NULL"
	case slices.ContainsFunc(t.declaredKeys(), inOtherKey):
		return "in another foreign key"
	case slices.ContainsFunc(t.checks, inCheck):
		return "in a CHECK, or in a generated column that is NOT NULL"
	}
	return ""
}

func (s speller) foreignKeys() (lines []string) {
	for _, fk := range s.table.ForeignKeys {
		lines = append(lines, s.boundKey(fk))
	}
	for _, fk := range s.table.pending {
		var names []string
		for _, name := range fk.parentColumns {
			names = append(names, s.name(name.text))
		}
		parent := s.name(fk.parent.text)
		if names != nil {
			parent += " (" + strings.Join(names, ", ") + ")"
		}
		lines = append(lines, s.foreignKey(fk.ForeignKey, parent))
	}
	return lines
}

func (s speller) boundKey(fk ForeignKey) string { return s.foreignKey(fk, s.parent(fk)) }

// parent spells the table and the columns that a foreign key points at.
func (s speller) parent(fk ForeignKey) string {
	s.table = s.catalog.TableByID(fk.Parent)
	return s.name(s.table.Name) + " (" + s.columns(s.table.Key) + ")"
}

func (s speller) foreignKey(fk ForeignKey, parent string) string {
	return s.constraint(fk.name) + "FOREIGN KEY (" + s.columns(s.table.numbers(fk.ids)) + ") " + spellReference(fk, parent)
}

func spellReference(fk ForeignKey, parent string) string {
	line := "REFERENCES " + parent
	if fk.OnDelete != NoAction {
		line += " ON DELETE " + fk.OnDelete.String()
	}
	if fk.OnUpdate != NoAction {
		line += " ON UPDATE " + fk.OnUpdate.String()
	}
	if fk.Deferred {
		line += " DEFERRABLE INITIALLY DEFERRED"
	}
	return line
}
