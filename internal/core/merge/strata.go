package merge

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/schema"
)

// A Stratum is a strongly connected component of the graph of foreign keys: one
// table, or several that can all reach each other.
type Stratum struct {
	Tables []*schema.Table
	// Cyclic says that a table here can reach itself, so its rows may too.
	Cyclic bool
}

// Strata groups a catalog's tables, parents before their children. Whether a row
// shows depends only on its own stratum and earlier ones. This is Tarjan's algorithm.
func Strata(c *schema.Catalog) []Stratum {
	const placed = int(^uint(0) >> 1)
	var strata []Stratum
	var stack []*schema.Table
	// lowest is, by table, the least height in the stack that the table is known to
	// reach. It is 0 until the table is visited, and placed once it is in a stratum.
	lowest := make([]int, len(c.Tables))

	var visit func(t *schema.Table)
	visit = func(t *schema.Table) {
		stack = append(stack, t)
		height := len(stack)
		lowest[t.Number] = height
		cyclic := false
		for _, fk := range t.ForeignKeys {
			parent := c.TableByID(fk.Parent)
			if lowest[parent.Number] == 0 {
				visit(parent)
			}
			lowest[t.Number] = min(lowest[t.Number], lowest[parent.Number])
			cyclic = cyclic || lowest[parent.Number] != placed
		}
		if lowest[t.Number] < height {
			return
		}
		members := slices.Clone(stack[height-1:])
		stack = stack[:height-1]
		for _, member := range members {
			lowest[member.Number] = placed
		}
		strata = append(strata, Stratum{members, cyclic})
	}
	for _, t := range c.Tables {
		if lowest[t.Number] == 0 {
			visit(t)
		}
	}
	return append(strata, Stratum{Tables: []*schema.Table{c.Names}})
}
