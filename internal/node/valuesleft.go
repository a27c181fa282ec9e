package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/values"
)

// This file keeps a device that is leaving from taking the last copy of a value with it. Its callers hold no lock.

// Peers have this long to say which values they keep. A thief's revocation is never refused, and its preview must be quick.
const (
	refusalPatience = 25 * time.Second
	warningPatience = 3 * time.Second
)

// guardsValues reports whether a revocation is that of a device which is leaving, and which must hand its values over first.
func guardsValues(r *apitype.Revocation) bool {
	return r != nil && (r.KeepAll || r.KeepLive || r.KeepCancelled) && !r.Move && !r.AbandonValues
}

// vetRevocation refuses to let a device leave with what may be last copies. The revocation may be nil.
func (v *valueHost) vetRevocation(ctx context.Context, r *apitype.Revocation) error {
	if !guardsValues(r) {
		return nil
	}
	return v.use(func(keeper *values.Keeper) error {
		last, err := v.listLastCopies(ctx, keeper, r.Key, refusalPatience)
		if err != nil || len(last) == 0 {
			return err
		}
		return fmt.Errorf("%w: nothing was revoked, since the device may have the last copies of %d photos or other values, such as %s. "+
			"Have it sync with a member that has no --value-cache, and revoke it there, or while serve is linked to that member; or import its export here. "+
			"If the device is lost, broken or stolen, add abandon_values (--abandon-values)", schema.ErrConstraint, len(last), last[0])
	})
}

// previewRevocation is vetRevocation for a dry run. If that refuses nothing, it warns of the values that are not here.
func (v *valueHost) previewRevocation(ctx context.Context, r *apitype.Revocation, effect *apitype.Effect) error {
	if err := v.vetRevocation(ctx, r); err != nil {
		return err
	}
	return v.use(func(keeper *values.Keeper) error {
		count, err := keeper.MissingOf(ctx, r.Key)
		if count > 0 {
			effect.Cut.Linked = false
			warnOfLack(&effect.Warning, count, "the device has written, and a revoked device hands them over only while it stays linked, or by export")
		}
		if err != nil || guardsValues(r) {
			return err
		}
		return v.warnOfLastCopies(ctx, effect, r.Key)
	})
}

// warnOfLastCopies is for the dry run of an action that shuts out some keys, and that is never refused because they may be stolen.
func (v *valueHost) warnOfLastCopies(ctx context.Context, effect *apitype.Effect, keys ...op.Key) error {
	return v.use(func(keeper *values.Keeper) error {
		for _, key := range keys {
			last, err := v.listLastCopies(ctx, keeper, key, warningPatience)
			if err != nil {
				return err
			}
			if len(last) > 0 {
				addWarning(&effect.Warning, fmt.Sprintf("the device %s may have the last copies of %d photos or other values; "+
					"before it is wiped, import its export on a device with no --value-cache", key.Short(), len(last)))
			}
		}
		return nil
	})
}

func (v *valueHost) listLastCopies(ctx context.Context, keeper *values.Keeper, key op.Key, patience time.Duration) ([]value.Handle, error) {
	v.node.mu.Lock()
	access := v.node.history.Access(key, limit.Rules, nil)
	v.node.mu.Unlock()
	mayRead := func(group string) bool {
		return access.Member && (access.All || group == schema.Root || slices.Contains(access.Groups, group))
	}
	return keeper.LastCopiesOf(ctx, key, mayRead, patience)
}
