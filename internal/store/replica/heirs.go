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
// that the key has inherited already. It warns if an heir's grant leaves that out.
func (r *Replica) identityFor(g apitype.Grant, right schema.Held, by actor) (as op.Key, warning string, _ error) {
	self, refusal := r.Signer.Key(), r.checkHandsOn(right.Role, by)
	if g.Replaces != (op.Key{}) {
		if g.Replaces == g.Key {
			return as, "", fmt.Errorf("%w: a device cannot replace itself", ErrBadRequest)
		}
		if as = cmp.Or(r.Author.IdentityToRepeat(self, g.Replaces, right), g.Replaces); as == g.Key {
			as = op.Key{} // The first key of the line has come back.
		}
		return as, "", refusal
	}
	as = r.Author.IdentityToRepeat(self, g.Key, right)
	switch {
	case as != op.Key{} && refusal != nil:
		return op.Key{}, fmt.Sprintf("the device %s has replaced %s, but %s is not REPLACEABLE, so that role cannot write the rows that name the device by author(), old or new", g.Key.Short(), as.Short(), g.Role), nil
	case as == op.Key{} && r.Author.IsHeir(g.Key):
		return as, fmt.Sprintf("the device %s has a grant in another key's place, and this grant is for its own key alone. "+
			"If it rightly replaces that key here too, grant the role again with --replaces", g.Key.Short()), nil
	}
	return as, "", nil
}

// WarnOfRowsLeft says that a lost device's rows stay with its key, if this device cannot hand on its identity with one of some roles.
func (r *Replica) WarnOfRowsLeft(lost op.Key, roles []string) string {
	i := slices.IndexFunc(roles, func(role string) bool { return !r.MayHandOn(role) })
	hasOwners := func(t *schema.Table) bool { return len(t.OwnerColumns()) > 0 }
	if i < 0 || !slices.ContainsFunc(r.Ledger.Catalog().Tables, hasOwners) {
		return ""
	}
	return fmt.Sprintf("the role %s is not REPLACEABLE, so the rows of %s stay with that key. For the new device to own them, have the founders run "+
		"ALTER ROLE %[1]s REPLACEABLE before it joins, or afterwards grant it the role with --replaces", roles[i], lost.Short())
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
