package author

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// BasesAtOnce is how many top-ups one operation has room for, since the maker of each base is a parent.
const BasesAtOnce = limit.Parents / 2

// BaseOf is the base for a new grant in a partition: its key's earliest live grant with the same role, scope and partition, which is
// the one that a revoker is likeliest to know. It is zero if there is none, or if the rules have no bases.
func (a *Author) BaseOf(g op.Grant, partition string) op.GrantRef {
	c, state := a.desk.Catalog(), a.desk.Authority()
	role, _ := c.Role(g.Role)
	var alike []authority.GrantID
	looked := 0
	for id := range state.LiveGrantsIn(g.Key, g.Scope) {
		if held, _ := state.Grant(id); held.Right() == (schema.Held{Role: role, Scope: g.Scope}) && held.Partition == partition {
			alike = append(alike, id)
		}
		if looked++; looked == limit.Uses { // A thief may have given the key millions.
			break
		}
	}
	if len(alike) == 0 || !ledger.HasBases(c) {
		return op.GrantRef{}
	}
	return a.desk.Ref(slices.Min(alike))
}
