package schema

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// The statements here change or remove what exists. Each takes effect where it stands in
// its text, after all that comes before it. None makes an older write invalid: a write is
// judged by the schema in its own past, and what it says of a dropped thing does not show.

// alterTable reads what follows the words ALTER TABLE.
func (c *compiler) alterTable() {
	name := c.objectName("table")
	if c.accept("ADD") {
		if c.accept("COLUMN") || !c.tableConstraint(&c.script, name) {
			c.script.columns = append(c.script.columns, c.parser.column(&c.script, name))
		}
		return
	}
	c.flush()
	t := lookUpTable(c.catalog, name)
	switch {
	case c.accept("RENAME TO"):
		c.renameTable(t)
	case c.acceptAny("RENAME COLUMN", "RENAME") != "":
		c.renameColumn(t)
	case c.accept("ALTER CHECK"):
		c.alterCheck(t)
	case c.acceptAny("ALTER COLUMN", "ALTER") != "":
		c.alterColumn(t, name)
	case c.accept("DROP CHECK"):
		c.dropConstraint(t, c.lookUpCheck(t).id)
	case c.accept("DROP CONSTRAINT"):
		c.dropConstraint(t, lookUpConstraint(t, c.name("constraint")))
	case c.accept("DROP FOREIGN KEY"):
		c.dropConstraint(t, lookUpForeignKey(t, c.columnList()))
	case c.accept("DROP UNIQUE"):
		c.dropConstraint(t, lookUpUnique(t, c.indexParts()))
	case c.acceptAny("DROP COLUMN", "DROP") != "":
		c.dropColumn(t, c.name("column"))
	default:
		c.unexpected("write ADD, RENAME, ALTER or DROP here")
	}
}

func (c *compiler) renameTable(t *Table) {
	name := c.newName("table")
	if c.catalog.hasObject(name.text) && c.catalog.Table(name.text) != t {
		refuse(name.at, "choose another", "the name %s is taken", name.text)
	}
	if !sameName(t.Name, name.text) {
		c.vacate(t, "", name.at)
	}
	c.editTable(t, func(t *Table) {
		delete(t.catalog.tableNames, fold(t.Name))
		t.Name = t.catalog.takeName(name.text, t.ID)
		t.catalog.tableNames[fold(t.Name)] = t
	})
	c.bindForeignKeys(t)
	c.renameInTexts(referent{name: fold(name.text), object: t.ID}, false)
}

// declaredColumn reads the name of one of the table's own columns.
func declaredColumn(t *Table, name token) *Column {
	col := lookUpAnyColumn(t, name)
	if col.Implicit {
		refuse(name.at, "leave it as it is", "%s is the key of %s", col.Name, t.Name)
	}
	return col
}

func (c *compiler) renameColumn(t *Table) {
	old := declaredColumn(t, c.name("column"))
	c.expect("TO")
	name := c.newColumnName()
	if other := t.anyColumn(name.text); other != nil && other != old {
		refuse(name.at, "choose another", "the name %s is taken", name.text)
	}
	refuseReserved(t, old.ID, name)
	if !sameName(old.Name, name.text) {
		c.vacate(t, old.Name, name.at)
	}
	c.editColumn(t, old, func(t *Table, col *Column) {
		col.Name = ""
		col.Name = t.freeColumnName(name.text, col.ID)
	})
	c.renameInTexts(referent{fold(name.text), t.ID, old.ID}, name.kind == tokenWord)
}

func (c *compiler) editColumn(t *Table, col *Column, e func(*Table, *Column)) {
	id := col.ID
	c.editTable(t, func(t *Table) {
		if col := t.anyColumnByID(id); col != nil {
			e(t, col)
		}
	})
}

// alterColumn changes a default, a type's name or an ON CONFLICT clause, or drops NOT NULL. Only what differs is
// changed, so concurrent alterations of different things all hold.
func (c *compiler) alterColumn(t *Table, table token) {
	name := c.name("column")
	old := declaredColumn(t, name)
	isWhole := c.sees("TO")
	wanted := columnOf(c.alteredColumn(old, table, name), t.options.strict, c.catalog.rules)
	was, now := old.declared, wanted.declared
	isKey := t.inKey(t.ColumnByID(old.ID))
	sameType := wanted.Type == old.Type && wanted.affinity == old.affinity && wanted.Counter == old.Counter
	sameKey := !isKey || canBeGenerated(was.typeName) == canBeGenerated(now.typeName)
	switch {
	case !sameType || !sameKey || wanted.collation != old.collation || old.generated != nil || wanted.generated != nil || !sameName(wanted.Name, old.Name):
		refuse(name.at, "add a new column, copy the values with UPDATE, and drop the old one",
			"only the default of %s.%s can change, or its NOT NULL go: rows were written to fit it", t.Name, old.Name)
	case wanted.NotNull && !old.NotNull:
		refuse(name.at, "put the test in a policy's WITH CHECK, which judges writes from now on",
			"%s.%s cannot become NOT NULL: rows that exist, or are on their way, may hold NULL", t.Name, old.Name)
	}
	if isWhole {
		c.keepInlineConstraints(t, old, name.at)
	}
	c.editColumn(t, old, func(_ *Table, col *Column) {
		d := &col.declared
		if now.typeName != was.typeName {
			d.typeName = now.typeName
		}
		if now.defaultText != was.defaultText {
			d.defaultText, d.defaultValue, d.computed = now.defaultText, now.defaultValue, now.computed
		}
		if now.onNull != was.onNull {
			d.onNull = now.onNull
		}
		if isKey {
			d.notNull = now.notNull
		} else if !wanted.NotNull {
			col.NotNull, d.notNull, d.onNull = false, false, ""
		}
	})
}

// alteredColumn reads what follows a column's name in ALTER COLUMN, as a whole definition.
func (c *compiler) alteredColumn(old *Column, table, name token) columnDecl {
	if c.accept("TO") {
		return c.parser.column(&c.script, table)
	}
	d := columnDecl{name: name, declaration: old.declared, collation: old.collation}
	switch action := c.acceptAny("SET NOT NULL", "DROP NOT NULL", "SET DEFAULT", "DROP DEFAULT"); action {
	case "SET NOT NULL", "DROP NOT NULL":
		d.notNull = action == "SET NOT NULL"
	case "SET DEFAULT", "DROP DEFAULT":
		d.declaration = declaration{typeName: d.typeName, notNull: d.notNull, onNull: d.onNull}
		if action == "SET DEFAULT" {
			c.defaultValue(&d)
		}
	default:
		c.unexpected("write SET DEFAULT, DROP DEFAULT, DROP NOT NULL, or TO and the column's definition")
	}
	return d
}

// keepInlineConstraints makes sure that a column's new definition, which is all that the script
// has, repeats the constraints of the old one. It takes those out of the script, as they exist.
func (c *compiler) keepInlineConstraints(t *Table, col *Column, at int) {
	s := &c.script
	require := func(repeated bool, what, drop string) {
		if !repeated {
			refuse(at, "repeat it as it is"+drop, "the definition of %s.%s has %s, which this one leaves out or changes", t.Name, col.Name, what)
		}
	}
	keepsName := func(now, was string) bool { return now == "" || sameName(now, was) }
	if was := t.keyOptions; t.hasInlineKey(col) {
		isRepeat := func(d keyDecl) bool {
			return d.onConflict == was.onConflict && d.autoincrement == was.autoincrement && keepsName(d.name, was.name)
		}
		require(takeFirst(&s.keys, isRepeat), "PRIMARY KEY", "")
	}
	for _, each := range t.inlineChecks(col) {
		isRepeat := func(d checkDecl) bool {
			e := &expr{root: d.expr.root.clone(), tokens: slices.Clone(d.expr.tokens)}
			e.resolve(c.catalog, t, clauseCheck)
			return e.meaning() == each.latest().meaning() && keepsName(d.name, each.name)
		}
		require(takeFirst(&s.checks, isRepeat), "a CHECK", ", or first use ALTER CHECK or DROP CHECK")
	}
	for _, ix := range t.inlineUniques(col) {
		isRepeat := func(d indexDecl) bool { return d.onConflict == ix.onConflict && keepsName(d.Name, ix.Name) }
		require(takeFirst(&s.indexes, isRepeat), "UNIQUE", ", or first use DROP UNIQUE")
	}
	for _, fk := range t.inlineForeignKeys(col) {
		isRepeat := func(d foreignKeyDecl) bool {
			hasActions := d.onDelete == fk.OnDelete && d.onUpdate == fk.OnUpdate && d.deferred == fk.Deferred
			parent := c.catalog.TableByID(fk.Parent)
			isColumn := func(name token, n int) bool { return sameName(name.text, parent.Columns[n].Name) }
			hasKey := d.parentColumns == nil || slices.EqualFunc(d.parentColumns, parent.Key, isColumn)
			return hasActions && hasKey && c.catalog.Table(d.parent.text) == parent && keepsName(d.name, fk.name)
		}
		require(takeFirst(&s.foreignKeys, isRepeat), "REFERENCES", ", or first use DROP FOREIGN KEY")
	}
}

// takeFirst removes the first item that matches, and reports whether there was one.
func takeFirst[T any](list *[]T, matches func(T) bool) bool {
	i := slices.IndexFunc(*list, matches)
	if i >= 0 {
		*list = slices.Delete(*list, i, i+1)
	}
	return i >= 0
}

// These give the constraints that were declared in a column's own definition.

func (t *Table) hasInlineKey(c *Column) bool { return t.keyOptions.inline && t.Columns[t.Key[0]] == c }

func (t *Table) inlineChecks(c *Column) []check {
	return slices.DeleteFunc(t.declaredChecks(), func(each check) bool { return each.owner != c.ID })
}

func (t *Table) inlineUniques(c *Column) []Index {
	return slices.DeleteFunc(slices.Clone(t.Indexes), func(ix Index) bool { return !ix.inline || ix.parts[0].named()[0] != c.ID })
}

func (t *Table) inlineForeignKeys(c *Column) []ForeignKey {
	return slices.DeleteFunc(slices.Clone(t.ForeignKeys), func(fk ForeignKey) bool { return !fk.inline || fk.ids[0] != c.ID })
}

// lookUpCheck reads a condition, and finds the CHECK that has it.
func (c *compiler) lookUpCheck(t *Table) *check {
	e := c.condition()
	e.resolve(c.catalog, t, clauseCheck)
	meaning := e.meaning()
	i := slices.IndexFunc(t.checks, func(each check) bool { return !each.implied && each.latest().meaning() == meaning })
	if i < 0 {
		refuse(e.tokens[0].at, "write it as the schema has it", "%s has no such CHECK", t.Name)
	}
	return &t.checks[i]
}

// alterCheck gives a CHECK a new wording. It may read only the columns of the first,
// which every write that is valid under any wording sets together.
func (c *compiler) alterCheck(t *Table) {
	old := c.lookUpCheck(t)
	c.expect("TO")
	e := c.condition()
	at, id := e.tokens[0].at, old.id
	e.resolve(c.catalog, t, clauseCheck)
	for _, column := range e.columns {
		if !slices.Contains(old.columns, column) {
			refuse(at, "drop the CHECK, and put the test in a policy's WITH CHECK",
				"the new wording may not read %s, which the old one did not: other devices write it apart from the rest", t.anyColumnByID(column).Name)
		}
	}
	c.editTable(t, func(t *Table) {
		for i := range t.checks {
			// If a concurrent version has dropped a column of the wording, removeDependents sees to it.
			if check := &t.checks[i]; check.id == id {
				check.rules, check.reworded = append(check.rules, t.bind(e)), true
			}
		}
	})
	t.checkCost(at)
}

// Rewordings lists the last wordings of the table's CHECKs that an earlier state of it lacks.
func (t *Table) Rewordings(old *Table) (wordings []Wording) {
	for _, each := range t.checks {
		isSame := func(was check) bool { return was.id == each.id && was.latest().meaning() == each.latest().meaning() }
		if each.reworded && !slices.ContainsFunc(old.checks, isSame) {
			wordings = append(wordings, Wording{each.id, speller{table: t}.expr(each.latest().expr), t.numbers(each.latest().columns), each.latest()})
		}
	}
	return wordings
}

// A Wording is one condition that a CHECK has had.
type Wording struct {
	Check   [16]byte // its id
	SQL     string
	Columns []int // It reads these.
	rule    rule
}

// Admits reports whether a row passes. The row is by column, and only Columns are read.
func (w *Wording) Admits(row []op.Value) bool { return w.rule.admits(row) }

func (r *rule) admits(row []op.Value) bool {
	e := evaluator{row: row, places: r.places}
	v := e.eval(r.root)
	return !e.failed && (isTrue(v) || isNull(v))
}

func lookUpConstraint(t *Table, name token) [16]byte {
	for _, check := range t.checks {
		if !check.implied && sameName(check.name, name.text) {
			return check.id
		}
	}
	for _, fk := range t.ForeignKeys {
		if sameName(fk.name, name.text) {
			return fk.ID
		}
	}
	for _, ix := range t.Indexes {
		if ix.constraint && sameName(ix.Name, name.text) {
			return ix.ID
		}
	}
	refuse(name.at, "check the spelling", "%s has no CHECK, FOREIGN KEY or UNIQUE called %.80q", t.Name, name.text)
	return [16]byte{}
}

func lookUpForeignKey(t *Table, names []token) [16]byte {
	columns := slices.Sorted(slices.Values(lookUpColumns(t, names)))
	for _, fk := range t.ForeignKeys {
		if slices.Equal(slices.Sorted(slices.Values(fk.Columns)), columns) {
			return fk.ID
		}
	}
	refuse(names[0].at, "list the columns of one", "%s has no such foreign key", t.Name)
	return [16]byte{}
}

func lookUpUnique(t *Table, parts []indexPart) [16]byte {
	for _, part := range parts {
		part.resolve(t.catalog, t, clauseUnique)
	}
	for _, ix := range t.Indexes {
		if ix.constraint && slices.EqualFunc(ix.parts, parts, func(a, b indexPart) bool { return a.meaning() == b.meaning() }) {
			return ix.ID
		}
	}
	refuse(parts[0].tokens[0].at, "list the columns of one, or use DROP INDEX", "%s has no such UNIQUE constraint", t.Name)
	return [16]byte{}
}

// DroppedConstraints lists the ids of the table's foreign keys and UNIQUE constraints that
// a later catalog lacks, if that still has the table.
func (t *Table) DroppedConstraints(later *Catalog) [][16]byte {
	kept := later.TableByID(t.ID)
	if kept == nil {
		return nil
	}
	remaining := kept.constraintIDs()
	return slices.DeleteFunc(t.constraintIDs(), func(id [16]byte) bool { return slices.Contains(remaining, id) })
}

func (t *Table) constraintIDs() (ids [][16]byte) {
	for _, fk := range t.ForeignKeys {
		ids = append(ids, fk.ID)
	}
	for _, u := range t.Uniques {
		ids = append(ids, u.ID)
	}
	return ids
}

// dropConstraint removes the CHECK, the foreign key or the index with that id.
func (c *compiler) dropConstraint(t *Table, id [16]byte) {
	c.editTable(t, func(t *Table) {
		t.checks = slices.DeleteFunc(t.checks, func(each check) bool { return each.id == id })
		t.ForeignKeys = slices.DeleteFunc(t.ForeignKeys, func(fk ForeignKey) bool { return fk.ID == id })
		t.removeIndexes(func(ix *Index) bool { return ix.ID == id })
	})
}

// removeIndexes also forgets that a merge has dropped such a UNIQUE already, since no founder now misses it.
func (t *Table) removeIndexes(unwanted func(*Index) bool) {
	t.catalog.droppedUniques = slices.DeleteFunc(t.catalog.droppedUniques, func(u DroppedUnique) bool { return u.table == t.ID && unwanted(&u.index) })
	t.Indexes = slices.DeleteFunc(t.Indexes, func(ix Index) bool {
		if unwanted(&ix) && !ix.constraint {
			delete(t.catalog.tableNames, fold(ix.Name))
		}
		return unwanted(&ix)
	})
}

// dropColumn also drops the CHECKs and the foreign keys that read only that column.
func (c *compiler) dropColumn(t *Table, name token) {
	col := declaredColumn(t, name)
	if user := t.userOf(col.ID); user != "" {
		refuse(name.at, "drop or change that first", "%s.%s cannot be dropped, as it is in %s", t.Name, col.Name, user)
	}
	id := col.ID
	c.version.changesColumns = true
	c.vacate(t, name.text, name.at)
	c.removeFrom(t, func(t *Table) { t.removeColumn(id) })
}

// OrphanedCheck names a column that a later state of the table lacks, though it keeps a CHECK from that column's definition. It returns "" if there is none.
func (t *Table) OrphanedCheck(later *Table) string {
	for _, each := range later.declaredChecks() {
		if owner := t.anyColumnByID(each.owner); owner != nil && later.anyColumnByID(each.owner) == nil {
			return owner.Name
		}
	}
	return ""
}

// userOf describes something that needs a column to stay, or returns "".
func (t *Table) userOf(id ColumnID) string {
	has := func(ids []ColumnID) bool { return slices.Contains(ids, id) }
	hasWithOthers := func(ids []ColumnID) bool {
		return has(ids) && slices.ContainsFunc(ids, func(other ColumnID) bool { return other != id })
	}
	isOnlyColumn := t.hasImplicitKey() && len(t.Columns) == 2 && t.ColumnByID(id) >= 0
	switch {
	case has(t.ids(t.Key)):
		return "the primary key"
	case isOnlyColumn:
		return "a table with no other column"
	case slices.ContainsFunc(t.declaredChecks(), func(each check) bool { return hasWithOthers(each.latest().mentioned()) }):
		return "a CHECK with other columns"
	case slices.ContainsFunc(t.ForeignKeys, func(fk ForeignKey) bool { return hasWithOthers(fk.ids) }):
		return "a foreign key with other columns"
	case slices.ContainsFunc(t.Indexes, func(ix Index) bool { return has(ix.mentioned()) }):
		return "an index or a UNIQUE"
	case slices.ContainsFunc(t.all, func(c *Column) bool { return c.generated != nil && has(c.generated.expr.mentioned()) }):
		return "a generated column"
	case slices.ContainsFunc(t.catalog.FullTexts, func(f *FullText) bool { return has(f.columns) }):
		return "a full-text index"
	}
	for _, p := range t.Policies {
		for _, d := range p.definitions {
			if has(d.using.mentioned()) || has(d.check.mentioned()) || has(d.ofIDs) && len(d.ofIDs) == 1 {
				return "the policy " + p.Name
			}
		}
	}
	return ""
}

// removeFrom is editTable for dropping a table or a column. See Catalog.Permits.
func (c *compiler) removeFrom(t *Table, remove func(*Table)) {
	c.editTable(t, func(t *Table) {
		t.catalog.hasDropped = true
		if !t.catalog.keepsDropped {
			remove(t)
		}
	})
}

func (t *Table) removeColumn(id ColumnID) {
	key := t.ids(t.Key)
	isDropped := func(c *Column) bool { return c.ID == id }
	t.Columns, t.all = slices.DeleteFunc(t.Columns, isDropped), slices.DeleteFunc(t.all, isDropped)
	t.Key = t.numbers(key)
	t.removeDependents()
}

// removeDependents removes what concurrent versions have built on dropped columns, and
// renumbers the rest.
func (t *Table) removeDependents() {
	for t.removeOrphanedColumn() {
	}
	t.checks = slices.DeleteFunc(t.checks, func(each check) bool { return !t.canCompute(each.latest().expr) })
	for i := range t.checks { // One whose last wording does without a dropped column stays.
		each := &t.checks[i]
		each.rules = slices.DeleteFunc(each.rules, func(r rule) bool { return !t.canCompute(r.expr) })
		each.columns = slices.DeleteFunc(each.columns, func(id ColumnID) bool { return t.anyColumnByID(id) == nil })
	}
	t.ForeignKeys = slices.DeleteFunc(t.ForeignKeys, func(fk ForeignKey) bool { return !t.hasColumns(fk.ids) })
	t.pending = slices.DeleteFunc(t.pending, func(fk pendingKey) bool { return !t.hasColumns(fk.ids) })
	t.removeIndexes(func(ix *Index) bool { return !t.hasColumns(ix.mentioned()) })
	t.catalog.FullTexts = slices.DeleteFunc(t.catalog.FullTexts, func(f *FullText) bool { return f.Table == t.ID && !t.hasColumns(f.columns) })

	for _, check := range t.checks {
		for i, r := range check.rules {
			check.rules[i] = t.bind(r.expr)
		}
	}
	for i := range t.ForeignKeys {
		t.ForeignKeys[i].Columns = t.numbers(t.ForeignKeys[i].ids)
	}
	for _, p := range t.Policies {
		for i, d := range p.definitions {
			p.definitions[i] = d.boundTo(t)
		}
	}
}

// removeOrphanedColumn removes a generated column that reads a dropped one, if there is any.
func (t *Table) removeOrphanedColumn() bool {
	i := slices.IndexFunc(t.all, func(c *Column) bool { return c.generated != nil && !t.canCompute(c.generated.expr) })
	if i >= 0 {
		t.all = slices.Delete(t.all, i, i+1)
	}
	return i >= 0
}

// drop reads what follows DROP and the kind of thing to drop.
func (c *compiler) drop(kind string) {
	optional := c.accept("IF EXISTS")
	name := c.objectName(fold(kind))
	c.flush()
	var found bool
	switch kind {
	case "TABLE":
		found = c.dropTable(name) || c.dropFullText(name)
	case "INDEX":
		found = c.dropIndex(name)
	case "VIEW":
		found = c.dropView(name)
	case "TRIGGER":
		found = c.dropTrigger(name)
	}
	if !found && (!optional || kind != "TRIGGER" && c.catalog.hasObject(name.text)) {
		refuse(name.at, "check the spelling", "no such %s: %.80s", fold(kind), name.text)
	}
}

func (c *compiler) dropTable(name token) bool {
	t := c.catalog.Table(name.text)
	if t == nil {
		return false
	}
	for _, child := range c.catalog.Tables {
		if child != t && slices.ContainsFunc(child.ForeignKeys, func(fk ForeignKey) bool { return fk.Parent == t.ID }) {
			refuse(name.at, "drop that table or its foreign key first; to change "+t.Name+", use ALTER TABLE, and do not copy it",
				"%s cannot be dropped while %s points at it", t.Name, child.Name)
		}
	}
	if index := find(c.catalog.FullTexts, func(f *FullText) bool { return f.Table == t.ID }); index != nil {
		refuse(name.at, "drop that first", "%s cannot be dropped while it has the full-text index %s", t.Name, index.Name)
	}
	c.vacate(t, "", name.at)
	c.removeFrom(t, func(t *Table) { t.catalog.removeTable(t) })
	return true
}

func (c *Catalog) removeTable(t *Table) {
	t.removeIndexes(func(*Index) bool { return true })
	delete(c.tableNames, fold(t.Name))
	delete(c.tableIDs, t.ID)
	c.Tables = slices.Delete(c.Tables, t.Number, t.Number+1)
	for number, other := range c.Tables {
		other.Number = number
		other.ForeignKeys = slices.DeleteFunc(other.ForeignKeys, func(fk ForeignKey) bool { return fk.Parent == t.ID })
	}
	c.FullTexts = slices.DeleteFunc(c.FullTexts, func(f *FullText) bool { return f.Table == t.ID })
	c.Triggers = slices.DeleteFunc(c.Triggers, func(each *Trigger) bool { return each.target == t.ID })
}

func (c *compiler) dropIndex(name token) bool {
	for _, t := range c.catalog.Tables {
		for _, ix := range t.Indexes {
			if !ix.constraint && sameName(ix.Name, name.text) {
				c.dropConstraint(t, ix.ID)
				return true
			}
		}
	}
	return false
}

func (c *compiler) dropFullText(name token) bool {
	index := c.catalog.FullText(name.text)
	if index == nil {
		return false
	}
	id := index.ID
	c.edit(func(c *Catalog) {
		c.FullTexts = slices.DeleteFunc(c.FullTexts, func(f *FullText) bool { return f.ID == id })
	})
	return true
}

func (c *compiler) dropView(name token) bool {
	view := c.catalog.View(name.text)
	if view == nil {
		return false
	}
	id := view.ID
	c.edit(func(c *Catalog) {
		if i := slices.IndexFunc(c.Views, func(v *View) bool { return v.ID == id }); i >= 0 {
			delete(c.tableNames, fold(c.Views[i].Name))
			c.Views = slices.Delete(c.Views, i, i+1)
		}
		c.Triggers = slices.DeleteFunc(c.Triggers, func(t *Trigger) bool { return t.target == id })
	})
	return true
}

func (c *compiler) dropTrigger(name token) bool {
	trigger := c.catalog.Trigger(name.text)
	if trigger == nil {
		return false
	}
	id := trigger.ID
	c.edit(func(c *Catalog) {
		c.Triggers = slices.DeleteFunc(c.Triggers, func(t *Trigger) bool { return t.ID == id })
	})
	return true
}
