package ledger

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A grant that was made in a group is revoked there, but it also lets its holder read the root from
// devices that do not follow that group. So those keep a revocation list, as a verifier of certificates
// does. Its entries are notices. They decide only who may read, and bear on no verdict.
//
// A notice proves itself as credentials do, and counts only against a grant that its author may
// revoke. So nobody can lock out with it anyone whom they could not lock out anyway.
//
// Once its author has been revoked in turn, only the group's history shows whether the cut keeps it.
// It is then doubtful. It still counts, but is taken only from a follower of the group, and is
// forgotten when one of those says that it is void.

// A Notice is a revocation that was made in a group.
type Notice struct {
	// Ops is the full forms of the operations in that group that made its author's grants, in
	// causal order, and then its own.
	Ops [][]byte
	// Serial is greater for a notice that was taken later.
	Serial uint64

	ops      []*op.Op
	held     []schema.Held // its author's grants
	sponsors []op.Key      // from the founder through whom those came, down to its author
	logged   bool          // it is in the log, which has the last word on it
}

func (n *Notice) revocation() *op.Op { return n.ops[len(n.ops)-1] }

// These say why a notice was not taken.
var (
	// ErrNoticeVoid marks one that a follower of its group knows to be cancelled.
	ErrNoticeVoid = errors.New("the revocation is cancelled")
	// ErrNoticePutOff marks one that may be taken once the grants have changed, or there is room.
	ErrNoticePutOff = errors.New("the notice cannot be taken now")
)

// Notices is a ledger's revocation list. It is used under the same lock as the ledger.
type Notices struct {
	noticeBook
	ledger *Ledger
	view   View // as of the last Update
}

// NewNotices makes an empty list, which Update fills from the log.
func NewNotices(l *Ledger) *Notices { return &Notices{noticeBook: newNoticeBook(), ledger: l} }

// InUse reports whether the database has groups.
func (ns *Notices) InUse() bool { return ns.ledger.view.Len > 0 && ns.ledger.Partitioned() }

// Has reports whether the list has the revocation with that id.
func (ns *Notices) Has(id op.ID) bool { return ns.byID[id] != nil }

// Update takes in what has been saved since the last call. It returns the notices that have turned out to be void.
func (ns *Notices) Update() (void []op.ID) {
	l := ns.ledger
	if !ns.InUse() {
		return nil
	}
	view, barriersChanged := l.view, false
	var standing []Pos
	for p, verdict := range view.ChangedVerdicts(ns.view) {
		isNewGrant := p > ns.view.Len && l.log.Entry(p).Kind == op.KindGrants
		barriersChanged = barriersChanged || !isNewGrant
		if verdict.Ends {
			standing = append(standing, p)
		}
	}
	ns.view = view
	if barriersChanged {
		hadOverflowed, before := ns.overflowed, len(ns.byID)
		void = ns.sweep()
		if hadOverflowed && len(ns.byID) < before {
			standing = standingIn(view)
		}
	}
	for _, p := range standing {
		if l.source.partitionAt(p) != schema.Root {
			ns.addLogged(p)
		}
	}
	return void
}

func standingIn(view View) (revocations []Pos) {
	for p, verdict := range view.ChangedVerdicts(View{}) {
		if verdict.Ends {
			revocations = append(revocations, p)
		}
	}
	return revocations
}

// sweep forgets the notices that no longer count, and returns those of them that are void.
func (ns *Notices) sweep() (void []op.ID) {
	for _, n := range ns.all() {
		doubtful, err := ns.judge(n)
		if errors.Is(err, ErrNoticeVoid) {
			void = append(void, n.revocation().ID)
		}
		if err != nil || doubtful && ns.denied[n.revocation().ID] {
			ns.remove(n)
		}
	}
	return void
}

// addLogged makes a notice of the standing revocation at p.
func (ns *Notices) addLogged(p Pos) {
	l := ns.ledger
	if n := ns.byID[l.log.ID(p)]; n != nil {
		n.logged = true
		return
	}
	positions := []Pos{p}
	for _, g := range l.source.Op(p).Uses {
		positions = append(positions, l.credentialsOf(g)...)
	}
	slices.Sort(positions)
	n := &Notice{logged: true}
	for _, at := range slices.Compact(positions) {
		if l.source.partitionAt(at) == schema.Root {
			continue
		}
		o, err := l.log.Op(at)
		if err != nil {
			return // The log remembers, and fails its next save.
		}
		n.ops = append(n.ops, o)
	}
	if ns.resolve(n) == nil {
		ns.add(n)
	}
}

// Take adds a notice that a peer has sent, or that was kept from an earlier run. Vouched says
// that it comes from a follower of its group. An error says why it was left out.
func (ns *Notices) Take(ops []op.Verified, vouched bool) error {
	n := new(Notice)
	for _, v := range ops {
		n.ops = append(n.ops, v.Op())
	}
	if !ns.InUse() || len(ops) == 0 {
		return ErrNoticePutOff
	}
	if ns.Has(n.revocation().ID) {
		return nil
	}
	if err := ns.resolve(n); err != nil {
		return err
	}
	doubtful, err := ns.judge(n)
	if err != nil {
		return err
	}
	if doubtful && !vouched || !ns.add(n) {
		return ErrNoticePutOff
	}
	// The new notice may have revoked the author of one that was denied, if that author's grant was made in a group.
	for _, id := range slices.SortedFunc(maps.Keys(ns.denied), op.ID.Compare) {
		if denied := ns.byID[id]; len(denied.ops) > 1 {
			ns.Deny(id)
		}
	}
	return nil
}

// GroupOf is the group of a notice that is held, or the root if there is none.
func (ns *Notices) GroupOf(id op.ID) string {
	if n := ns.byID[id]; n != nil {
		return n.revocation().Partition
	}
	return schema.Root
}

// Deny takes the word of a follower of its group that a notice is void. That counts only once it is doubtful.
func (ns *Notices) Deny(id op.ID) {
	n := ns.byID[id]
	if n == nil {
		return
	}
	ns.denied[id] = true
	if doubtful, _ := ns.judge(n); doubtful {
		ns.remove(n)
	}
}

// Affirm takes the word of a follower of its group that a notice stands after all.
func (ns *Notices) Affirm(id op.ID) { delete(ns.denied, id) }

// SpeaksFor reports whether a key holds a grant in the root that lets it follow a group.
func (ns *Notices) SpeaksFor(k op.Key, group string) bool {
	l := ns.ledger
	isInRoot := func(scope string) bool {
		g, made := l.authority.Grant(l.authority.LiveGrantIn(k, scope))
		return made && g.Key == k && g.Partition == schema.Root
	}
	return group != schema.Root && (l.isFounder(k) || isInRoot(schema.EveryScope) || isInRoot(group))
}

// resolve checks a notice's form, and fills in what follows from its operations.
func (ns *Notices) resolve(n *Notice) error {
	l, revocation := ns.ledger, n.revocation()
	if revocation.Body.Kind() != op.KindRevocation || revocation.Partition == schema.Root {
		return errors.New("a notice must end with a revocation in a group")
	}
	if !l.isExactChain(n.ops) {
		return fmt.Errorf("%w: it has other operations than made its author's grants", ErrNoticePutOff)
	}
	shown, size := map[op.ID]shownGrants{}, 0
	for _, o := range n.ops {
		n.Ops = append(n.Ops, o.Encode())
		size += o.Size()
		if o == revocation {
			break
		}
		if o.Partition != revocation.Partition || o.Body.Kind() != op.KindGrants {
			return errors.New("a notice has an operation that makes no grants in its group")
		}
		if l.find(o.ID) != 0 {
			continue
		}
		checked, _, err := l.checkShown(o, shown, nil)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrNoticePutOff, err)
		}
		shown[o.ID] = checked
	}
	if len(n.ops) > limit.NoticeOps || size > limit.NoticeChainBytes {
		return errors.New("a notice is too large")
	}
	grants, isOwn := l.grantsUsed(revocation, shown)
	n.held = appendHeld(nil, grants)
	isAbove := func(r *schema.Role) bool {
		return authority.MayManage(l.catalog(), n.held, schema.Held{Role: r.ID, Scope: revocation.Partition}) == nil
	}
	if !isOwn || !slices.ContainsFunc(l.catalog().Roles, isAbove) {
		return fmt.Errorf("%w: its author is not known to hold a grant above another", ErrNoticePutOff)
	}
	n.sponsors = ns.sponsorsOf(n)
	return nil
}

// isExactChain reports whether some operations are the last, and just those outside the root that
// made its grants. Otherwise whoever relays a notice could pad it, at its author's expense.
func (l *Ledger) isExactChain(ops []*op.Op) bool {
	needed := map[op.ID]bool{ops[len(ops)-1].ID: true}
	for _, o := range slices.Backward(ops) {
		if !needed[o.ID] {
			return false
		}
		delete(needed, o.ID)
		for _, ref := range o.Uses {
			if g, isHeld := l.grantByRef(ref); !isHeld || g.Partition != schema.Root {
				needed[ref.Op] = true
			}
		}
	}
	return len(needed) == 0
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

// sponsorsOf lists the authors of a notice and of the first grants on which it depends, from the top.
func (ns *Notices) sponsorsOf(n *Notice) (keys []op.Key) {
	l := ns.ledger
	for o := n.revocation(); o != nil && len(o.Uses) > 0; o = l.findAmong(n.ops, o.Uses[0].Op) {
		keys = append(keys, o.Author)
	}
	slices.Reverse(keys)
	return keys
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

// judge returns an error if a notice does not count. Otherwise it reports whether that is in doubt.
func (ns *Notices) judge(n *Notice) (doubtful bool, err error) {
	l, revocation := ns.ledger, n.revocation()
	cancelled := ErrNoticePutOff
	if l.view.Following.Has(revocation.Partition) {
		cancelled = ErrNoticeVoid
	}
	if p := l.log.Find(revocation.ID); p != 0 && p <= l.view.Len {
		n.logged = true
		switch {
		case l.view.Cancelled.Has(p):
			return false, cancelled
		case !l.view.stands(p):
			return false, errors.New("the revocation has been withdrawn")
		}
		return false, nil
	}
	for _, o := range n.ops {
		if o != revocation && l.find(o.ID) != 0 {
			continue
		}
		for _, ref := range o.Uses {
			doubtful = doubtful || len(ns.byGrant[ref]) > 0
			g, isHeld := l.grantByRef(ref)
			if !isHeld {
				continue
			}
			if !l.authority.WouldAllow(g.ID, o.Partition, o.Seq) {
				return false, cancelled
			}
			doubtful = doubtful || !l.authority.WouldAllow(g.ID, o.Partition, math.MaxUint32) && !l.isMarked(o)
		}
	}
	return doubtful, nil
}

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
}

func newHearing(ns *Notices, credentials []op.Verified) *hearing {
	h := &hearing{Notices: ns, shown: map[op.ID]shownGrants{}, ended: map[op.GrantRef]bool{}}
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
	return hasEnded || slices.ContainsFunc(o.Uses, h.isEnded)
}

// areHeldGrantsEnded reports whether the log shows a key as a member only by grants that have ended.
// That can be so in a group which is no longer followed.
func (h *hearing) areHeldGrantsEnded(k op.Key) (ended bool) {
	l := h.ledger
	for id := range l.authority.LiveScopes(k) {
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

// isEnded reports whether a notice names a grant, or one under which it was made. Whether a cut
// keeps it cannot be seen from outside its group, so it is taken not to.
func (h *hearing) isEnded(ref op.GrantRef) bool {
	if ended, known := h.ended[ref]; known {
		return ended
	}
	l := h.ledger
	g, isHeld := l.grantByRef(ref)
	if made := h.shown[ref.Op].made; !isHeld && int(ref.Index) < len(made) {
		g = made[ref.Index]
	}
	// The root is always followed, and it is also the partition of a grant that is unknown.
	if g.Partition == schema.Root || isHeld && l.view.Following.Has(g.Partition) {
		return false
	}
	h.ended[ref] = true // A grant cannot vouch for its own reinstatement.
	ended := slices.ContainsFunc(h.byGrant[ref], func(n *Notice) bool { return !(isHeld && n.logged) && h.counts(n, g) })
	if ended {
		h.endedIn = g.Partition
	} else if maker := l.findAmong(h.ops, ref.Op); maker != nil {
		ended = slices.ContainsFunc(maker.Uses, h.isEnded)
	}
	h.ended[ref] = ended
	return ended
}

// counts reports whether a notice's author may revoke a grant, and nobody who may has withdrawn that.
func (h *hearing) counts(n *Notice, g authority.Grant) bool {
	l, revocation := h.ledger, n.revocation()
	if revocation.Partition != g.Partition || authority.MayManage(l.catalog(), n.held, g.Held) != nil {
		return false
	}
	return !slices.ContainsFunc(h.ops, func(o *op.Op) bool {
		withdrawal, isWithdrawal := o.Body.(op.Withdrawal)
		if !isWithdrawal || withdrawal.Revocation != revocation.ID || o.Partition != g.Partition {
			return false
		}
		grants, isOwn := l.grantsUsed(o, h.shown)
		if !isOwn || authority.MayManage(l.catalog(), appendHeld(nil, grants), g.Held) != nil {
			return false
		}
		return !slices.ContainsFunc(o.Uses, func(used op.GrantRef) bool { return !h.isLive(used) })
	})
}
