package scenario

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/limit"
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
	table := t.catalog.TableByNumber(c.Table)
	if c.Entry == op.Again {
		var partings []op.Parting
		for life := range t.someLives(c).All() {
			for _, ground := range slices.Sorted(maps.Keys(t.catalog.Grounds())) {
				if t.chance(0.7) {
					partings = append(partings, op.Parting{Life: life, Ground: ground})
				}
			}
		}
		partings = table.KeepPartings(partings)
		c.Partings = op.MakePartings(partings[:min(len(partings), limit.Lives)]...)
	}
	if c.Verb != op.Update || !c.NamesLives() || t.chance(0.5) {
		return
	}
	tie := &op.Tie{Yielding: t.someLives(c), Binds: t.chance(0.5)}
	for number, column := range table.Columns {
		if column.Cell >= 0 && !column.Counter && t.chance(0.7) {
			tie.Columns = append(tie.Columns, number)
		}
	}
	if tie.Yielding != "" && tie.Columns != nil {
		c.Tie, c.Sets, c.Saved = tie, nil, nil
	}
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
