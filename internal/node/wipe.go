package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/crypt"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/values"
)

// StopToWipe stops the node if its folder may be deleted, and otherwise says why not.
//
// A folder may be deleted once trusted keepers have confirmed its values, and linked members its operations. The device meanwhile vouches
// for neither, so two devices that are wiped together cannot count on each other.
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
			err = stopOnceConfirmed(ctx, n, w)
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

const abandonWrites = "import this device's export elsewhere, and add abandon_writes (--abandon-writes)"

// checkWipe says why the folder may not be deleted, whatever the peers confirm. The caller holds both locks.
func checkWipe(n *Node, w apitype.Wipe) error {
	if n.history.Logged() > 0 {
		if founders, threshold := n.replica.Ledger.Founders(); len(founders) == threshold && slices.Contains(founders, n.key) {
			return fmt.Errorf("%w: nothing was wiped, since the founders could never act again without this device's key; first add another founder", schema.ErrConstraint)
		}
	}
	if w.AbandonWrites {
		return nil
	}
	if n.readiness.get().isCut() {
		return fmt.Errorf("%w: nothing was wiped, since the log is being repaired, and the folder may have writes that no peer has; "+
			"let the repair end, or add abandon_writes (--abandon-writes)", schema.ErrConstraint)
	}
	names, err := n.folder.List()
	if at := slices.IndexFunc(names, isSetAside); at >= 0 {
		return fmt.Errorf("%w: nothing was wiped, since %s has writes that were set aside; import that file elsewhere, "+
			"and remove it or add abandon_writes (--abandon-writes)", schema.ErrConstraint, names[at])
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
		err = fmt.Errorf("%w: nothing was wiped, since this device may have the last copies of %d photos or other values. "+
			"Link it to a member that follows their groups, has the role of any that is confidential, has no --value-cache and has room in its --value-quota, and name that member with to (--to KEY) "+
			"unless it is a founder who can act alone. To give the values up, add abandon_values (--abandon-values)", schema.ErrConstraint, left)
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
	return fmt.Errorf("%w: nothing was wiped, since the folder has values, and cannot hand them over until it holds its database again; "+
		"sync, or add abandon_values (--abandon-values)", schema.ErrConstraint)
}

// stopOnceConfirmed has the peers confirm the operations that each partition has now. It stops the node unless the device has written more meanwhile.
// Others' later operations are not waited for, since a busy network would never let the device go.
func stopOnceConfirmed(ctx context.Context, n *Node, w apitype.Wipe) error {
	if w.AbandonWrites {
		n.stop(ErrStopped)
		return nil
	}
	ownTips := func() []op.ID { return n.history.AppendIDs(nil, slices.Collect(n.peers.acks.ownTips)) }
	var written []op.ID
	drops := map[*groupDrop][]op.ID{}
	_, err := locked(n, func() (_ any, err error) {
		if n.history.Logged() == 0 {
			return nil, nil
		}
		written = ownTips()
		for _, partition := range append([]string{schema.Root}, n.replica.Ledger.Groups()...) {
			drop := newGroupDrop(n, partition)
			if drops[drop], err = drop.unconfirmedEnds(); err != nil {
				return nil, err
			}
		}
		return nil, nil
	})
	if err != nil {
		return err
	}
	for drop, ends := range drops {
		list := func() ([]op.ID, error) {
			return slices.DeleteFunc(slices.Clone(ends), func(id op.ID) bool { return drop.confirmed[id] }), nil
		}
		if err := drop.awaitConfirmations(ctx, n, list, nil); errors.Is(err, schema.ErrConstraint) {
			return fmt.Errorf("%w. Nothing was wiped. If no peer will take those writes, %s", err, abandonWrites)
		} else if err != nil {
			return err
		}
	}
	_, err = locked(n, func() (any, error) {
		if !slices.Equal(written, ownTips()) {
			return nil, cmp.Or(n.history.Err(), fmt.Errorf("%w: nothing was wiped, since this device has written meanwhile; stop its apps, and try again", schema.ErrConstraint))
		}
		n.stop(ErrStopped)
		return nil, nil
	})
	return err
}
