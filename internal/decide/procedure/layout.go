// Package procedure is the part of the schema language that package decide runs: CREATE PROCEDURE and DECIDED BY.
//
// Expand turns both into tables, policies, triggers and a view before a founder signs the schema, so neither is in the
// signed grammar. LayoutOf finds the same things again in a catalog.
package procedure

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

// ownTables lists those tables. The first column of each is the group's name, and is first in its key.
var ownTables = []string{Calls, Decisions, Witnessed, Terms, Handovers, Stops}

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

// These name what Expand makes. The prefixes go before the name of a procedure.
const (
	decidedPolicy = "decided_by"
	runPrefix     = "run_"
	undoPrefix    = "undo_"
	// wholeColumn holds schema.EveryScope, in a database that has one decider for all its rows.
	wholeColumn = "scope"
)

// A Layout is what a catalog says about procedures.
type Layout struct {
	// ID is that of the table of decisions. Catalogs with the same ID share one log of decisions.
	ID schema.TableID
	// Role is the role of deciders and witnesses.
	Role string
	// Column is the name of the column that has a row's group.
	Column     string
	Procedures []Procedure

	decided map[schema.TableID]*Decided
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

// A Decided is a table that only procedures may change.
type Decided struct {
	groupPlace int   // in the key, or -1 if the database has one decider
	open       []int // the columns that another policy lets people update
}

// GroupOf names the group whose decider may write a row.
func (d *Decided) GroupOf(key []op.Value) string {
	if d.groupPlace < 0 {
		return schema.EveryScope
	}
	return key[d.groupPlace].Text()
}

// IsOpen reports whether a change needs no procedure.
func (d *Decided) IsOpen(c *op.Change) bool {
	isDecided := func(s op.Set) bool { return !slices.Contains(d.open, s.Column) }
	return c.Verb == op.Update && !slices.ContainsFunc(c.Sets, isDecided)
}

var (
	roleInPolicy = regexp.MustCompile(`has_role\('((?:[^']|'')+)'`)
	paramInCheck = regexp.MustCompile(`^SELECT RAISE\(ABORT, 'the argument (\w+) must be (\w+)'\)`)
)

// LayoutOf is nil for a catalog with no procedures, and for a nil catalog.
func LayoutOf(c *schema.Catalog) *Layout {
	if c == nil || slices.ContainsFunc(ownTables, func(name string) bool { return c.Table(name) == nil }) {
		return nil
	}
	decisions := c.Table(Decisions)
	policy := decidingPolicy(decisions)
	if policy == nil {
		return nil
	}
	role := roleInPolicy.FindStringSubmatch(c.PolicySQL(decisions, policy))
	if role == nil {
		return nil
	}
	l := &Layout{ID: decisions.ID, Role: strings.ReplaceAll(role[1], "''", "'"), Column: decisions.Columns[0].Name, decided: map[schema.TableID]*Decided{}}
	if id, isKnown := c.Role(l.Role); isKnown {
		l.Role = c.RoleName(id)
	}
	for _, t := range c.Tables {
		if t != decisions && decidingPolicy(t) != nil {
			l.decided[t.ID] = &Decided{groupPlace: groupPlace(t, l.Column), open: openColumns(t)}
		}
	}
	for _, trigger := range c.Triggers {
		if name, runs := strings.CutPrefix(trigger.Name, runPrefix); runs && c.Target(trigger) == decisions.Name {
			l.Procedures = append(l.Procedures, Procedure{name, paramsOf(trigger), c.Trigger(undoPrefix+name) != nil})
		}
	}
	return l
}

func decidingPolicy(t *schema.Table) *schema.Policy {
	if i := slices.IndexFunc(t.Policies, func(p *schema.Policy) bool { return p.Name == decidedPolicy }); i >= 0 {
		return t.Policies[i]
	}
	return nil
}

func groupPlace(t *schema.Table, column string) int {
	if partition := t.PartitionColumn(); partition >= 0 {
		return slices.Index(t.Key, partition)
	}
	return slices.Index(t.Key, t.Column(column))
}

func openColumns(t *schema.Table) (columns []int) {
	for _, p := range t.Policies {
		columns = append(columns, p.UpdatesOnly()...)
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

// Decided is nil unless a table is DECIDED BY the role.
func (l *Layout) Decided(t *schema.Table) *Decided { return l.decided[t.ID] }

// IsWhole reports whether the database has one decider for all its rows, whose group is schema.EveryScope.
func (l *Layout) IsWhole() bool {
	for _, d := range l.decided {
		if d.groupPlace >= 0 {
			return false
		}
	}
	return l.Column == wholeColumn
}

// Procedure finds a procedure by its exact name, or is nil.
func (l *Layout) Procedure(name string) *Procedure {
	if i := slices.IndexFunc(l.Procedures, func(p Procedure) bool { return p.Name == name }); i >= 0 {
		return &l.Procedures[i]
	}
	return nil
}

// SQL puts the name of the groups' column in the place of each {group} in a statement.
func (l *Layout) SQL(statement string) string {
	return strings.ReplaceAll(statement, "{group}", quoted(l.Column))
}

// IsOwnTable reports whether a table of a catalog that has a Layout is one of those that Expand has added.
func IsOwnTable(name string) bool { return slices.Contains(ownTables, name) }
