package decided

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A Fault is something in a schema that would let a decided row change or vanish with no decision, or leave calls unanswered.
type Fault struct {
	Table  string // that has the fault
	What   string
	Remedy string
}

func (f Fault) Error() string { return f.What + "; " + f.Remedy }

// Unwrap makes a fault a kind of schema.ErrConstraint.
func (f Fault) Unwrap() error { return schema.ErrConstraint }

// Judge lists the faults of a catalog, which may be nil. No group's calls are decided while the merged catalog has any.
func Judge(c *schema.Catalog) []Fault {
	if c == nil {
		return nil
	}
	j := judge{catalog: c, layout: LayoutOf(c)}
	if j.layout == nil {
		j.findOrphans()
		return j.faults
	}
	j.checkOwnTables()
	j.checkAppointers()
	for _, t := range c.Tables {
		if table := j.layout.Table(t); table != nil {
			j.checkTable(t, table)
		}
	}
	return j.faults
}

// CheckChange refuses a schema change that leads to a new fault, or could hide decided rows that this device has not seen.
// The faults that the schema has already are no obstacle, so that a founder can mend them one by one.
func CheckChange(current, next *schema.Catalog) error {
	faults := Judge(next)
	if len(faults) > 0 {
		known := Judge(current)
		faults = slices.DeleteFunc(faults, func(f Fault) bool { return slices.Contains(known, f) })
	}
	if faults = append(faults, newUniques(current, next)...); len(faults) > 0 {
		return faults[0]
	}
	return nil
}

// newUniques finds the decided tables that gain a UNIQUE on columns which they had already.
func newUniques(current, next *schema.Catalog) (faults []Fault) {
	l := LayoutOf(next)
	if l == nil || current == nil {
		return nil
	}
	for _, t := range next.Tables {
		old := current.TableByID(t.ID)
		if old == nil || l.Table(t) == nil {
			continue
		}
		isUnset := func(n int) bool {
			return old.ColumnByID(t.Columns[n].ID) < 0 && t.Columns[n].Default.Type() == op.TypeNull
		}
		for _, u := range t.Uniques {
			isOld := slices.ContainsFunc(old.Uniques, func(each schema.Unique) bool { return each.ID == u.ID })
			if !isOld && !slices.ContainsFunc(u.PlainColumns(), isUnset) {
				faults = append(faults, Fault{t.Name, "a new UNIQUE could hide decided rows of " + t.Name + " that have not arrived here", "make the test in the procedures"})
			}
		}
	}
	return faults
}

type judge struct {
	catalog *schema.Catalog
	layout  *Layout
	faults  []Fault
}

func (j *judge) note(table, remedy, format string, args ...any) {
	j.faults = append(j.faults, Fault{table, fmt.Sprintf(format, args...), remedy})
}

// findOrphans is for a catalog that lacks some of OwnTables. Such a catalog may have no decided table.
func (j *judge) findOrphans() {
	if !slices.ContainsFunc(j.catalog.Tables, func(t *schema.Table) bool { return decidingPolicy(t) != nil }) {
		return
	}
	lacking := Decisions
	if i := slices.IndexFunc(OwnTables, func(name string) bool { return j.catalog.Table(name) == nil }); i >= 0 {
		lacking = OwnTables[i]
	}
	j.note(lacking, "keep it, under that name and with its policies. To end all procedures, drop their six tables and each policy "+decidedPolicy+" in one migration",
		"the decided tables need the table %s", lacking)
}

// checkOwnTables compares OwnTables with what a new schema of the same form would have. The policies of calls are the procedures'.
func (j *judge) checkOwnTables() {
	const remedy = "migrate to the whole schema with its CREATE PROCEDURE and DECIDED BY, which spells that part"
	c, l := j.catalog, j.layout
	model, err := j.modelCatalog()
	if err != nil {
		j.note(Decisions, remedy, "the table %s is not as procedures need it", Decisions)
		return
	}
	have, _ := c.SQLite()
	want, _ := model.SQLite()
	for _, definition := range want {
		name := definition.Name
		t, modelled := c.Table(name), model.Table(name)
		isSame := slices.Contains(have, definition) && t.PartitionColumn() == modelled.PartitionColumn() && len(t.Uniques) == 0
		if !isSame || name != Calls && !slices.Equal(policiesOf(c, t), policiesOf(model, modelled)) {
			j.note(name, "leave it as CREATE PROCEDURE and DECIDED BY spell it", "the table %s is not as procedures need it", name)
		}
	}
	if c.View(Answers) == nil {
		j.note(Answers, remedy, "procedures need the view %s", Answers)
	}
	if id, _ := c.Role(l.Role); id == schema.Founder {
		j.note(Decisions, "declare a role for deciders", "a founder cannot decide, since nobody could revoke a lost one")
	}
}

// modelCatalog has only OwnTables, and the roles that those name.
func (j *judge) modelCatalog() (*schema.Catalog, error) {
	var text string
	for _, role := range append(j.layout.granters(j.catalog), j.layout.Role) {
		if id, _ := j.catalog.Role(role); id != schema.Founder {
			text += "CREATE ROLE " + quoted(role) + " GRANTED BY founder;\n"
		}
	}
	version, err := schema.Compile(nil, op.ID{}, 0, text+j.layout.OwnSQL(j.catalog))
	if err != nil {
		return nil, err
	}
	return schema.Merge([]*schema.Version{version}), nil
}

func policiesOf(c *schema.Catalog, t *schema.Table) (texts []string) {
	for _, p := range t.Policies {
		texts = append(texts, c.PolicySQL(t, p))
	}
	return texts
}

// checkAppointers goes by the rule that founders who must sign together can write no row, and so no term.
func (j *judge) checkAppointers() {
	id, _ := j.catalog.Role(j.layout.Role)
	if j.catalog.Founders().Threshold > 1 && slices.Equal(j.catalog.GrantedBy(id), []schema.RoleID{schema.Founder}) {
		j.note(Terms, "have the tables DECIDED BY a role that a role below the founders grants",
			"nobody could appoint a decider, since only the founders grant %s, and several must sign", j.layout.Role)
	}
}

func (j *judge) checkTable(t *schema.Table, table *Table) {
	if table.groupPlace < 0 && (!j.layout.IsWhole || j.catalog.Partitioned()) {
		j.note(t.Name, "give all decided tables the same column of groups", "the key of %s lacks the column %s, which names a row's group", t.Name, j.layout.Column)
		return
	}
	for number, column := range t.Columns {
		switch {
		case column.Counter:
			j.note(t.Name, "make it an INTEGER, which can have a CHECK", "%s has one writer at a time, so %s has no use for being a COUNTER", t.Name, column.Name)
		case slices.Contains(table.open, column.ID) && t.CanHideItself(number):
			j.note(t.Name, "let a procedure set it, and drop the policy FOR UPDATE OF it",
				"whoever sets %s.%s could hide a decided row, since that column is in a UNIQUE or a foreign key", t.Name, column.Name)
		}
	}
	for _, wording := range t.Rewordings(new(schema.Table)) {
		j.note(t.Name, "keep the first wording, or use ALTER TABLE and DROP CHECK, and make the test in the procedures",
			"the new wording CHECK (%s) could hide decided rows of %s that have not arrived here", wording.SQL, t.Name)
	}
	for _, fk := range t.ForeignKeys {
		j.checkForeignKey(t, table, fk)
	}
	for _, p := range t.Policies {
		if p != decidingPolicy(t) && len(p.UpdatesOnly()) == 0 || p == decidingPolicy(t) && !j.isDecidersPolicy(t, p) {
			j.note(t.Name, "drop the policy, or make it FOR UPDATE OF columns that need no decision", "the policy %s would let people change %s without a procedure", p.Name, t.Name)
		}
	}
}

// isDecidersPolicy reports whether a policy names the deciders' role, and no other.
func (j *judge) isDecidersPolicy(t *schema.Table, p *schema.Policy) bool {
	roles := rolesIn(j.catalog, t, p)
	return len(roles) == 1 && roles[0] == j.layout.Role
}

func (j *judge) checkForeignKey(t *schema.Table, table *Table, fk schema.ForeignKey) {
	const remedy = "look for the parent in the procedure instead"
	parent := j.catalog.TableByID(fk.Parent)
	switch decided := j.layout.Table(parent); {
	case decided == nil:
		j.note(t.Name, remedy, "%s cannot point at %s, which is not decided: deleting a row there would remove decided rows", t.Name, parent.Name)
	case table.groupPlace >= 0 && decided.groupPlace >= 0 && fk.Columns[decided.groupPlace] != t.Key[table.groupPlace]:
		j.note(t.Name, "put "+j.layout.Column+" in the foreign key",
			"%s cannot point at a row of %s in another group, whose decider could delete that row", t.Name, parent.Name)
	}
}
