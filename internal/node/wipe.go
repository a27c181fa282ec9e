package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/store/crypt"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/values"
)

// This file decides whether a folder may be deleted. It lists what the folder has, and strikes an item only on a trusted keeper's word or the owner's flag:
//
//	the values       each lasting copy, even one that a read has failed on      AbandonValues
//	the operations   every end of the log, in any partition, cancelled or not   AbandonWrites
//	the key          if it is a founder's, or the log cannot tell whose it is   AbandonKey
//
// The device meanwhile vouches for nothing, so two devices that are wiped together cannot count on each other. See journal/what-a-wipe-lists.md.

// StopToWipe stops the node if its folder may be deleted, and otherwise says why not.
func StopToWipe(ctx context.Context, n *Node, w apitype.Wipe) error {
	return n.do(ctx, func(ctx context.Context) error {
		terms, err := n.values.terms(w.HandOver)
		if err != nil {
			return err
		}
		if _, err := locked(n, func() (any, error) { return nil, checkWipe(n, w) }); err != nil {
			return err
		}
		setLeaving(n, true)
		stay, err := n.values.leave(ctx, terms)
		if err == nil {
			err = stopOnceConfirmed(ctx, n, w, terms.Keepers)
		}
		if err != nil {
			stay()
			setLeaving(n, false)
		}
		return err
	})
}

func setLeaving(n *Node, isLeaving bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.engine.SetLeaving(isLeaving)
}

func refuseWipe(format string, args ...any) error {
	return fmt.Errorf("%w: nothing was wiped, since %s", schema.ErrConstraint, fmt.Sprintf(format, args...))
}

// checkKey says why the device's key may not be deleted. The caller holds both locks.
func checkKey(n *Node) error {
	if n.history.Logged() == 0 {
		if replica.IsNewKey(n.folder, n.key) {
			return nil
		}
		return refuseWipe("the folder does not hold its database, and so cannot tell whether its key is a founder's; sync, or add abandon_key (--abandon-key)")
	}
	if founders, _ := n.replica.Ledger.Founders(); slices.Contains(founders, n.key) {
		return refuseWipe("this device is a founder, and the founders may be unable ever to act again without its key; " +
			"retire it first with a change of founders, or add abandon_key (--abandon-key)")
	}
	return nil
}

// checkWipe says why the folder may not be deleted, whatever the peers confirm. The caller holds both locks.
func checkWipe(n *Node, w apitype.Wipe) error {
	if err := checkKey(n); err != nil && !w.AbandonKey {
		return err
	}
	if w.AbandonWrites {
		return nil
	}
	if n.readiness.get().isCut() {
		return refuseWipe("the log is being repaired, and the folder may have writes that no peer has; let the repair end, or add abandon_writes (--abandon-writes)")
	}
	names, err := n.folder.List()
	if at := slices.IndexFunc(names, isSetAside); at >= 0 {
		return refuseWipe("%s has writes that were set aside; import that file elsewhere, and remove it or add abandon_writes (--abandon-writes)", names[at])
	}
	return err
}

func isSetAside(name string) bool {
	return crypt.IsOwnFile(name) && strings.HasSuffix(name, ".ops")
}

// leave fails unless trusted keepers confirm every value. Whether or not it fails, the device vouches for values again only once stay is called.
func (v *valueHost) leave(ctx context.Context, terms values.Terms) (stay func(), err error) {
	keeper, err := v.open()
	if errors.Is(err, ErrNoValues) {
		return func() {}, v.refuseUnopened(terms)
	}
	left := 0
	if err == nil {
		left, stay, err = keeper.Leave(ctx, terms)
	}
	if err != nil {
		return func() {}, err
	}
	if left > 0 {
		err = refuseWipe("this device may have the last copies of %d photos or other values. "+
			"Link it to a member that follows their groups, has the role of any that is confidential, has no --value-cache and has room in its --value-quota, and name that member with to (--to KEY) "+
			"unless it is a founder who can act alone. A copy that verify finds damaged counts too. To give the values up, add abandon_values (--abandon-values)", left)
	}
	return stay, err
}

// refuseUnopened is for a node that has no keeper. A folder that has lost its log may have values all the same.
func (v *valueHost) refuseUnopened(terms values.Terms) error {
	if terms.Abandons || v.path == "" || !disk.HasDir(v.path) {
		return nil
	}
	folder, err := v.folder()
	if err != nil || values.HasOnlySettings(folder) {
		return err
	}
	return refuseWipe("the folder has values, and cannot hand them over until it holds its database again; sync, or add abandon_values (--abandon-values)")
}

// stopOnceConfirmed has some keepers confirm the operations that the log has now, and asks the peers what has become of the key and of those keepers.
// It stops the node unless that, or a write of the device's, has changed the answer. Others' later operations are confirmed last, while
// nothing more is saved, since a busy network would otherwise never let the device go.
func stopOnceConfirmed(ctx context.Context, n *Node, w apitype.Wipe, keepers []op.Key) error {
	ownTips := func() []op.ID { return n.history.AppendIDs(nil, slices.Collect(n.peers.acks.ownTips)) }
	isTrusted := func(key op.Key) bool { return slices.Contains(keepers, key) }
	var written []op.ID
	ends, err := locked(n, func() (map[string][]op.ID, error) {
		if w.AbandonWrites {
			return nil, nil
		}
		written = ownTips()
		return listEnds(n.history), n.history.Err()
	})
	if err := cmp.Or(err, confirmEnds(ctx, n, ends, isTrusted)); err != nil {
		return err
	}
	var answered []engine.PeerStatus
	if !w.AbandonKey || !w.AbandonWrites || !w.AbandonValues {
		answered = consult(ctx, n)
	}
	hasHeardKeeper := slices.ContainsFunc(answered, func(p engine.PeerStatus) bool { return isTrusted(p.Key) })
	_, err = locked(n, func() (any, error) {
		trusted := trustedKeepers(n, w.To)
		hasLostKeeper := slices.ContainsFunc(keepers, func(key op.Key) bool { return !slices.Contains(trusted, key) })
		switch err := cmp.Or(ctx.Err(), n.history.Err(), checkWipe(n, w)); {
		case err != nil:
			return nil, err
		case hasLostKeeper && !(w.AbandonWrites && w.AbandonValues):
			return nil, refuseWipe("this device has just heard that a keeper is revoked or retired; try again")
		case len(ends) > 0 && !hasHeardKeeper && !w.AbandonKey:
			return nil, refuseWipe("this device has yet to catch up with its keeper, and may have been made a founder; sync, and try again")
		case !w.AbandonWrites && !slices.Equal(written, ownTips()):
			return nil, cmp.Or(n.history.Err(), refuseWipe("this device has written meanwhile; stop its apps, and try again"))
		}
		if !w.AbandonWrites {
			if err := confirmLaterEnds(ctx, n, ends, isTrusted); err != nil {
				return nil, err
			}
		}
		tellAll(ctx, n, engine.Farewell()) // Nothing is saved meanwhile, since the save lock stays held.
		n.stop(ErrStopped)
		return nil, nil
	})
	return err
}

// listEnds gives, by partition, some operations from which all the saved ones descend: the heads, and the leftovers that end a chain.
func listEnds(h *history.History) map[string][]op.ID {
	ends := h.SavedHeads()
	for chain := range history.Author(h.Authors()) {
		for _, tip := range h.Tips(chain) {
			if e := h.Entry(tip); e.Leftover {
				partition := h.PartitionOf(chain)
				ends[partition] = append(ends[partition], e.ID)
			}
		}
	}
	return ends
}

// confirmEnds fails unless trusted keepers confirm some operations of each partition.
func confirmEnds(ctx context.Context, n *Node, ends map[string][]op.ID, isTrusted func(op.Key) bool) error {
	for _, partition := range slices.Sorted(maps.Keys(ends)) {
		drop := newGroupDrop(n, partition)
		drop.isTrusted = isTrusted
		for some := range slices.Chunk(ends[partition], wire.MaxWanted) {
			list := func() ([]op.ID, error) {
				return slices.DeleteFunc(slices.Clone(some), func(id op.ID) bool { return drop.confirmed[id] }), nil
			}
			if err := drop.awaitConfirmations(ctx, n, list, nil); errors.Is(err, schema.ErrConstraint) {
				return adviseOnWrites(err)
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

// confirmLaterEnds is confirmEnds for the ends that the log has gained since some were confirmed. The device may have acknowledged those
// to a peer that has left, and so hears no farewell. The caller holds both locks. The save lock stays held, so the log grows no further.
func confirmLaterEnds(ctx context.Context, n *Node, confirmed map[string][]op.ID, isTrusted func(op.Key) bool) error {
	for partition, ends := range listEnds(n.history) {
		later := slices.DeleteFunc(ends, func(id op.ID) bool { return slices.Contains(confirmed[partition], id) })
		for some := range slices.Chunk(later, wire.MaxWanted) {
			headers, err := signedHeaders(n.history, some)
			if err != nil {
				return err
			}
			q, drop := engine.Confirmation(partition, headers), newGroupDrop(n, partition)
			q.IsTrusted, drop.isTrusted = isTrusted, isTrusted
			n.aside(func() {
				patience, cancel := context.WithTimeout(ctx, limit.CatchUpPatience)
				defer cancel()
				if !n.confirm(patience, q) {
					err = cmp.Or(ctx.Err(), adviseOnWrites(drop.refusal(n)))
				}
			})
			if err != nil {
				return err
			}
		}
	}
	return n.history.Err()
}

// adviseOnWrites adds the ways forward to a refusal for operations that no keeper has confirmed.
func adviseOnWrites(err error) error {
	return fmt.Errorf("%w. Nothing was wiped. Link this device to a member that you trust, and name that member with to (--to KEY) unless it is a founder "+
		"who can act alone. Cancelled work reaches it only in an export. To give the writes up, add abandon_writes (--abandon-writes)", err)
}

// hearFarewell forgets what a peer that is being wiped has said that it keeps. The caller holds the step's lock, and is counted in Node.busy.
func hearFarewell(n *Node, peer op.Key) {
	n.peers.acks.forget(peer)
	n.peers.unsaid = true
	if keeper := n.values.keeper.Load(); keeper != nil && n.life.Err() == nil {
		n.busy.Go(func() { keeper.ForgetKeeper(peer) })
	}
}
