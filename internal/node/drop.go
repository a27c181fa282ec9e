package node

import (
	"context"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// MayDropGroup says why a group may not be dropped, or returns nil. A group that is not
// followed takes no local writes, so the answer still holds once the node has closed.
func (n *Node) MayDropGroup(ctx context.Context, group string) error {
	return n.do(ctx, func(context.Context) error {
		_, err := locked(n, func() (struct{}, error) { return struct{}{}, n.checkDrop(group) })
		return err
	})
}

func (n *Node) checkDrop(group string) error {
	l := n.replica.Ledger
	if group == schema.Root || !l.Log().Holds(group) {
		return fmt.Errorf("%w: this device holds nothing of a group %.130q", replica.ErrNotFound, group)
	}
	if l.UpgradeNeeded() != 0 {
		return ledger.ErrUpgradeNeeded
	}
	repairing, err := replica.NeedsRepair(n.folder)
	if err != nil {
		return err
	}
	if repairing {
		return fmt.Errorf("%w: the log is being repaired; drop the group once that is done", ErrCatchingUp)
	}

	followed, all := l.Followed()
	if all || slices.Contains(followed, group) {
		return fmt.Errorf("%w: this device follows the group %q, and would fetch it again; first name the groups to keep with --follow",
			schema.ErrConstraint, group)
	}
	if !l.Access(n.key).Member {
		return fmt.Errorf("%w: this device holds no grant any more; delete its whole folder instead", schema.ErrConstraint)
	}
	if unsent := n.peers.acks.unacknowledgedByPartition()[group]; unsent > 0 {
		return fmt.Errorf("%w: %d of this device's writes in the group %q have reached no peer; sync with one of its members first",
			schema.ErrConstraint, unsent, group)
	}
	return nil
}

// CloseAndDropGroup closes the node, and removes from its folder a group that MayDropGroup
// has allowed. Whether or not that fails, Restart is next.
func (n *Node) CloseAndDropGroup(group string) error {
	n.logger.Info("restarting to drop a group", "group", group)
	if err := n.Close(); err != nil {
		return err
	}
	return replica.DropGroup(n.folder, n.key, group, oplog.Options{})
}
