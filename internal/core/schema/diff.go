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
	Text  string
	Steps []string
}

// Diff finds the schema change that takes current to the whole schema in
// text. Things are matched by name, and their order does not matter. What
// cannot be changed safely is refused with an *Error that points into text.
func Diff(current *Catalog, text string) (_ Migration, err error) {
	defer catch(text, &err)
	d := differ{current: current, wanted: compile(nil, op.ID{}, 0, text), end: len(text)}
	d.roles()
	d.tables()
	d.tryOut()
	return Migration{d.text.String(), d.steps}, nil
}

type differ struct {
	current *Catalog
	wanted  *compiler
	end     int // where to blame something that is missing from the wanted text

	text    strings.Builder
	steps   []string
	origins []origin
}

// An origin ties a statement of the migration to the wanted text.
type origin struct{ statement, source int }

func (d *differ) emit(source int, statement, format string, args ...any) {
	d.origins = append(d.origins, origin{d.text.Len(), source})
	d.text.WriteString(statement + ";\n")
	d.steps = append(d.steps, fmt.Sprintf(format, args...))
}

// tryOut compiles the migration, which finds all that is unsafe about additions.
func (d *differ) tryOut() {
	_, err := Compile(d.current, op.ID(d.current.hash), 0, d.text.String())
	if e, ok := errors.AsType[*Error](err); ok {
		for _, o := range slices.Backward(d.origins) {
			if o.statement <= e.offset {
				refuse(o.source, e.Hint, "%s", e.Message)
			}
		}
	}
}

func (d *differ) roles() {
	wanted := d.wanted.catalog
	for _, r := range d.current.Roles {
		if !wanted.hasRole(r.Name) {
			refuse(d.end, "keep it, and revoke its grants", "the role %s cannot be removed or renamed: past grants name it", r.Name)
		}
	}
	was, now := speller{catalog: d.current, folded: true}, speller{catalog: wanted, folded: true}
	for _, r := range wanted.Roles[1:] {
		at, old := d.wanted.made[r.ID], d.current.roleNames[fold(r.Name)]
		if old == nil {
			d.emit(at, speller{catalog: wanted}.role(r), "create role %s", r.Name)
		} else if was.rank(old) != now.rank(r) {
			refuse(at, "keep "+was.rank(old)+", and add new roles below those that exist",
				"who grants %s cannot change: past grants and revocations were judged by it", r.Name)
		} else if old.allowance != r.allowance {
			d.allowance(at, old, r)
		}
	}
}

func (d *differ) allowance(at int, old, wanted *Role) {
	if !wanted.allowance.declared() {
		refuse(at, "keep "+old.allowance.String()+", or raise it", "the allowance of %s cannot be removed", old.Name)
	}
	statement := "ALTER ROLE " + speller{}.name(old.Name) + " " + wanted.allowance.String()
	d.emit(at, statement, "raise %s to %s", old.Name, wanted.allowance)
}

func (d *differ) tables() {
	for _, t := range d.current.Tables {
		if d.wanted.catalog.Table(t.Name) == nil {
			refuse(d.end, hintKeep, "the table %s cannot be removed or renamed: other devices may be writing to it", t.Name)
		}
	}
	for _, t := range d.wanted.catalog.Tables {
		td := tableDiffer{
			differ: d, at: d.wanted.made[t.ID],
			was:   speller{catalog: d.current, table: d.current.Table(t.Name), folded: true},
			now:   speller{catalog: d.wanted.catalog, table: t, folded: true},
			spell: speller{catalog: d.wanted.catalog, table: t},
		}
		if td.was.table == nil {
			d.emit(td.at, td.spell.createTable(), "create table %s", t.Name)
			td.was.table = &Table{}
		} else {
			td.keys()
			td.columns()
			td.checks()
		}
		td.indexes()
		td.policies()
	}
}

// A tableDiffer compares two states of a table by how each part is spelt.
type tableDiffer struct {
	*differ
	at              int
	was, now, spell speller
}

func (d tableDiffer) keys() {
	name := d.now.table.Name
	if d.was.primaryKey() != d.now.primaryKey() {
		refuse(d.at, "keep "+d.was.primaryKey()+", or create a new table", "the primary key of %s cannot change: it is how rows are known", name)
	}
	if d.was.partition() != d.now.partition() {
		refuse(d.at, "keep it as it was, or create a new table", "the PARTITION BY of %s cannot change: it decides who holds the rows already written", name)
	}
	was, now := d.was.foreignKeys(), d.now.foreignKeys()
	if !slices.Equal(slices.Sorted(slices.Values(was)), slices.Sorted(slices.Values(now))) {
		refuse(d.at, "keep them as they were, or create a new table",
			"the foreign keys of %s cannot change: they decide which of the rows already written show", name)
	}
}

func (d tableDiffer) columns() {
	old, t := d.was.table, d.now.table
	for _, c := range old.Columns {
		if !t.hasColumn(c.Name) {
			refuse(d.at, hintKeep, "the column %s.%s cannot be removed or renamed: other devices may be writing to it", t.Name, c.Name)
		}
	}
	for _, c := range t.Columns {
		at, number := d.wanted.made[c.ID], old.Column(c.Name)
		if number < 0 {
			d.emit(at, d.alter("COLUMN "+d.spell.column(c)), "add column %s to %s", d.spell.column(c), t.Name)
		} else if was := d.was.column(old.Columns[number]); was != d.now.column(c) {
			refuse(at, "keep "+was+", and add a new column", "the column %s.%s cannot change: rows were written to fit it", t.Name, c.Name)
		}
	}
}

func (d tableDiffer) alter(addition string) string {
	return "ALTER TABLE " + d.spell.name(d.now.table.Name) + " ADD " + addition
}

func (d tableDiffer) checks() {
	t, was, now, spelt := d.now.table, d.was.checks(), d.now.checks(), d.spell.checks()
	for _, check := range was {
		if !slices.Contains(now, check) {
			refuse(d.at, "keep it as written; a rule that may change belongs in a policy's WITH CHECK",
				"%s on %s cannot be removed or changed: readers rely on it, and it decides which columns merge together", check, t.Name)
		}
	}
	for i, check := range now {
		if !slices.Contains(was, check) {
			d.emit(t.checks[i].tokens[0].at, d.alter(spelt[i]), "add %s to %s", spelt[i], t.Name)
		}
	}
}

func (d tableDiffer) indexes() {
	var was, now []string
	for _, index := range d.now.table.Indexes {
		now = append(now, d.now.index(index))
	}
	for _, index := range d.was.table.Indexes {
		if was = append(was, d.was.index(index)); !slices.Contains(now, d.was.index(index)) {
			refuse(d.at, "keep "+d.was.index(index)+", and add another", "the index %s cannot be removed or changed", index.Name)
		}
	}
	for i, index := range d.now.table.Indexes {
		if !slices.Contains(was, now[i]) {
			d.emit(d.wanted.made[index.ID], d.spell.index(index), "create index %s on %s", index.Name, d.now.table.Name)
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
