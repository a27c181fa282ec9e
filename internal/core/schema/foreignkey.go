package schema

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// A ForeignKey points from a row to a row of the parent table. If any of its
// columns is NULL, it points at nothing. Foreign keys may form cycles.
//
// The writer enforces a foreign key as SQLite does. Where concurrent writes break
// one all the same, the child is hidden, or under SET NULL shows NULL.
type ForeignKey struct {
	ID       [16]byte
	Columns  []int // in the order of the parent's key, and of the same types
	Parent   TableID
	OnDelete Action
	OnUpdate Action
	Deferred bool // the writer checks it at the end of the transaction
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
	columns, parentColumns []token
	onDelete, onUpdate     Action
	deferred               bool
}

// references reads what follows the word REFERENCES.
func (p *parser) references(s *script, table token, columns []token) {
	d := foreignKeyDecl{table: table, columns: columns, parent: p.name("table")}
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
	t, parent, at := lookUpTable(c.catalog, d.table), lookUpTable(c.catalog, d.parent), d.parent.at
	if !c.isNew(t.ID) {
		refuse(at, "leave out REFERENCES, or put the link in a new table",
			"%s cannot gain a foreign key: it would hide rows that others are writing", t.Name)
	}
	requireRoom(at, "foreign key", len(t.ForeignKeys), limit.TableParts)
	from, to := lookUpColumns(t, d.columns), parent.Key
	if d.parentColumns != nil {
		to = lookUpColumns(parent, d.parentColumns)
	}
	refuseCounters(t, from, at, "a foreign key")
	var ids []ColumnID
	for _, key := range parent.Key {
		i := slices.Index(to, key)
		if i < 0 || len(from) != len(to) || len(to) != len(parent.Key) {
			refuse(at, "give one column for each of "+speller{table: parent}.columns(parent.Key),
				"a foreign key must point at the whole primary key of %s", parent.Name)
		}
		own, theirs := t.Columns[from[i]], parent.Columns[key]
		if own.Type != theirs.Type {
			refuse(d.columns[i].at, fmt.Sprintf("make it %v", theirs.Type), "%s is %v, unlike %s.%s", own.Name, own.Type, parent.Name, theirs.Name)
		}
		ids = append(ids, own.ID)
	}
	requireVisibleParent(t, parent, t.numbers(ids), at)
	fk := ForeignKey{ID: deriveID(c.version.Op, at), Parent: parent.ID, OnDelete: d.onDelete, OnUpdate: d.onUpdate, Deferred: d.deferred}
	if t.partitioned && !parent.partitioned && fk.Plain() {
		refuse(at, "add ON DELETE CASCADE or ON DELETE SET NULL",
			"whoever deletes a row of %s cannot see every group's rows of %s, so nothing could refuse the delete", parent.Name, t.Name)
	}
	c.made[fk.ID] = at
	c.editTable(t, func(t *Table) {
		bound := fk
		bound.Columns = t.numbers(ids)
		t.ForeignKeys = append(t.ForeignKeys, bound)
	})
}

// requireNullable refuses ON DELETE SET NULL on a column that something else
// constrains. Every replica must be able to show NULL there without judging the row again.
func (c *compiler) requireNullable(t *Table) {
	for _, fk := range t.ForeignKeys {
		if !fk.Nulls() || !c.isNew(fk.ID) {
			continue
		}
		for _, number := range fk.Columns {
			if obstacle := t.constraintOn(number, fk.ID); obstacle != "" {
				refuse(c.made[fk.ID], "use ON DELETE CASCADE, or leave the action out",
					"ON DELETE SET NULL cannot clear %s, which is %s", t.Columns[number].Name, obstacle)
			}
		}
	}
}

// constraintOn describes what constrains a column, other than one foreign key, or returns "".
func (t *Table) constraintOn(column int, except [16]byte) string {
	inOtherKey := func(fk ForeignKey) bool { return fk.ID != except && slices.Contains(fk.Columns, column) }
	inCheck := func(check rule) bool { return slices.Contains(check.columns, t.Columns[column].ID) }
	switch {
	case t.inKey(column):
		return "in the primary key"
	case t.Columns[column].NotNull:
		return "NOT NULL"
	case slices.ContainsFunc(t.ForeignKeys, inOtherKey):
		return "in another foreign key"
	case slices.ContainsFunc(t.checks, inCheck):
		return "in a CHECK"
	}
	return ""
}

func (s speller) foreignKeys() (lines []string) {
	for _, fk := range s.table.ForeignKeys {
		parent := s
		parent.table = s.catalog.TableByID(fk.Parent)
		line := fmt.Sprintf("FOREIGN KEY (%s) REFERENCES %s (%s)",
			s.columns(fk.Columns), s.name(parent.table.Name), parent.columns(parent.table.Key))
		if fk.OnDelete != NoAction {
			line += " ON DELETE " + fk.OnDelete.String()
		}
		if fk.OnUpdate != NoAction {
			line += " ON UPDATE " + fk.OnUpdate.String()
		}
		if fk.Deferred {
			line += " DEFERRABLE INITIALLY DEFERRED"
		}
		lines = append(lines, line)
	}
	return lines
}
