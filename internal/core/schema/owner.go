package schema

import "slices"

// OwnerColumns lists the columns that a policy compares with author(), also within an expression. They hold
// the key of the device that a row belongs to.
func (t *Table) OwnerColumns() []int {
	var columns []int
	collect := func(r rule) {
		if r.expr == nil {
			return
		}
		r.root.walk(func(n *node) {
			if n.op != opIsAuthor {
				return
			}
			n.walk(func(operand *node) {
				if operand.op == opColumn {
					columns = append(columns, r.places[operand.slot].column)
				}
			})
		})
	}
	for _, p := range t.Policies {
		for _, d := range p.definitions {
			if d.orphaned {
				continue
			}
			collect(d.using)
			collect(d.check)
		}
	}
	slices.Sort(columns)
	return slices.Compact(columns)
}
