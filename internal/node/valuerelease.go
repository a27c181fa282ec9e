package node

import (
	"context"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/node/alert"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/values"
)

// This file has the node's part in handing values over and releasing them. Its callers hold no lock.

func (v *valueHost) terms(h apitype.HandOver) (values.Terms, error) {
	n := v.node
	if len(h.To) > values.MostKeepers/2 || slices.Contains(h.To, n.key) {
		return values.Terms{}, fmt.Errorf("%w: name at most %d keepers, and not this device", replica.ErrBadRequest, values.MostKeepers/2)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return values.Terms{Keepers: trustedKeepers(n, h.To), Abandons: h.AbandonValues}, nil
}

// trustedKeepers is the named devices that are not revoked, and each founder who can act alone and so could do anything anyway. The caller holds the step's lock.
func trustedKeepers(n *Node, named []op.Key) []op.Key {
	keepers := slices.Clone(named)
	if n.history.Logged() == 0 {
		return keepers
	}
	keepers = slices.DeleteFunc(keepers, n.isRevoked)
	if founders, threshold := n.replica.Ledger.Founders(); threshold == 1 {
		keepers = append(keepers, founders...)
	}
	return slices.DeleteFunc(keepers, func(key op.Key) bool { return key == n.key })
}

// ReleaseValues deletes the copies for which the device is no lasting home, as far as trusted keepers confirm them.
func ReleaseValues(ctx context.Context, n *Node, h apitype.HandOver) (apitype.Released, error) {
	return ready(ctx, n, nil, func(ctx context.Context) (apitype.Released, error) {
		return n.values.release(ctx, func(string) bool { return true }, h)
	})
}

func (v *valueHost) release(ctx context.Context, isChosen func(group string) bool, h apitype.HandOver) (done apitype.Released, err error) {
	terms, err := v.terms(h)
	if err != nil {
		return done, err
	}
	err = v.use(func(keeper *values.Keeper) (err error) {
		done, err = keeper.Release(ctx, isChosen, terms)
		return err
	})
	return done, err
}

// AskToHandOver has a revoked device offer its values to this device, to some other keepers, and to any founder who can act alone.
func AskToHandOver(ctx context.Context, n *Node, leaver op.Key, to []op.Key) (apitype.HandedOver, error) {
	return call(ctx, n, func(ctx context.Context) (apitype.HandedOver, error) {
		terms, err := n.values.terms(apitype.HandOver{To: slices.DeleteFunc(slices.Clone(to), func(key op.Key) bool { return key == n.key })})
		if err != nil {
			return apitype.HandedOver{}, err
		}
		stage, left := values.Ended, 0
		err = n.values.use(func(keeper *values.Keeper) (err error) {
			switch {
			case !n.values.IsRevoked(leaver):
				stage = values.StillMember
			case isPaused(n):
				stage = values.Silent
			default:
				stage, left, err = keeper.AskToLeave(ctx, leaver, append([]op.Key{n.key}, terms.Keepers...))
			}
			return err
		})
		if err != nil {
			return apitype.HandedOver{}, err
		}
		reason := whyNotToWipe(stage, left)
		return apitype.HandedOver{MayWipe: reason == "", Reason: reason}, nil
	})
}

func isPaused(n *Node) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.mesh == nil
}

func whyNotToWipe(stage values.Stage, left int) string {
	switch {
	case stage == values.Silent:
		return "the device is not linked to this one, and may have the last copies of photos or other values"
	case stage == values.StillMember:
		return "the device is still a member, or has yet to hear that it is not, so others may count on its copies of photos or other values"
	case left > 0:
		return fmt.Sprintf("the device may have the last copies of %d photos or other values, which no trusted keeper has confirmed", left)
	case stage != values.Ended:
		return "the device has not finished handing over its photos or other values"
	}
	return ""
}

// previewRevocation warns of the values that the device has written, and that are not here.
func (v *valueHost) previewRevocation(ctx context.Context, r *apitype.Revocation, effect *apitype.Effect) error {
	return v.use(func(keeper *values.Keeper) error {
		count, err := keeper.MissingOf(ctx, r.Key)
		if count > 0 {
			effect.Cut.Linked = false
			warnOfLack(&effect.Warning, count, "the device has written, and a revoked device hands them over only while it is linked, or by export")
		}
		return err
	})
}

// warnAgainstWiping is for an action that lets a device leave. Nothing checks that its values are kept elsewhere, since a revocation deletes none.
// The caller holds the step's lock.
func (v *valueHost) warnAgainstWiping(a replica.Action, warning *string) {
	r := a.Revoke
	isLeaving := r != nil && (r.KeepAll || r.KeepLive || r.KeepCancelled) && !r.Move && !r.AbandonValues && v.node.replica.NamesEveryGrant(r)
	isRetiring := a.Founders != nil && len(a.Founders.Retire) > 0
	if catalog := v.node.shown.Last().View().Catalog; (isLeaving || isRetiring) && catalog != nil && catalog.HasHadErasable() {
		addWarning(warning, "the device may have the last copies of photos or other values, so its folder must stay until it has handed them over, as wipe does")
	}
}

// alerts lists what the device cannot erase on time, what it holds without the role, and what no peer may carry.
func (v *valueHost) alerts() (alerts []apitype.Alert) {
	keeper := v.keeper.Load()
	if keeper == nil {
		return nil
	}
	unerased := keeper.Unerased()
	if len(unerased.Overdue) > 0 {
		alerts = append(alerts, alert.Overdue(v.node.key, unerased.Overdue))
	}
	if len(unerased.Unread) > 0 {
		alerts = append(alerts, alert.Unerasable(v.node.key, unerased.Unread, v.IsRevoked(v.node.key)))
	}
	if uncleared := keeper.Uncleared(); len(uncleared) > 0 {
		alerts = append(alerts, alert.Uncleared(v.node.key, uncleared, v.IsRevoked(v.node.key)))
	}
	if uncarried := keeper.Uncarried(); len(uncarried) > 0 {
		alerts = append(alerts, alert.Uncarried(v.node.key, uncarried))
	}
	return alerts
}
