package author

import (
	"cmp"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A person is an identity: what author() gives on each of the person's devices. A thief above a REPLACEABLE role can give any key
// any identity. So a device is a person's only by a grant that a granter could rely on: see soundInheritances. Otherwise a thief could
// have an honest device revoked together with a stolen one.

// A Person is an identity, and the members that bear it.
type Person struct {
	Identity op.Key
	// Devices are surely the person's.
	Devices []op.Key
	// Doubtful have a live grant with the identity, which a thief may have planted.
	Doubtful []op.Key
}

// IdentityFor is a key's identity, as far as another key can rely on that. The heir of an heir's own key is the same person.
func (a *Author) IdentityFor(by, k op.Key) op.Key {
	line := []op.Key{k}
	for len(line) <= limit.RivalGrants {
		sound := a.soundInheritances(by, line[len(line)-1])
		if len(sound) == 0 {
			break
		}
		if at := slices.Index(line, sound[0].As); at >= 0 { // Keys that inherit from each other are all the person of the first to be granted.
			return slices.MinFunc(line[at:], func(x, y op.Key) int {
				return cmp.Compare(a.desk.Authority().MadeGrants(x)[0].ID, a.desk.Authority().MadeGrants(y)[0].ID)
			})
		}
		line = append(line, sound[0].As)
	}
	return line[len(line)-1]
}

// PersonOf finds the person whose device a key is or was, as by sees that. It looks at every holder of a grant.
func (a *Author) PersonOf(by, device op.Key) (Person, error) {
	if a.log.Len() == 0 {
		return Person{}, ledger.ErrNoDatabase
	}
	a.desk.Settle()
	p := Person{Identity: a.IdentityFor(by, device)}
	if len(a.desk.Authority().MadeGrants(device)) == 0 && !a.desk.IsFounder(device) {
		return p, fmt.Errorf("%w: key %s has no grant, live or revoked", ledger.ErrNotFound, device.Short())
	}
	heirs, isJudged := a.heirs(), map[op.Key]bool{p.Identity: true}
	for keys := []op.Key{p.Identity}; len(keys) > 0; keys = keys[1:] {
		if a.desk.IsMember(keys[0]) {
			p.Devices = append(p.Devices, keys[0])
		}
		bears := func(g authority.Grant) bool { return g.As == keys[0] }
		for _, k := range heirs[keys[0]] {
			switch {
			case isJudged[k]:
			case a.IdentityFor(by, k) == p.Identity:
				keys, isJudged[k] = append(keys, k), true
			case slices.ContainsFunc(a.desk.LiveGrants(k), bears):
				p.Doubtful, isJudged[k] = append(p.Doubtful, k), true
			}
		}
	}
	return p, a.desk.Err()
}

// heirs has, for each identity, the keys in order that have a live or revoked grant with that identity.
func (a *Author) heirs() map[op.Key][]op.Key {
	heirs, isSeen := map[op.Key][]op.Key{}, map[op.Key]bool{}
	for k := range a.desk.Authority().Holders() {
		if isSeen[k] {
			continue
		}
		isSeen[k] = true
		for _, g := range a.desk.Authority().MadeGrants(k) {
			if hasIdentity(g) {
				heirs[g.As] = append(heirs[g.As], k)
			}
		}
	}
	for identity, keys := range heirs {
		slices.SortFunc(keys, op.Key.Compare)
		heirs[identity] = slices.Compact(keys)
	}
	return heirs
}

// A Moving is what one device takes along to another scope.
type Moving struct {
	Key   op.Key
	Roles []schema.RoleID
	// As is the identity that the device's new grants must state, or zero.
	As      op.Key
	Warning string // if it has other roles in the old scope
}

// PlanMove says what by may grant a person's devices in one scope, for what they hold in another. Role, if it is not empty, is the only one to move.
func (a *Author) PlanMove(by op.Key, p Person, from, to, role string) (moving []Moving, _ error) {
	for _, k := range p.Devices {
		held := slices.DeleteFunc(a.desk.LiveGrants(k), func(g authority.Grant) bool {
			named, _ := a.desk.Catalog().Role(role)
			return g.Scope != from || role != "" && g.Role != named
		})
		if len(held) == 0 {
			continue
		}
		m, err := a.planMoveOf(by, held)
		if err != nil {
			return nil, err
		}
		if k != p.Identity {
			if m.As = p.Identity; !a.mayBring(by, k, p.Identity, to) {
				return nil, fmt.Errorf("%w: nothing was moved, since key %s acts as %s on the word of someone who has no say in %q, where that person has had a role. "+
					"If it is rightly that person's, grant it the role there with --replaces %[3]s, and revoke it with --scope %[5]s",
					schema.ErrForbidden, k.Short(), p.Identity.Short(), to, from)
			}
		}
		moving = append(moving, m)
	}
	if len(moving) == 0 {
		return nil, fmt.Errorf("%w: no device of key %s's owner holds such a live grant in %q", ledger.ErrNotFound, p.Identity.Short(), from)
	}
	return moving, a.desk.Err()
}

// planMoveOf chooses among one device's grants in a scope. Whoever names a device that has one role there means that role.
// Of several, one may be a thief's, so the choice is that of a renewal.
func (a *Author) planMoveOf(by op.Key, held []authority.Grant) (Moving, error) {
	first := held[0]
	request := RenewalRequest{Target: first.Key}
	if !slices.ContainsFunc(held, func(g authority.Grant) bool { return g.Role != first.Role }) {
		request.Role, request.Scope = a.desk.Catalog().RoleName(first.Role), first.Scope
	}
	renewal, err := a.PlanRenewal(by, request)
	if err != nil {
		return Moving{}, err
	}
	m := Moving{Key: first.Key}
	var renewed []authority.Grant
	for _, right := range renewal.Roles {
		if right.Scope == first.Scope {
			m.Roles, renewed = append(m.Roles, right.Role), append(renewed, authority.Grant{Terms: authority.Terms{Held: right}})
		}
	}
	if len(m.Roles) == 0 {
		return m, fmt.Errorf("%w: nothing was moved, since key %s has several roles in %q, and any may be a thief's; name the one to move (--role)",
			schema.ErrConstraint, first.Key.Short(), first.Scope)
	}
	m.Warning = a.describeLeftOut(slices.DeleteFunc(held, func(g authority.Grant) bool { return includes(a.desk.Catalog(), renewed, g) }))
	return m, nil
}

// mayBring reports whether a granter may give an heir its identity in a scope. Someone who gave the heir that identity must have had a say
// there too, or else the identity must be new there. Otherwise a thief in one group could have an accomplice moved into another, as one of its members.
func (a *Author) mayBring(by, heir, identity op.Key, scope string) bool {
	c, grants := a.desk.Catalog(), a.desk.Authority()
	for _, g := range grants.MadeGrants(heir) {
		under, _ := grants.Grant(g.Under)
		if g.As == identity && (a.isWordOf(by, g.ID.Pos()) || g.Under != 0 && c.Covers(under.Scope, scope)) {
			return true
		}
	}
	return !slices.ContainsFunc(append(a.heirs()[identity], identity), func(k op.Key) bool {
		return slices.ContainsFunc(grants.MadeGrants(k), func(g authority.Grant) bool {
			return c.Covers(g.Scope, scope) && (k == identity || g.As == identity)
		})
	})
}
