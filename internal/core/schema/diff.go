package schema

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A Migration is the text of a schema change, and what it does in words. Both
// are empty if there is nothing to change.
type Migration struct {
	Text     string
	Steps    []string
	Warnings []string // those that the schema did not have before
}

// Diff finds the schema change that takes current to the whole schema in text. Things are
// matched by name, and only the order of columns matters. What cannot be changed safely is
// refused with an *Error that points into text.
//
// A text that begins with ALTER or DROP is no whole schema, but the change itself. That is
// the only way to rename or drop a table or a column, so that a slip cannot lose rows.
func Diff(current *Catalog, text string) (_ Migration, err error) {
	defer catch(text, &err)
	if p := (parser{text: text, tokens: lex(text)}); p.seesAny("ALTER", "DROP") {
		refuseWholeSchema(current, text)
		change := compile(current, op.ID(current.hash), 0, text)
		change.refuseNearTypes(current)
		change.requireParents()
		return Migration{Text: text, Steps: p.outline(), Warnings: change.catalog.warningsSince(current)}, nil
	}
	d := differ{current: current, end: len(text)}
	if current.fitsOneText() {
		d.wanted = compile(nil, op.ID{}, 0, text)
		d.wanted.requireParents()
	} else { // A merge can give what no one text may say. The difference is still held to every rule.
		d.wanted = compileLeniently(text)
		d.requireNoNewPendingKey()
	}
	d.wanted.refuseNearTypes(current)
	d.refuseReusedNames()
	d.roles()
	d.derived()
	d.tables()
	return d.migration(), nil
}

// fitsOneText reports whether the catalog, as it is printed, could found a database.
func (c *Catalog) fitsOneText() bool { return len(c.Tables) == 0 || Check(c.SQL()) == nil }

// requireNoNewPendingKey refuses a wanted foreign key that has no parent that fits it, unless that is so already.
func (d *differ) requireNoNewPendingKey() {
	for _, t := range d.wanted.catalog.Tables {
		for _, fk := range t.pending {
			if !d.current.Table(t.Name).hasPending(t, fk.ForeignKey, fk.parent.text) {
				d.wanted.bindForeignKey(t, lookUpTable(d.wanted.catalog, fk.parent), fk)
			}
		}
	}
}

// hasPending reports whether the table, which may be nil, has a pending key that is spelt as one of another table.
func (t *Table) hasPending(other *Table, fk ForeignKey, parent string) bool {
	spell := func(t *Table, fk ForeignKey, parent string) string {
		return speller{table: t, dialect: foldedDialect}.foreignKey(fk, fold(parent))
	}
	return t != nil && slices.ContainsFunc(t.pending, func(p pendingKey) bool {
		return spell(t, p.ForeignKey, p.parent.text) == spell(other, fk, parent)
	})
}

// outline has the first line of each statement.
func (p *parser) outline() (lines []string) {
	for p.peek().kind != tokenEnd {
		isStatement := p.seesAny("CREATE", "ALTER", "DROP")
		line, _, _ := strings.Cut(p.skipUntil(";"), "\n")
		if isStatement {
			lines = append(lines, line)
		}
		p.take()
	}
	return lines
}

type differ struct {
	current *Catalog
	wanted  *compiler
	end     int // where to blame something that is missing from the wanted text

	// The alterations come first, so that the additions may mention each other.
	alterations, additions []step
}

// A step is one statement of a migration.
type step struct {
	source      int // where it comes from in the wanted text
	statement   string
	description string
}

func (d *differ) emit(source int, statement, format string, args ...any) {
	d.additions = append(d.additions, step{source, statement, fmt.Sprintf(format, args...)})
}

func (d *differ) emitFirst(source int, statement, format string, args ...any) {
	d.alterations = append(d.alterations, step{source, statement, fmt.Sprintf(format, args...)})
}

// migration joins the steps, and compiles them, which finds all that is unsafe about them.
func (d *differ) migration() (m Migration) {
	steps := slices.Concat(d.alterations, d.additions)
	var text strings.Builder
	var offsets []int
	for _, s := range steps {
		offsets = append(offsets, text.Len())
		text.WriteString(s.statement + ";\n")
		m.Steps = append(m.Steps, s.description)
	}
	m.Text = text.String()
	m.Warnings = d.wanted.catalog.warningsSince(d.current)
	_, err := Compile(d.current, op.ID(d.current.hash), 0, m.Text)
	if e, ok := errors.AsType[*Error](err); ok {
		next, _ := slices.BinarySearch(offsets, e.offset+1)
		refuse(steps[next-1].source, e.Hint, "%s", e.Message)
	}
	return m
}

func (d *differ) roles() {
	wanted := d.wanted.catalog
	for _, r := range d.current.Roles {
		if !wanted.hasRole(r.Name) {
			refuse(d.end, "keep it, and revoke its grants", "the role %s cannot be removed or renamed: past grants name it", r.Name)
		}
	}
	was, now := speller{catalog: d.current, dialect: foldedDialect}, speller{catalog: wanted, dialect: foldedDialect}
	for _, r := range wanted.Roles[1:] {
		at, old := d.wanted.made[r.ID], d.current.roleNames[fold(r.Name)]
		if old == nil {
			d.emit(at, speller{catalog: wanted}.role(r), "create role %s", r.Name)
			continue
		}
		if was.rank(old) != now.rank(r) {
			refuse(at, "keep "+was.rank(old)+", and add new roles below those that exist",
				"who grants %s cannot change: past grants and revocations were judged by it", r.Name)
		}
		if old.allowance != r.allowance {
			d.allowance(at, old, r)
		}
		d.replaceable(at, old, r)
	}
}

func (d *differ) allowance(at int, old, wanted *Role) {
	if !wanted.allowance.declared() {
		refuse(at, "keep "+old.allowance.String()+", or raise it", "the allowance of %s cannot be removed", old.Name)
	}
	statement := "ALTER ROLE " + speller{}.name(old.Name) + " " + wanted.allowance.String()
	d.emit(at, statement, "raise %s to %s", old.Name, wanted.allowance)
}

// missingFrom lists the parts whose spelling none of the others has.
func missingFrom[T any](parts []T, spell func(T) string, others []T, spellOther func(T) string) []T {
	spellings := map[string]bool{}
	for _, other := range others {
		spellings[spellOther(other)] = true
	}
	return slices.DeleteFunc(slices.Clone(parts), func(part T) bool { return spellings[spell(part)] })
}

// derived replaces the triggers, views and full-text indexes that differ.
func (d *differ) derived() {
	current, wanted := d.current, d.wanted.catalog
	was, now := speller{catalog: current, dialect: foldedDialect}, speller{catalog: wanted, dialect: foldedDialect}
	spell := speller{catalog: wanted}
	staleViews := missingFrom(current.Views, was.view, wanted.Views, now.view)
	keptTriggers := slices.DeleteFunc(slices.Clone(current.Triggers), func(t *Trigger) bool {
		return slices.ContainsFunc(staleViews, func(v *View) bool { return v.ID == t.target })
	})
	for _, t := range missingFrom(keptTriggers, was.trigger, wanted.Triggers, now.trigger) {
		d.emitFirst(d.end, "DROP TRIGGER "+spell.name(t.Name), "drop trigger %s", t.Name)
	}
	for _, v := range staleViews {
		d.emitFirst(d.end, "DROP VIEW "+spell.name(v.Name), "drop view %s", v.Name)
	}
	for _, f := range missingFrom(current.FullTexts, was.fullText, wanted.FullTexts, now.fullText) {
		d.emitFirst(d.end, "DROP TABLE "+spell.name(f.Name), "drop full-text index %s", f.Name)
	}
	for _, f := range missingFrom(wanted.FullTexts, now.fullText, current.FullTexts, was.fullText) {
		d.emit(d.wanted.made[f.ID], spell.fullText(f), "create full-text index %s", f.Name)
	}
	for _, v := range missingFrom(wanted.Views, now.view, current.Views, was.view) {
		d.emit(d.wanted.made[v.ID], spell.view(v), "create view %s", v.Name)
	}
	for _, t := range missingFrom(wanted.Triggers, now.trigger, keptTriggers, was.trigger) {
		d.emit(d.wanted.made[t.ID], spell.trigger(t), "create trigger %s", t.Name)
	}
}

func (d *differ) tables() {
	for _, t := range d.current.Tables {
		if d.wanted.catalog.Table(t.Name) == nil {
			refuse(d.end, "keep it, or first run DROP TABLE or ALTER TABLE ... RENAME TO, as SQL or as a migration of its own",
				"the table %s cannot be removed or renamed by leaving it out", t.Name)
		}
	}
	for _, t := range d.wanted.catalog.Tables {
		t.lay()
		td := tableDiffer{
			differ: d, at: d.wanted.made[t.ID],
			was:   speller{catalog: d.current, table: d.current.Table(t.Name), dialect: foldedDialect},
			now:   speller{catalog: d.wanted.catalog, table: t, dialect: foldedDialect},
			spell: speller{catalog: d.wanted.catalog, table: t, dialect: ownDialect},
		}
		if td.was.table == nil {
			d.emit(td.at, td.spell.createTable(), "create table %s", t.Name)
			td.was.table = &Table{}
			td.indexes(false)
		} else {
			td.key()
			td.columns()
			td.layout()
			td.checks()
			td.foreignKeys()
			td.indexes(true)
		}
		td.policies()
	}
}

// A tableDiffer compares two states of a table by how each part is spelt.
type tableDiffer struct {
	*differ
	at              int
	was, now, spell speller
}

func (d tableDiffer) alter(action string) string {
	return "ALTER TABLE " + d.spell.name(d.now.table.Name) + " " + action
}

// spellOld is the speller for parts of the table as it is.
func (d tableDiffer) spellOld() speller { return speller{catalog: d.current, table: d.was.table} }

func (d tableDiffer) key() {
	name := d.now.table.Name
	if d.was.primaryKey() != d.now.primaryKey() || d.was.table.GeneratesKey != d.now.table.GeneratesKey {
		refuse(d.at, "keep "+d.was.primaryKey()+", or create a new table", "the primary key of %s cannot change: it is how rows are known", name)
	}
	if d.was.partition() != d.now.partition() {
		refuse(d.at, "keep it as it was, or create a new table", "the PARTITION BY of %s cannot change: it decides who holds the rows already written", name)
	}
}

func (d tableDiffer) columns() {
	old, t := d.was.table, d.now.table
	for _, c := range old.all {
		if !t.HasColumn(c.Name) {
			refuse(d.at, "keep it, or first run ALTER TABLE ... DROP COLUMN or RENAME COLUMN, as SQL or as a migration of its own",
				"the column %s.%s cannot be removed or renamed by leaving it out", t.Name, c.Name)
		}
	}
	for _, c := range t.all {
		at, previous, definition := d.wanted.made[c.ID], old.anyColumn(c.Name), d.spell.column(c)
		if previous == nil {
			d.emit(at, d.alter("ADD COLUMN "+definition), "add column %s to %s", definition, t.Name)
		} else if d.was.column(previous) != d.now.column(c) {
			whole := definition + d.spellOld().inlineConstraints(previous) // Later steps change those.
			d.emitFirst(at, d.alter("ALTER COLUMN "+d.spell.name(c.Name)+" TO "+whole), "change a column of %s to %s", t.Name, definition)
		}
	}
}

// checks takes a new CHECK that reads only what a missing one did for a new wording of that one.
func (d tableDiffer) checks() {
	old, t := d.was.table, d.now.table
	missing := missingFrom(old.declaredChecks(), d.was.check, t.declaredChecks(), d.now.check)
	condition := func(s speller, c check) string { return "(" + s.expr(c.latest().expr) + ")" }
	for _, added := range missingFrom(t.declaredChecks(), d.now.check, old.declaredChecks(), d.was.check) {
		at := d.wanted.made[added.id]
		i := slices.IndexFunc(missing, func(each check) bool { return d.readsWithin(added, each) })
		if i < 0 {
			d.emit(at, d.alter("ADD "+d.spell.check(added)), "add %s to %s", d.spell.check(added), t.Name)
			continue
		}
		was, now := condition(d.spellOld(), missing[i]), condition(d.spell, added)
		d.emitFirst(at, d.alter("ALTER CHECK "+was+" TO "+now),
			"change CHECK %s on %s to %s; what the old one allowed stays valid from other devices", was, t.Name, now)
		missing = slices.Delete(missing, i, i+1)
	}
	for _, each := range missing {
		was := condition(d.spellOld(), each)
		d.emitFirst(d.at, d.alter("DROP CHECK "+was), "drop CHECK %s on %s", was, t.Name)
	}
}

func (d tableDiffer) readsWithin(added, old check) bool {
	return !slices.ContainsFunc(added.columns, func(id ColumnID) bool {
		previous := d.was.table.anyColumn(d.now.table.anyColumnByID(id).Name)
		return previous == nil || !slices.Contains(old.columns, previous.ID)
	})
}

func (d tableDiffer) foreignKeys() {
	old, t := d.was.table, d.now.table
	for _, fk := range missingFrom(old.ForeignKeys, d.was.boundKey, t.ForeignKeys, d.now.boundKey) {
		columns := d.spellOld().columns(fk.Columns)
		d.emitFirst(d.at, d.alter("DROP FOREIGN KEY ("+columns+")"), "drop the foreign key (%s) of %s, and the rows that it hides", columns, t.Name)
	}
	for _, fk := range missingFrom(t.ForeignKeys, d.now.boundKey, old.ForeignKeys, d.was.boundKey) {
		if old.hasPending(t, fk, d.wanted.catalog.TableByID(fk.Parent).Name) { // Any change binds it.
			continue
		}
		d.emit(d.wanted.made[fk.ID], d.alter("ADD "+d.spell.boundKey(fk)), "add %s to %s", d.spell.boundKey(fk), t.Name)
	}
}

// indexes compares the indexes, and if asked also the UNIQUE constraints.
func (d tableDiffer) indexes(constraints bool) {
	old, t := d.was.table, d.now.table
	for _, ix := range missingFrom(old.Indexes, d.was.index, t.Indexes, d.now.index) {
		if parts := d.spellOld().indexParts(ix); ix.constraint {
			d.emitFirst(d.at, d.alter("DROP UNIQUE "+parts), "drop UNIQUE %s on %s, and the rows that it hides", parts, t.Name)
		} else {
			d.emitFirst(d.at, "DROP INDEX "+d.spell.name(ix.Name), "drop index %s on %s", ix.Name, t.Name)
		}
	}
	for _, ix := range missingFrom(t.Indexes, d.now.index, old.Indexes, d.was.index) {
		if at, spelt := d.wanted.made[ix.ID], d.spell.index(ix); !ix.constraint {
			d.emit(at, spelt, "create index %s on %s", ix.Name, t.Name)
		} else if constraints {
			d.emit(at, d.alter("ADD "+spelt), "add %s to %s", spelt, t.Name)
		}
	}
}

func (d tableDiffer) policies() {
	const cancels = "; writes made without knowing of this are cancelled unless they are still allowed"
	old, t := d.was.table, d.now.table
	for _, p := range old.Policies {
		if !t.hasPolicy(p.Name) {
			d.emit(d.at, "DROP POLICY "+d.spell.name(p.Name)+" ON "+d.spell.name(t.Name), "drop policy %s on %s"+cancels, p.Name, t.Name)
		}
	}
	for _, p := range t.Policies {
		at, previous := d.wanted.made[p.id], old.policy(p.Name)
		if previous == nil {
			d.emit(at, "CREATE "+d.spell.policy(p), "create policy %s on %s", p.Name, t.Name)
		} else if d.was.policy(previous) != d.now.policy(p) {
			d.emit(at, "CREATE OR REPLACE "+d.spell.policy(p), "replace policy %s on %s"+cancels, p.Name, t.Name)
		}
	}
}
