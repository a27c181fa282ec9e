package author

import (
	"fmt"
	"slices"
	"strings"
)

// warnOfGrantsLeft names the target's live grants that the revoker is not above, and that the cut does not cancel.
// The revoker's tables leave out the members of other groups, so nothing else would show those grants.
func (p *planner) warnOfGrantsLeft() {
	const mostNamed = 3
	a := p.a
	var roles []string
	for _, g := range a.grantsEverMade(p.target, p.doomed(p.cutOf)) {
		if p.isUnchosen(g) || a.firstAble(p.mine, g) >= 0 || a.desk.IsRevoked(g.ID) || a.desk.Now().Cancelled.Has(g.ID.Pos()) {
			continue
		}
		role := fmt.Sprintf("%s in %q", a.desk.Catalog().RoleName(g.Role), g.Scope)
		if slices.Contains(roles, role) {
			continue
		}
		if len(roles) == mostNamed {
			roles = append(roles, "more")
			break
		}
		roles = append(roles, role)
	}
	if len(roles) > 0 {
		p.warn("key %s is still %s, which this device cannot end. If the key is stolen or lost, have a superior there revoke it too", p.target.Short(), strings.Join(roles, " and "))
	}
}
