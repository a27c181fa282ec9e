package schema

import "tidewatch.example/tidewatch/internal/core/op"

// HasLives reports whether the changes that are written under the catalog say which lives of their keys they write.
func (c *Catalog) HasLives() bool { return c.rules >= 2 }

// misfitRules says which field of a change the catalog's rules do not have, or is empty.
func (c *Catalog) misfitRules(ch *op.Change) string {
	needsRules2 := ch.NamesLives() || len(ch.Saved) > 0 || ch.Settles != 0
	if needsRules2 && !c.HasLives() {
		return "lives, saved counters and settlements need rules 2"
	}
	return ""
}
