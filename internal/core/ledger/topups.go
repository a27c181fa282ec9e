package ledger

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// HasBases reports whether a grant may name a base under a catalog's rules. Package authority says what a base does.
func HasBases(c *schema.Catalog) bool { return c.Rules() >= 3 }

// resolveBases gives each grant that an act makes the base that it names, if the log has that grant and the two are alike.
func (r Roster) resolveBases(made []authority.Grant, body op.Grants) {
	var places []int
	for i, g := range body {
		if g.HasBase() {
			places = append(places, i)
		}
	}
	// In this order, each cancelled maker is read once.
	slices.SortFunc(places, func(i, j int) int { return body[i].Base.Compare(body[j].Base) })
	for _, i := range places {
		if base, found := r.l.grantByRef(body[i].Base); found && mayBeBaseOf(base, made[i]) {
			made[i].Base = base.ID
		}
	}
}

// mayBeBaseOf leaves identities aside, so that a revocation also ends a concurrent top-up which has another identity.
func mayBeBaseOf(base, g authority.Grant) bool {
	return base.Key == g.Key && base.Right() == g.Right() && base.Partition == g.Partition
}

// checkBases follows resolveBases.
func checkBases(c *schema.Catalog, made []authority.Grant, body op.Grants) error {
	for i, g := range body {
		if g.HasBase() && (made[i].Base == 0 || !HasBases(c)) {
			return fmt.Errorf("%w: a grant's base needs rules 3, and the same key, role, scope and partition", schema.ErrConstraint)
		}
	}
	return nil
}

// basesOf lists the base of each grant, or is nil if none has any.
func basesOf(made []authority.Grant) (bases []authority.GrantID) {
	if !slices.ContainsFunc(made, func(g authority.Grant) bool { return g.Base != 0 }) {
		return nil
	}
	for _, g := range made {
		bases = append(bases, g.Base)
	}
	return bases
}
