package schema

import "tidewatch.example/tidewatch/internal/core/op"

// This file describes policies to code outside the package. Nothing here decides validity.

// UpdatesOnly gives the columns of a policy that is FOR UPDATE OF those, and for nothing else. It is nil for any other policy.
func (p *Policy) UpdatesOnly() []int {
	if d := p.definitions[0]; d.verbs == 1<<op.Update {
		return d.of
	}
	return nil
}

// PolicySQL spells what follows CREATE in a table's policy.
func (c *Catalog) PolicySQL(t *Table, p *Policy) string {
	return speller{catalog: c, table: t}.policy(p)
}
