package enrol

import (
	"context"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/enrol/invite"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// A person's second device is an heir of the first, which stays a member.

// RightsBeside is what a ticket for a further device of a member's owner may be good for: the member's roles, or the one that the request names.
// It fails unless the new device can have those under the member's identity.
func (in *Inviter) RightsBeside(ctx context.Context, first author.RenewalRequest) (rights []invite.Right, _ error) {
	grants, warning, err := in.Renewals(ctx, first)
	if err != nil {
		return nil, err
	}
	if warning != "" && first.Role == "" {
		return nil, fmt.Errorf("%w: name the role and the scope for the new device, since otherwise %s", schema.ErrConstraint, warning)
	}
	for _, g := range grants {
		rights = append(rights, invite.Right{Role: g.Role, Scope: g.Scope})
	}
	err = in.host.Call(ctx, func(context.Context) (err error) {
		in.host.Inspect(func(r *replica.Replica) {
			if i := slices.IndexFunc(grants, func(g apitype.Grant) bool { return !r.MayHandOn(g.Role) }); i >= 0 {
				err = fmt.Errorf("%w: the role %s is not REPLACEABLE, so only the founders can let two devices share it; have them invite, or run ALTER ROLE %[2]s REPLACEABLE",
					schema.ErrForbidden, grants[i].Role)
			} else if doubt := r.DoubtIdentity(first.Target, grants); doubt != "" {
				err = fmt.Errorf("%w: no ticket was made, since %s. If the person is that one, invite as that key, or grant the new device its role with --replaces", schema.ErrConstraint, doubt)
			}
		})
		return err
	})
	return rights, err
}

// PersonOf finds the person whose device a key is or was.
func (in *Inviter) PersonOf(ctx context.Context, device op.Key) (apitype.Person, error) {
	return ready(ctx, in.host, func(context.Context) (apitype.Person, error) {
		return inspect(in.host, func(r *replica.Replica) (apitype.Person, error) { return r.PersonOf(device) })
	})
}
