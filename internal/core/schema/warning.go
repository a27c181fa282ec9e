package schema

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// Warnings lists what a schema allows that its author may not expect. It is empty if the
// text is not a valid schema.
func Warnings(text string) []string {
	version, err := Compile(nil, op.ID{}, 0, text)
	if err != nil {
		return nil
	}
	return Merge([]*Version{version}).warnings()
}

func (c *Catalog) warnings() []string { return slices.Concat(c.insertWarnings(), c.heirWarnings()) }

// warningsSince lists the warnings that an earlier catalog did not have.
func (c *Catalog) warningsSince(earlier *Catalog) []string {
	known := earlier.warnings()
	return slices.DeleteFunc(c.warnings(), func(w string) bool { return slices.Contains(known, w) })
}

// insertWarnings finds the policies that let a role insert a parent and not delete it. Nobody can
// prove that a row did not exist, so an insert can replace it, and that removes its children.
func (c *Catalog) insertWarnings() (warnings []string) {
	for _, t := range c.Tables {
		pointsAtIt := func(fk ForeignKey) bool { return fk.Parent == t.ID }
		child := find(c.Tables, func(child *Table) bool { return slices.ContainsFunc(child.ForeignKeys, pointsAtIt) })
		for _, p := range t.Policies {
			if verbs := p.definitions[0].verbs; child != nil && verbs.has(op.Insert) && !verbs.has(op.Delete) {
				warnings = append(warnings, fmt.Sprintf("the policy %s allows INSERT into %s and not DELETE, but whoever may insert a row can replace it, "+
					"and so hide the rows of %s that point at it", p.Name, t.Name, child.Name))
			}
		}
	}
	return warnings
}
