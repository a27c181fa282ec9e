package node

import (
	"cmp"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// A groupDrop is one try at dropping a group, or at wiping any partition: what the replica has there, and how much of that
// peers have confirmed. Its methods are called under both locks, unless they take the node.
type groupDrop struct {
	group     string
	key       op.Key
	replica   *replica.Replica
	history   *history.History
	acks      *ackBook
	readiness *readiness

	confirmed map[op.ID]bool
	// isTrusted chooses the peers whose word counts. It is nil in a drop, which sets aside what a liar could make it lose.
	isTrusted func(op.Key) bool
}

func newGroupDrop(n *Node, group string) *groupDrop {
	return &groupDrop{group: group, key: n.key, replica: n.replica, history: n.history, acks: n.peers.acks, readiness: &n.readiness, confirmed: map[op.ID]bool{}}
}

// unconfirmed returns the operations that a peer has yet to confirm, if the group may be dropped at all.
func (d *groupDrop) unconfirmed() (unconfirmed []op.ID, err error) {
	if err := d.check(); err != nil {
		return nil, err
	}
	// A peer that has an operation has its ancestors. Leftovers are never sent, and the drop sets them aside, so only the device's own count.
	last := d.replica.Log.AppendIDs(d.acks.leftoverTips()[d.group], d.replica.Ledger.HeadsIn(d.group))
	unconfirmed = slices.DeleteFunc(last, func(id op.ID) bool { return d.confirmed[id] })
	return unconfirmed, d.history.Err()
}

// had is the heads of the group, and the ends of the device's own chains there.
func (d *groupDrop) had() (had []coverage.Had) {
	for tip := range d.acks.ownTips {
		if e := d.history.Entry(tip); d.history.PartitionOf(e.Author) == d.group {
			had = append(had, coverage.Had{Partition: d.group, ID: e.ID, IsOwn: true})
		}
	}
	for _, id := range d.history.SavedHeads()[d.group] {
		had = append(had, coverage.Had{Partition: d.group, ID: id})
	}
	return had
}

// signedHeaders reads those of some operations that are held.
func signedHeaders(h *history.History, ids []op.ID) (headers []op.SignedHeader, err error) {
	for _, id := range ids {
		i := h.Find(id)
		if i == 0 {
			return nil, cmp.Or(h.Err(), fmt.Errorf("the operation %s was lost with a failed save; try again", id.Short()))
		}
		o, err := h.Op(i)
		if err != nil {
			return nil, err
		}
		headers = append(headers, o.SignedHeader())
	}
	return headers, nil
}

// check says why the group may not be dropped, whatever the peers confirm.
func (d *groupDrop) check() error {
	l := d.replica.Ledger
	if d.group == schema.Root || !l.Log().Holds(d.group) {
		return fmt.Errorf("%w: this device holds nothing of a group %.130q", replica.ErrNotFound, d.group)
	}
	if l.UpgradeNeeded() != 0 {
		return ledger.ErrUpgradeNeeded
	}
	if d.readiness.get().isCut() {
		return fmt.Errorf("%w: no group is dropped during a repair; %w", ErrCatchingUp, errDamaged)
	}

	followed, all := l.Followed()
	if all || slices.Contains(followed, d.group) {
		return fmt.Errorf("%w: this device follows the group %q, and would fetch it again; first name the groups to keep with --follow",
			schema.ErrConstraint, d.group)
	}
	if !l.Membership(d.key).Member {
		return fmt.Errorf("%w: this device holds no grant any more; wipe it instead", schema.ErrConstraint)
	}
	return nil
}
