// Package decided says which rows of a catalog only procedures may change, and keeps every other feature away from those rows.
//
// LayoutOf finds in a catalog what package procedure has spelt out. Judge lists what in a catalog could let a decided row change or vanish
// with no decision. Layout.CheckEdits is the gate for local writes. None of this decides validity: package decide audits what peers write.
package decided

import (
	"regexp"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// These are the tables and the view that a schema with procedures gains.
const (
	Calls     = "calls"
	Decisions = "decisions"
	Witnessed = "witnessed"
	Terms     = "terms"
	Handovers = "handovers"
	Stops     = "stops"
	Answers   = "answers"
)

// OwnTables lists those tables. The first column of each is the group's name, and is first in its key.
var OwnTables = []string{Calls, Decisions, Witnessed, Terms, Handovers, Stops}

// These are the outcomes of a decision. A transaction inserts Running or Undoing, which fires the procedure's trigger,
// and then sets another outcome. No policy lets an operation have either of the two.
const (
	Running   = "running"
	Confirmed = "confirmed"
	Refused   = "refused"
	Undoing   = "undoing"
	Undone    = "undone"
	Kept      = "kept" // the UNDO has failed, so the call's effects stay
)

// These name parts of an expanded schema. The prefixes go before the name of a procedure, and name its triggers.
const (
	decidedPolicy = "decided_by"
	RunPrefix     = "run_"
	UndoPrefix    = "undo_"
	// WholeColumn holds schema.EveryScope, in a database that has one decider for all its rows.
	WholeColumn = "scope"
)

// A Layout is what a catalog says about procedures.
type Layout struct {
	Form
	// ID is that of the table of decisions. Catalogs with the same ID share one log of decisions.
	ID schema.TableID
	// CallsID is that of the table of calls. A call counts even if its own catalog had no layout.
	CallsID    schema.TableID
	Procedures []Procedure

	tables map[schema.TableID]*Table
}

// A Procedure is what a caller must know of one.
type Procedure struct {
	Name    string
	Params  []Param
	HasUndo bool
}

// A Param is a procedure's parameter.
type Param struct {
	Name string
	Type string // TEXT, INTEGER or REAL
}

// A Table is a table that only procedures may change.
type Table struct {
	groupPlace int               // in the key, or -1 if the database has one decider
	open       []schema.ColumnID // the columns that another policy lets people update
	guarded    []schema.ColumnID // the others
}

// GroupOf names the group whose decider may write a row.
func (d *Table) GroupOf(key []op.Value) string {
	if d.groupPlace < 0 {
		return schema.EveryScope
	}
	return key[d.groupPlace].Text()
}

// IsOpen reports whether a change needs no procedure. The change is numbered as in t, which may be the table in another catalog.
func (d *Table) IsOpen(t *schema.Table, c *op.Change) bool {
	isDecided := func(s op.Set) bool { return slices.Contains(d.guarded, t.Columns[s.Column].ID) }
	return c.Verb == op.Update && !slices.ContainsFunc(c.Sets, isDecided)
}

var (
	roleInPolicy = regexp.MustCompile(`has_role\('((?:[^']|'')+)'`)
	nameInWhen   = regexp.MustCompile(`WHEN new\.name = '(\w+)' AND new\.outcome = '(?:running|undoing)'`)
	paramInCheck = regexp.MustCompile(`^SELECT RAISE\(ABORT, 'the argument (\w+) must be (\w+)'\)`)
)

// LayoutOf is nil for a catalog with no procedures, and for a nil catalog.
func LayoutOf(c *schema.Catalog) *Layout {
	if c == nil || slices.ContainsFunc(OwnTables, func(name string) bool { return c.Table(name) == nil }) {
		return nil
	}
	decisions := c.Table(Decisions)
	policy := decidingPolicy(decisions)
	if policy == nil {
		return nil
	}
	roles := rolesIn(c, decisions, policy)
	if len(roles) == 0 {
		return nil
	}
	l := &Layout{ID: decisions.ID, CallsID: c.Table(Calls).ID, Form: Form{Role: roles[0], Column: decisions.Columns[0].Name}, tables: map[schema.TableID]*Table{}}
	l.IsWhole = l.Column == WholeColumn && !c.Partitioned()
	for _, t := range c.Tables {
		if t != decisions && decidingPolicy(t) != nil {
			l.tables[t.ID] = tableOf(t, l.Column)
			l.IsWhole = l.IsWhole && l.tables[t.ID].groupPlace < 0
		}
	}
	for _, trigger := range c.Triggers {
		if name, runs := strings.CutPrefix(trigger.Name, RunPrefix); runs && c.Target(trigger) == decisions.Name && !IsSuperseded(c, trigger) {
			l.Procedures = append(l.Procedures, Procedure{name, paramsOf(trigger), c.Trigger(UndoPrefix+name) != nil})
		}
	}
	return l
}

// IsSuperseded reports whether a trigger is a second spelling of a procedure or of an UNDO. Founders who each change a procedure while apart
// leave two, and the merge adds a suffix to the name of the second. That trigger must never fire, or each call would run twice.
func IsSuperseded(c *schema.Catalog, t *schema.Trigger) bool {
	fired := nameInWhen.FindStringSubmatch(t.When)
	if fired == nil || c.Target(t) != Decisions {
		return false
	}
	return strings.HasPrefix(t.Name, RunPrefix+fired[1]+"_") || strings.HasPrefix(t.Name, UndoPrefix+fired[1]+"_")
}

// rolesIn names the roles that a policy tests.
func rolesIn(c *schema.Catalog, t *schema.Table, p *schema.Policy) (roles []string) {
	for _, match := range roleInPolicy.FindAllStringSubmatch(c.PolicySQL(t, p), -1) {
		if id, isKnown := c.Role(strings.ReplaceAll(match[1], "''", "'")); isKnown {
			roles = append(roles, c.RoleName(id))
		}
	}
	return slices.Compact(roles)
}

func decidingPolicy(t *schema.Table) *schema.Policy {
	if i := slices.IndexFunc(t.Policies, func(p *schema.Policy) bool { return p.Name == decidedPolicy }); i >= 0 {
		return t.Policies[i]
	}
	return nil
}

func tableOf(t *schema.Table, groupColumn string) *Table {
	table := &Table{groupPlace: groupPlace(t, groupColumn), open: openColumns(t)}
	for _, column := range t.Columns {
		if !slices.Contains(table.open, column.ID) {
			table.guarded = append(table.guarded, column.ID)
		}
	}
	return table
}

func groupPlace(t *schema.Table, column string) int {
	if partition := t.PartitionColumn(); partition >= 0 {
		return slices.Index(t.Key, partition)
	}
	return slices.Index(t.Key, t.Column(column))
}

func openColumns(t *schema.Table) (columns []schema.ColumnID) {
	for _, p := range t.Policies {
		for _, number := range p.UpdatesOnly() {
			columns = append(columns, t.Columns[number].ID)
		}
	}
	return columns
}

func paramsOf(run *schema.Trigger) (params []Param) {
	for _, statement := range run.Body {
		check := paramInCheck.FindStringSubmatch(statement)
		if check == nil {
			break
		}
		params = append(params, Param{Name: check[1], Type: check[2]})
	}
	return params
}

// Table is nil unless a table is DECIDED BY the role. The table may be of another catalog.
func (l *Layout) Table(t *schema.Table) *Table { return l.tables[t.ID] }

// A Part is a column of a table. With no column, it is which rows the table has.
type Part struct {
	Table  schema.TableID
	Column schema.ColumnID
}

// Guards reports whether only procedures may write a part.
func (l *Layout) Guards(p Part) bool {
	table := l.tables[p.Table]
	return table != nil && (p.Column == schema.ColumnID{} || slices.Contains(table.guarded, p.Column))
}

// GuardedParts lists the parts that a change writes, and that only procedures may. The change is numbered as in t, which may be of another catalog.
func (l *Layout) GuardedParts(t *schema.Table, c *op.Change) (parts []Part) {
	switch {
	case l.Table(t) == nil:
		return nil
	case c.Verb != op.Update:
		return []Part{{Table: t.ID}}
	}
	for _, set := range c.Sets {
		if p := (Part{t.ID, t.Columns[set.Column].ID}); l.Guards(p) {
			parts = append(parts, p)
		}
	}
	return parts
}

// Procedure finds a procedure by its exact name, or is nil.
func (l *Layout) Procedure(name string) *Procedure {
	if i := slices.IndexFunc(l.Procedures, func(p Procedure) bool { return p.Name == name }); i >= 0 {
		return &l.Procedures[i]
	}
	return nil
}

// IsOwnTable reports whether a table of a catalog that has a Layout is one of those that procedures bring with them.
func IsOwnTable(name string) bool { return slices.Contains(OwnTables, name) }
