package ledger

import (
	"fmt"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// This file sets a key's credentials against the notices: see notice.go.

// AccessBy is the ledger's, without the grants that notices have ended. It also reports whether
// a notice is why the key may read nothing.
func (ns *Notices) AccessBy(k op.Key, credentials []op.Verified) (_ Access, isNoticed bool) {
	l := ns.ledger
	isOwn := l.follower != nil && l.follower.key == k
	if len(ns.byID) == 0 || isOwn || l.isFounder(k) {
		return l.AccessBy(k, credentials), false
	}
	h := newHearing(ns, credentials)
	rest := slices.DeleteFunc(slices.Clone(credentials), func(v op.Verified) bool { return h.isSpent(v.Op(), k) })
	a := l.AccessBy(k, rest)
	if a.Member && h.areHeldGrantsEnded(k) && !h.grantsAnew(k, rest) {
		a = Access{}
	}
	isNoticed = a.isNewcomer() && h.endedIn != schema.Root
	if isNoticed {
		a.Reason = fmt.Sprintf("its grant in the group %q, or one above it, has been revoked", h.endedIn)
	}
	return a, isNoticed
}

// A hearing sets one key's credentials against the notices.
type hearing struct {
	*Notices
	ops     []*op.Op
	shown   map[op.ID]shownGrants
	ended   map[op.GrantRef]bool // the answers of isEnded so far
	endedIn string               // the group of the last notice that counted

	standing  map[op.GrantRef][]*Notice // those that end each grant that isEnded has been asked about
	cancelled map[op.ID]bool            // the answers of isCancelled so far
}

func newHearing(ns *Notices, credentials []op.Verified) *hearing {
	h := &hearing{Notices: ns, shown: map[op.ID]shownGrants{}, ended: map[op.GrantRef]bool{}}
	h.standing, h.cancelled = map[op.GrantRef][]*Notice{}, map[op.ID]bool{}
	for _, v := range credentials {
		o := v.Op()
		h.ops = append(h.ops, o)
		if o.Body.Kind() != op.KindGrants || ns.ledger.find(o.ID) != 0 {
			continue
		}
		if checked, _, err := ns.ledger.checkShown(o, h.shown, nil); err == nil {
			h.shown[o.ID] = checked
		}
	}
	return h
}

// isSpent reports whether a credential uses a grant that has ended, or gives a key only such grants.
func (h *hearing) isSpent(o *op.Op, k op.Key) bool {
	grants, _ := o.Body.(op.Grants)
	hasEnded := false
	for i, g := range grants {
		if g.Key != k {
			continue
		}
		if !h.isEnded(op.GrantRef{Op: o.ID, Index: uint32(i)}) {
			return false
		}
		hasEnded = true
	}
	return hasEnded || h.isCancelled(o)
}

// isCancelled reports whether an operation uses a grant that has ended, and is not shown to be kept.
func (h *hearing) isCancelled(o *op.Op) bool {
	cancelled, known := h.cancelled[o.ID]
	if !known {
		cancelled = slices.ContainsFunc(o.Uses, func(used op.GrantRef) bool { return h.isEnded(used) && !h.isKept(o, used) })
		h.cancelled[o.ID] = cancelled
	}
	return cancelled
}

// isKept reports whether a grant has ended only by revocations that list an operation. Their notices say so, or else
// they are among the credentials. A notice names its revocation by a hash, so no other operation can pass for that one.
func (h *hearing) isKept(o *op.Op, used op.GrantRef) bool {
	standing := h.standing[used]
	alias := op.AliasOf(o.ID)
	omits := func(n *Notice) bool {
		_, isListed := slices.BinarySearchFunc(n.Kept, alias, op.Alias.Compare)
		return !isListed && !h.lists(n.Revocation, alias)
	}
	if len(standing) == 0 || slices.ContainsFunc(standing, omits) {
		return false
	}
	maker := h.ledger.findAmong(h.ops, used.Op)
	return maker != nil && !h.isCancelled(maker)
}

// lists reports whether the credentials have a revocation with that alias, which lists an operation as kept.
func (h *hearing) lists(revocation, kept op.Alias) bool {
	return slices.ContainsFunc(h.ops, func(shown *op.Op) bool {
		r, _ := shown.Body.(op.Revocation)
		_, isListed := slices.BinarySearchFunc(r.Notices, kept, op.Alias.Compare)
		return isListed && op.AliasOf(shown.ID) == revocation
	})
}

// areHeldGrantsEnded reports whether the log shows a key as a member only by grants that have ended.
// That can be so in a group which is no longer followed.
func (h *hearing) areHeldGrantsEnded(k op.Key) (ended bool) {
	l := h.ledger
	for id := range l.authority.LiveScopes(k) {
		if l.isTentative(id) {
			continue
		}
		g, _ := l.authority.Grant(id)
		if l.view.Following.Has(g.Partition) || !h.isEnded(l.ref(id)) {
			return false
		}
		ended = true
	}
	return ended
}

// grantsAnew reports whether some credentials, of which none is spent, make a live grant to a key.
func (h *hearing) grantsAnew(k op.Key, credentials []op.Verified) bool {
	return slices.ContainsFunc(credentials, func(v op.Verified) bool {
		grants, _ := v.Op().Body.(op.Grants)
		for i, g := range grants {
			if g.Key == k && h.isLive(op.GrantRef{Op: v.Op().ID, Index: uint32(i)}) {
				return true
			}
		}
		return false
	})
}

// isLive reports whether a grant that is held or shown could be used, by the log and by the notices.
func (h *hearing) isLive(ref op.GrantRef) bool {
	if g, isHeld := h.ledger.grantByRef(ref); isHeld {
		return h.ledger.authority.WouldAllow(g.ID, g.Partition, math.MaxUint32) && !h.isEnded(ref)
	}
	maker, isShown := h.shown[ref.Op]
	return isShown && maker.ended.since == 0 && !h.isEnded(ref)
}

// grantAt finds a grant that is held or shown, and reports whether it is held.
func (h *hearing) grantAt(ref op.GrantRef) (g authority.Grant, isHeld bool) {
	g, isHeld = h.ledger.grantByRef(ref)
	if made := h.shown[ref.Op].made; !isHeld && int(ref.Index) < len(made) {
		g = made[ref.Index]
	}
	return g, isHeld
}

// isEnded reports whether a notice ends a grant, or cancels the operation that made it.
func (h *hearing) isEnded(ref op.GrantRef) bool {
	if ended, known := h.ended[ref]; known {
		return ended
	}
	l := h.ledger
	g, isHeld := h.grantAt(ref)
	// The root is always followed, and it is also the partition of a grant that is unknown.
	if g.Partition == schema.Root || isHeld && l.view.Following.Has(g.Partition) {
		return false
	}
	h.ended[ref] = true // A grant cannot vouch for its own reinstatement.
	h.standing[ref] = slices.DeleteFunc(h.lastWords(op.AliasOf(ref.ID()), g), func(n *Notice) bool {
		_, isLogged := h.logged[n.Revocation] // The log has the last word on what it holds.
		return !n.Stands || isHeld && isLogged || h.isWithdrawn(n.Revocation, g)
	})
	ended := len(h.standing[ref]) > 0
	if ended {
		h.endedIn = g.Partition
	} else if maker := l.findAmong(h.ops, ref.Op); maker != nil {
		ended = h.isCancelled(maker)
	}
	h.ended[ref] = ended
	return ended
}

// isWithdrawn reports whether the credentials have a withdrawal of a revocation, by someone who may reinstate that grant.
func (h *hearing) isWithdrawn(revocation op.Alias, g authority.Grant) bool {
	l := h.ledger
	return slices.ContainsFunc(h.ops, func(o *op.Op) bool {
		withdrawal, isWithdrawal := o.Body.(op.Withdrawal)
		if !isWithdrawal || op.AliasOf(withdrawal.Revocation) != revocation || o.Partition != g.Partition {
			return false
		}
		grants, isOwn := l.grantsUsed(o, h.shown)
		if !isOwn || authority.MayManage(l.catalog(), appendHeld(nil, grants), g.Held) != nil {
			return false
		}
		return !slices.ContainsFunc(o.Uses, func(used op.GrantRef) bool { return !h.leavesLive(used, o) })
	})
}

// leavesLive reports whether a grant that an operation uses is live, or was revoked with cuts that keep the operation.
func (h *hearing) leavesLive(used op.GrantRef, o *op.Op) bool {
	g, isHeld := h.ledger.grantByRef(used)
	return h.isLive(used) || isHeld && h.ledger.keepsShown(o, g.ID)
}

// grantsUsed finds the grants that an operation uses, live or not, and reports whether they are its author's to use there.
func (l *Ledger) grantsUsed(o *op.Op, shown map[op.ID]shownGrants) (grants []authority.Grant, ok bool) {
	if o.DB != l.DB() || len(o.Uses) == 0 || l.checkSigners(o) != nil {
		return nil, false
	}
	for _, ref := range o.Uses {
		g, made := l.grantByRef(ref)
		if maker := shown[ref.Op]; !made && int(ref.Index) < len(maker.made) {
			g, made = maker.made[ref.Index], true
		}
		if !made || g.Key != o.Author && g.Role != schema.Founder || !g.WorksIn(o.Partition) {
			return nil, false
		}
		grants = append(grants, g)
	}
	return grants, true
}

// findAmong finds an operation among some that were shown, or else in the log. It returns nil if it is in neither.
func (l *Ledger) findAmong(shown []*op.Op, id op.ID) *op.Op {
	if i := slices.IndexFunc(shown, func(o *op.Op) bool { return o.ID == id }); i >= 0 {
		return shown[i]
	}
	p := l.find(id)
	if p == 0 {
		return nil
	}
	o, _ := l.log.Op(p) // The log remembers a failure.
	return o
}
