package enrol

import (
	"context"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/enrol/invite"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// Renewals is the replica's, once that has caught up.
func (in *Inviter) Renewals(ctx context.Context, request author.RenewalRequest) (grants []apitype.Grant, warning string, err error) {
	grants, err = ready(ctx, in.host, func(context.Context) ([]apitype.Grant, error) {
		return inspect(in.host, func(r *replica.Replica) (grants []apitype.Grant, err error) {
			grants, warning, err = r.Renewals(request)
			return grants, err
		})
	})
	return grants, warning, err
}

// OfferToReplace is what a ticket for a lost device's successor is good for: the same roles and name. It warns of any roles that it leaves out, and of rows that stay with the lost key.
func (in *Inviter) OfferToReplace(ctx context.Context, lost author.RenewalRequest) (_ invite.Offer, warning string, _ error) {
	offer := invite.Offer{Label: "replaces " + lost.Target.Short(), Replaces: lost.Target}
	tickets, err := in.Tickets()
	if err != nil {
		return offer, "", err
	}
	lost.Replacing = in.successionOf(lost.Target, tickets) < 0
	grants, warning, err := in.Renewals(ctx, lost)
	if err != nil {
		return offer, "", err
	}
	for _, g := range grants {
		offer.Rights = append(offer.Rights, invite.Right{Role: g.Role, Scope: g.Scope})
	}
	names, err := call(ctx, in.host, func(ctx context.Context) (map[op.Key]string, error) {
		in.host.Inspect(func(r *replica.Replica) { warning = strings.Trim(warning+"; "+warnOfRowsLeft(r, offer), "; ") })
		latest := in.host.Latest()
		defer latest.Release()
		return latest.Names(ctx, []op.Key{lost.Target})
	})
	if err != nil || replica.CheckName(names[lost.Target]) != nil { // A liar may have written a name that will not do.
		return offer, warning, err
	}
	offer.Name = names[lost.Target]
	hasChosen, err := in.HasChosen(ctx, lost.Target, offer.Name)
	offer.NameAsked = !hasChosen
	return offer, warning, err
}

// HasChosen reports whether this device alone has chosen a name for another. Only then may it trust a copy of the name that it writes.
func (in *Inviter) HasChosen(ctx context.Context, device op.Key, name string) (bool, error) {
	namesakes, err := in.host.Named(ctx, name)
	// The list is short, and a thief may have crowded the device out of it.
	namesakes = slices.DeleteFunc(namesakes, func(other apitype.Namesake) bool { return other.Key != device })
	isOthersChoice := func(naming apitype.Namesake) bool { return naming.Asked || naming.NamedBy != in.key }
	return len(namesakes) > 0 && !slices.ContainsFunc(namesakes, isOthersChoice), err
}
