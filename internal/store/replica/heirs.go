package replica

import (
	"cmp"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// MayHandOn reports whether this device's grant of a role could hand on an identity.
func (r *Replica) MayHandOn(role string) bool {
	id, _ := r.Ledger.Catalog().Role(role)
	return r.checkHandsOn(id, byThisDevice) == nil
}

func (r *Replica) checkHandsOn(role schema.RoleID, by actor) error {
	var uses []schema.Held
	if by == byFounders || r.box.soleFounder.Load() {
		uses = []schema.Held{{Role: schema.Founder}}
	}
	return r.Ledger.Catalog().MayHandOn(role, uses)
}

// identityFor is what a new grant hands on, or zero: the identity of the device that its key replaces, or the identity
// that the key has inherited already. It refuses a grant that would give an heir a second identity, where a policy could tell.
func (r *Replica) identityFor(g apitype.Grant, right schema.Held, by actor) (as op.Key, warning string, _ error) {
	self, refusal := r.Signer.Key(), r.checkHandsOn(right.Role, by)
	if g.Replaces != (op.Key{}) {
		if g.Replaces == g.Key {
			return as, "", fmt.Errorf("%w: a device cannot replace itself", ErrBadRequest)
		}
		if as = cmp.Or(r.Author.IdentityToRepeat(self, g.Replaces, right), g.Replaces); as == g.Key {
			as = op.Key{} // The first key of the line has come back.
		}
		if doubt := r.DoubtIdentity(g.Replaces, []apitype.Grant{g}); doubt != "" {
			warning = doubt + ". If the device is that person's, grant the role again with that key after --replaces"
		}
		return as, warning, refusal
	}
	if as = r.Author.IdentityToRepeat(self, g.Key, right); as != (op.Key{}) && refusal == nil {
		return as, "", nil
	}
	held := r.Author.HeldIdentity(self, g.Key)
	isSecond := held != op.Key{} && r.Ledger.Catalog().TestsAuthorOf(right.Role) && !r.Author.HoldsAsItself(g.Key, right)
	if !isSecond {
		return op.Key{}, fmt.Sprintf("the device %s has a grant in another key's place, and this grant is for its own key alone. "+
			"If it rightly replaces that key here too, grant the role again with --replaces", g.Key.Short()), nil
	}
	remedy := fmt.Sprintf("If the device is surely that person's in %q too, add --replaces %s, and otherwise invite its owner with a new key", g.Scope, held.Short())
	if refusal != nil {
		remedy = fmt.Sprintf("Have the founders make the grant, or run ALTER ROLE %s REPLACEABLE", g.Role)
	}
	return op.Key{}, "", fmt.Errorf("%w: nothing was granted, since the device %s acts as %s, and would hold %s under its own key, so that a policy would take it for two people. %s",
		schema.ErrForbidden, g.Key.Short(), held.Short(), g.Role, remedy)
}

// checkOneIdentity refuses a request that hands an identity to a key, and gives that key another too, where a policy could tell.
// IdentityFor sees only the grants in the log. Made has the bodies of the request's grants.
func (r *Replica) checkOneIdentity(grants []apitype.Grant, made op.Grants) error {
	catalog, stated := r.Ledger.Catalog(), map[op.Key]op.Key{}
	for i, g := range grants {
		if g.Replaces != (op.Key{}) {
			stated[g.Key] = made[i].As
		}
	}
	for _, g := range made {
		role, _ := catalog.Role(g.Role)
		identity, isStated := stated[g.Key]
		if !isStated || g.As == identity || !catalog.TestsAuthorOf(role) {
			continue
		}
		if g.As != (op.Key{}) || !r.Author.HoldsAsItself(g.Key, schema.Held{Role: role, Scope: g.Scope}) {
			return fmt.Errorf("%w: nothing was granted, since the device %s would act as %s, and would hold %s in %q as %s, so that a policy would take it for two people. "+
				"Have all its grants replace the same key", schema.ErrForbidden, g.Key.Short(), cmp.Or(identity, g.Key).Short(), g.Role, g.Scope, cmp.Or(g.As, g.Key).Short())
		}
	}
	return nil
}

// DoubtIdentity says so if a device may be an heir, and some grants in its place could not repeat its identity.
func (r *Replica) DoubtIdentity(device op.Key, grants []apitype.Grant) string {
	claimed := r.Author.ClaimedIdentity(device)
	for _, g := range grants {
		role, _ := r.Ledger.Catalog().Role(g.Role)
		if claimed != (op.Key{}) && r.Author.IdentityToRepeat(r.Signer.Key(), device, schema.Held{Role: role, Scope: g.Scope}) == (op.Key{}) {
			return fmt.Sprintf("key %s has acted as %s, but by no grant that this device can rely on for %s in %q, so a device in its place does not own that person's rows",
				device.Short(), claimed.Short(), g.Role, g.Scope)
		}
	}
	return ""
}

// WarnOfRowsLeft says that a lost device's rows do not pass to its successor, if this device cannot hand on its identity with one of some grants.
func (r *Replica) WarnOfRowsLeft(lost op.Key, grants []apitype.Grant) string {
	hasOwners := func(t *schema.Table) bool { return len(t.OwnerColumns()) > 0 }
	if !slices.ContainsFunc(r.Ledger.Catalog().Tables, hasOwners) {
		return ""
	}
	if i := slices.IndexFunc(grants, func(g apitype.Grant) bool { return !r.MayHandOn(g.Role) }); i >= 0 {
		return fmt.Sprintf("the role %s is not REPLACEABLE, so the rows of %s stay with that key. For the new device to own them, have the founders run "+
			"ALTER ROLE %[1]s REPLACEABLE before it joins, or afterwards grant it the role with --replaces", grants[i].Role, lost.Short())
	}
	if doubt := r.DoubtIdentity(lost, grants); doubt != "" {
		return doubt + ". If the new device is that person's, afterwards grant it the role with that key after --replaces"
	}
	return ""
}

// noteIdentity works out what author() gives on this device.
func (r *Replica) noteIdentity() {
	identity := r.Signer.Key()
	if r.Log.Len() > 0 {
		identity = r.Author.Identity(identity)
	}
	r.box.identity.Store(&identity)
	r.box.identifiedAt = r.Ledger.View().Generation
}

// Identity is what author() gives on this device. That is the same on every snapshot, and can change while one is held.
func (s *Snapshot) Identity() op.Key { return *s.box.identity.Load() }
