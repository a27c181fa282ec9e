package node

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/schema"
)

// checkRenewal refuses to renew a group's grants unless the device is synced there. It could lack a revocation, and would then let that key back in.
func (c Coverage) checkRenewal(group string) error {
	isFollowed := c.Groups == nil || slices.Contains(c.Groups, schema.EveryScope) || slices.Contains(c.Groups, group)
	if !isFollowed {
		return fmt.Errorf("%w: this device does not follow the group %.130q; renew it on a device that does", schema.ErrForbidden, group)
	}
	if !c.Synced || slices.Contains(c.Unsynced, group) {
		return fmt.Errorf("%w: nothing was renewed, since this device is not synced in the group %.130q, and may lack a revocation; "+
			"run serve, linked to a hub or to one of the group's members", ErrCatchingUp, group)
	}
	return nil
}
