package schema

import "slices"

// OwnerColumns lists the columns that a policy compares with author(). They hold
// the key of the device that a row belongs to.
func (t *Table) OwnerColumns() []int {
	var columns []int
	collect := func(r rule) {
		if r.expr == nil {
			return
		}
		r.root.walk(func(n *node) {
			if n.op == opIsAuthor && n.args[0].op == opColumn {
				columns = append(columns, r.places[n.args[0].slot].column)
			}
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
