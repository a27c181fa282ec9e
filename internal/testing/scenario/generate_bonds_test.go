package scenario

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/op"
)

// addBonds gives a change the fields of rules 3, if its catalog has those rules.
func (t *turn) addBonds(c *op.Change) {
	if !t.catalog.HasBonds() {
		return
	}
	for i, seen := range c.References {
		if t.chance(0.4) {
			c.References[i] = op.MakeSeen(append(seen.AppendDots(nil), op.Dot{Tag: op.LastResort, Depth: pick(t.rng, t.past...).Depth})...)
		}
	}
	if c.Entry == op.Again {
		grounds := append(slices.Sorted(maps.Keys(t.catalog.Grounds())), 1)
		var partings []op.Parting
		for life := range t.someLives(c).All() {
			partings = append(partings, op.Parting{Life: life, Ground: pick(t.rng, grounds...)})
		}
		c.Partings = op.MakePartings(partings...)
	}
	if c.Verb != op.Update || !c.NamesLives() || t.chance(0.5) {
		return
	}
	c.Tie = new(op.Tie)
	if yielding := t.someLives(c); yielding != "" && t.chance(0.8) {
		for number, column := range t.catalog.TableByNumber(c.Table).Columns {
			if column.Cell >= 0 && !column.Counter && t.chance(0.7) {
				c.Tie.Columns, c.Tie.Yielding = append(c.Tie.Columns, number), yielding
			}
		}
	}
	c.Sets, c.Saved = nil, nil
}

// dropConstraint drops a foreign key or a UNIQUE constraint, of a table that has one.
func (t *turn) dropConstraint() op.Body {
	var texts []string
	for _, table := range t.catalog.Tables {
		add := func(kind string, columns []int) {
			var names []string
			for _, column := range columns {
				names = append(names, table.Columns[column].Name)
			}
			texts = append(texts, fmt.Sprintf("ALTER TABLE %s DROP %s (%s)", table.Name, kind, strings.Join(names, ", ")))
		}
		for _, fk := range table.ForeignKeys {
			add("FOREIGN KEY", fk.Columns)
		}
		for _, u := range table.Uniques {
			add("UNIQUE", u.Columns)
		}
	}
	if len(texts) == 0 {
		return t.merge()
	}
	return op.Schema{Text: pick(t.rng, texts...)}
}
