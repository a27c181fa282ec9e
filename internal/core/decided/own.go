package decided

import (
	_ "embed"
	"fmt"
	"strings"

	"tidewatch.example/tidewatch/internal/core/schema"
)

// ownSQL declares OwnTables and the view of answers. Form.OwnSQL fills its places in braces.
//
//go:embed tables.sql
var ownSQL string

// MostArgsBytes bounds a call's arguments, as JSON. MostIDBytes bounds its id.
const (
	MostArgsBytes = 4000
	MostIDBytes   = 64
)

// A Form is what all the decided tables of a schema have in common.
type Form struct {
	// Role is the role of deciders and witnesses.
	Role string
	// Column is the name of the column that has a row's group.
	Column string
	// IsWhole says that the database has one decider for all its rows, whose group is schema.EveryScope.
	IsWhole bool
}

func quoted(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

// Holds spells the condition that the writer has one of some roles in a scope, or in any scope if that is empty.
func Holds(scope string, roles ...string) string {
	var tests []string
	for _, role := range roles {
		literal := "'" + strings.ReplaceAll(role, "'", "''") + "'"
		tests = append(tests, strings.TrimSuffix("has_role("+literal+", "+scope, ", ")+")")
	}
	return "(" + strings.Join(tests, " OR ") + ")"
}

// granters names the roles that may appoint.
func (f Form) granters(c *schema.Catalog) (names []string) {
	id, _ := c.Role(f.Role)
	for _, granter := range c.GrantedBy(id) {
		names = append(names, c.RoleName(granter))
	}
	return names
}

// OwnSQL declares OwnTables and the view of answers, for a catalog that has the deciders' role.
func (f Form) OwnSQL(c *schema.Catalog) string {
	group, partition, check := quoted(f.Column), "", ""
	if c.Partitioned() {
		partition = " PARTITION BY (" + group + ")"
	} else if f.IsWhole {
		check = " DEFAULT '*' CHECK (" + group + " = '*')"
	}
	return strings.NewReplacer(
		"{group}", group, "{partition}", partition, "{check}", check, "{decider}", Holds(group, f.Role), "{superior}", Holds(group, f.granters(c)...),
		"{args}", fmt.Sprint(MostArgsBytes), "{id}", fmt.Sprint(MostIDBytes),
	).Replace(ownSQL)
}

// PolicySQL declares the policy that makes a table decided. The policy binds liars below the role, and the gate stops honest devices.
func (f Form) PolicySQL(table string) string {
	scope := quoted(f.Column)
	if f.IsWhole {
		scope = "'*'"
	}
	return fmt.Sprintf("CREATE POLICY %s ON %s USING %s;\n", decidedPolicy, quoted(table), Holds(scope, f.Role))
}

// SQL puts the name of the groups' column in the place of each {group} in a statement.
func (f Form) SQL(statement string) string {
	return strings.ReplaceAll(statement, "{group}", quoted(f.Column))
}
