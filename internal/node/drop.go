package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// StopToDropGroup stops the node if a group may be dropped, and otherwise says why not.
//
// A group may be dropped once linked peers that follow it have confirmed that they have all that
// is here. Old acknowledgements do not count, since those who gave them may have dropped it too.
func (n *Node) StopToDropGroup(ctx context.Context, group string) error {
	return n.do(ctx, func(ctx context.Context) error {
		patience, cancel := context.WithTimeout(ctx, limit.CatchUpPatience)
		defer cancel()
		n.values.drops.Add(1)
		defer n.values.drops.Add(-1)
		drop := groupDrop{
			group: group, key: n.key, replica: n.replica, history: n.history, acks: n.peers.acks, readiness: &n.readiness,
			confirmed: map[op.ID]bool{},
		}
		hasRetracted := false
		for {
			unconfirmed, err := locked(n, func() ([]op.ID, error) {
				unconfirmed, err := drop.unconfirmed()
				// It stops under the same locks, so that nothing more of the group is saved and acknowledged.
				if err == nil && len(unconfirmed) == 0 && hasRetracted {
					n.floor.dropping, n.floor.isDropping = drop.had(), true
					n.stop(ErrStopped)
				}
				return unconfirmed, err
			})
			if err != nil || len(unconfirmed) == 0 && hasRetracted {
				return err
			}
			if len(unconfirmed) == 0 {
				if err := n.retract(ctx, group); err != nil {
					return err
				}
				hasRetracted = true
				continue
			}
			ids := unconfirmed[:min(len(unconfirmed), wire.MaxWanted)]
			headers, err := locked(n, func() ([]op.SignedHeader, error) { return drop.signedHeaders(ids) })
			if err != nil {
				return err
			}
			if !n.confirm(patience, group, headers) {
				return cmp.Or(ctx.Err(), n.whyUnconfirmed(group))
			}
			for _, id := range ids {
				drop.confirmed[id] = true
			}
		}
	})
}

// retract takes back this device's acknowledgements in a group. It gives the linked peers a
// little time to hear of that, and has the others told when they next link.
func (n *Node) retract(ctx context.Context, group string) error {
	const patience = time.Second
	last, err := locked(n, func() (*author.LastWrite, error) { return n.replica.Author.LastWriteOf(n.key), nil })
	if err != nil {
		return err
	}
	n.mu.Lock()
	n.peers.lastWrite = last
	if !slices.Contains(n.peers.dropped, group) {
		n.peers.dropped = append(n.peers.dropped, group)
	}
	n.engine.SetDropped(time.Now(), n.floor.drops(n.peers.dropped))
	n.mu.Unlock()
	if err := n.savePeers(true); err != nil {
		return fmt.Errorf("saving the list of dropped groups: %w", err)
	}
	q := engine.Receipt(group)
	n.ask(q)
	for until := time.Now().Add(patience); time.Now().Before(until) && ctx.Err() == nil; time.Sleep(answerGap) {
		n.mu.Lock()
		n.engine.AskRest(time.Now(), q)
		n.inbox.wake()
		isHeard := q.Open+q.Unasked == 0
		n.peers.toldOfDrop = nil
		for _, p := range n.engine.Peers() {
			// A peer that waits may have lost the very writes that it has left here.
			if isHeard && isCaughtUp(p) && !p.WaitsIn.Has(group) {
				n.peers.toldOfDrop = append(n.peers.toldOfDrop, p.Key)
			}
		}
		n.mu.Unlock()
		if isHeard {
			break
		}
	}
	return ctx.Err()
}

// reviewDropped stops telling peers of a dropped group once the replica has fetched it again.
func (n *Node) reviewDropped(now time.Time) {
	w, following := &n.peers, n.following.Load()
	if slices.ContainsFunc(w.dropped, following.isSynced) {
		w.dropped, w.unsaid = slices.DeleteFunc(w.dropped, following.isSynced), true
		n.engine.SetDropped(now, n.floor.drops(n.peers.dropped))
	}
}

// droppedGroups is those of the groups with losses that were dropped, and not only damaged.
func (k *floorKeeper) droppedGroups() []string {
	return slices.DeleteFunc(k.GroupsWithLosses(), func(group string) bool {
		return k.ToSyncing(group).Cause != coverage.Dropped && replica.DroppedWrites(k.node.replica.Log, group) == nil
	})
}

// drops describes some dropped groups for the engine, with what each author had last written there.
func (k *floorKeeper) drops(groups []string) (drops []engine.Drop) {
	lossy := k.GroupsWithLosses()
	for _, group := range groups {
		d := engine.Drop{Group: group, LastWrites: map[op.Key][]op.SignedHeader{}}
		if hasDeleted := !k.Holds(group) || slices.Contains(lossy, group); hasDeleted {
			d.LastWrites = replica.DroppedWrites(k.node.replica.Log, group)
		}
		drops = append(drops, d)
	}
	return drops
}

// confirm asks the peers until one says that it follows a group and has those operations.
// It reports false if none has by the end of the context, or if the node is off the network.
func (n *Node) confirm(ctx context.Context, group string, headers []op.SignedHeader) bool {
	const askGap = 250 * time.Millisecond // A peer may be fetching them, or be about to connect.
	q := engine.Confirmation(group, headers)
	for askedAt := (time.Time{}); ctx.Err() == nil; time.Sleep(answerGap) {
		if time.Since(askedAt) > askGap {
			n.ask(q)
			askedAt = time.Now()
		}
		n.mu.Lock()
		confirmed, isPaused := q.Confirmed, n.mesh == nil
		n.mu.Unlock()
		if confirmed || isPaused {
			return confirmed
		}
	}
	return false
}

func (n *Node) whyUnconfirmed(group string) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if unsent := n.peers.acks.unacknowledgedByPartition()[group]; unsent > 0 {
		return fmt.Errorf("%w: %d of this device's writes in the group %q have reached no peer; sync with one of its members first",
			schema.ErrConstraint, unsent, group)
	}
	return fmt.Errorf("%w: no peer that follows the group %q has confirmed that it has all that this device has there; connect to one, "+
		"and if that is not enough, sync with it without --follow, or have it import an export of this device", schema.ErrConstraint, group)
}

// CloseAndDropGroup closes the node, and removes from its folder a group that StopToDropGroup
// has allowed. Whether or not that fails, Restart is next.
func (n *Node) CloseAndDropGroup(group string) error {
	n.logger.Info("restarting to drop a group", "group", group)
	if err := n.Close(); err != nil {
		return err
	}
	return replica.DropGroup(n.folder, n.key, group, n.peers.toldOfDrop, oplog.Options{})
}
