package replica

import (
	"errors"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// Under rules 1 a volunteer's grant is made in its group, and other groups' devices do not accept the grant. This file makes such
// grants again in the root. A renewal is never automatic, since a device that is behind would let revoked keys back in.

// statusRenewed is what a dry run says of a grant that would be made again.
const statusRenewed = "renewed"

// planGroupRenewal renews what a top-up of each member would, of the live grants that were made in a group.
func (r *Replica) planGroupRenewal(group string) (plan, error) {
	l := r.Ledger
	if !slices.Contains(l.Groups(), group) {
		return plan{}, fmt.Errorf("%w: there is no group %.130q", ErrNotFound, group)
	}
	var renewed, leftOut []ledger.Grant
	for _, g := range grantsOnlyIn(l.View(), group) {
		switch may, err := r.mayRenewInRoot(g); {
		case errors.Is(err, ledger.ErrNotFound): // An earlier renewal was revoked, and the group's half of that may be yet to come.
		case err != nil:
			return plan{}, err
		case may:
			renewed = append(renewed, g)
		default:
			leftOut = append(leftOut, g)
		}
	}
	var p plan
	size, err := r.renewalsAtOnce(renewed)
	if err != nil {
		return plan{}, err
	}
	for batch := range slices.Chunk(renewed, size) {
		p.bodies = append(p.bodies, op.Grants(mapped(batch, r.renewalOf)))
	}
	p.renewed = mapped(listed(renewed), grantState)
	for i := range p.renewed {
		p.renewed[i].Status = statusRenewed
	}
	if len(leftOut) > 0 {
		g := leftOut[0]
		p.warning = fmt.Sprintf("this leaves out %d of the group's grants, such as %s to key %s. This device has no grant in the root above them, or they are not what "+
			"their holders were enrolled with. Have a superior renew the group, or top each up with its role named (--role)", len(leftOut), g.Role, g.Key.Short())
	}
	if len(renewed) == 0 && len(leftOut) > 0 {
		return plan{}, fmt.Errorf("%w: nothing was renewed: %s", schema.ErrForbidden, p.warning)
	}
	return p, nil
}

// renewalsAtOnce is how many of some grants one operation should make again. An operation is charged in full to
// each grant that it uses, so only small ones can be spread over a coordinator's top-ups.
func (r *Replica) renewalsAtOnce(grants []ledger.Grant) (int, error) {
	self := r.Signer.Key()
	if len(grants) == 0 || r.Ledger.Roster().IsFounder(self) {
		return limit.Grants, nil
	}
	batches := (len(grants) + limit.Grants - 1) / limit.Grants
	times, err := r.Author.TimesAffordable(self, mapped(grants[:min(len(grants), limit.Grants)], r.renewalOf))
	if times < batches {
		return 1, err
	}
	return limit.Grants, err
}

func grantAgain(g ledger.Grant) op.Grant { return op.Grant{Key: g.Key, Role: g.Role, Scope: g.Scope} }

// renewalOf is grantAgain, with the identity that a top-up would repeat.
func (r *Replica) renewalOf(g ledger.Grant) op.Grant {
	again := grantAgain(g)
	role, _ := r.Ledger.Catalog().Role(g.Role)
	again.As, _, _ = r.identityFor(apitype.Grant{Key: g.Key}, schema.Held{Role: role, Scope: g.Scope}, byThisDevice) // Only Replaces can be refused.
	return again
}

// grantsOnlyIn lists the live grants that were made in a group, and whose holders have no live grant of that role
// for it in the root. It has the earliest of those for each key and role.
func grantsOnlyIn(v ledger.View, group string) (old []ledger.Grant) {
	isMade := map[op.Grant]bool{}
	for g := range v.Grants() {
		switch {
		case g.Scope != group || g.Status != authority.Live:
		case g.Partition == schema.Root:
			isMade[grantAgain(g)] = true
		default:
			old = append(old, g)
		}
	}
	return slices.DeleteFunc(old, func(g ledger.Grant) bool {
		isRepeat := isMade[grantAgain(g)]
		isMade[grantAgain(g)] = true
		return isRepeat
	})
}

// mayRenewInRoot reports whether a top-up by this device would make a grant again, and in the root.
func (r *Replica) mayRenewInRoot(g ledger.Grant) (bool, error) {
	l, self := r.Ledger, r.Signer.Key()
	renewal, err := r.Author.PlanRenewal(self, author.RenewalRequest{Target: g.Key})
	if errors.Is(err, schema.ErrForbidden) || errors.Is(err, schema.ErrConstraint) {
		return false, nil
	}
	role, _ := l.Catalog().Role(g.Role)
	isSound := slices.Contains(renewal.Roles, schema.Held{Role: role, Scope: g.Scope})
	return isSound && r.Author.PlacerOf(self)(grantAgain(g)) == schema.Root, err
}
