// Package flood makes up the traffic of a flood response, for examples/flood.sql and
// examples/flood-groups.sql.
//
// It says what clients ask for in plain terms of its own, and imports nothing
// from the engine, so that package oracle can judge the engine by it.
package flood

import (
	"fmt"
	"strings"
)

// Groups is how many groups take part.
const Groups = 600

// GroupName is a group's org, and the scope of its members' grants. Group 0 is
// the busiest.
func GroupName(group int) string { return fmt.Sprintf("g%03d", group) }

// AllGroups stands for every group, where one is expected.
const AllGroups = -1

// Describe names a group, or AllGroups, for people.
func Describe(group int) string {
	if group == AllGroups {
		return "all groups"
	}
	return GroupName(group)
}

// A Schema is one of the two that the traffic is for.
type Schema uint8

const (
	Plain       Schema = iota // flood.sql
	Partitioned               // flood-groups.sql
)

// A Table is one of either schema's.
type Table int

const (
	Shelters Table = iota
	Supplies
	Tasks
	Assignments
	// The partitioned schema has these two in place of Shelters.
	RootShelters
	Reports
	Tables // how many there are
)

var schemas = [...][]Table{
	Plain:       {Shelters, Supplies, Tasks, Assignments},
	Partitioned: {RootShelters, Reports, Supplies, Tasks, Assignments},
}

// Tables lists the schema's, in the order in which it declares them.
func (s Schema) Tables() []Table { return schemas[s] }

// A Layout lists a table's columns. The first KeyLen are the primary key.
type Layout struct {
	Name    string
	Columns []string
	KeyLen  int
}

var layouts = [Tables]Layout{
	{"shelters", strings.Fields("org id name lat lon capacity closed occupancy note"), 2},
	{"supplies", strings.Fields("org shelter_org shelter item quantity note"), 4},
	{"tasks", strings.Fields("org id title priority status shelter_org shelter"), 2},
	{"assignments", strings.Fields("org task volunteer status note"), 3},
	{"shelters", strings.Fields("org id name lat lon capacity state"), 2},
	{"reports", strings.Fields("org shelter occupancy note"), 2},
}

// Layout describes t.
func (t Table) Layout() Layout { return layouts[t] }

func (t Table) String() string { return layouts[t].Name }

// A Row names a row. Key is the primary key's columns, joined by slashes.
type Row struct {
	Table Table
	Key   string
}

func (r Row) String() string { return r.Table.String() + " " + r.Key }

// Org is the name of the row's group.
func (r Row) Org() string {
	org, _, _ := strings.Cut(r.Key, "/")
	return org
}

// KeyColumns is the primary key's values.
func (r Row) KeyColumns() []string { return strings.Split(r.Key, "/") }

// A Verb is what a Change does.
type Verb uint8

const (
	Insert Verb = iota
	Update
	Delete
)

// A Change is one statement, which writes one row.
type Change struct {
	Row
	Verb Verb
	Sets []Set // by ascending column; an Insert has every column outside the key
}

// Parent is the row that the foreign key of an inserted row points at. No other change sets a foreign key.
func (c Change) Parent(s Schema) (parent Row, hasParent bool) {
	if c.Verb != Insert {
		return Row{}, false
	}
	shelters, key := s.Tables()[0], c.KeyColumns()
	switch c.Table {
	case Reports:
		return Row{shelters, c.Key}, true
	case Supplies:
		return Row{shelters, key[1] + "/" + key[2]}, true
	case Tasks:
		shelter := c.Sets[len(c.Sets)-2:]
		return Row{shelters, fmt.Sprint(shelter[0].Value, "/", shelter[1].Value)}, true
	case Assignments:
		return Row{Tasks, key[0] + "/" + key[1]}, true
	}
	return Row{}, false
}

// RecountValues is how many values a recount draws from.
const RecountValues = 2000

// IsRecount reports whether the change sets a counter, where most add to one.
func (c Change) IsRecount() bool {
	return c.Verb == Update && !c.Sets[0].Add && c.Table.Layout().Columns[c.Sets[0].Column] == "quantity"
}

// A Set gives a column a value (an int64, a float64 or a string), or adds to a counter.
type Set struct {
	Column int
	Add    bool
	Value  any
}

// A Write is one transaction within one group.
type Write struct {
	Group       int
	Schema      Schema
	Coordinator bool // a volunteer may not make it
	Changes     []Change
	// Retired rows are never written again after this Write.
	Retired []Row
}

// InRoot reports whether every replica gets the write, whichever group it follows.
func (w Write) InRoot() bool { return w.Schema == Plain || w.Changes[0].Table == RootShelters }

// Partition is the name of the write's.
func (w Write) Partition() string {
	if w.InRoot() {
		return ""
	}
	return GroupName(w.Group)
}

// SQL spells the change as an app would.
func (c Change) SQL() (sql string, params []any) {
	layout := c.Table.Layout()
	var key, values []any
	for _, k := range c.KeyColumns() {
		key = append(key, k)
	}
	var assignments []string
	for _, s := range c.Sets {
		name := layout.Columns[s.Column]
		switch {
		case s.Add:
			assignments = append(assignments, name+" = "+name+" + ?")
		case c.IsRecount():
			assignments = append(assignments, name+" = recount(?)")
		default:
			assignments = append(assignments, name+" = ?")
		}
		values = append(values, s.Value)
	}
	where := " WHERE " + strings.Join(layout.Columns[:layout.KeyLen], " = ? AND ") + " = ?"
	switch c.Verb {
	case Insert:
		return "INSERT INTO " + layout.Name + " (" + strings.Join(layout.Columns, ", ") + ") VALUES (?" +
			strings.Repeat(", ?", len(layout.Columns)-1) + ")", append(key, values...)
	case Update:
		return "UPDATE " + layout.Name + " SET " + strings.Join(assignments, ", ") + where, append(values, key...)
	}
	return "DELETE FROM " + layout.Name + where, key
}

// LiveQuery is the query that a group's devices keep open: its 50 busiest supplies.
func LiveQuery(group int) (sql string, params []any) {
	org := GroupName(group)
	return "SELECT item, quantity, note FROM supplies WHERE org = ? AND shelter_org = ? AND shelter = ? ORDER BY item",
		[]any{org, org, shelterName(0)}
}
